package history

import (
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// The keys of the section "Released model" of docs/protocol.md.
const (
	actionHoldRelease  = 15
	actionForceRelease = 16

	envelopeScoreKey   = 1
	pretrainedKey      = 2
	stateReleaseKey    = 6
	summaryDecisionKey = 2
	summaryReleasedKey = 3
	recoveryRoundsKey  = 1
)

var scoreLevels = [...]int{-500, -250, -150, -100, -70, -50, -35, -20, -10, -5, -2, 0, 2, 5, 10, 20, 35, 50, 70, 100, 150, 250, 500, 1000, 2000}

type roundModel struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Model  modelHashes
	Config digest
}

type tally struct {
	_                                         struct{} `cbor:",toarray"`
	SampledCount, AbsentCount, AbstainedCount int
	LevelCounts                               [len(scoreLevels)]int
}

type releaseCandidate struct {
	_                             struct{} `cbor:",toarray"`
	Model                         roundModel
	DownloadRounds, ScoringRounds int
	Tally                         tally
}

type release struct {
	_              struct{} `cbor:",toarray"`
	Released       roundModel
	DownloadRounds int
	Candidate      releaseCandidate
	Age            int
	LastVerdict    string
	IsHeld         bool
	ReplacedRound  uint64
	ReturnedRound  uint64
	OverrideRound  uint64
	Extension      extension
}

type releaseAction struct {
	key    int
	target *roundModel
}

type decision struct {
	_                             struct{} `cbor:",toarray"`
	CandidateRound, BaselineRound uint64
	Tally                         tally
	Verdict, Effect               string
}

func (t *tally) addRound(history *roundHistory) {
	t.SampledCount += len(history.sample)
	for _, update := range history.updates {
		switch score := getField[uint](update.Signed.Envelope.Extension, envelopeScoreKey); {
		case score == 0:
			t.AbsentCount++
		case score == 1:
			t.AbstainedCount++
		case score-2 < uint(len(t.LevelCounts)):
			t.LevelCounts[score-2]++
		}
	}
}

func (t *tally) computeVerdict() string {
	var levels []int
	for index, count := range t.LevelCounts {
		levels = append(levels, slices.Repeat(scoreLevels[index:index+1], count)...)
	}
	count, falseCount, quorum := len(levels), t.SampledCount/5, t.SampledCount/3
	if count <= quorum {
		if t.AbsentCount > max(quorum, falseCount+t.AbstainedCount+count) {
			return "ungated"
		}
		return "too_few_scores"
	}
	sum := 0
	for _, level := range levels[falseCount:] {
		sum += max(level, -20)
	}
	switch majority := max(quorum, count/2); {
	case levels[count-1-majority] > 50:
		return "clearly_worse"
	case sum <= 0:
		return "no_worse"
	case levels[majority] <= -50 && levels[(count+falseCount)/2] <= 0:
		return "clearly_better"
	default:
		return "not_better"
	}
}

// decodeAction returns the last action with key that was committed in a round, or nil.
func decodeAction[T any](history *roundHistory, key int) *T {
	action := new(T)
	if cbor.Unmarshal(history.actionBodies[key], action) != nil {
		return nil
	}
	return action
}

// checkRelease checks that only the committed scores or a proposal change the released model when
// the round of history ends. It returns the model to which training returns, or nil.
func (c *checker) checkRelease(history *roundHistory, before, after *state, initialModel modelHashes,
) (returned *modelHashes) {
	finished := history.task.findSummary(history.Number)
	if after.Version == 1 || finished == nil {
		return nil
	}
	result := roundModel{Round: finished.Round, Model: finished.Model, Config: finished.Config}
	old, actual := getField[release](before.Extension, stateReleaseKey), getField[release](after.Extension, stateReleaseKey)
	if before.Version == 1 {
		old.Released = result
		if target := decodeAction[roundModel](history, actionRollBack); target != nil {
			old.Released = roundModel{Round: target.Round, Model: target.Model, Config: after.Config}
		}
		old.ReplacedRound, old.OverrideRound = history.Number, history.Number
	}
	expected, expectedDecision, isForced := old, decision{}, false
	if hold := decodeAction[[1]bool](history, actionHoldRelease); hold != nil {
		expected.IsHeld = hold[0]
	}
	if history.hasModelProposal() {
		isForced = expected.applyProposals(history, after)
	} else if history.Phase != phaseIdle && old.Candidate.ScoringRounds > 0 && old.Candidate.DownloadRounds == 0 {
		expectedDecision = expected.applyScores(history, initialModel)
	}
	if expected.Released.Round < old.Released.Round || expected.IsHeld && (!old.IsHeld || expected.Released != old.Released) {
		expected.OverrideRound = history.Number
	}
	// The schedule of candidates is no promise, so it is taken from the ledger.
	if expected.Candidate.ScoringRounds == 0 && actual.Candidate.Model == result {
		expected.Candidate = releaseCandidate{Model: result, ScoringRounds: actual.Candidate.ScoringRounds}
	}
	if after.Version > 2 {
		expected.advanceRecovery(history, expectedDecision.Effect == "returned")
	}
	expected.Age, expected.DownloadRounds, expected.Candidate.DownloadRounds = actual.Age, actual.DownloadRounds, actual.Candidate.DownloadRounds
	if c.checkReviewRecords(history, finished, isForced, &old, &actual); actual != expected {
		c.reportf(RuleRelease, "the release state after round %d is %+v, expected %+v", history.Number, actual, expected)
	}
	if recorded := getField[decision](finished.Extension, summaryDecisionKey); recorded != expectedDecision {
		c.reportf(RuleRelease, "round %d records the decision %+v, expected %+v", history.Number, recorded, expectedDecision)
	}
	if recorded := getField[roundModel](finished.Extension, summaryReleasedKey); (recorded == actual.Released) != (actual.Released != old.Released) {
		c.reportf(RuleRelease, "round %d changes the released round from %d to %d, but records %+v", history.Number, old.Released.Round, actual.Released.Round, recorded)
	}
	if expectedDecision.Effect == "returned" {
		return &old.Released.Model
	}
	return nil
}

func (r *release) applyProposals(history *roundHistory, after *state) (isForced bool) {
	r.Candidate = releaseCandidate{}
	rollBackConfig := after.Config
	if after.Config != history.configHash { // The checker does not track the config between proposals.
		rollBackConfig = getField[release](after.Extension, stateReleaseKey).Released.Config
	}
	isRollBack := func(action releaseAction) bool { return action.key == actionRollBack }
	for index, action := range history.releaseActions {
		switch target := action.target; {
		case target == nil || history.version == 1:
		case history.version > 3 && isRollBack(action) && slices.ContainsFunc(history.releaseActions[index+1:], isRollBack):
		case action.key == actionForceRelease:
			r.releaseModel(*target)
			isForced = true
		case target.Round < r.Released.Round:
			r.releaseModel(roundModel{Round: target.Round, Model: target.Model, Config: rollBackConfig})
			isForced = true
		}
	}
	if history.actions[actionReplaceModel] {
		r.ReplacedRound = after.Round.Number
	}
	return isForced
}

func (h *roundHistory) hasModelProposal() bool {
	return h.actions[actionRollBack] || h.actions[actionForceRelease] || h.actions[actionReplaceModel]
}

func (r *release) releaseModel(model roundModel) {
	r.Released = model
	if getField[int](r.Extension, recoveryRoundsKey) == 0 {
		r.ReturnedRound = 0
	}
}

// advanceRecovery counts the rounds of training since a return, as version 3 does.
func (r *release) advanceRecovery(history *roundHistory, isReturned bool) {
	remainingCount := getField[int](r.Extension, recoveryRoundsKey)
	if isReturned || history.version == 2 && r.ReturnedRound > 0 {
		remainingCount = 40
	} else if history.certifiedModel != nil && !history.hasModelProposal() {
		remainingCount = max(0, remainingCount-1)
	}
	r.Extension = ""
	if remainingCount > 0 {
		r.Extension = extension(encode(map[int]int{recoveryRoundsKey: remainingCount}))
	} else if r.Candidate.Model.Round == history.Number {
		r.ReturnedRound = 0
	}
}

func (r *release) applyScores(history *roundHistory, initialModel modelHashes) decision {
	r.Candidate.Tally.addRound(history)
	if r.Candidate.ScoringRounds--; r.Candidate.ScoringRounds > 0 {
		return decision{}
	}
	candidate := r.Candidate
	result := decision{
		CandidateRound: candidate.Model.Round, BaselineRound: r.Released.Round, Tally: candidate.Tally, Verdict: candidate.Tally.computeVerdict(), Effect: "none",
	}
	r.Candidate, r.LastVerdict = releaseCandidate{}, result.Verdict
	isInitial := r.Released.Round == 0 || history.version > 2 && r.Released.Model.Model == initialModel.Model
	isTrained := !isInitial || getField[bool](history.config.Parameters.Extension, pretrainedKey)
	isFirstRelease := result.Verdict == "not_better" && !isTrained
	hasPassed := isFirstRelease || slices.Contains([]string{"no_worse", "clearly_better", "ungated"}, result.Verdict)
	if !r.IsHeld && hasPassed && history.task.isUnapproved {
		result.Effect = "unapproved"
	} else if !r.IsHeld && hasPassed {
		r.releaseModel(candidate.Model)
		result.Effect = "released"
	} else if !r.IsHeld && result.Verdict == "clearly_worse" && isTrained && r.Released.Round >= r.ReplacedRound &&
		(r.ReturnedRound == 0 || history.version == 2 && candidate.Model.Round >= r.ReturnedRound+40) {
		result.Effect, r.ReturnedRound = "returned", history.Number
	}
	return result
}
