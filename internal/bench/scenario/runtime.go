package scenario

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/signal"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ObserverName is that of the last process of a run, during which the rounds are measured.
const ObserverName = observerName

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Runtime holds what one process of a run gets from the operating system, which is the zero value. Package
// wholesystem sets all fields, to run each process as goroutines in virtual time. Files are always real.
//
// Virtual time stands still while a goroutine waits for a sync.Mutex, so none is held across a wait.
type Runtime struct {
	Stack transport.Stack
	// NewDialer returns a replacement of Stack.Dial with another source address.
	NewDialer func(source netip.Addr) dialFunc
	// StartChild starts a process that calls Deployment.RunProcess.
	StartChild func(d *Deployment, spec devnet.ProcessSpec) (devnet.Child, error)
	ProcessID  int
	LogOutput  io.Writer
	// Signals receives the signals that neither stop nor pause the process.
	Signals <-chan os.Signal
	// Disk holds the data directory of a node, and LosePower ends the process and drops its unsynced writes.
	Disk      *byzantine.VolatileDisk
	LosePower func()
}

func (r *Runtime) isSimulated() bool { return r.StartChild != nil }

func (r *Runtime) getLogOutput() io.Writer { return cmp.Or[io.Writer](r.LogOutput, os.Stderr) }

func (r *Runtime) newEnvironment() daemon.Environment {
	environment := daemon.NewEnvironment(r.getLogOutput())
	if r.isSimulated() {
		environment.FS, environment.IsProcessShared = r.Disk, true
		environment.Stack, environment.MonitoringStack = r.Stack, r.Stack
	}
	return environment
}

// newDialer returns a dialer from source, or from the default address if that is zero.
func (r *Runtime) newDialer(source netip.Addr) dialFunc {
	if r.isSimulated() {
		return r.NewDialer(source)
	}
	dialer := transport.NewDialer()
	if source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	return dialer.DialContext
}

// subscribeToConditions returns a channel that receives each conditionsSignal until stop is called.
func (r *Runtime) subscribeToConditions() (_ <-chan os.Signal, stop func()) {
	if r.isSimulated() {
		return r.Signals, func() {}
	}
	changes := make(chan os.Signal, 1)
	signal.Notify(changes, conditionsSignal)
	return changes, func() { signal.Stop(changes) }
}

// RunProcess does the work of the child process with name, which prints to output.
func (d *Deployment) RunProcess(ctx context.Context, name string, output io.Writer) error {
	for _, node := range d.Layout.ListNodes() {
		if name == node.String() {
			return d.RunNode(ctx, node)
		}
	}
	for index := range d.Fleet.ProcessCount {
		if shard := (devnet.Shard{Index: index, Count: d.Fleet.ProcessCount}); name == formatLoadName(shard) {
			return d.RunLoad(ctx, shard, output)
		}
	}
	if name != observerName {
		return fmt.Errorf("the scenario has no process %q", name)
	}
	return d.RunObserver(ctx, output)
}

// RunWithUnitObserver calls run with a function that records the events of a unit daemon in the history.
func (d *Deployment) RunWithUnitObserver(unitIndex int, run func(observe func(client.Event)) error) error {
	return d.runWithRecorder(fmt.Sprint("daemon-", unitIndex), func(recorder *history.Recorder) error {
		observe := d.newUnitObserver(recorder, "daemon")
		return run(func(event client.Event) { observe(unitIndex, event) })
	})
}

// newCluster returns the supervisor of the children of this process.
func (d *Deployment) newCluster() *devnet.Cluster {
	cluster := &devnet.Cluster{Layout: d.Layout, BuildArguments: d.buildNodeArguments, Stack: d.Runtime.Stack}
	if cluster.Directory = d.Directory; d.Runtime.isSimulated() {
		cluster.StartChild = func(spec devnet.ProcessSpec) (devnet.Child, error) { return d.Runtime.StartChild(d, spec) }
	}
	return cluster
}

// openClient is client.Open on the network of this process.
func (d *Deployment) openClient(network *protocol.Network, options client.Options) (*client.Client, error) {
	options.DialContext = d.Runtime.Stack.Dial
	return client.Open(network, options)
}
