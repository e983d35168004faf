package scenario

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEachRoundHasExactlyItsLoad(t *testing.T) {
	scenario := &Scenario{Rounds: RoundSettings{SampleSize: 100, WarmupCount: 1, Loads: []int{10, 100, 0, 37}}, Fleet: FleetSettings{UnitCount: 100}}
	for ordinal, expected := range []int{10, 10, 100, 0, 37, 37} {
		onlineCount := 0
		for unitIndex := range scenario.Fleet.UnitCount {
			if !scenario.isUnitOffline(unitIndex, ordinal) {
				onlineCount++
			}
		}
		testutil.RequireEqual(t, "online count", onlineCount, expected)
	}
}

func TestOrdinalsIgnoreSetupAndSkippedRounds(t *testing.T) {
	var tracker ordinalTracker
	tracker.recordRound(1, true)
	for _, roundNumber := range []uint64{2, 2, 5, 6} {
		tracker.recordRound(roundNumber, false)
	}
	for lastRound, expected := range []int{0, 0, 1, 1, 1, 2, 3} {
		testutil.RequireEqual(t, "round count", testutil.RequireValue(tracker.countRounds(t.Context(), uint64(lastRound))), expected)
	}
}

func TestPeakFractionAcceptsSaturationButNoCollapse(t *testing.T) {
	for expectedViolationCount, savedCounts := range [][]int{{40, 100, 85, 40}, {40, 100, 84, 40}, {40, 100, 0, 39}} {
		merger := newMerger(&Scenario{Checks: CheckSettings{MinSavedFraction: 0.99, MinPeakFraction: 0.85}})
		for index, load := range []int{40, 160, 400, 40} {
			merger.report.Rounds = append(merger.report.Rounds, &RoundReport{ExpectedCount: load, SavedCount: savedCounts[index]})
		}
		merger.checkPeakFraction()
		testutil.RequireEqual(t, "violation count", merger.report.ViolationCount, expectedViolationCount)
	}
}

func TestRoundFractionAppliesToEachRoundThatMustAggregate(t *testing.T) {
	for expectedViolationCount, savedCounts := range [][]int{{0, 99, 100}, {100, 98, 100}, {100, 98, 98}} {
		merger := newMerger(&Scenario{Checks: CheckSettings{
			MinRoundSavedFraction: 0.99, ExpectedOutcomes: []protocol.Outcome{anyOutcome, protocol.OutcomeAggregated, protocol.OutcomeAggregated},
		}})
		for _, savedCount := range savedCounts {
			merger.report.Rounds = append(merger.report.Rounds, &RoundReport{ExpectedCount: 100, SavedCount: savedCount})
		}
		testutil.RequireEqual(t, "violation count", merger.finishReport().ViolationCount, expectedViolationCount)
	}
}
