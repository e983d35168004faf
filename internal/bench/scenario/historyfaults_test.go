package scenario

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

const mixedFaults = `
depots = { stopped = [6] }
faults = [
	{ action = "partition", round = 1, duration_seconds = 1, depots = [0, 1, 2, 3] },
	{ action = "kill", round = 1, depots = [0], process = "store" },
	{ action = "byzantine", round = 1, depots = [1], behaviors = ["discard"] },
	{ action = "power_loss", round = 1, duration_seconds = 1, depots = [2] },
]`

func TestOutagesNameOnlyDisconnectedValidators(t *testing.T) {
	scenario := requireScenario(t, mixedFaults)
	var executed []*FaultEvent
	for index, fault := range scenario.Faults {
		executed = append(executed, &FaultEvent{Index: index, Depots: newDepotSet(fault.Depots), LocalValidators: testcommittee.AllDepots})
	}
	var actual []int
	for _, event := range scenario.convertFaults(executed) {
		if event.Kind == history.KindOutage {
			actual = append(actual, event.Depot)
		}
	}
	if expected := []int{6, 4, 5, 6, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the outages are of the depots %v, expected %v", actual, expected)
	}
}

func TestOutageOfOneMachineNamesOnlyItsValidator(t *testing.T) {
	scenario := requireScenario(t, `faults = [{ action = "power_loss", round = 1, duration_seconds = 1, depots = [0, 1, 2, 3, 4, 5, 6] }]`)
	events := scenario.convertFaults([]*FaultEvent{{Depots: testcommittee.AllDepots, LocalValidators: newDepotSet([]int{3})}})
	outages := slices.DeleteFunc(events, func(event *history.Event) bool { return event.Kind != history.KindOutage })
	if len(outages) != 1 || outages[0].Depot != 3 {
		t.Errorf("the outages are %v, expected one of depot 3", outages)
	}
}

func TestFinalProbeOmitsStoppedAndByzantineStores(t *testing.T) {
	deployment := &Deployment{Scenario: requireScenario(t, mixedFaults), Layout: devnet.NewLoopbackLayout(7000, protocol.DefaultDepotCount, 1)}
	var actual []int
	for _, store := range deployment.listStores(deployment.selectDepots((*Fault).isBeyondRecovery)) {
		actual = append(actual, store.Depot)
	}
	if expected := []int{2, 3, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the final probe asks the depots %v, expected %v", actual, expected)
	}
}

func TestOnlyTheLastStoppingFaultRestartsANode(t *testing.T) {
	node := devnet.Node{Role: devnet.RoleValidator}
	newFault := func(action Action) *activeFault {
		return &activeFault{Fault: &Fault{Action: action}, nodes: []devnet.Node{node}}
	}
	kill, clockOffset := newFault(ActionKill), newFault(ActionClockOffset)
	actual := []bool{
		(&timeline{activeFaults: []*activeFault{clockOffset}}).isRestartDue(kill, node),
		(&timeline{activeFaults: []*activeFault{newFault(ActionPowerLoss)}}).isRestartDue(kill, node),
		(&timeline{}).isRestartDue(clockOffset, node),
	}
	if expected := []bool{true, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("restarts are %v, expected %v", actual, expected)
	}
}
