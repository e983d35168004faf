package scenario

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// endOfRun stands for the end of a fault that is never lifted.
var endOfRun = protocol.MaxTime.ToTime()

// selectDepots returns the started depots whose stores no fault hits for which isExcluded holds.
func (s *Scenario) selectDepots(isExcluded func(*Fault) bool) protocol.DepotSet {
	excludedDepots := newDepotSet(s.Depots.Stopped)
	for index := range s.Faults {
		if fault := &s.Faults[index]; fault.Process != string(devnet.RoleValidator) && isExcluded(fault) {
			excludedDepots |= fault.selectAffectedDepots(s.getCommittee(), newDepotSet(fault.Depots))
		}
	}
	return s.getCommittee().GetMembers() &^ excludedDepots
}

// getFinalHonestDepots returns the members whose stores must hold all their content at the end of the run.
func (s *Scenario) getFinalHonestDepots() protocol.DepotSet {
	return s.selectDepots((*Fault).isBeyondRecovery) & s.getFinalCommittee().GetMembers()
}

func (d *Deployment) listStores(depots protocol.DepotSet) (stores []history.Store) {
	for _, node := range devnet.FilterNodes(d.Layout.ListNodes(), devnet.RoleStore) {
		if depots.Contains(node.DepotIndex) {
			stores = append(stores, history.Store{Depot: node.DepotIndex, Name: node.String(), URL: "https://" + d.Layout.GetAddress(node)})
		}
	}
	return stores
}

func newDepotSet(depotIndexes []int) (depots protocol.DepotSet) {
	for _, depotIndex := range depotIndexes {
		depots = depots.Add(depotIndex)
	}
	return depots
}

func (f *Fault) isByzantine() bool { return f.Action == ActionByzantine }

func (f *Fault) isStoppingProcesses() bool {
	return slices.Contains([]Action{ActionKill, ActionPowerLoss, ActionRestart, ActionWipe, ActionRestore}, f.Action)
}

// isOutage reports whether f disconnects its processes completely while it lasts.
func (f *Fault) isOutage() bool {
	return f.isStoppingProcesses() || f.Action == ActionPause || f.Action == ActionPartition
}

// isBeyondRecovery reports whether the stores that f hits may lack data at the end of the run.
func (f *Fault) isBeyondRecovery() bool {
	return f.isByzantine() || f.Duration == nil && (f.isOutage() || f.Action == ActionFullDisk && f.FreeMiB == 0)
}

// selectAffectedDepots returns targets, or the smaller side of a partition.
func (f *Fault) selectAffectedDepots(committee protocol.Committee, targets protocol.DepotSet) protocol.DepotSet {
	if others := committee.GetMembers() &^ targets; f.Action == ActionPartition && others.Len() < targets.Len() {
		return others
	}
	return targets
}

// convertFaults returns what the history checker needs to know about the executed faults.
func (s *Scenario) convertFaults(executed []*FaultEvent) (events []*history.Event) {
	for _, depotIndex := range s.Depots.Stopped {
		events = append(events, &history.Event{Kind: history.KindOutage, Depot: depotIndex, ReturnedAt: endOfRun})
	}
	for _, event := range executed {
		if event.Index >= len(s.Faults) {
			continue // The events belong to another scenario file, which fails the other checks.
		}
		fault, endTime := &s.Faults[event.Index], cmp.Or(event.EndTime, endOfRun)
		for depotIndex := range fault.selectAffectedDepots(s.getCommittee(), event.Depots).All() {
			events = append(events, &history.Event{
				Kind: history.KindFault, Depot: depotIndex, InvokedAt: event.StartTime, ReturnedAt: endTime, ClockOffset: fault.ClockOffset.ToDuration(),
			})
			if fault.isOutage() && event.LocalValidators.Contains(depotIndex) && fault.matchesProcess(devnet.Node{Role: devnet.RoleValidator, DepotIndex: depotIndex}) {
				startTime := event.AppliedTime.Add(fault.getEffectDelay())
				events = append(events, &history.Event{
					Kind: history.KindOutage, Depot: depotIndex, InvokedAt: startTime, ReturnedAt: endTime,
				})
			}
		}
	}
	return events
}
