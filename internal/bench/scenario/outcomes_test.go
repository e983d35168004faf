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

func TestTimeOffsetExcusesAVoidRoundOnlyIfItWasOpenForUnderHalfAPeriod(t *testing.T) {
	const openTime = 100_000
	for name, test := range map[string]struct {
		duration, cutoffDelay, offsetDuringRound, summaryOffset protocol.Milliseconds
		expectedViolationCount                                  int
	}{
		"no offset":                      {10_000, 0, 0, 0, 1},
		"half a period remains":          {10_000, 0, 5000, 5000, 1},
		"less remains":                   {10_000, 0, 5001, 5001, 0},
		"offset just before the cutoff":  {8000, 4900, 5000, 5000, 1},
		"offset in the block of cutoff":  {8000, 0, 0, 5000, 1},
		"over half of a long round left": {16_000, 0, 10_000, 10_000, 1},
	} {
		merger := newMerger(requireScenario(t, `checks.expected_outcomes = ["any", "any", "any"]`))
		merger.scenario.Rounds.Period = 10
		round := &RoundEvent{Ordinal: 1, OffsetDuringRound: test.offsetDuringRound}
		round.Opening.Round.OpenTime, round.Opening.Round.Deadline = openTime, protocol.Timestamp(openTime+test.duration)
		round.Summary = protocol.Summary{Outcome: protocol.OutcomeVoid, Reason: protocol.ReasonTooFewUpdates, Time: round.Opening.Round.Deadline.Add(test.cutoffDelay)}
		round.Summary.TimeOffset = test.summaryOffset
		merger.checkOutcome(round)
		testutil.RequireEqual(t, name+": violation count", merger.report.ViolationCount, test.expectedViolationCount)
	}
}

func TestRoundsThatMustAggregateDoNotCountTowardTheFractionOfTheOthers(t *testing.T) {
	for savedCount, expectedViolationCount := range map[int]int{19: 1, 20: 0} {
		merger := newMerger(requireScenario(t, `checks = { expected_outcomes = ["any", "any", "aggregated"], min_any_saved_fraction = 0.1 }`))
		for _, count := range []int{savedCount, 0, 100} {
			round := &RoundReport{}
			round.SavedCount, round.ExpectedCount = count, 100
			merger.report.Rounds = append(merger.report.Rounds, round)
		}
		merger.checkRoundFraction()
		testutil.RequireEqual(t, fmt.Sprintf("violation count with %d saved updates", savedCount), merger.report.ViolationCount, expectedViolationCount)
	}
}

func TestStallWithinTheFaultModelIsAViolation(t *testing.T) {
	const deadlineSecond = 100
	for name, test := range map[string]struct {
		fault                  string
		depots                 []int
		stallSeconds           int64
		expectedViolationCount int
	}{
		"short stall":           {`"kill"`, []int{0}, 30, 0},
		"two depots":            {`"kill"`, []int{0, 1}, 42, 1},
		"three depots":          {`"kill"`, []int{0, 1, 2}, 42, 0},
		"disks with free space": {`"full_disk", free_mib = 560`, []int{0, 1, 2}, 42, 1},
		"full disks":            {`"full_disk"`, []int{0, 1, 2}, 42, 0},
	} {
		merger := newMerger(requireScenario(t, fmt.Sprintf(`faults = [{ action = %s, round = 1, depots = [0] }]`, test.fault)))
		merger.report.Faults = []*FaultEvent{{Action: merger.scenario.Faults[0].Action, Depots: newDepotSet(test.depots)}}
		round := &RoundEvent{Ordinal: 1}
		round.Opening.Round.Deadline, round.Summary.Time = 1000*deadlineSecond, protocol.Timestamp(1000*(deadlineSecond+test.stallSeconds))
		merger.checkStall(round)
		testutil.RequireEqual(t, name+": violation count", merger.report.ViolationCount, test.expectedViolationCount)
	}
}
