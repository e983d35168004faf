package cli

import (
	"errors"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
)

func TestExportsOfConflictingLedgersFailWithOneStateDirectory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		f, fork := newForkedFixtures(t)
		f.runReader(t, exitSuccess, "", "archive", "--ledger-only", "--output", "first")
		fork.runReader(t, exitSuccess, "", "archive", "--ledger-only", "--output", "second")
		f.runReader(t, exitSuccess, "audit passed", "audit", "--ledger-only", "--archive", "first", "--state", "state")
		knownissue.ExpectFailure(t, "two exports of conflicting ledgers are not compared", func() error {
			switch actual := runCommand(t, "audit", "--ledger-only", "--archive", "second", "--state", "state", "--genesis", f.genesisPath); actual.exitCode {
			case exitSuccess:
				return errors.New("the audit of the second export exited with 0, expected a conflict with the first")
			case exitFailure, exitUnavailable:
			default:
				t.Fatalf("result is %+v, expected the exit code of an audit", actual)
			}
			return nil
		})
		// The ledgers do conflict: a reader of the network detects it with the same state directory.
		fork.runReader(t, exitFailure, "compare the network with the checkpoint", "sync", "--state", "state")
	})
}
