//go:build external

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// pollInterval separates two polls of a command, a log or a page.
const pollInterval = 20 * time.Millisecond

// operatedNetwork is a network under load that a test changes only as its operators can: with
// commands, configuration files and signals. Paths are relative to its directory.
type operatedNetwork struct {
	*testNetwork
	// operatorKeys holds the key files of a quorum.
	operatorKeys  []string
	proposalCount int

	mutex  sync.Mutex
	events []fleet.Event
}

func startOperatedNetwork(t *testing.T, options networkOptions) *operatedNetwork {
	n := &operatedNetwork{testNetwork: newNetwork(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	t.Cleanup(cancel)
	n.ctx = ctx
	t.Chdir(n.cluster.Directory)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(n.searchLogs(`level=(WARN|ERROR)`), "\n"))
		}
	})
	for _, depotIndex := range []int{0, 1, 2, 3, 4} {
		n.operatorKeys = append(n.operatorKeys, getOperatorKeyPath(depotIndex))
	}
	n.startAndWaitForRound()
	return n
}

func getOperatorKeyPath(depotIndex int) string {
	return filepath.Join(devnet.FormatDepotName(depotIndex), "operator.key")
}

// runCommand runs a fedledger command line that must succeed, and returns its trimmed output.
func (n *operatedNetwork) runCommand(format string, arguments ...any) string {
	n.t.Helper()
	return strings.TrimSpace(runProgram(n.t, executable, strings.Fields(fmt.Sprintf(format, arguments...))...))
}

func (n *operatedNetwork) requireFailure(expectedCode int, expectedText, format string, arguments ...any) {
	n.t.Helper()
	requireCommand(n.t, expectedCode, expectedText, strings.Fields(fmt.Sprintf(format, arguments...))...)
}

// signProposal creates the proposal of action, and returns the paths of one signed copy per key.
func (n *operatedNetwork) signProposal(action string, keyPaths ...string) string {
	n.t.Helper()
	n.proposalCount++
	path := fmt.Sprintf("proposal-%d.json", n.proposalCount)
	n.runCommand("proposal create %s --output %s", action, path)
	copyPaths := make([]string, len(keyPaths))
	for index, keyPath := range keyPaths {
		copyPaths[index] = fmt.Sprintf("%s.%d", path, index)
		runProgram(n.t, "cp", path, copyPaths[index])
		n.runCommand("proposal sign %s --key %s", copyPaths[index], keyPath)
	}
	return strings.Join(copyPaths, " ")
}

// applyProposal returns a view in which action is in force. A quorum signs if there
// are no keyPaths.
func (n *operatedNetwork) applyProposal(action string, keyPaths ...string) *client.View {
	n.t.Helper()
	if len(keyPaths) == 0 {
		keyPaths = n.operatorKeys
	}
	n.runCommand("proposal submit --wait %s", n.signProposal(action, keyPaths...))
	return n.syncView()
}

// syncView returns a view that includes every head that a finished command has seen.
func (n *operatedNetwork) syncView() *client.View {
	n.t.Helper()
	result, err := n.client.SyncAll(n.ctx)
	testutil.RequireNoError(n.t, err)
	return result.View
}

// openClient returns another client, which is closed at the end of the test.
func (n *testNetwork) openClient(options client.Options) *client.Client {
	reader := testutil.RequireValue(client.Open(n.genesis, options))
	n.t.Cleanup(reader.CloseIdleConnections)
	return reader
}

// finishRound waits for the end of the current round, and returns its number.
func (n *operatedNetwork) finishRound() uint64 {
	n.t.Helper()
	n.lastRound = n.syncView().GetRound().Number
	finished := n.lastRound
	n.waitForNewRound()
	return finished
}

// requireAggregation finishes the current round, and requires a model from all its updates.
func (n *operatedNetwork) requireAggregation() *protocol.Summary {
	n.t.Helper()
	summary := testutil.RequireValue(n.client.GetSummary(n.ctx, n.finishRound()))
	checkAggregation(n.t, summary)
	return summary
}

func checkAggregation(t *testing.T, summary *protocol.Summary) {
	t.Helper()
	if summary.Outcome != protocol.OutcomeAggregated || summary.IncludedCount != summary.CommittedCount {
		t.Fatalf("round %d is %s %s with %d of %d updates included", summary.Round, summary.Outcome, summary.Reason, summary.IncludedCount, summary.CommittedCount)
	}
}

// startDaemon starts role with the configuration file name.toml.
func (n *operatedNetwork) startDaemon(role, name string) *devnet.Process {
	n.t.Helper()
	process, err := n.cluster.Start(devnet.ProcessSpec{Name: name, Arguments: []string{executable, role, "--config", name + ".toml"}})
	testutil.RequireNoError(n.t, err)
	return process
}

func (n *operatedNetwork) waitUntilReady(name, monitoringAddress string) {
	n.t.Helper()
	testutil.RequireNoError(n.t, n.cluster.FindProcess(name).WaitUntilReady(n.ctx, func(ctx context.Context) bool {
		_, err := fetchText(ctx, monitoringAddress, daemon.PathReadiness)
		return err == nil
	}))
}

// editConfig writes the file at sourcePath, after change, to targetPath.
func editConfig[Settings config.File](t *testing.T, settings Settings, sourcePath, targetPath string, change func(Settings)) {
	t.Helper()
	testutil.RequireNoError(t, config.Load(sourcePath, settings))
	change(settings)
	testutil.RequireNoError(t, config.Write(targetPath, settings))
}

// startFleet simulates the units from firstUnit until the returned function is called.
func (n *operatedNetwork) startFleet(firstUnit, unitCount int) (stopFleet func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		if err := fleet.Run(ctx, fleet.Config{
			Network: n.genesis, Seed: fleetSeed, FirstUnit: firstUnit, UnitCount: unitCount,
			Workload: fleet.WorkloadRandom, CheckInFraction: 1,
			OnEvent: func(event fleet.Event) {
				n.mutex.Lock()
				defer n.mutex.Unlock()
				n.events = append(n.events, event)
			},
		}); err != nil {
			n.t.Error(err)
		}
	})
	stopFleet = func() { cancel(); group.Wait() }
	n.t.Cleanup(stopFleet)
	return stopFleet
}

func (n *operatedNetwork) listEvents() []fleet.Event {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.events)
}

// writeUnitList writes the CSV file of the simulated units from firstUnit.
func (n *operatedNetwork) writeUnitList(path string, firstUnit, unitCount int) {
	rows := []string{"key,name"}
	for unitIndex := firstUnit; unitIndex < firstUnit+unitCount; unitIndex++ {
		rows = append(rows, fmt.Sprintf("%s,stop-%d", devnet.DeriveUnitKey(fleetSeed, unitIndex).GetPublicKey(), unitIndex))
	}
	testutil.RequireNoError(n.t, os.WriteFile(path, []byte(strings.Join(rows, "\n")), 0o600))
}

// writeUnitFiles prepares a unit daemon with the key of a simulated unit, and returns its name.
func (n *operatedNetwork) writeUnitFiles(unitIndex int) string {
	directory, settings := fmt.Sprint("unit-", unitIndex), config.NewUnit()
	settings.GenesisFile, settings.DataFile = filepath.Join("..", devnet.GenesisFileName), "sensor.csv"
	settings.TrainOnEarlierReadings = true // Each unit gets a history of its own.
	testutil.RequireNoError(n.t, keyfile.Write(filepath.Join(directory, settings.DataDirectory, unit.KeyFileName), devnet.DeriveUnitKey(fleetSeed, unitIndex)))
	testutil.RequireNoError(n.t, os.WriteFile(filepath.Join(directory, settings.DataFile), series.GenerateRecentSeries(fleetSeed, unitIndex, time.Now()).FormatCSV(), 0o600))
	testutil.RequireNoError(n.t, config.Write(filepath.Join(directory, "unit.toml"), settings))
	return filepath.Join(directory, "unit")
}

// waitForLog waits until the log of the process with name has text more often than now. The process
// must repeat text, because its first occurrence can precede the call.
func (n *operatedNetwork) waitForLog(name, text string) {
	n.t.Helper()
	countMatches := func() int {
		log, err := os.ReadFile(name + ".log")
		testutil.RequireNoError(n.t, err)
		return strings.Count(string(log), text)
	}
	previousCount := countMatches()
	if !testutil.PollUntil(pollInterval, func() bool { return countMatches() > previousCount }) {
		n.t.Fatalf("%s did not log %q:\n%s", name, text, runProgram(n.t, "tail", name+".log"))
	}
}

// searchLogs returns the lines that match pattern in the logs of all daemons.
func (n *operatedNetwork) searchLogs(pattern string) (lines []string) {
	paths, err := filepath.Glob("*/*.log")
	testutil.RequireNoError(n.t, err)
	expression := regexp.MustCompile(`.*(?:` + pattern + `).*`)
	for _, path := range paths {
		log, err := os.ReadFile(path)
		testutil.RequireNoError(n.t, err)
		for _, line := range expression.FindAllString(string(log), -1) {
			lines = append(lines, path+": "+line)
		}
	}
	return lines
}
