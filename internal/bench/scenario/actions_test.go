package scenario

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// newStubTimeline returns a timeline with one running node, whose command line is *arguments.
func newStubTimeline(t *testing.T, arguments *[]string) (*timeline, devnet.Node) {
	t.Helper()
	node := devnet.Node{Role: devnet.RoleStore}
	ports := testutil.RequireValue(devnet.ReservePorts(devnet.CountPorts(1)))
	t.Cleanup(ports.Release)
	cluster := &devnet.Cluster{Layout: devnet.NewLoopbackLayout(ports.First, 1), BuildArguments: func(devnet.Node) []string { return *arguments }}
	cluster.Directory = t.TempDir()
	t.Cleanup(cluster.StopAll)
	testutil.RequireValue(cluster.SpawnNode(node))
	return &timeline{machine: &machine{Deployment: &Deployment{}, cluster: cluster}}, node
}

func newActiveFault(action Action, node devnet.Node) *activeFault {
	return &activeFault{Fault: &Fault{Action: action}, nodes: []devnet.Node{node}}
}

func TestExitDuringARestartIsAnErrorUnlessAFaultCausedIt(t *testing.T) {
	arguments, result := []string{"sleep", "600"}, make(chan error, 1)
	faults, node := newStubTimeline(t, &arguments)
	first, second := newActiveFault(ActionKill, node), newActiveFault(ActionKill, node)
	testutil.RequireNoError(t, faults.startFault(t.Context(), first))
	go func() { result <- faults.endFault(t.Context(), first) }()
	testutil.WaitUntil(t, "the process runs", func() bool { return !faults.cluster.FindProcess(node.String()).HasExited() })
	testutil.RequireNoError(t, faults.startFault(t.Context(), second))
	testutil.RequireNoError(t, <-result)

	if arguments = []string{"false"}; faults.endFault(t.Context(), second) == nil {
		t.Fatal("restart returned nil, expected the exit of the process")
	}
}

// A power loss that failed would stay active, and its nodes would never start again.
func TestKillDuringAPowerLossIsNoError(t *testing.T) {
	arguments, result := []string{"sleep", "600"}, make(chan error, 1)
	faults, node := newStubTimeline(t, &arguments)
	go func() { result <- faults.startFault(t.Context(), newActiveFault(ActionPowerLoss, node)) }()
	testutil.WaitUntil(t, "the power loss is active", func() bool { return len(faults.listActiveActions(node.String())) > 0 })
	testutil.RequireNoError(t, faults.startFault(t.Context(), newActiveFault(ActionKill, node)))
	testutil.RequireNoError(t, <-result)
}
