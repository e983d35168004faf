package scenario

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newStubTimeline returns a timeline with one running node, whose command line is *arguments.
func newStubTimeline(t *testing.T, arguments *[]string) (*timeline, devnet.Node) {
	t.Helper()
	node := devnet.Node{Role: devnet.RoleStore}
	ports := testutil.RequireValue(devnet.ReservePorts(devnet.CountPorts(protocol.DefaultDepotCount, 1)))
	t.Cleanup(ports.Unreserve)
	cluster := &devnet.Cluster{Layout: devnet.NewLoopbackLayout(ports.First, protocol.DefaultDepotCount, 1), BuildArguments: func(devnet.Node) []string { return *arguments }}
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

// signalRecorder is a child process that records its signals with their times, and exits on SIGTERM.
type signalRecorder struct {
	startTime time.Time
	mutex     sync.Mutex
	signals   []string
	exited    chan struct{}
}

func (r *signalRecorder) Signal(signal os.Signal) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if signal == syscall.SIGTERM {
		close(r.exited)
	} else if name := map[os.Signal]string{syscall.SIGSTOP: "stop", syscall.SIGCONT: "continue"}[signal]; name != "" {
		r.signals = append(r.signals, fmt.Sprint(name, " ", time.Since(r.startTime).Milliseconds()))
	}
	return nil
}

func (r *signalRecorder) Wait() error {
	<-r.exited
	return nil
}

func TestJitterAlternatesSignalsButEndsNoPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		child, node := &signalRecorder{startTime: time.Now(), exited: make(chan struct{})}, devnet.Node{Role: devnet.RoleStore}
		cluster := &devnet.Cluster{Layout: devnet.NewLoopbackLayout(1, protocol.DefaultDepotCount, 1), BuildArguments: func(devnet.Node) []string { return nil }}
		cluster.Directory, cluster.StartChild = t.TempDir(), func(devnet.ProcessSpec) (devnet.Child, error) { return child, nil }
		defer cluster.StopAll()
		testutil.RequireValue(cluster.SpawnNode(node))
		faults := &timeline{machine: &machine{Deployment: &Deployment{}, cluster: cluster}}
		jitter, pause := newActiveFault(ActionJitter, node), newActiveFault(ActionPause, node)
		jitter.PauseDuration, jitter.RunDuration = 0.03, 0.04
		for _, step := range []func() error{
			func() error { return faults.startFault(t.Context(), jitter) },
			func() error { return faults.startFault(t.Context(), pause) },
			func() error { return faults.endFault(t.Context(), pause) },
			func() error { return faults.endFault(t.Context(), jitter) },
		} {
			testutil.RequireNoError(t, step())
			time.Sleep(125 * time.Millisecond)
		}
		const expected = "stop 0, continue 30, stop 70, continue 100, stop 125, continue 250, " +
			"stop 280, continue 310, stop 350, continue 375"
		testutil.RequireEqual(t, "signals", strings.Join(child.signals, ", "), expected)
	})
}
