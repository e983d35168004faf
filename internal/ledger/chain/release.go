package chain

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// GetReleaseInterval returns the number of aggregated rounds between two candidates.
func (s *Snapshot) GetReleaseInterval() uint32 {
	return s.computeReleaseInterval(s.taskIndex)
}

func (s *Snapshot) computeReleaseInterval(index int) uint32 {
	configured := s.governed.GetTask(index).Config.Parameters.ReleaseInterval
	return release.ComputeInterval(configured, s.countEligibleUnits(index), s.countNominalSample(index))
}

func (s *Snapshot) countEligibleUnits(index int) int {
	return round.CountEligibleUnits(&s.governed.Current.Tasks.Tasks[index], s.Units.Active)
}

// countNominalSample returns the sampled count of the round of a task, or its sample_size if that round is idle.
func (s *Snapshot) countNominalSample(index int) uint32 {
	if current := &s.tasks[index].state.Round; current.Phase != protocol.PhaseIdle {
		return current.SampledCount
	}
	return s.governed.GetTask(index).Config.Parameters.SampleSize
}

// ListReleaseModels returns the models that stores keep regardless of the retention: the released
// one, the candidate, those that operators may release when the next round opens, and a delayed replacement.
func (s *Snapshot) ListReleaseModels() []protocol.RoundModel {
	models := s.State.Release.ListModels()
	for _, forced := range []*protocol.RoundModel{s.governed.ReleaseActions.Forced, s.governed.ReleaseActions.ExplicitlyForced} {
		if forced != nil && !slices.Contains(models, *forced) {
			models = append(models, *forced)
		}
	}
	if delayed := s.GetDelayed().Replacement; delayed != nil {
		models = append(models, protocol.RoundModel{Model: delayed.Model, Config: delayed.Config})
	}
	return models
}

// advanceRelease applies the release rule to the round of summary, and records the result in it.
func (b *blockBuilder) advanceRelease(index int, summary *protocol.Summary) {
	next, task, governed := &b.next, b.editTask(index), b.next.governed.GetTask(index)
	if next.State.Version == protocol.Version1 {
		return
	}
	state, actions, interval := &task.state.Release, &governed.ReleaseActions, next.computeReleaseInterval(index)
	previous, wasHeld, review := state.Released, state.IsHeld, state.Review
	hasEvaluators := len(governed.Config.Parameters.Evaluators) > 0
	if actions.Hold != nil {
		state.IsHeld = actions.Hold.IsHeld
	}
	// Each of these proposals drops the candidate, so it takes precedence over a verdict.
	if task.manifest == nil {
		state.DownloadRounds -= min(1, state.DownloadRounds) // Units still download the release of an idle task.
	} else if actions.RollBack == nil && actions.Forced == nil && !actions.IsReplaced {
		finished := release.Round{
			Model:        protocol.RoundModel{Round: summary.Round, Model: summary.Model, Config: task.state.Config},
			IsAggregated: summary.Outcome == protocol.OutcomeAggregated,
			ActiveCount:  next.countEligibleUnits(index),
			SampledCount: summary.SampledCount,
			Tenure:       governed.Config.Parameters.Tenure,
			Scores:       make([]protocol.Score, len(task.manifest.Updates)),
			IsPretrained: governed.Config.Parameters.IsPretrained,
			InitialModel: cmp.Or(next.governed.Current.Tasks.Tasks[index].Initial.Model.Model, next.initialModel),
			IsVersion2:   next.State.Version == protocol.Version2,
			IsUnapproved: hasEvaluators && !release.IsApproved(review, next.GetCommittee()),
		}
		for position := range finished.Scores {
			finished.Scores[position] = task.manifest.Updates[position].Score
		}
		if summary.Decision = release.FinishRound(state, interval, &finished); summary.Decision.Verdict != "" {
			summary.Review = review
		}
	}
	if actions.RollBack != nil {
		release.RollBack(state)
	}
	if actions.Forced != nil {
		if release.Force(state, interval, *actions.Forced); hasEvaluators {
			state.ForcedRound = summary.Round
		}
	}
	if state.Released != previous {
		summary.Released = state.Released
	}
	if state.Released.Round < previous.Round || state.IsHeld && (!wasHeld || state.Released != previous) {
		state.OverrideRound = summary.Round
	}
}

// openRelease completes advanceRelease once the next round of task has its number and version. finished is the
// summary of its previous round.
func (b *blockBuilder) openRelease(task *task, finished *protocol.Summary, actions protocol.ReleaseActions) {
	state, version := &task.state, b.next.State.Version
	if version == protocol.Version1 {
		return
	}
	if previousVersion := b.chain.snapshot.State.Version; previousVersion == protocol.Version1 {
		b.startRelease(&state.Release, finished.Model, actions.RollBack)
	} else if previousVersion == protocol.Version2 && version == protocol.Version3 {
		release.StartRecovery(&state.Release)
	}
	if actions.IsReplaced {
		release.Replace(&state.Release, state.Round.Number)
	}
	if finished.Decision.Effect == protocol.EffectReturned {
		state.Round.BaseModel = state.Release.Released.Model
	}
}

// startRelease releases the last model of version 1, or the target of a rollback in its last round.
func (b *blockBuilder) startRelease(state *protocol.Release, last protocol.ModelHashes, target *protocol.RollBack) {
	parent := b.chain.snapshot
	model := protocol.RoundModel{Round: parent.State.Round.Number, Model: last, Config: parent.State.Config}
	if target != nil {
		model = protocol.RoundModel{Round: target.Round, Model: target.Model, Config: b.next.Governance.NextConfig}
	}
	release.Force(state, parent.GetReleaseInterval(), model)
	// A state of version 1 does not record replacements or rollbacks, so any earlier model may precede one.
	state.ReplacedRound, state.OverrideRound = parent.State.Round.Number, parent.State.Round.Number
}
