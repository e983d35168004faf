package history

import "github.com/fxamacker/cbor/v2"

// The keys of the section "Delays" of docs/protocol.md.
const (
	keyDelay         = 25
	proposalDelayKey = 5

	actionSetTaskStatus     = 19
	actionCancelReplacement = 23
)

type delay struct {
	_                       struct{} `cbor:",toarray"`
	Rounds, RemainingRounds uint32
	Replacement             digest
}

// announcement is the delay of a task by the checker's own rules, with the body of its replacement, or nil.
type announcement struct {
	delay
	replacement cbor.RawMessage
}

// dueCopy is the 8-bit copy of a delayed replacement, which the next sample prefetches in round.
type dueCopy struct {
	round uint64
	hash  digest
}

// replayDelay records the delay that p announces or ends. It reports whether the action of p is delayed.
func (c *checker) replayDelay(p *proposal) (isDelayed bool) {
	name, roundCount := getField[string](p.Extension, proposalTaskKey), getField[uint32](p.Extension, proposalDelayKey)
	previous, body, status := c.announcements[name], p.Action[actionReplaceModel], p.Action[actionSetTaskStatus]
	switch {
	case roundCount > 0:
		next := announcement{delay{Rounds: roundCount, RemainingRounds: roundCount}, body}
		if body != nil {
			next.Replacement = hashValue([]any{
				getElement[cbor.RawMessage](body, 1), hashValue(getElement[cbor.RawMessage](body, 0)),
				getField[cbor.RawMessage](p.Extension, 1),
			})
		}
		c.announcements[name] = next
	case previous.replacement != nil && (body != nil || p.Action[actionCancelReplacement] != nil),
		status != nil && (previous.replacement == nil || getElement[string](status, 0) == "removed"):
		delete(c.announcements, name)
	}
	return roundCount > 0
}

// checkDelay checks the delay of a task after a block. history is its round before that block, or nil. The checker does
// not validate configs, so it takes from the ledger whether a due replacement was still valid.
func (c *checker) checkDelay(history *roundHistory, before, after *taskView) {
	expected := c.announcements[after.spec.Name]
	switch {
	case expected.Rounds == 0 || after.Round.Number == before.Round.Number:
	case expected.RemainingRounds > 0:
		expected.RemainingRounds--
	case expected.replacement == nil:
		expected = announcement{}
	case !history.actions[actionRollBack] && !history.actions[actionReplaceModel]:
		if getField[release](after.Extension, stateReleaseKey).ReplacedRound == after.Round.Number {
			history.addActions(map[int]cbor.RawMessage{actionReplaceModel: expected.replacement})
			if after.Round.BaseModel != getElement[modelHashes](expected.replacement, 1) {
				c.reportf(RuleModel, "the base model of round %d is not the delayed replacement", after.Round.Number)
			}
		}
		expected = announcement{}
	}
	c.announcements[after.spec.Name] = expected
	if expected.replacement != nil && expected.RemainingRounds == 0 {
		c.dueCopies[dueCopy{after.Round.Number, getElement[modelHashes](expected.replacement, 1).Quantized}] = true
	}
	if actual := getField[delay](after.Extension, keyDelay); actual != expected.delay {
		c.reportf(RuleModel, "task %q has the delay %+v in round %d, expected %+v", after.spec.Name, actual,
			after.Round.Number, expected.delay)
	} else if expected.Rounds > 0 && expected.replacement == nil && after.spec.Status != "paused" {
		c.reportf(RuleOutcome, "task %q is %s before its delay has ended", after.spec.Name, after.spec.Status)
	}
}
