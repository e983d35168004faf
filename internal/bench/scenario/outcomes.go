package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// anyOutcome in CheckSettings.ExpectedOutcomes is for a round whose outcome depends on the timing of
// faults beyond the fault model. It accepts a void round only if the run recorded such faults.
const anyOutcome protocol.Outcome = "any"

// checkOutcome adds a violation unless round has the outcome that the scenario expects.
func (m *merger) checkOutcome(round *RoundEvent) {
	expected, summary := protocol.OutcomeAggregated, &round.Summary
	if outcomes := m.scenario.Checks.ExpectedOutcomes; round.Ordinal >= 1 && round.Ordinal <= len(outcomes) {
		expected = outcomes[round.Ordinal-1]
	}
	if expected == anyOutcome {
		openTime := round.Opening.ToWallTime(round.Opening.Round.OpenTime).ToTime()
		if summary.Reason == protocol.ReasonAbandoned || m.scenario.isFaultModelExceeded(m.report.Faults, openTime, summary.GetWallTime().ToTime()) {
			return
		}
		expected = protocol.OutcomeAggregated
	}
	if summary.Outcome != expected {
		m.report.addViolation("round %d is %s: %s", summary.Round, summary.Outcome, cmp.Or(summary.Reason, "expected void"))
	}
}

// isFaultModelExceeded reports whether the executed faults hit more than two depots between startTime and
// endTime. A depot has one period to recover from a fault.
func (s *Scenario) isFaultModelExceeded(executed []*FaultEvent, startTime, endTime time.Time) bool {
	faultyDepots := newDepotSet(s.Depots.Stopped)
	for _, event := range executed {
		if event.Index >= len(s.Faults) {
			continue // The events belong to another scenario file, which fails the other checks.
		}
		fault, faultEnd := &s.Faults[event.Index], cmp.Or(event.EndTime, endOfRun)
		if slices.Contains(depotActions, fault.Action) {
			faultEnd = event.AppliedTime
		}
		if event.StartTime.Before(endTime) && faultEnd.Add(s.Rounds.Period.ToDuration()).After(startTime) {
			faultyDepots |= fault.selectAffectedDepots(event.Depots)
		}
	}
	return faultyDepots.Len() > protocol.MaxFaultyDepots
}
