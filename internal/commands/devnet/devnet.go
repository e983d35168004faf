// Package devnet runs a complete network as child processes of one launcher.
//
// Run implements `fedledger devnet`. Benchmarks and end-to-end tests use its parts: a Plan
// derives keys, genesis and configuration files, a Layout assigns addresses, and a Cluster
// starts and stops the nodes. The directory of a devnet holds:
//
//	devnet.json, devnet.lock    Settings, and the lock of the launcher
//	genesis.json                written last, so it marks a complete directory
//	initial-model.safetensors
//	trained-model.safetensors   the model after the last run with a number of rounds
//	depot-I/                    operator.key, validator.key and store.key, and for each
//	                            node NAME.toml, NAME.log, NAME.pid and NAME-data/
//	unit-I/                     the same for a unit process, and its sensor.csv
//	simulators/                 logs of the processes that run the simulated units
package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const lockFileName = "devnet.lock"

// TrainedModelFileName is the default of Options.OutputPath in Options.Directory.
const TrainedModelFileName = "trained-model.safetensors"

// ErrInvalidDirectory means that Options.Directory holds unrelated files.
var ErrInvalidDirectory = errors.New("invalid directory")

// Options configures Run.
type Options struct {
	// Directory holds the network. Empty selects a temporary directory, which is deleted
	// unless Run fails.
	Directory string
	// RoundCount is the number of rounds to train and audit. Zero runs until cancellation.
	RoundCount uint
	// OutputPath receives the model after RoundCount rounds. A temporary directory has no default.
	OutputPath string
	// Settings comes from ReadSettings, or has been completed for a new devnet.
	Settings Settings
	// Executable is the fedledger binary.
	Executable string
	// PrintLine prints one line of progress. It is called concurrently.
	PrintLine func(format string, arguments ...any)
}

// launcher is a running devnet.
type launcher struct {
	Options
	network  *protocol.Network
	cluster  *Cluster
	receipts receiptTimes
}

// Run creates or resumes a devnet. No child process remains when it returns.
func Run(ctx context.Context, options Options) (err error) {
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "fedledger-devnet-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				err = errors.Join(err, os.RemoveAll(options.Directory))
			}
		}()
	} else if options.OutputPath == "" {
		options.OutputPath = filepath.Join(options.Directory, TrainedModelFileName)
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	lock, err := lockDirectory(ctx, options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	devnet := &launcher{Options: options}
	ports, err := devnet.reservePorts(ctx)
	if err != nil {
		return err
	}
	defer ports.Unreserve()
	devnet.cluster = NewCluster(options.Directory, NewLoopbackLayout(ports.First, devnet.Settings.DepotCount, storesPerDepot), options.Executable)
	devnet.cluster.OnExit, devnet.cluster.TimerSlack = devnet.printExit, timerSlack
	defer devnet.cluster.StopAll()
	if err := devnet.loadNetwork(); err != nil {
		return err
	}
	if err = devnet.runNetwork(ctx); ctx.Err() != nil && options.RoundCount == 0 {
		return nil
	}
	return err
}

// lockDirectory creates and locks directory, which must be empty or hold a devnet.
func lockDirectory(ctx context.Context, directory string) (io.Closer, error) {
	if err := vfs.MakeDirectory(vfs.Default, directory); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	lockPath := filepath.Join(directory, lockFileName)
	if len(entries) > 0 && isMissing(lockPath) && isMissing(filepath.Join(directory, settingsFileName)) {
		return nil, fmt.Errorf("%w: %s holds %s but no devnet; use an empty or new directory", ErrInvalidDirectory, directory, entries[0].Name())
	}
	lock, err := acquireWhenFree(ctx, func() (io.Closer, error) { return vfs.Default.Lock(lockPath) })
	if err != nil {
		return nil, fmt.Errorf("directory %s is in use by another devnet: %w", directory, err)
	}
	return lock, nil
}

// reservePorts reserves the ports of an earlier run, or chooses ports and stores them.
func (l *launcher) reservePorts(ctx context.Context) (*PortRange, error) {
	if l.Settings.FirstPort != 0 {
		return ReclaimPorts(ctx, l.Settings.FirstPort, CountPorts(l.Settings.DepotCount, storesPerDepot))
	}
	ports, err := ReservePorts(CountPorts(l.Settings.DepotCount, storesPerDepot))
	if err != nil {
		return nil, err
	}
	l.Settings.FirstPort = ports.First
	if err := l.Settings.write(l.Directory); err != nil {
		ports.Unreserve()
		return nil, err
	}
	return ports, nil
}

// loadNetwork reads the genesis file, or creates all files if it is missing.
func (l *launcher) loadNetwork() (err error) {
	if l.network, err = daemon.ReadNetwork(l.getGenesisPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	plan, err := l.Settings.buildPlan(l.cluster.Layout)
	if err != nil {
		return err
	}
	if l.network, err = plan.BuildNetwork(); err != nil {
		return err
	}
	for processIndex := range l.Settings.UnitProcessCount {
		if err := l.writeUnitFiles(processIndex); err != nil {
			return err
		}
	}
	return plan.WriteFiles(l.Directory, l.network, plan.Layout.ListNodes())
}

func (l *launcher) getGenesisPath() string { return filepath.Join(l.Directory, GenesisFileName) }

// runNetwork starts the validators last, because they open a round at once.
func (l *launcher) runNetwork(ctx context.Context) error {
	nodes := l.cluster.Layout.ListNodes()
	l.printIntroduction(FilterNodes(nodes, RoleStore)[0])
	if err := l.cluster.StartNodes(ctx, FilterNodes(nodes, RoleStore)...); err != nil {
		return err
	}
	defer l.startSensors(ctx)()
	fleetProcesses, err := l.startFleet(ctx)
	if err != nil {
		return err
	}
	if err := l.startEvaluators(); err != nil {
		return err
	}
	startTime := time.Now()
	if err := l.cluster.StartNodes(ctx, FilterNodes(nodes, RoleValidator)...); err != nil {
		return err
	}
	reader, err := client.Open(l.network, client.Options{})
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := l.addTasks(ctx, reader); err != nil {
		return err
	}
	summaries, err := l.watchRounds(ctx, reader, startTime)
	StopProcesses(fleetProcesses)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(summaries)) {
		if err := l.auditRounds(ctx, reader, summaries[name]); err != nil {
			return err
		}
	}
	trained := summaries[protocol.DefaultTask]
	return l.saveModel(ctx, reader, &trained[len(trained)-1])
}

func (l *launcher) printIntroduction(store Node) {
	parameters := &l.network.Genesis.Config.Parameters
	l.PrintLine("network   %s", l.network.ID)
	l.PrintLine("genesis   %s", l.getGenesisPath())
	l.PrintLine("explorer  %s/", l.cluster.Layout.GetPlainURL(store))
	l.PrintLine("%d depots and %d units (%d simulated); %d are sampled every %v, and a round needs %d updates",
		l.Settings.DepotCount, l.Settings.countUnits(), l.Settings.SimulatedUnitCount,
		parameters.SampleSize, parameters.RoundPeriod.ToDuration(), parameters.MinUpdates)
}

func (l *launcher) printExit(process *Process) {
	l.PrintLine("%s exited (%v) and stays down; see %s. To restart it: %s",
		process.Name, process.describeStatus(), process.logPath, formatCommandLine(process.arguments))
}

var shellWordPattern = regexp.MustCompile(`^[\w./=:-]+$`)

// formatCommandLine joins arguments, and quotes those that a POSIX shell would interpret.
func formatCommandLine(arguments []string) string {
	words := slices.Clone(arguments)
	for index, word := range words {
		if !shellWordPattern.MatchString(word) {
			words[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
