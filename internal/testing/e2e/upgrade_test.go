//go:build external

package e2e

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// releaseCommits maps N to the commit of release 0.N.0, which creates networks of protocol version N.
var releaseCommits = map[uint64]string{
	protocol.Version1: "a0b99a2", protocol.Version2: "591f6ec", protocol.Version3: "25645d94", protocol.Version4: "4a8cef51",
}

// In a rolling upgrade, the early unit and simulator get the new release before the depots do, and the late ones
// keep the old release until after the activation. Each simulator alone supplies min_updates.
const (
	earlyUnit, lateUnit           = "unit-0/unit", "unit-1/unit"
	earlySimulator, lateSimulator = "simulators/early", "simulators/late"
	oldDevnetFlags                = "--simulated-units 40 --unit-processes 2 --compromised-units 0 --dropout 0 --min-updates 10"
	upgradeTestPeriod             = 4 * time.Second
)

type upgradeTest struct {
	*operatedNetwork
	oldExecutable string
	oldVersion    uint64
}

func buildCommit(t *testing.T, commit string) string {
	directory := t.TempDir()
	archivePath, binaryPath := filepath.Join(directory, "source.tar"), filepath.Join(directory, "fedledger")
	runProgram(t, "git", "-C", repositoryRoot, "archive", "--output", archivePath, commit)
	runProgram(t, "tar", "-xf", archivePath, "-C", directory)
	runProgram(t, "go", "-C", directory, "build", "-trimpath", "-o", binaryPath, "./cmd/fedledger")
	return binaryPath
}

// createReleasedNetwork lets the old release write every file and train one round.
func createReleasedNetwork(t *testing.T, oldVersion uint64) *upgradeTest {
	oldExecutable, directory := buildCommit(t, releaseCommits[oldVersion]), t.TempDir()
	t.Chdir(directory)
	// Every devnet generates the same readings, and an old release refuses the logs that another test has migrated.
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	u := &upgradeTest{
		oldExecutable: oldExecutable, oldVersion: oldVersion,
		operatedNetwork: &operatedNetwork{testNetwork: &testNetwork{t: t, ctx: ctx}},
	}
	run := startDevnet(t, oldExecutable, directory, append(strings.Fields(oldDevnetFlags), "--period", upgradeTestPeriod.String())...)
	run.waitForOutput(`loss`)
	firstPort := run.reserveAdjacentPorts()
	run.process.Signal(syscall.SIGINT)
	testutil.RequireNoError(t, run.process.Wait(ctx))
	t.Cleanup(testutil.RequireValue(devnet.ReclaimPorts(ctx, firstPort, devnet.CountPorts(protocol.DefaultDepotCount, 1))).Unreserve)
	u.plan = &devnet.Plan{Layout: devnet.NewLoopbackLayout(firstPort, protocol.DefaultDepotCount, 1)}
	u.genesis = testutil.RequireValue(daemon.ReadNetwork(devnet.GenesisFileName))
	u.client = testutil.RequireValue(client.Open(u.genesis, client.Options{}))
	u.cluster = devnet.NewCluster(directory, u.plan.Layout, oldExecutable)
	u.cluster.OnExit = func(process *devnet.Process) { t.Error(process.DescribeExit()) }
	t.Cleanup(func() {
		u.cluster.StopAll()
		u.client.CloseIdleConnections()
		if t.Failed() {
			t.Log(strings.Join(u.searchLogs(`level=(WARN|ERROR)`), "\n"))
		}
	})
	for depotIndex := range testcommittee.Quorum {
		u.operatorKeys = append(u.operatorKeys, getOperatorKeyPath(depotIndex))
	}
	return u
}

func TestExternalUpgradeFromFirstRelease(t *testing.T) { runUpgradeTest(t, protocol.Version1) }

func TestExternalUpgradeFromSecondRelease(t *testing.T) { runUpgradeTest(t, protocol.Version2) }

func TestExternalUpgradeFromThirdRelease(t *testing.T) { runUpgradeTest(t, protocol.Version3) }

// runUpgradeTest lets this release continue from the files of an old one, with which it need not run side by side.
func runUpgradeTest(t *testing.T, oldVersion uint64) {
	usePythonAuditor(t)
	u := createReleasedNetwork(t, oldVersion)
	u.runOldRelease()
	u.cluster.FindProcess(lateSimulator).Stop()
	u.replaceDepots(executable, allDepots...)
	u.restartSimulator(earlySimulator, executable, "0/2")
	u.upgradeUnit(earlyUnit)
	u.upgradeUnit(lateUnit)
	status := u.runCommand("status --wait 2m")
	requireText(t, status, fmt.Sprintf("protocol version %d is in force", oldVersion))
	supportText := fmt.Sprint("versions 1 to ", protocol.LatestVersion)
	requireEqual(t, "daemons with "+supportText, 2*testcommittee.DepotCount, strings.Count(status, supportText))
	firstRound := u.finishRound() + 1
	for version := oldVersion + 1; version <= protocol.LatestVersion; version++ {
		copyPaths := u.signProposal(fmt.Sprint("upgrade ", version), u.operatorKeys...)
		u.runCommand("proposal submit --max-outdated-units 42 %s", copyPaths) // Simulated units send no reports.
		for u.syncView().GetState().Version < version {
			u.finishRound()
		}
		u.waitForLog(lateUnit, `msg="update saved"`)
	}
	lastRound := u.finishRound()
	for round := firstRound; round <= lastRound; round++ {
		checkAggregation(t, testutil.RequireValue(u.client.GetSummary(u.ctx, round)))
	}
	u.checkOldFiles()
	u.requireBothAudits(1, lastRound)
	if lines := u.searchLogs(`level=ERROR.*role=(store|validator)|misbehaved|panic|damage`); len(lines) > 0 {
		t.Errorf("honest daemons with intact disks logged %q", lines)
	}
}

func (u *upgradeTest) runOldCommand(commandLine string) {
	u.t.Helper()
	runProgram(u.t, u.oldExecutable, strings.Fields(commandLine)...)
}

// replaceProcess stops the process with name, if there is one, and starts another.
func (u *upgradeTest) replaceProcess(name string, arguments ...string) {
	if process := u.cluster.FindProcess(name); process != nil {
		process.Stop()
	}
	_, err := u.cluster.Start(devnet.ProcessSpec{Name: name, Arguments: arguments})
	testutil.RequireNoError(u.t, err)
}

func (u *upgradeTest) restartUnit(name, binaryPath string) {
	u.replaceProcess(name, binaryPath, "unit", "--config", name+".toml")
}

func (u *upgradeTest) restartSimulator(name, binaryPath, shard string) {
	u.replaceProcess(name, binaryPath, "devnet", devnet.SimulatorCommandName, ".", "--shard", shard)
}

// removeAmbiguousFirstRow removes the first row of a unit's sensor file if it is for 01:00. Between 01:00 and 02:00, the
// devnet of release 0.2.0 writes rows from 01:00 to midnight, which the units of that release refuse.
func (u *upgradeTest) removeAmbiguousFirstRow(name string) {
	path := filepath.Join(filepath.Dir(name), "sensor.csv")
	firstRow := regexp.MustCompile(`^(.*\n)[0-9-]+[ T]01:00.*\n`)
	testutil.RequireNoError(u.t, os.WriteFile(path, firstRow.ReplaceAll(testutil.RequireValue(os.ReadFile(path)), []byte("$1")), 0o600))
}

func (u *upgradeTest) runOldRelease() {
	u.removeAmbiguousFirstRow(earlyUnit)
	u.removeAmbiguousFirstRow(lateUnit)
	u.startDepots(allDepots...)
	u.restartSimulator(earlySimulator, u.oldExecutable, "0/2")
	u.restartSimulator(lateSimulator, u.oldExecutable, "1/2")
	u.restartUnit(earlyUnit, u.oldExecutable)
	u.restartUnit(lateUnit, u.oldExecutable)
	u.waitForLog(earlyUnit, `msg="update saved"`)
	u.finishRound()
	u.runOldCommand("archive --output old-archive")
	u.runOldCommand("sync --state old-reader")
	u.runOldCommand("audit --state old-auditor")
	u.cluster.FindProcess(earlyUnit).Stop()
	testutil.RequireNoError(u.t, os.CopyFS("old-receipts", os.DirFS("unit-0/unit-data/receipts")))
}

func (u *upgradeTest) upgradeUnit(name string) {
	timeSeries := series.GenerateRecentSeries(fleetSeed, 0, time.Now()) // The old devnet wrote a fixed period.
	u.cluster.FindProcess(name).Stop()
	testutil.RequireNoError(u.t, os.WriteFile(filepath.Join(filepath.Dir(name), "sensor.csv"), timeSeries.FormatCSV(), 0o600))
	u.restartUnit(name, executable)
	u.waitForLog(name, `msg="update saved"`)
	u.waitForLog(name, `msg="update saved"`) // The first may be a pending update of the old release.
}

func (u *upgradeTest) replaceDepots(binaryPath string, depotIndexes ...int) {
	var processes []*devnet.Process
	for _, node := range u.listNodes(depotIndexes) {
		processes = append(processes, u.cluster.FindProcess(node.String()))
	}
	devnet.StopProcesses(processes)
	u.cluster.BuildArguments = devnet.NewCluster(u.cluster.Directory, u.plan.Layout, binaryPath).BuildArguments
	u.startDepots(depotIndexes...)
}

func (u *upgradeTest) checkOldFiles() {
	receiptPaths := testutil.RequireValue(filepath.Glob("old-receipts/*.json"))
	requireEqual(u.t, "the old unit wrote receipts", true, len(receiptPaths) > 0)
	for _, path := range receiptPaths {
		u.runCommand("receipt verify %s", path)
	}
	u.runCommand("audit --archive old-archive")
	runProgram(u.t, "python3", "-m", "fedledger_audit", "--genesis", devnet.GenesisFileName, "--archive", "old-archive")
	u.requireFailure(0, "extends the stored checkpoint", "sync --state old-reader")
	u.runCommand("audit --state old-auditor")
}

func TestExternalSequencedParameterProposalsKeepBothChanges(t *testing.T) {
	n := startOperatedNetwork(t, smallNetwork)
	first := n.signProposal("parameters --sequence 1 --replay-window 100", n.operatorKeys...)
	second := n.signProposal("parameters --sequence 2 --min-updates 7", n.operatorKeys...)
	n.runCommand("proposal submit %s", first)
	n.runCommand("proposal submit --wait %s", second)
	parameters := testutil.RequireValue(n.client.GetConfig(n.ctx, n.syncView().GetState().Config)).Parameters
	requireEqual(t, "replay_window", 100, parameters.ReplayWindow)
	requireEqual(t, "min_updates", 7, parameters.MinUpdates)
}

// The test signs the support that validators of a later release would submit. No round ends by itself,
// because a block that held both the last support and the end of a round would never commit.
func TestExternalDaemonsStopBeforeAnUnsupportedVersion(t *testing.T) {
	options := smallNetwork
	options.period = time.Hour
	n := startOperatedNetwork(t, options)
	submitProposal := func(signed *protocol.SignedProposal, expectedStatus string) {
		testutil.WaitUntil(t, expectedStatus, func() bool {
			_ = n.client.SubmitProposal(n.ctx, signed) // The status shows the commit.
			return strings.Contains(n.runCommand("status"), expectedStatus)
		})
	}
	proposal := protocol.Proposal{Version: protocol.LatestVersion, Sequence: 1, ExpiryRound: math.MaxUint64, Action: protocol.Action{Upgrade: &protocol.Upgrade{Version: 6}}}
	submitProposal(n.plan.SignProposal(n.genesis.ID, proposal), "install fedledger 0.6 or later")
	n.applyProposal("abandon 1")
	for depotIndex := range testcommittee.Quorum {
		proposal.Action = protocol.Action{SupportUpgrade: &protocol.SupportUpgrade{DepotIndex: uint8(depotIndex)}}
		signed := &protocol.SignedProposal{Proposal: proposal}
		signed.AddSignature(n.genesis.ID, n.plan.DeriveKey(devnet.RoleValidator, depotIndex))
		submitProposal(signed, fmt.Sprintf("version 6 is pending, with %d of the required 5 validators: [depot-0", depotIndex+1))
	}
	lastRound := n.syncView().GetRound()
	n.restartWithTimeOffset(time.Until(lastRound.Deadline.ToTime()) + time.Minute)
	for _, node := range devnet.FilterNodes(n.listNodes(allDepots), devnet.RoleValidator) {
		n.waitForGauge(node, "fedledger_validator_voting", func(value uint64) bool { return value == 1 })
	}
	ctx, cancel := context.WithTimeout(n.ctx, 2*smallNetwork.period)
	defer cancel()
	if _, err := n.client.WaitForRound(ctx, lastRound.Number); ctx.Err() == nil {
		t.Fatalf("the wait for the first round of version 6 ended with %v, expected no such round", err)
	}
	n.killDepots(allDepots...)
	n.startDepots(allDepots...)
	n.runCommand("audit --ledger-only")
	for _, node := range n.listNodes(allDepots) {
		requireText(t, runProgram(t, "cat", node.String()+".log"), "install fedledger 0.6 or later")
	}
	if lines := n.searchLogs(`damage|invalid|conflicting|panic`); len(lines) > 0 {
		t.Errorf("honest daemons logged %q", lines)
	}

	n.killDepots(0)
	for _, node := range n.listNodes([]int{0}) {
		directory := devnet.GetDataDirectory("", node)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "fedledger.json"), []byte(`{"version":6,"role":[]}`), 0o600))
		runProgram(t, "cp", "-a", directory, directory+".copy")
		n.requireFailure(1, "install fedledger 0.6 or later", "%s --config %s.toml", node.Role, node)
		runProgram(t, "diff", "-r", directory, directory+".copy")
	}
}
