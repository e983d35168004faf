package ledgerdb

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// buildDiskWithLog returns a closed database with all blocks of ledger in its write-ahead log.
func buildDiskWithLog(t *testing.T, ledger *testchain.Ledger) *crashfs.FS {
	disk := crashfs.New()
	db := openDB(t, disk, ledger)
	for size := 2; size <= len(ledger.Blocks); size++ {
		testutil.RequireNoError(t, appendBlocks(db, ledger, size))
	}
	testutil.RequireNoError(t, db.Close())
	testutil.RequireNoError(t, vfs.SyncDirectory(disk, "/ledger"))
	return disk
}

func TestDamagedLogNeverDropsBlocksSilently(t *testing.T) {
	ledger := buildLedger()
	intact := buildDiskWithLog(t, ledger)
	names := listFiles(intact, "ledger")
	logPath := path.Join("ledger", names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })])
	data := testutil.RequireValue(vfs.ReadFile(intact, logPath))
	for offset := 0; offset < len(data); offset += len(data)/40 + 1 {
		flipped := slices.Clone(data)
		flipped[offset] ^= 1
		for name, content := range map[string][]byte{"flipped bit": flipped, "truncation": data[:offset]} {
			disk := crashfs.Crash(intact)
			testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, logPath, content))
			db := openDB(t, disk, ledger)
			size, isReported := db.GetSize(), db.GetHealth().DamagedCopyCount == 1
			// Only a flipped bit that later records prove to be damage may cost the blocks before it.
			if size < uint64(len(ledger.Blocks)) && !isReported || name == "truncation" && offset > len(data)/2 && size == 1 {
				t.Errorf("%s at offset %d of %d: %d of %d blocks remain, damage is reported: %t", name, offset, len(data), size, len(ledger.Blocks), isReported)
			}
			testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, len(ledger.Blocks)), db.Close()))
		}
	}
}

// The disk becomes full at each write of the opening in turn, and stays full.
func TestOpeningOnAFullDiskFailsAndLosesNothing(t *testing.T) {
	ledger := buildLedger()
	t.Run("existing", func(t *testing.T) { openOnFullDisks(t, buildDiskWithLog(t, ledger), ledger) })
	t.Run("new", func(t *testing.T) {
		disk := crashfs.New()
		testutil.RequireNoError(t, vfs.MakeDirectory(disk, "/ledger"))
		genesis := testchain.NewLedger(ledger.Fixture)
		openOnFullDisks(t, disk, genesis)
	})
}

func openOnFullDisks(t *testing.T, intact *crashfs.FS, ledger *testchain.Ledger) {
	kinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData}
	for failureIndex, hasFailed := int64(1), true; hasFailed; failureIndex++ {
		disk, results := crashfs.Crash(intact), make(chan error, 1)
		var operationCount atomic.Int64
		var isFreed atomic.Bool
		go func() {
			db, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isInDatabase := strings.HasPrefix(operation.Path, "/ledger")
				if isInDatabase && slices.Contains(kinds, operation.Kind) && operationCount.Add(1) >= failureIndex && !isFreed.Load() {
					return syscall.ENOSPC
				}
				return nil
			})), "/ledger", ledger.Network, nil)
			if isFreed.Store(true); err == nil {
				_ = db.Close() // It may report a failed write.
			}
			results <- err
		}()
		select {
		case err := <-results:
			if hasFailed = err != nil; hasFailed && !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("write %d: error is %v, expected one for the full disk", failureIndex, err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("write %d: Open did not return", failureIndex)
		}
		if requireIntactOrSetAside(t, fmt.Sprint("write ", failureIndex), crashfs.Crash(disk), ledger) {
			t.Errorf("write %d: database is set aside", failureIndex)
		}
	}
}

func TestCheckpointThatEndsInTheGapDoesNotPreventARestart(t *testing.T) {
	ledger, disk := buildLedger(), crashfs.New()
	db := openDB(t, disk, ledger)
	appendSnapshot(t, db, ledger, changeHeight)
	batch := db.NewBatch()
	batch.PutCheckpoint(ledger.SignCheckpoint(changeHeight))
	testutil.RequireNoError(t, batch.Commit())
	testutil.RequireEqual(t, "has a checkpoint", db.GetCheckpoint() != nil, false)

	batch = db.NewBatch()
	batch.setValue(tableCheckpoint.buildKey(nil), ledger.SignCheckpoint(changeHeight)) // As release 0.3.0 did.
	testutil.RequireNoError(t, batch.Commit())
	db = openDB(t, crashfs.Crash(disk), ledger)
	testutil.RequireEqual(t, "health", db.GetHealth(), Health{MissingBlockCount: changeHeight})
}
