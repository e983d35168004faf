package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// anyOutcome in CheckSettings.ExpectedOutcomes is for a round whose outcome depends on the timing of
// faults beyond the fault model. It accepts a void round only if the run recorded such faults, if it
// was abandoned, or if time offsets left it open for less than half a period of wall time.
const anyOutcome protocol.Outcome = "any"

// checkOutcome adds a violation unless each task has the outcome in round that the scenario expects.
func (m *merger) checkOutcome(round *RoundEvent) {
	expected, summary := m.scenario.Checks.getExpectedOutcome(round.Ordinal), &round.Summary
	acceptsAbandonment := expected == anyOutcome
	if expected == anyOutcome {
		openTime := round.Opening.ToWallTime(round.Opening.Round.OpenTime).ToTime()
		wallDuration := protocol.Milliseconds(summary.Time-round.Opening.Round.OpenTime) - round.OffsetDuringRound
		isShortened := round.OffsetDuringRound > 0 && wallDuration.ToDuration() < m.scenario.Rounds.Period.ToDuration()/2
		if isShortened || m.scenario.isFaultModelExceeded(m.report.Faults, openTime, summary.GetWallTime().ToTime()) {
			return
		}
		expected = protocol.OutcomeAggregated
	}
	for _, task := range round.listTasks() {
		actual, name := &task.Summary, ""
		if actual.Task != protocol.DefaultTask {
			name = " of task " + actual.Task.String()
			if summary.Reason == protocol.ReasonAbandoned { // An abandonment concerns only one task.
				expected = protocol.OutcomeAggregated
			}
		}
		isIdle := actual.Reason == protocol.ReasonSkipped && !m.scenario.isTaskSampled(actual.Task, round.Ordinal)
		if actual.Outcome != expected && !isIdle && (!acceptsAbandonment || actual.Reason != protocol.ReasonAbandoned) {
			m.report.addViolation("round %d%s is %s: %s", summary.Round, name, actual.Outcome,
				cmp.Or(actual.Reason, "expected void"))
		}
	}
}

// checkStall applies Checks.MaxStall.
func (m *merger) checkStall(round *RoundEvent) {
	deadline := round.Opening.ToWallTime(round.Opening.Round.Deadline).ToTime()
	endTime, planned := round.Summary.GetWallTime().ToTime(), m.scenario.Faults
	faults := slices.DeleteFunc(slices.Clone(m.report.Faults), func(event *FaultEvent) bool {
		return event.Action == ActionFullDisk && event.Index < len(planned) && planned[event.Index].FreeMiB > 0
	})
	stall, maxStall := measureSeconds(deadline, endTime), m.scenario.Checks.MaxStall
	if stall > maxStall && !m.scenario.isFaultModelExceeded(faults, deadline, endTime) {
		m.report.addViolation("round %d stalled for %.1f s after its deadline, expected at most %v",
			round.Summary.Round, stall, maxStall)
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
		if fault.isChangingCommittee() {
			continue
		} else if slices.Contains(depotActions, fault.Action) {
			faultEnd = event.AppliedTime
		}
		if event.StartTime.Before(endTime) && faultEnd.Add(s.Rounds.Period.ToDuration()).After(startTime) {
			faultyDepots |= fault.selectAffectedDepots(s.getCommittee(), event.Depots)
		}
	}
	return faultyDepots.Len() > s.getCommittee().GetMaxFaultyCount()
}

// checkRoundFraction applies Checks.MinRoundSavedFraction and Checks.MinAnySavedFraction.
func (m *merger) checkRoundFraction() {
	checks := &m.scenario.Checks
	var anySavedCount, anyExpectedCount int
	for index, round := range m.report.Rounds {
		if checks.getExpectedOutcome(index+1) == anyOutcome {
			anySavedCount, anyExpectedCount = anySavedCount+round.SavedCount, anyExpectedCount+round.ExpectedCount
		}
		minCount := checks.MinRoundSavedFraction * float64(round.ExpectedCount)
		if checks.getExpectedOutcome(index+1) == protocol.OutcomeAggregated && float64(round.SavedCount) < minCount {
			m.report.addViolation("round %d saved %d of %d updates, expected at least %.1f", round.Round, round.SavedCount, round.ExpectedCount, minCount)
		}
	}
	if minCount := checks.MinAnySavedFraction * float64(max(anyExpectedCount, 1)); float64(anySavedCount) < minCount {
		m.report.addViolation("the rounds with outcome %q saved %d of %d updates, expected at least %.1f", anyOutcome, anySavedCount, anyExpectedCount, minCount)
	}
}

// getExpectedOutcome returns the expected outcome of a round. The first measured round has ordinal 1.
func (c *CheckSettings) getExpectedOutcome(ordinal int) protocol.Outcome {
	if ordinal >= 1 && ordinal <= len(c.ExpectedOutcomes) {
		return c.ExpectedOutcomes[ordinal-1]
	}
	return protocol.OutcomeAggregated
}
