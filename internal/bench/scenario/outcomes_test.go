package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestVoidRoundNeedsThreeFaultyDepots(t *testing.T) {
	const openSecond, closeSecond = 100, 110
	for name, test := range map[string]struct {
		outcome                string
		ordinal                int
		depots                 []int
		startSecond, endSecond int64
		expectedViolationCount int
	}{
		"three depots":       {"any", 1, []int{0, 1, 2}, 105, 106, 0},
		"during recovery":    {"any", 1, []int{0, 1, 2}, 80, 91, 0},
		"two depots":         {"any", 1, []int{0, 1}, 105, 106, 1},
		"after recovery":     {"any", 1, []int{0, 1, 2}, 80, 89, 1},
		"before the fault":   {"any", 1, []int{0, 1, 2}, 111, 112, 1},
		"must be aggregated": {"aggregated", 1, []int{0, 1, 2}, 105, 106, 1},
		"warm-up round":      {"any", 0, []int{0, 1, 2}, 105, 106, 1},
	} {
		merger := newMerger(requireScenario(t, fmt.Sprintf(`checks.expected_outcomes = [%q, "any", "any"]
faults = [{ action = "kill", round = 1, depots = [0] }]`, test.outcome)))
		merger.scenario.Rounds.Period = closeSecond - openSecond
		merger.report.Faults = []*FaultEvent{{Depots: newDepotSet(test.depots), StartTime: time.Unix(test.startSecond, 0), EndTime: time.Unix(test.endSecond, 0)}}
		round := &RoundEvent{Ordinal: test.ordinal}
		round.Opening.Round.OpenTime = 1000 * openSecond
		round.Summary = protocol.Summary{Outcome: protocol.OutcomeVoid, Reason: protocol.ReasonTooFewUpdates, Time: 1000 * closeSecond}
		merger.checkOutcome(round)
		testutil.RequireEqual(t, name+": violation count", merger.report.ViolationCount, test.expectedViolationCount)
	}
}

func TestTimeOffsetExcusesAVoidRoundOnlyIfItSkipsMostOfIt(t *testing.T) {
	const previousOffset = 60_000
	for addedOffset, expectedViolationCount := range map[protocol.Milliseconds]int{0: 1, 5000: 1, 5001: 0} {
		merger := newMerger(requireScenario(t, `checks.expected_outcomes = ["any", "any", "any"]`))
		round := &RoundEvent{Ordinal: 1}
		round.Opening.TimeOffset, round.Opening.Round.OpenTime, round.Opening.Round.Deadline = previousOffset, 100_000, 110_000
		round.Summary = protocol.Summary{Outcome: protocol.OutcomeVoid, Reason: protocol.ReasonTooFewUpdates}
		round.Summary.TimeOffset = previousOffset + addedOffset
		merger.checkOutcome(round)
		testutil.RequireEqual(t, fmt.Sprintf("violation count with an offset of %d ms", addedOffset), merger.report.ViolationCount, expectedViolationCount)
	}
}
