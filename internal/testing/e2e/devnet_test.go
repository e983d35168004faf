package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// smallFleetFlags select two unit processes and 20 simulated units, of which one is
// compromised.
var smallFleetFlags = strings.Fields("--unit-processes 2 --simulated-units 20 --compromised-units 1 --dropout 0 --period 2s")

// lostRoundPattern matches the line of a void or skipped round in the output of `fedledger devnet`.
var lostRoundPattern = regexp.MustCompile(`(?m)^round \S+  (skipped|saved \S+  void).*`)

// requireNoLostRound is needed beside the exit code, because a devnet succeeds with one aggregated round.
func requireNoLostRound(t *testing.T, output string) {
	t.Helper()
	if line := lostRoundPattern.FindString(output); line != "" {
		t.Fatalf("devnet printed %q, expected only aggregated rounds:\n%s", line, output)
	}
}

// devnetRun is a running `fedledger devnet`.
type devnetRun struct {
	t                  *testing.T
	ctx                context.Context
	directory, logPath string
	process            *devnet.Process
}

func startDevnet(t *testing.T, binaryPath, directory string, flags ...string) *devnetRun {
	t.Helper()
	supervisor := &devnet.Supervisor{Directory: t.TempDir()}
	t.Cleanup(supervisor.StopAll)
	arguments := append([]string{binaryPath, "devnet", "--directory", directory}, flags...)
	process, err := supervisor.Start(devnet.ProcessSpec{Name: "launcher", Arguments: arguments})
	testutil.RequireNoError(t, err)
	return &devnetRun{t, newTestContext(t), directory, filepath.Join(supervisor.Directory, "launcher.log"), process}
}

func (r *devnetRun) waitForOutput(pattern string) {
	r.t.Helper()
	testutil.RequireNoError(r.t, r.process.WaitUntilReady(r.ctx, func(context.Context) bool {
		output, err := os.ReadFile(r.logPath)
		return err == nil && regexp.MustCompile(pattern).Match(output)
	}))
}

func (r *devnetRun) requireNoLostRound() {
	r.t.Helper()
	requireNoLostRound(r.t, string(testutil.RequireValue(os.ReadFile(r.logPath))))
}

// reserveAdjacentPorts returns the first port of the devnet. While its launcher is down, another
// network can then reserve one of its ports only by drawing exactly the same range.
func (r *devnetRun) reserveAdjacentPorts() int {
	firstPort := testutil.RequireValue(devnet.ReadSettings(r.directory)).FirstPort
	for _, port := range []int{firstPort - 1, firstPort + devnet.CountPorts(protocol.DefaultDepotCount, 1)} {
		// After an error, another reservation holds the port.
		if lock, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			r.t.Cleanup(func() { testutil.RequireNoError(r.t, lock.Close()) })
		}
	}
	return firstPort
}

func (r *devnetRun) readProcessID(pidPath string) int {
	r.t.Helper()
	text, err := os.ReadFile(pidPath)
	testutil.RequireNoError(r.t, err)
	processID, err := strconv.Atoi(strings.TrimSpace(string(text)))
	testutil.RequireNoError(r.t, err)
	return processID
}

// requireCommand runs fedledger, and requires its exit code and a text in its output, which it returns.
func requireCommand(t *testing.T, expectedCode int, expectedText string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(newTestContext(t), executable, arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		t.Fatalf("fedledger %q returned %v, expected exit code %d and %q:\n%s", arguments, err, expectedCode, expectedText, output)
	}
	return string(output)
}

func TestDevnetSurvivesKilledChildAndResumesAfterKilledLauncher(t *testing.T) {
	t.Parallel()
	directory, stateDirectory := t.TempDir(), t.TempDir()
	genesisPath := filepath.Join(directory, devnet.GenesisFileName)
	first := startDevnet(t, executable, directory, smallFleetFlags...)
	first.waitForOutput(`saved 22/22 .* excluded 1: stop-0 \(.* l2_bound\)`)
	requireCommand(t, 1, "in use by another devnet", "devnet", "--directory", directory)

	testutil.RequireNoError(t, syscall.Kill(first.readProcessID(filepath.Join(directory, "depot-2", "store-0.pid")), syscall.SIGKILL))
	first.waitForOutput(`(?s)depot-2/store-0 exited.*loss`)
	first.requireNoLostRound()
	requireCommand(t, 0, "", "sync", "--genesis", genesisPath, "--state", stateDirectory)
	first.reserveAdjacentPorts()
	first.process.Kill()

	requireCommand(t, 2, "--period", "devnet", "--directory", directory, "--period", "3s")
	// The second run gets its ports only if the kernel has killed the children of the first.
	second := startDevnet(t, executable, directory)
	second.waitForOutput(`loss`)
	requireCommand(t, 0, "", "audit", "--genesis", genesisPath, "--state", stateDirectory)
	requireCommand(t, 0, "", "audit", "--genesis", genesisPath)

	second.process.Signal(syscall.SIGINT)
	testutil.RequireNoError(t, second.process.Wait(second.ctx))
	if pidPaths, err := filepath.Glob(filepath.Join(directory, "*", "*.pid")); err != nil || len(pidPaths) > 0 {
		t.Errorf("process ID files %q remain after SIGINT (%v)", pidPaths, err)
	}
	network, err := daemon.ReadNetwork(genesisPath)
	testutil.RequireNoError(t, err)
	if connection, err := net.Dial("tcp", network.Genesis.Depots[0].Endpoints.ValidatorAddress); err == nil {
		t.Errorf("%s still accepts connections after SIGINT (%v)", connection.RemoteAddr(), connection.Close())
	}
}

func TestDevnetTrainsAndAuditsRequestedRounds(t *testing.T) {
	t.Parallel()
	modelPath := filepath.Join(t.TempDir(), "model.safetensors")
	arguments := append([]string{"devnet", "--rounds", "3", "--min-updates", "2", "--output", modelPath}, smallFleetFlags...)
	output := requireCommand(t, 0, "audit passed", arguments...)
	requireNoLostRound(t, output)
	printedModels := regexp.MustCompile(`  model (\w{8})`).FindAllStringSubmatch(output, -1)
	savedModel := protocol.HashBytes(testutil.RequireValue(os.ReadFile(modelPath)))
	testutil.RequireEqual(t, "hash of the saved model", savedModel.String()[:8], printedModels[len(printedModels)-1][1])
}

func TestDevnetRefusesDirectoryWithOtherFiles(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o600))
	requireCommand(t, 2, "holds notes.txt but no devnet", "devnet", "--directory", directory)
}
