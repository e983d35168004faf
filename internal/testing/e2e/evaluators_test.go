package e2e

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestDevnetReleasesWithoutTwoEvaluators(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	genesisPath := filepath.Join(directory, devnet.GenesisFileName)
	run := startDevnet(t, executable, directory, append([]string{"--evaluators"}, smallFleetFlags...)...)
	run.waitForOutput(`saved`)
	for _, depotIndex := range []int{1, 4} {
		pidPath := filepath.Join(directory, fmt.Sprint("depot-", depotIndex), "evaluator.pid")
		testutil.RequireNoError(t, syscall.Kill(run.readProcessID(pidPath), syscall.SIGKILL))
	}
	run.waitForOutput(`evaluators: 5 approve, 0 reject, 2 missing; releases round`)
	requireCommand(t, 0, "no verdict from depot-1, depot-4", "status", "--genesis", genesisPath)
	requireCommand(t, 0, "", "audit", "--genesis", genesisPath)
}
