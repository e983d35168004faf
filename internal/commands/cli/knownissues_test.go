package cli

import (
	"errors"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
)

// auditConflictingExports audits the exports of two forks in the order of names, without depots, and returns the last result.
func auditConflictingExports(t *testing.T, names ...string) (result commandResult) {
	t.Chdir(t.TempDir())
	longer, shorter := newForkedFixtures(t)
	longer.AppendRounds(3)
	longer.runReader(t, exitSuccess, "", "archive", "--ledger-only", "--output", "longer")
	shorter.runReader(t, exitSuccess, "", "archive", "--ledger-only", "--output", "shorter")
	longer.runReader(t, exitSuccess, "audit passed", "audit", "--ledger-only", "--archive", names[0], "--state", "state")
	for _, name := range names[1:] {
		result = runCommand(t, "audit", "--ledger-only", "--archive", name, "--state", "state", "--genesis", longer.genesisPath)
	}
	if !slices.Contains([]int{exitSuccess, exitFailure, exitUnavailable}, result.exitCode) {
		t.Fatalf("result is %+v, expected the exit code of an audit", result)
	}
	return result
}

func TestLongerExportThatCannotBeComparedDoesNotPass(t *testing.T) {
	for _, names := range [][]string{{"shorter", "longer"}, {"longer", "shorter", "longer"}} {
		runInVirtualTime(t, func(t *testing.T) {
			if actual := auditConflictingExports(t, names...); actual.exitCode == exitSuccess {
				t.Errorf("the audits of %q end with %+v, expected a failure", names, actual)
			}
		})
	}
}

func TestShorterExportOfAConflictingLedgerFailsWithoutDepots(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		actual := auditConflictingExports(t, "longer", "shorter")
		knownissue.ExpectFailure(t, "without depots, a shorter copy is not compared with a longer one", func() error {
			if actual.exitCode == exitSuccess {
				return errors.New("the audit of the shorter export exited with 0, expected a conflict with the longer one")
			}
			return nil
		})
	})
}
