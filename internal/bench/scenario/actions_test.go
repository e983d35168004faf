package scenario

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestExitDuringARestartIsAnErrorUnlessAFaultCausedIt(t *testing.T) {
	node, arguments := devnet.Node{Role: devnet.RoleStore}, []string{"sleep", "600"}
	ports := testutil.RequireValue(devnet.ReservePorts(devnet.CountPorts(1)))
	defer ports.Release()
	layout := devnet.NewLoopbackLayout(ports.First, 1)
	cluster := &devnet.Cluster{Layout: layout, BuildArguments: func(devnet.Node) []string { return arguments }}
	cluster.Directory = t.TempDir()
	defer cluster.StopAll()
	faults, result := &timeline{machine: &machine{Deployment: &Deployment{}, cluster: cluster}}, make(chan error, 1)
	go func() { result <- faults.restartNode(t.Context(), node) }()
	testutil.WaitUntil(t, "the process runs", func() bool { return cluster.FindProcess(node.String()) != nil })
	testutil.RequireNoError(t, faults.startFault(t.Context(), &activeFault{Fault: &Fault{Action: ActionKill}, nodes: []devnet.Node{node}}))
	testutil.RequireNoError(t, <-result)

	if arguments = []string{"false"}; faults.restartNode(t.Context(), node) == nil {
		t.Fatal("restart returned nil, expected the exit of the process")
	}
}
