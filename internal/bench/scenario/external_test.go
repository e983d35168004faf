package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const externalFaults = `faults = [
	{ action = "power_loss", external = true, round = 1, duration_seconds = 60, depots = [0] },
	{ action = "byzantine", round = 1, depots = [0], behaviors = ["discard"] },
	{ action = "partition", external = true, round = 1, duration_seconds = 20, depots = [0] },
	{ action = "kill", round = 2, depots = [0] },
]`

func TestRestartedMachineEndsItsPowerLossAndStaysByzantine(t *testing.T) {
	scenario, directory := requireScenario(t, externalFaults), t.TempDir()
	log, startTime := testutil.RequireValue(openEventLog(directory, "machine-0")), time.Now().Add(-time.Minute)
	for index, endTime := range []time.Time{{}, {}, startTime.Add(20 * time.Second)} {
		log.record(Event{Fault: &FaultEvent{
			Index: index, Depots: 1, LocalValidators: 1, StartTime: startTime, AppliedTime: startTime, EndTime: endTime,
		}})
	}
	nodes := []devnet.Node{{Role: devnet.RoleValidator}}
	faults := &timeline{machine: &machine{Deployment: &Deployment{Scenario: scenario}, nodes: nodes, log: log}}
	testutil.RequireValue(faults.resumeFaults())
	testutil.RequireNoError(t, log.close())
	if active := faults.listActiveActions(nodes[0].String()); !slices.Equal(active, []Action{ActionByzantine}) ||
		len(faults.earlierEvents) != 3 {
		t.Errorf("active faults are %q after %d executed ones, expected byzantine and 3",
			active, len(faults.earlierEvents))
	}

	merged := newMerger(scenario)
	testutil.RequireNoError(t, readEventFile(log.file.Name(), merged.addEvent))
	var outages []time.Duration
	for _, event := range scenario.convertFaults(merged.report.Faults) {
		if event.Kind == history.KindOutage {
			outages = append(outages, event.ReturnedAt.Sub(event.InvokedAt))
		}
	}
	if len(outages) != 2 || outages[0] < time.Minute-faultEffectDelay || outages[0] > time.Hour ||
		outages[1] != 20*time.Second-externalPartitionDelay {
		t.Errorf("outages last %v, expected one until the restart, and the partition without its delay", outages)
	}
}

func TestPowerLossThatNobodyInjectsIsAnError(t *testing.T) {
	arguments := []string{"sleep", "600"}
	faults, node := newStubTimeline(t, &arguments)
	faults.log, faults.Runtime.LogOutput = testutil.RequireValue(openEventLog(t.TempDir(), "machine-0")), t.Output()
	fault := newActiveFault(ActionPowerLoss, node)
	fault.IsExternal, fault.Duration = true, new(Seconds(0))
	testutil.RequireNoError(t, faults.startFault(t.Context(), fault))
	err := faults.finishFault(t.Context(), fault, &FaultEvent{}, func() {})
	if err == nil || !strings.Contains(err.Error(), "did not lose power") {
		t.Errorf("error is %v, expected the absence of the power loss", err)
	}
	testutil.RequireNoError(t, faults.log.close())
}

func TestMissingReplicaOnADiskIsAnError(t *testing.T) {
	deployment := &Deployment{Scenario: requireScenario(t, ""), Directory: t.TempDir(),
		Layout: devnet.NewLoopbackLayout(1, protocol.DefaultDepotCount, 1)}
	faults := &timeline{machine: &machine{Deployment: deployment}}
	manifest := &protocol.Manifest{Round: 1, Updates: []protocol.CommittedUpdate{{Holders: 0b11111}}}
	for depotIndex, isHolder := range map[int]bool{4: true, 5: false} {
		_, err := faults.checkReplicas(devnet.Node{Role: devnet.RoleStore, DepotIndex: depotIndex}, manifest, 1)
		if (err != nil) != isHolder {
			t.Errorf("error of the empty depot %d is %v, expected one only for a holder", depotIndex, err)
		}
	}
}
