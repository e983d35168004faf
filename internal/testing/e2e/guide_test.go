//go:build external

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// shellBlockPattern matches a block of the guide. Its first line lists the roles that run it.
var shellBlockPattern = regexp.MustCompile("(?s)```sh\n# ([^\n]*)\n(.*?)```")

// guideMachine is one shell of the guide, with its own prefix and working directory.
type guideMachine struct {
	roles     []string
	directory string
	variables []string
}

// runScript kills the background processes of script when the test ends.
func (m *guideMachine) runScript(ctx context.Context, t *testing.T, script string) error {
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env, command.SysProcAttr = m.directory, m.variables, &syscall.SysProcAttr{Setpgid: true}
	output, err := command.CombinedOutput()
	if strings.Contains(script, "nohup") && command.Process != nil {
		t.Cleanup(func() {
			if err := syscall.Kill(-command.Process.Pid, syscall.SIGKILL); !errors.Is(err, syscall.ESRCH) { // The guide stops one depot.
				testutil.RequireNoError(t, err)
			}
		})
	}
	if err != nil {
		return fmt.Errorf("%s: %w\n%s\n%s", m.roles[0], err, script, output)
	}
	return nil
}

// buildRelease returns the directory with the archives of architectures, or of all if there is none.
func buildRelease(t *testing.T, architectures ...string) string {
	t.Helper()
	directory := t.TempDir()
	runProgram(t, filepath.Join(repositoryRoot, "deploy/release.sh"), append([]string{directory}, architectures...)...)
	return directory
}

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func listGuideMachines(t *testing.T) (machines []*guideMachine) {
	const portsPerDepot, firstUnitCount, newUnitCount, leavingDepot = 4, 3, 2, 3
	ports, err := devnet.ReservePorts(portsPerDepot * (testcommittee.DepotCount + 1))
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Unreserve)
	release, exchange := buildRelease(t, runtime.GOARCH), t.TempDir()
	addMachine := func(roles []string, variables ...string) *guideMachine {
		directory := t.TempDir()
		machines = append(machines, &guideMachine{roles, directory, append(variables,
			"RELEASE="+release, "ARCHITECTURE="+runtime.GOARCH, "EXCHANGE="+exchange, "PREFIX="+directory+"/prefix",
			"PATH="+directory+"/prefix/bin:"+os.Getenv("PATH"), "DIRECTORY="+directory+"/state", privacy.DeviceDirectoryVariable+"="+directory+"/noise")})
		return machines[len(machines)-1]
	}
	for depotIndex := range testcommittee.DepotCount + 1 {
		depot, port := "DEPOT="+devnet.FormatDepotName(depotIndex), ports.First+portsPerDepot*depotIndex
		serverRoles, operatorRole := []string{"server", "server without systemd"}, "operator"
		switch depotIndex {
		case testcommittee.DepotCount:
			serverRoles, operatorRole = []string{"new-server", "new-server without systemd"}, "new-operator"
		case leavingDepot:
			serverRoles = append(serverRoles, "leaving-server without systemd")
		}
		server := addMachine(serverRoles,
			depot, "HOST=localhost", fmt.Sprint("PORT=", port), fmt.Sprint("MONITORING_PORT=", port+2))
		addMachine([]string{operatorRole}, depot, "DESCRIPTOR="+server.directory+"/state/depot.json")
	}
	coordinator := machines[1]
	coordinator.roles = append(coordinator.roles, "coordinator")
	coordinator.variables = append(coordinator.variables, "NETWORK=test", "ROUND_PERIOD=5s", "SAMPLE_SIZE=10", "MIN_UPDATES=2",
		"NEW_DEPOT="+devnet.FormatDepotName(testcommittee.DepotCount), "LEAVING_DEPOT="+devnet.FormatDepotName(leavingDepot))
	for unitIndex := range firstUnitCount + newUnitCount {
		roles, sensorPath := []string{"unit", "unit without systemd"}, filepath.Join(t.TempDir(), "counts.csv")
		if unitIndex >= firstUnitCount {
			roles = []string{"new-unit"}
		}
		testutil.RequireNoError(t, os.WriteFile(sensorPath, series.GenerateRecentSeries(fleetSeed, unitIndex, time.Now()).FormatCSV(), 0o600))
		addMachine(roles, fmt.Sprint("SERIAL=", unitIndex), fmt.Sprint(`STOP=Café "Nord", $HOME; platform `, unitIndex), "SENSOR_FILE="+sensorPath)
	}
	return machines
}

func TestExternalDeploymentGuide(t *testing.T) {
	guide := readRepositoryFile(t, "docs/deployment.md")
	blocks := shellBlockPattern.FindAllStringSubmatch(guide, -1)
	if expected := strings.Count(guide, "```sh\n"); len(blocks) != expected {
		t.Fatalf("%d of %d shell blocks start with their roles", len(blocks), expected)
	}
	machines := listGuideMachines(t)
	testContext := newTestContext(t)
	for _, block := range blocks {
		roles, script, machineCount := strings.Split(block[1], ", "), block[2], 0
		group, ctx := errgroup.WithContext(testContext)
		for _, machine := range machines {
			if slices.ContainsFunc(roles, func(role string) bool { return slices.Contains(machine.roles, role) }) {
				machineCount++
				group.Go(func() error { return machine.runScript(ctx, t, script) })
			}
		}
		testutil.RequireNoError(t, group.Wait())
		if machineCount == 0 && !strings.HasSuffix(block[1], " with systemd") {
			t.Fatalf("no machine has one of the roles %q", roles)
		}
	}
}
