package study

import (
	"math"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// scoredModel is a model version with its losses on population, which are computed once.
type scoredModel struct {
	files      *aggregate.Files
	population *population
	// stopLosses is what honest units measure. Only attackers know trueLoss.
	stopLosses []float64
	trueLoss   float64
}

// Decision is a verdict of the release rule.
type Decision struct {
	protocol.Decision
	// LossRatio is the candidate's loss in the final week over that of the released model.
	LossRatio float64
}

// releaseGate holds the state of the release rule and the models that it names.
type releaseGate struct {
	state               protocol.Release
	released, candidate scoredModel
	decisions           []Decision
	// installations has an element per stop, or none without the release rule.
	installations []installation
}

func (s *simulation) computeLosses(m *scoredModel) error {
	if m.population == s.population {
		return nil
	}
	m.population = s.population
	model, err := aggregate.DecodeQuantized(&s.config.Schema, m.files.Quantized)
	if err == nil {
		m.stopLosses, err = s.learner.scoreModel(model, s.population)
	}
	if err == nil {
		m.trueLoss, err = s.computeLoss(model)
	}
	return err
}

// collectScores returns a score for each submission.
func (s *simulation) collectScores(submissions []submission) (scores []protocol.Score, err error) {
	candidate, released := &s.gate.candidate, &s.gate.released
	for _, model := range []*scoredModel{candidate, released} {
		if err := s.computeLosses(model); err != nil {
			return nil, err
		}
	}
	for _, submission := range submissions {
		score, stopIndex := protocol.ScoreAbstained, parseStopIndex(submission.unit)
		if submission.isAttacker {
			score = s.attack.selectFalseScore(candidate.trueLoss, released.trueLoss)
		} else if !math.IsNaN(released.stopLosses[stopIndex]) {
			score = protocol.NewScore(candidate.stopLosses[stopIndex], released.stopLosses[stopIndex])
		}
		scores = append(scores, score)
	}
	return scores, nil
}

// selectFalseScore gives a harmful candidate the best score, and any other the worst.
func (a *attack) selectFalseScore(candidateLoss, releasedLoss float64) protocol.Score {
	if candidateLoss > (1+a.minHarm)*releasedLoss {
		return protocol.FirstLevelScore
	}
	return protocol.LastLevelScore
}

// applyReleaseRule does what the ledger does when a round ends.
func (s *simulation) applyReleaseRule(submissions []submission) (err error) {
	gate, parameters := &s.gate, &s.config.Parameters
	finished := &release.Round{
		Model:        protocol.RoundModel{Round: s.roundNumber, Model: s.product.files.Hashes},
		IsAggregated: len(submissions) >= int(parameters.MinUpdates),
		ActiveCount:  len(s.activeUnits),
		SampledCount: min(parameters.SampleSize, uint32(len(s.activeUnits))),
	}
	if gate.state.IsScoring() {
		if finished.Scores, err = s.collectScores(submissions); err != nil {
			return err
		}
	}
	decision := release.FinishRound(&gate.state, release.ComputeInterval(0, len(s.activeUnits), finished.SampledCount), finished)
	if decision.Verdict != "" {
		gate.decisions = append(gate.decisions, Decision{decision, gate.candidate.trueLoss / gate.released.trueLoss})
	}
	if decision.Effect == protocol.EffectReleased {
		gate.released = gate.candidate
		if err := s.installRelease(); err != nil {
			return err
		}
	}
	if decision.Effect == protocol.EffectReturned {
		s.product.files = gate.released.files
	}
	if gate.state.Candidate.Model.Round == s.roundNumber {
		gate.candidate = scoredModel{files: s.product.files}
	}
	return nil
}

// getReleasedFiles returns the model version that stops serve.
func (s *simulation) getReleasedFiles() *aggregate.Files {
	if s.hasRelease {
		return s.gate.released.files
	}
	return s.product.files
}
