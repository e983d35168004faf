// Package release holds the rule that decides which model stops serve. It is pure.
//
// Once per interval, the training model is frozen as the candidate. Units download it during
// the download phase, and report held-out scores during the scoring phase. The verdict on those
// scores releases the candidate, returns training to the released model, or changes nothing.
//
// A state starts as protocol.Release{Released: model}. When a round ends, the caller applies
// FinishRound, and then Force, RollBack or Replace for the proposals of that round.
package release

import "github.com/ciderlane/fedledger/protocol"

// ComputeInterval returns the number of aggregated rounds between two candidates: configured,
// or the default if that is zero. The default is 72 if a tenth of the units is sampled.
func ComputeInterval(configured uint32, activeCount int, sampledCount uint32) uint32 {
	if configured > 0 {
		return configured
	}
	divisor := 10 * max(1, sampledCount)
	return (sampledTenthsPerInterval*uint32(max(1, activeCount)) + divisor - 1) / divisor
}

func countPhaseRounds(interval uint32) uint32 { return max(1, interval/phaseDivisor) }

// countScoringRounds returns the length of the scoring phase. A small sample needs more rounds, or
// chance could give the compromised units a quorum. With a tenure of k, k rounds count as one sample.
func countScoringRounds(interval uint32, round *Round) uint32 {
	roundCount, activeCount, sampledCount := min(countPhaseRounds(interval), usualScoringRounds), uint64(max(1, round.ActiveCount)), uint64(max(1, round.SampledCount))
	if activeCount/falseScoreDivisor <= sampledCount/quorumDivisor {
		return roundCount
	}
	divisor := activeCount * sampledCount
	dividend := minTallySize * uint64(max(1, round.Tenure)) * (activeCount - sampledCount)
	return max(roundCount, uint32((dividend+divisor-1)/divisor))
}

// Round is the input of the rule from one finished round.
type Round struct {
	// Model is the model after the round.
	Model        protocol.RoundModel
	IsAggregated bool
	// SampledCount of ActiveCount units were sampled.
	ActiveCount  int
	SampledCount uint32
	// Tenure is the parameter of the task.
	Tenure uint32
	// Scores holds the valid score of each committed update. It is read only if state.IsScoring().
	Scores []protocol.Score
	// IsPretrained is the parameter of that name in the round's configuration.
	IsPretrained bool
	// InitialModel is the hash of the model file of the genesis.
	InitialModel protocol.Hash
	// IsVersion2 selects the conditions for a return of protocol version 2.
	IsVersion2 bool
	// IsUnapproved tells that the task has evaluators, and that IsApproved does not hold for its candidate.
	IsUnapproved bool
}

// FinishRound advances state by one round. The result is zero unless that round ends a scoring
// phase. For protocol.EffectReturned, the next base model is state.Released.Model.
func FinishRound(state *protocol.Release, interval uint32, round *Round) (decision protocol.Decision) {
	state.DownloadRounds -= min(1, state.DownloadRounds)
	if candidate := &state.Candidate; state.IsScoring() {
		// Every outcome counts. During an outage, compromised units decide which rounds are
		// aggregated, and could otherwise select the samples in which they are many.
		AddScores(&candidate.Tally, round.SampledCount, round.Scores)
		candidate.ScoringRounds--
		if candidate.ScoringRounds == 0 {
			decision = decideCandidate(state, interval, round)
		}
	} else if state.HasCandidate() && round.IsAggregated {
		// The minimum lets a shorter interval take effect at once.
		candidate.DownloadRounds = min(candidate.DownloadRounds, countPhaseRounds(interval)) - 1
	}
	if !round.IsAggregated {
		return decision
	}
	state.Age++
	if decision.Effect == protocol.EffectReturned {
		return decision
	}
	state.RecoveryRounds -= min(1, state.RecoveryRounds)
	if state.Age >= interval && !state.HasCandidate() {
		state.Candidate = protocol.Candidate{Model: round.Model, DownloadRounds: countPhaseRounds(interval), ScoringRounds: countScoringRounds(interval, round)}
		state.Age, state.Review = 0, protocol.Review{}
		if !round.IsVersion2 && state.RecoveryRounds == 0 {
			state.ReturnedRound = 0
		}
	}
	return decision
}

func decideCandidate(state *protocol.Release, interval uint32, round *Round) protocol.Decision {
	candidate := state.Candidate
	decision := protocol.Decision{
		CandidateRound: candidate.Model.Round,
		BaselineRound:  state.Released.Round,
		Tally:          candidate.Tally,
		Verdict:        ComputeVerdict(&candidate.Tally),
		Effect:         protocol.EffectNone,
	}
	state.Candidate, state.LastVerdict = protocol.Candidate{}, decision.Verdict
	// An untrained model is nearly optimal at empty stops, so it could otherwise outvote every candidate.
	// The model of a later round is also the initial one if that round was void.
	isUntrained := !round.IsPretrained && (state.Released.Round == 0 || !round.IsVersion2 && state.Released.Model.Model == round.InitialModel)
	verdict := decision.Verdict
	hasPassed := verdict == protocol.VerdictNoWorse || verdict == protocol.VerdictClearlyBetter ||
		verdict == protocol.VerdictUngated || verdict == protocol.VerdictNotBetter && isUntrained
	switch {
	case state.IsHeld:
	case hasPassed && round.IsUnapproved:
		decision.Effect = protocol.EffectUnapproved
	case hasPassed:
		Force(state, interval, candidate.Model)
		decision.Effect = protocol.EffectReleased
	case verdict == protocol.VerdictClearlyWorse && !isUntrained && canReturn(state, candidate.Model.Round, round.IsVersion2):
		decision.Effect, state.ReturnedRound = protocol.EffectReturned, round.Model.Round
		if !round.IsVersion2 {
			StartRecovery(state)
		}
	}
	return decision
}

func canReturn(state *protocol.Release, candidateRound uint64, isVersion2 bool) bool {
	// Version 2 counts round numbers, which include void and skipped ones.
	hasRecovered := state.ReturnedRound == 0 || isVersion2 && candidateRound >= state.ReturnedRound+recoveryRounds
	return state.Released.Round >= state.ReplacedRound && hasRecovered
}

// StartRecovery starts to count the aggregated rounds after the return that state records, if any.
func StartRecovery(state *protocol.Release) {
	if state.ReturnedRound > 0 {
		state.RecoveryRounds = recoveryRounds
	}
}

// Force releases model. It drops any candidate, whose scores refer to the previous release.
func Force(state *protocol.Release, interval uint32, model protocol.RoundModel) {
	state.Released, state.DownloadRounds, state.Candidate = model, countPhaseRounds(interval), protocol.Candidate{}
	if state.RecoveryRounds == 0 {
		state.ReturnedRound = 0
	}
}

// RollBack records that training continues from an earlier model. If that discards the released
// round, the caller also applies Force.
func RollBack(state *protocol.Release) {
	state.Candidate, state.Age = protocol.Candidate{}, 0
}

// Replace records that training continues from a new model in firstRound.
func Replace(state *protocol.Release, firstRound uint64) {
	state.Candidate, state.Age, state.ReplacedRound = protocol.Candidate{}, 0, firstRound
}
