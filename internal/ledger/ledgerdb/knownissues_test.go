package ledgerdb

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// subprocessVariable is set in the environment of the subprocess that may panic.
const subprocessVariable = "FEDLEDGER_TEST_FAILED_WRITE"

// Pebble may panic on its own goroutines, so each case runs in a subprocess.
func TestFailedWriteOfAnOpenDatabaseReturnsAnError(t *testing.T) {
	panicPattern := regexp.MustCompile(`(?ms)^panic: .*(ledger database: MANIFEST|\.rotateWAL)`)
	for name, isFailingPath := range map[string]func(string) bool{
		"manifest":  func(path string) bool { return strings.Contains(path, "MANIFEST") },
		"log":       func(path string) bool { return strings.HasSuffix(path, ".log") },
		"directory": func(path string) bool { return path == "/ledger" },
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(subprocessVariable) != "" {
				flushWithFailingWrites(t, isFailingPath)
				return
			}
			knownissue.ExpectFailure(t, "a failed write of the ledger database panics", func() error {
				command := exec.CommandContext(t.Context(), testutil.RequireValue(os.Executable()), "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
				command.Env = append(os.Environ(), subprocessVariable+"=1")
				output, err := command.CombinedOutput()
				if panicPattern.Match(output) && !strings.Contains(string(output), "test timed out") {
					message, _, _ := strings.Cut(string(output), "\n")
					return fmt.Errorf("subprocess ends with %q", message)
				}
				if err != nil {
					t.Fatalf("subprocess fails with %v: %s", err, output)
				}
				return nil
			})
		})
	}
}

// flushWithFailingWrites causes the flush that follows a full memory table in a daemon.
func flushWithFailingWrites(t *testing.T, isFailingPath func(string) bool) {
	var isFull atomic.Bool
	db := openFilledDB(t, errorfs.Wrap(crashfs.New(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isFull.Load() && isWrite && isFailingPath(operation.Path) {
			return syscall.ENOSPC
		}
		return nil
	})), buildLedger())
	isFull.Store(true)
	if db.store.Flush() == nil {
		t.Error("flush succeeds, expected an error for the full disk")
	}
}
