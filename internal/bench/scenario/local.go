package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
)

// LocalOptions configures RunLocally.
type LocalOptions struct {
	ScenarioPath string
	// Directory is where the run creates its own subdirectory, and keeps logs and events.
	// Empty uses the temporary directory, and keeps them only after a failure.
	Directory string
	// Executable is the fedledger-bench binary.
	Executable string
	// Progress receives a line per round.
	Progress io.Writer
	// Emulation, unless nil, connects the processes through emulated links instead of loopback.
	Emulation *Emulation
}

// RunLocally runs all processes of scenario on this machine, and deletes their data.
func RunLocally(ctx context.Context, scenario *Scenario, options LocalOptions) (report *Report, err error) {
	if options.Directory != "" {
		if err := os.MkdirAll(options.Directory, 0o755); err != nil {
			return nil, err
		}
	}
	directory, err := os.MkdirTemp(options.Directory, "fedledger-bench-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if options.Directory == "" && (ctx.Err() != nil || err == nil && report.ViolationCount == 0) {
			err = errors.Join(err, os.RemoveAll(directory))
		} else {
			fmt.Fprintf(options.Progress, "logs and events are in %s\n", directory)
		}
	}()
	ports, err := devnet.ReservePorts(devnet.CountPorts(scenario.Depots.Count, scenario.Depots.StoreCount))
	if err != nil {
		return nil, err
	}
	defer ports.Unreserve()
	deployment := &Deployment{
		Scenario:       scenario,
		ScenarioPath:   options.ScenarioPath,
		Layout:         devnet.NewLoopbackLayout(ports.First, scenario.Depots.Count, scenario.Depots.StoreCount),
		Directory:      directory,
		EventDirectory: filepath.Join(directory, "events"),
		Executable:     options.Executable,
	}
	return deployment.RunAll(ctx, options)
}

// RunAll runs all processes of d as children of this one. It uses the Progress and Emulation of options.
func (d *Deployment) RunAll(ctx context.Context, options LocalOptions) (*Report, error) {
	if err := d.runAllProcesses(ctx, options); err != nil {
		return nil, err
	}
	return BuildReport(d.Scenario, d.EventDirectory)
}

func (d *Deployment) runAllProcesses(ctx context.Context, options LocalOptions) (err error) {
	if err := d.assignCores(d.Layout.ListNodes(), 1); err != nil {
		return err
	}
	timeout := d.estimateTimeout()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the scenario did not finish in %v", timeout))
	defer cancel()
	if options.Emulation != nil {
		err = d.runEmulated(ctx, options.Emulation, options.Progress)
	} else {
		err = d.runMachine(ctx, "machine", d.Layout.ListNodes(), func(ctx context.Context, machine *machine) error {
			return d.runClients(ctx, &machine.cluster.Supervisor, options.Progress)
		})
	}
	for _, node := range d.Layout.ListNodes() {
		err = errors.Join(err, os.RemoveAll(devnet.GetDataDirectory(d.Directory, node)))
	}
	return errors.Join(err, os.RemoveAll(filepath.Join(d.Directory, pastCopyDirectoryName)))
}

// estimateTimeout allows three times the scheduled duration, for skipped rounds and stalls.
func (s *Scenario) estimateTimeout() time.Duration {
	duration := s.Rounds.Period*Seconds(s.countRounds()+1) + Seconds(s.Catchup.MissedCount)
	for _, fault := range s.Faults {
		if fault.Duration != nil {
			duration += *fault.Duration
		}
	}
	return 2*time.Minute + min(3*duration, 365*maxSeconds).ToDuration()
}

// runClients starts the load processes and, once they are ready, the observer. It waits
// until all have exited or one has failed.
func (d *Deployment) runClients(ctx context.Context, supervisor *devnet.Supervisor, progress io.Writer) error {
	processes := make([]*devnet.Process, d.Fleet.ProcessCount)
	var starts errgroup.Group
	for shardIndex := range processes {
		starts.Go(func() (err error) {
			processes[shardIndex], err = d.startLoad(ctx, supervisor, devnet.Shard{Index: shardIndex, Count: len(processes)})
			return err
		})
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	observer, err := supervisor.Start(devnet.ProcessSpec{Name: observerName, Arguments: d.buildClientArguments(len(processes), "observe"), Stdout: progress})
	if err != nil {
		return err
	}
	exits, ctx := errgroup.WithContext(ctx)
	for _, process := range append(processes, observer) {
		exits.Go(func() error { return process.Wait(ctx) })
	}
	return exits.Wait()
}

func (d *Deployment) startLoad(ctx context.Context, supervisor *devnet.Supervisor, shard devnet.Shard) (*devnet.Process, error) {
	var output outputDetector
	arguments := d.buildClientArguments(shard.Index, "load", "--shard", shard.String())
	process, err := supervisor.Start(devnet.ProcessSpec{Name: formatLoadName(shard), Arguments: arguments, Stdout: &output})
	if err != nil {
		return nil, err
	}
	return process, process.WaitUntilReady(ctx, func(context.Context) bool { return output.hasOutput.Load() })
}

// outputDetector notes that a load process has printed, which means that it is ready.
type outputDetector struct{ hasOutput atomic.Bool }

func (d *outputDetector) Write(data []byte) (int, error) {
	d.hasOutput.Store(true)
	return len(data), nil
}
