//go:build external

package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestExternalDevnetTrainsTwoTasksWithAdamAndWeights(t *testing.T) {
	t.Setenv("PYTHONPATH", testutil.RequireValue(filepath.Abs("../../../python/fedledger_audit/src")))
	directory := filepath.Join(t.TempDir(), "network")
	run := startDevnet(t, executable, directory, slices.Concat(smallFleetFlags, strings.Fields(
		"--tasks second --min-updates 2 --server-optimizer adam --max-example-count 480 --unmasked-example-counts"))...)
	run.waitForOutput(`(?s)(task second[^\n]*model \w{8}.*){3}`)
	for _, task := range []string{"default", "second"} {
		flags := []string{"--genesis", filepath.Join(directory, "genesis.json"), "--task", task}
		requireCommand(t, 0, "audit passed", append([]string{"audit"}, flags...)...)
		report := runProgram(t, "python3", append([]string{"-m", "fedledger_audit"}, flags...)...)
		requireText(t, report, `"second_moments": true`)
	}
}
