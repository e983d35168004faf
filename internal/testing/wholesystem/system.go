// Package wholesystem runs a whole network in one testing/synctest bubble, so a busy machine only slows a run.
//
// Run executes a file of package scenario with that package's timeline, fleet, observer and checks. Only
// the operating system is replaced: a process is a group of goroutines, the network is a memnet.Network,
// and fsync only marks bytes as durable. Files are real. Run can add real unit daemons, which it crashes.
//
// Computation and fsync take no virtual time, so a run cannot show overload. A paused process keeps its timers,
// and only its traffic is held back. The scheduler is not seeded, so two runs of one file differ in detail.
package wholesystem

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// firstPort is that of the first node in the memnet.Network.
	firstPort = 28000
	// minDelay makes every request take time, so that a loop of requests cannot stop the clock.
	minDelay = 250 * time.Microsecond
)

// AbortPrefix starts the violation of a run that ended early, by a timeout or the failure of a process.
const AbortPrefix = "the run was aborted: "

// Options adds faults to those of a scenario file. The zero value behaves like processes on one machine.
type Options struct {
	// Conditions applies to all packets, except those of the unit daemons.
	Conditions memnet.Conditions
	// HasTornWrites makes a power loss of a node keep a random part of its unsynced writes instead of none.
	HasTornWrites bool
	// DaemonCount real unit daemons take part beside the fleet, on cellular links. All but the first are
	// stopped, killed or lose power about every third round.
	DaemonCount int
	// DaemonLinkMbits, unless zero, limits the link of each daemon. Instead of crashing, a daemon then loses its
	// copy of the model when it learns in an unsampled round that the next one samples it.
	DaemonLinkMbits float64
	// DaemonOutage is the time for which the first daemon is stopped after its first receipt.
	DaemonOutage time.Duration
}

// Result is the report of the scenario, whose promise check includes the unit daemons.
type Result struct {
	*scenario.Report
	// Daemons has Options.DaemonCount elements.
	Daemons []DaemonReport
}

// system is the operating system of one run.
type system struct {
	t       *testing.T
	options Options
	network memnet.Network
	// root is the deployment of the first process, which runs the timeline and starts all others.
	root          *scenario.Deployment
	lastProcessID atomic.Int64
	daemons       sync.WaitGroup
	daemonReports []DaemonReport
}

// Run runs the scenario file with text, and logs its report. It keeps the files of the run if t fails.
func Run(t *testing.T, text []byte, options Options) *Result {
	t.Helper()
	settings, err := scenario.Parse(t.Name(), text)
	testutil.RequireNoError(t, err)
	// A slow disk would stop the clock, because Pebble holds its mutex during some fsyncs.
	if !reflect.ValueOf(settings.Limits).IsZero() || settings.Checks.MaxGrowthFactor > 0 ||
		settings.Checks.MaxResidentMiB > 0 {
		t.Fatal("limits, checks.max_growth_factor and checks.max_resident_mib need real processes")
	}
	settings.DaemonCount = options.DaemonCount
	directory := testutil.RequireValue(os.MkdirTemp("", "fedledger-wholesystem-"))
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and events are in %s", directory)
		} else {
			testutil.RequireNoError(t, os.RemoveAll(directory))
		}
	})
	var report *scenario.Report
	s := &system{t: t, options: options, daemonReports: make([]DaemonReport, options.DaemonCount)}
	runInBubble(t, func(ctx context.Context) {
		s.network.SetConditions(s.getConditions)
		s.root = &scenario.Deployment{
			Scenario: settings, Layout: devnet.NewLoopbackLayout(firstPort, settings.Depots.Count, settings.Depots.StoreCount),
			Directory: directory, EventDirectory: filepath.Join(directory, "events"),
		}
		s.root.Runtime = s.newProcess("", "", false).buildRuntime(t.Output())
		report, err = s.root.RunAll(ctx, scenario.LocalOptions{Progress: t.Output()})
	})
	if runErr := err; runErr != nil { // The record up to the failure may show its cause.
		if report, err = scenario.BuildReport(settings, s.root.EventDirectory); err != nil {
			t.Fatal(errors.Join(runErr, err))
		}
		report.Violations = append(report.Violations, AbortPrefix+runErr.Error())
		report.ViolationCount++
	}
	testutil.RequireNoError(t, report.WriteText(t.Output()))
	return &Result{Report: report, Daemons: s.daemonReports}
}

// runInBubble abandons the goroutines that remain after run, as the exit of a process does.
func runInBubble(t *testing.T, run func(context.Context)) {
	var tickCount atomic.Int64
	defer watchVirtualClock(t.Name(), &tickCount)()
	defer func() {
		if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
			panic(cause)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				tickCount.Add(1)
			}
		}()
		run(t.Context())
	})
}

func (s *system) getConditions(source, destination *memnet.Host) memnet.Conditions {
	if daemonPrefix.Contains(source.GetAddress()) || daemonPrefix.Contains(destination.GetAddress()) {
		return cellularConditions
	}
	conditions := s.options.Conditions
	conditions.Delay = cmp.Or(conditions.Delay, minDelay)
	return conditions
}

// newRandom returns the generator of the process with name and ID.
func (s *system) newRandom(name string, processID int64) *rand.Rand {
	return rand.New(rand.NewChaCha8(protocol.HashValue([]any{s.root.Seed, name, processID})))
}

// startChild implements scenario.Runtime.StartChild. The unit daemons run as long as the observer does.
func (s *system) startChild(parent *scenario.Deployment, spec devnet.ProcessSpec) (devnet.Child, error) {
	var dataDirectory string
	for _, node := range parent.Layout.ListNodes() {
		if spec.Name == node.String() {
			dataDirectory = devnet.GetDataDirectory(parent.Directory, node)
		}
	}
	child, deployment := s.newProcess(spec.Name, dataDirectory, s.options.HasTornWrites), *parent
	return child, child.start(func(ctx context.Context, log *os.File) error {
		if spec.Name == scenario.ObserverName {
			defer s.startDaemons(ctx)()
		}
		deployment.Runtime = child.buildRuntime(log)
		return deployment.RunProcess(ctx, spec.Name, spec.Stdout)
	})
}
