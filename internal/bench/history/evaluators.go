package history

import (
	"crypto/ed25519"
	"math/bits"

	"github.com/fxamacker/cbor/v2"
)

// The keys of the section "Evaluators" of docs/protocol.md.
const (
	evaluatorsKey    = 22
	releaseReviewKey = 2
	forcedRoundKey   = 3
	summaryReviewKey = 8
)

type evaluator struct {
	_                struct{} `cbor:",toarray"`
	Depot            string
	OperatorKey, Key publicKey
}

type signedEvaluation struct {
	_          struct{} `cbor:",toarray"`
	Evaluation struct {
		_                   struct{} `cbor:",toarray"`
		Task                string
		Candidate, Baseline roundModel
		Key                 publicKey
		IsApproved          bool
	}
	Signature [64]byte
}

type review struct {
	_                              struct{} `cbor:",toarray"`
	Approvals, Rejections, Missing uint16
}

// findEvaluators returns the bit of the depot of each key that counts in view, and whether its task lists any.
func (c *checker) findEvaluators(view *taskView) (depotBits map[publicKey]uint16, isRequired bool) {
	config, depots := c.decodeConfig(view.Config), decodeCachedBody(c, c.rosters, view.Roster)
	if config == nil || depots == nil {
		return nil, false
	}
	listed, depotBits := getField[[]evaluator](config.Parameters.Extension, evaluatorsKey), map[publicKey]uint16{}
	for _, entry := range listed {
		for index, depot := range *depots {
			if depot.Name == entry.Depot && depot.OperatorKey == entry.OperatorKey {
				depotBits[entry.Key] = 1 << index
			}
		}
	}
	return depotBits, len(listed) > 0
}

// replayEvaluations checks that only signed verdicts and changes of their keys change the review of a task. It leaves
// the review before any opening in its taskHistory, for checkRelease.
func (c *checker) replayEvaluations(parent, current *chainBlock, depots *roster) {
	for index, before := range parent.views {
		task, old := c.tasks[index], getField[release](before.Extension, stateReleaseKey)
		depotBits, isRequired := c.findEvaluators(before)
		task.review = getField[review](old.Extension, releaseReviewKey)
		for _, entry := range current.Entries {
			if entry.Evaluation != nil && entry.Evaluation.Evaluation.Task == task.name {
				c.addEvaluation(task, &old, entry.Evaluation, depotBits[entry.Evaluation.Evaluation.Key])
			}
		}
		task.hasEvaluators = isRequired
		task.isUnapproved = isRequired &&
			bits.OnesCount16(task.review.Approvals) <= countToleratedFaults(listMembers(*depots))
		after, expected := current.views[index], task.review
		actual := getField[release](after.Extension, stateReleaseKey)
		if actual.Candidate.ScoringRounds > 0 && actual.Candidate.Model != old.Candidate.Model {
			expected = review{}
		}
		if current.state.Round.Number != parent.state.Round.Number &&
			actual.Candidate.ScoringRounds > 0 && !after.hasEnded() {
			nextBits, _ := c.findEvaluators(after)
			previous := expected
			expected = review{}
			for key, bit := range nextBits {
				if depotBits[key] == bit {
					expected.Approvals |= previous.Approvals & bit
					expected.Rejections |= previous.Rejections & bit
				}
				expected.Missing |= bit &^ expected.Approvals &^ expected.Rejections
			}
		}
		if recorded := getField[review](actual.Extension, releaseReviewKey); recorded != expected {
			c.reportf(RuleRelease, "block %d has the review %+v for task %q, expected %+v", current.Header.Height,
				recorded, task.name, expected)
		}
	}
}

func (c *checker) addEvaluation(task *taskHistory, state *release, signed *signedEvaluation, depotBit uint16) {
	evaluation := &signed.Evaluation
	if task.review.Missing&depotBit == 0 || state.Candidate.ScoringRounds == 0 ||
		evaluation.Candidate != state.Candidate.Model || evaluation.Baseline != state.Released ||
		!ed25519.Verify(evaluation.Key[:], buildMessage("evaluation", c.networkID, evaluation), signed.Signature[:]) {
		c.reportf(RuleRelease, "the evaluation of round %d by key %x is forged, repeated or for other models",
			evaluation.Candidate.Round, evaluation.Key)
		return
	}
	if task.review.Missing &^= depotBit; evaluation.IsApproved {
		task.review.Approvals |= depotBit
	} else {
		task.review.Rejections |= depotBit
	}
}

// checkReviewRecords checks what the end of the round of history records beside the review, and removes the fields of
// evaluators from actual.
func (c *checker) checkReviewRecords(history *roundHistory, finished *summary, isForced bool, old, actual *release) {
	var expected review
	if getField[decision](finished.Extension, summaryDecisionKey).Verdict != "" {
		expected = history.task.review
	}
	if recorded := getField[review](finished.Extension, summaryReviewKey); recorded != expected {
		c.reportf(RuleRelease, "round %d records the review %+v, expected %+v", history.Number, recorded, expected)
	}
	forcedRound := getField[uint64](old.Extension, forcedRoundKey)
	if isForced && history.task.hasEvaluators {
		forcedRound = history.Number
	}
	if recorded := getField[uint64](actual.Extension, forcedRoundKey); recorded != forcedRound {
		c.reportf(RuleRelease, "forced_round after round %d is %d, expected %d", history.Number, recorded, forcedRound)
	}
	var fields map[int]cbor.RawMessage
	if cbor.Unmarshal([]byte(actual.Extension), &fields) == nil {
		delete(fields, releaseReviewKey)
		delete(fields, forcedRoundKey)
		_ = actual.Extension.UnmarshalCBOR(encode(fields)) // It never fails.
	}
}
