package ledgerdb

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestFlippedBitInAnyFileIsHarmlessOrDetected(t *testing.T) {
	ledger, intact, random := buildLedger(), crashfs.New(), rand.New(rand.NewPCG(1, 1))
	for range 30 {
		ledger.AppendCutoff()
	}
	db := openDB(t, intact, ledger)
	for _, size := range []int{15, 30} {
		testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, size), db.store.Flush()))
	}
	testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, len(ledger.Blocks)), db.Close()))
	for _, name := range slices.Sorted(slices.Values(testutil.RequireValue(intact.List("ledger")))) {
		for range 40 {
			fs, path := crashfs.Crash(intact), "ledger/"+name
			data, _ := vfs.ReadFile(fs, path)
			if len(data) == 0 {
				break
			}
			offset := random.IntN(len(data))
			data[offset] ^= 1 << random.IntN(8)
			testutil.RequireNoError(t, vfs.WriteFileAtomic(fs, path, data))
			db, err := Open(fs, "/ledger", ledger.Network, nil)
			if err != nil {
				t.Errorf("flip at offset %d of %s: %v", offset, name, err)
				continue
			}
			testutil.RequireNoError(t, db.Scrub(t.Context(), func(int) error { return nil }))
			health := db.GetHealth()
			if strings.HasSuffix(name, ".sst") && offset < len(data)-64 && health.CountDamagedDatabases() != 1 { // The footer has padding.
				t.Errorf("flip at offset %d of %s gives the health %+v", offset, name, health)
			}
			// A damaged last record of the log cannot be told from an interrupted write.
			if db.GetSize() < 30 && health.CountDamagedDatabases() != 1 {
				t.Errorf("flip at offset %d of %s silently leaves %d blocks", offset, name, db.GetSize())
			}
			for height := range db.GetSize() {
				if block, err := db.GetBlock(height); !db.GetHealth().IsDamaged || !errors.Is(err, ErrIncomplete) {
					requireEncoding(t, block, err, ledger.Blocks[height])
				}
			}
			_ = db.Close()
		}
	}
}

func TestCrashAtEachStepOfAReplacementKeepsAllBlocks(t *testing.T) {
	ledger, fs := buildLedger(), crashfs.New()
	var crashed []*crashfs.FS
	var isReplacing atomic.Bool
	db := openFilledDB(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isReplacing.Load() && operation.Kind == errorfs.OpRename {
			crashed = append(crashed, crashfs.Crash(fs))
		}
		return nil
	})), ledger)
	replacement := testutil.RequireValue(db.CreateReplacement())
	appendSnapshot(t, replacement, ledger, changeHeight)
	testutil.RequireNoError(t, appendBlocks(replacement, ledger, len(ledger.Blocks)))
	isReplacing.Store(true)
	testutil.RequireNoError(t, db.Replace(replacement))
	testutil.RequireEqual(t, "health", db.GetHealth(), Health{DamagedCopyCount: 1, MissingBlockCount: changeHeight})
	for _, disk := range append(crashed, crashfs.Crash(fs)) {
		reopened := openDB(t, disk, ledger)
		testutil.RequireEqual(t, "size", reopened.GetSize(), db.GetSize())
		getBlock := reopened.GetEncodedBlock
		for _, damaged := range reopened.OpenDamagedCopies() {
			defer damaged.Close()
			getBlock = damaged.GetEncodedBlock
		}
		block, err := protocol.Decode[protocol.CommittedBlock](testutil.RequireValue(getBlock(2)))
		requireEncoding(t, block, err, ledger.Blocks[2])
	}
}

func TestCommitThatNeedsADamagedLogHashWritesNothingAndARestartRebuilds(t *testing.T) {
	ledger, fs := buildLedger(), crashfs.New()
	var isUnreadable atomic.Bool
	failingFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isUnreadable.Load() && strings.HasSuffix(operation.Path, ".sst") && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	const size = 7
	db := openDB(t, failingFS, ledger)
	testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, size), db.store.Flush()))
	db.logHashes.Purge()
	isUnreadable.Store(true)
	if err := appendBlocks(db, ledger, size+1); !errors.Is(err, errDamaged) || db.GetSize() != size {
		t.Fatalf("commit returned %v and left %d blocks, expected damage and %d blocks", err, db.GetSize(), size)
	}
	testutil.RequireNoError(t, db.Close())
	rebuilt := openFilledDB(t, failingFS, ledger)
	testutil.RequireEqual(t, "health", rebuilt.GetHealth(), Health{DamagedCopyCount: 1})
	testutil.RequireEqual(t, "root", testutil.RequireValue(checkpoint.ComputeRoot(rebuilt.GetSize(), rebuilt)), ledger.Log.GetCheckpoint().Root)
}
