package protocol

import (
	"encoding/binary"
	"math"
	"slices"
)

// RoundModel names the model after a round, as that round's summary records it. Round 0 is
// the genesis.
type RoundModel struct {
	_     struct{}    `cbor:",toarray"`
	Round uint64      `json:"round"`
	Model ModelHashes `json:"model"`
	// Config is the hash of the Config object with the schema of Model.
	Config Hash `json:"config"`
}

// ScoreLevelCount is the number of levels that a Score can state.
const ScoreLevelCount = 25

var scoreLevels = [ScoreLevelCount]int{
	-500, -250, -150, -100, -70, -50, -35, -20, -10, -5, -2, 0, 2, 5, 10, 20, 35, 50, 70, 100, 150, 250, 500, 1000, 2000,
}

// ListScoreLevels returns the levels in ascending order. A level is 1000 times the natural
// logarithm of the candidate's loss over the released model's loss, so -50 is about 5% better.
func ListScoreLevels() [ScoreLevelCount]int { return scoreLevels }

// Score is a unit's comparison of the candidate with the released model on held-out data. It is
// a coarse ratio, and so contains neither loss.
type Score uint8

// Scores. FirstLevelScore + i states the level with index i.
const (
	// ScoreAbsent means that the unit's trainer cannot evaluate, or that the round scores nothing.
	ScoreAbsent Score = 0
	// ScoreAbstained means that the trainer can evaluate, but the unit lacks the data or a model.
	ScoreAbstained  Score = 1
	FirstLevelScore Score = 2
	LastLevelScore        = FirstLevelScore + ScoreLevelCount - 1
)

// NewScore rounds the ratio of two non-negative losses to one of its two neighboring levels. A hash
// of the losses chooses without bias, so a sum of levels is neither optimistic nor pessimistic.
// NaN counts as an infinite loss, and an infinite candidateLoss has the last level.
func NewScore(candidateLoss, releasedLoss float64) Score {
	var level float64
	switch {
	case math.IsNaN(candidateLoss) || math.IsInf(candidateLoss, 1):
		return LastLevelScore
	case math.IsNaN(releasedLoss):
		return FirstLevelScore
	case candidateLoss != releasedLoss:
		level = 1000 * math.Log(candidateLoss/releasedLoss)
	}
	hash := HashValue([]uint64{math.Float64bits(candidateLoss), math.Float64bits(releasedLoss)})
	fraction := (float64(binary.BigEndian.Uint16(hash[:])) + 0.5) / (1 << 16)
	for index, lower := range scoreLevels[:ScoreLevelCount-1] {
		if level < float64(lower)+fraction*float64(scoreLevels[index+1]-lower) {
			return FirstLevelScore + Score(index)
		}
	}
	return LastLevelScore
}

// Tally counts the scores of one candidate. A unit counts once in each round that samples it.
type Tally struct {
	_              struct{} `cbor:",toarray"`
	SampledCount   uint32   `json:"sampled_count"`
	AbsentCount    uint32   `json:"absent_count"`
	AbstainedCount uint32   `json:"abstained_count"`
	// LevelCounts has the order of ListScoreLevels.
	LevelCounts [ScoreLevelCount]uint32 `json:"level_counts"`
}

// Verdict is what a Tally shows about a candidate.
type Verdict string

// Verdicts. The first three release the candidate.
const (
	VerdictNoWorse       Verdict = "no_worse"
	VerdictClearlyBetter Verdict = "clearly_better"
	// VerdictUngated means that the trainers of most honest units cannot evaluate.
	VerdictUngated      Verdict = "ungated"
	VerdictNotBetter    Verdict = "not_better"
	VerdictClearlyWorse Verdict = "clearly_worse"
	VerdictTooFewScores Verdict = "too_few_scores"
)

// Effect is what a Verdict changed.
type Effect string

// Effects.
const (
	EffectNone     Effect = "none"
	EffectReleased Effect = "released"
	// EffectReturned means that the next round trains on the released model.
	EffectReturned Effect = "returned"
	// EffectUnapproved means that only the evaluators prevented the release.
	EffectUnapproved Effect = "unapproved"
)

// Decision records the end of a candidate's scoring.
type Decision struct {
	_              struct{} `cbor:",toarray"`
	CandidateRound uint64   `json:"candidate_round"`
	// BaselineRound is the round of the released model with which units compared the candidate.
	BaselineRound uint64  `json:"baseline_round"`
	Tally         Tally   `json:"tally"`
	Verdict       Verdict `json:"verdict"`
	Effect        Effect  `json:"effect"`
}

// Candidate is a frozen training model that units first download and then score.
type Candidate struct {
	_     struct{}   `cbor:",toarray"`
	Model RoundModel `json:"model"`
	// DownloadRounds counts the aggregated rounds that remain of the download phase, and
	// ScoringRounds the rounds, of any outcome, that remain of the scoring phase.
	DownloadRounds uint32 `json:"download_rounds"`
	ScoringRounds  uint32 `json:"scoring_rounds"`
	Tally          Tally  `json:"tally"`
}

// Release is the state of the release rule. Except for Review, it changes only when a round opens.
type Release struct {
	_ struct{} `cbor:",toarray"`
	// Released is the model that stops serve. Its files do not expire.
	Released RoundModel `json:"released"`
	// DownloadRounds counts the rounds that remain for units to spread their downloads of Released.
	DownloadRounds uint32 `json:"download_rounds"`
	// Candidate is zero between a decision and the next nomination.
	Candidate Candidate `json:"candidate,omitzero"`
	// Age counts the aggregated rounds since the last nomination, rollback or replacement.
	Age uint32 `json:"age"`
	// LastVerdict is empty before the first decision.
	LastVerdict Verdict `json:"last_verdict"`
	// IsHeld suspends the effects of verdicts.
	IsHeld bool `json:"held"`
	// ReplacedRound is the first round after the latest ReplaceModel action. Until there is one,
	// it is the last round of version 1, or zero. Training never returns to the model of an earlier round.
	ReplacedRound uint64 `json:"replaced_round"`
	// ReturnedRound is the round that ended with the latest return, or zero. In version 2 a release
	// clears it, and from version 3 the nomination of a candidate that may cause another return.
	ReturnedRound uint64 `json:"returned_round"`
	// OverrideRound is the latest round in which operators held a model or released an earlier one. A
	// unit that missed it must not compare a later release with the model that they withdrew.
	OverrideRound uint64 `json:"override_round"`

	ReleaseExtension `cbor:"extension" version:"3"`
}

// ReleaseExtension holds the fields that later versions add to Release.
type ReleaseExtension struct {
	// RecoveryRounds counts the aggregated rounds that remain until a new candidate may cause a return.
	RecoveryRounds uint32 `cbor:"1,keyasint,omitempty,omitzero" json:"recovery_rounds,omitzero"`
	// Review belongs to the candidate, or until the next nomination to the previous one.
	Review Review `cbor:"2,keyasint,omitempty,omitzero" json:"review,omitzero" version:"5"`
	// ForcedRound is the latest round with evaluators in which operators chose the released model. An evaluator
	// compares candidates only with the releases since then.
	ForcedRound uint64 `cbor:"3,keyasint,omitempty,omitzero" json:"forced_round,omitzero" version:"5"`
}

// HasCandidate reports whether a candidate awaits its decision.
func (r *Release) HasCandidate() bool { return r.Candidate.ScoringRounds > 0 }

// IsScoring reports whether the scores of the current round count.
func (r *Release) IsScoring() bool { return r.HasCandidate() && r.Candidate.DownloadRounds == 0 }

// ListModels returns the released model and any candidate. It is empty in protocol version 1.
func (r *Release) ListModels() []RoundModel {
	return slices.DeleteFunc([]RoundModel{r.Released, r.Candidate.Model}, func(model RoundModel) bool { return model == RoundModel{} })
}

// HoldRelease suspends or resumes automatic releases and returns.
type HoldRelease struct {
	_      struct{} `cbor:",toarray"`
	IsHeld bool     `json:"held"`
}
