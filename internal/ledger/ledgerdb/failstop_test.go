package ledgerdb

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Each write in turn fails once. A flush follows each block, as it follows a full memory table in a daemon.
func TestFailedWriteOfAnOpenDatabaseReturnsAnError(t *testing.T) {
	ledger := buildLedger()
	kinds := []errorfs.OpKind{
		errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData,
	}
	for name, isFailingPath := range map[string]func(string) bool{
		"manifest":  func(path string) bool { return strings.Contains(path, "MANIFEST") },
		"log":       func(path string) bool { return strings.HasSuffix(path, ".log") },
		"directory": func(path string) bool { return path == "/ledger" },
	} {
		t.Run(name, func(t *testing.T) {
			for failureIndex := int64(1); ; failureIndex++ {
				disk := crashfs.New()
				var isOpen atomic.Bool
				var writeCount atomic.Int64
				db := openDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isOpen.Load() && slices.Contains(kinds, operation.Kind) && isFailingPath(operation.Path) && writeCount.Add(1) == failureIndex {
						return syscall.ENOSPC
					}
					return nil
				})), ledger)
				isOpen.Store(true)
				var err error
				for size := 2; size <= len(ledger.Blocks) && err == nil; size++ {
					testutil.RequireNoError(t, db.store.Flush())
					err = appendBlocks(db, ledger, size)
				}
				if writeCount.Load() < failureIndex {
					testutil.RequireEqual(t, "an earlier write has failed", failureIndex > 1, true)
					return
				}
				description, size := fmt.Sprint("write ", failureIndex), db.GetSize()
				_ = db.Scrub(t.Context(), func(int) error { return nil }) // It must not report damage.
				testutil.RequireEqual(t, description+": health", db.GetHealth(), Health{})
				// A compaction may fail after the last commit.
				if closeErr := db.Close(); !errors.Is(closeErr, syscall.ENOSPC) || err != nil && !errors.Is(err, syscall.ENOSPC) {
					t.Errorf("%s: commit returns %v and Close %v, expected errors for the full disk", description, err, closeErr)
				}
				for _, restarted := range []*crashfs.FS{crashfs.Crash(disk), disk} {
					reopened := openDB(t, restarted, ledger)
					testutil.RequireEqual(t, description+": health after a restart", reopened.GetHealth(), Health{})
					for height := range size {
						block, err := reopened.GetBlock(height)
						requireEncoding(t, block, err, ledger.Blocks[height])
					}
				}
			}
		})
	}
}
