package ledgerdb

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// buildDisk returns a closed database with all blocks of ledger in three tables.
func buildDisk(t *testing.T, ledger *testchain.Ledger) *crashfs.FS {
	t.Helper()
	disk := crashfs.New()
	for _, size := range []int{len(ledger.Blocks) / 3, 2 * len(ledger.Blocks) / 3, len(ledger.Blocks), len(ledger.Blocks)} {
		db := openDB(t, disk, ledger)
		testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, size), db.Close()))
	}
	return disk
}

func listFiles(disk vfs.FS, directory string) []string {
	return slices.Sorted(slices.Values(testutil.RequireValue(disk.List(directory))))
}

// requireIntactOrSetAside opens disk, whose database must keep either all blocks or all its files.
func requireIntactOrSetAside(t *testing.T, description string, disk vfs.FS, ledger *testchain.Ledger) (isSetAside bool) {
	t.Helper()
	names := listFiles(disk, "ledger")
	db, err := Open(disk, "/ledger", ledger.Network, nil)
	if err != nil {
		t.Fatalf("%s: %v", description, err)
	}
	defer db.Close()
	if db.GetHealth().DamagedCopyCount == 1 {
		isLock := func(name string) bool { return name == "LOCK" }
		testutil.RequireEqual(t, description+": files of the damaged copy", slices.DeleteFunc(listFiles(disk, "ledger.damaged-1"), isLock), slices.DeleteFunc(names, isLock))
		testutil.RequireNoError(t, appendBlocks(db, ledger, len(ledger.Blocks)))
		return true
	}
	testutil.RequireEqual(t, description+": size", db.GetSize(), uint64(len(ledger.Blocks)))
	for height, expected := range ledger.Blocks {
		block, err := db.GetBlock(uint64(height))
		requireEncoding(t, block, err, expected)
	}
	return false
}

func TestMissingOrTruncatedFileStartsARebuildAndDeletesNothing(t *testing.T) {
	ledger := buildLedger()
	intact := buildDisk(t, ledger)
	for _, name := range listFiles(intact, "ledger") {
		filePath, disk := path.Join("ledger", name), crashfs.Crash(intact)
		data := testutil.RequireValue(vfs.ReadFile(intact, filePath))
		testutil.RequireNoError(t, disk.Remove(filePath))
		isSetAside := requireIntactOrSetAside(t, "without "+name, disk, ledger)
		if !isSetAside && (strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, "marker.")) {
			t.Errorf("database without %s is not set aside", name)
		}
		step := len(data)/16 + 1
		if strings.HasPrefix(name, "MANIFEST") {
			step = 1 // This includes the boundaries of records.
		}
		for size := 0; size < len(data); size += step {
			for _, content := range [][]byte{data[:size], append(slices.Clone(data[:size]), make([]byte, len(data)-size)...)} {
				disk := crashfs.Crash(intact)
				testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, filePath, content))
				if len(content) < len(data) || !strings.HasSuffix(name, ".sst") { // Scrub finds zeros in a table.
					requireIntactOrSetAside(t, fmt.Sprintf("%s with %d of %d bytes", name, size, len(data)), disk, ledger)
				}
			}
		}
	}
}

// The start after each block writes its header again, so the headers stay consecutive without its table.
func TestLostTableOfOneBlockStartsARebuild(t *testing.T) {
	ledger := buildLedger()
	for size := 3; size <= len(ledger.Blocks); size++ {
		disk := crashfs.New()
		for _, storedSize := range []int{size - 1, size, len(ledger.Blocks)} {
			db := openDB(t, disk, ledger)
			testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, storedSize), db.Close()))
		}
		names := listFiles(disk, "ledger")
		manifestPath := path.Join("ledger", slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })))
		data := testutil.RequireValue(vfs.ReadFile(disk, manifestPath))
		data[len(data)-1] ^= 1
		testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, manifestPath, data))
		testutil.RequireEqual(t, fmt.Sprint("rebuild without block ", size-1), requireIntactOrSetAside(t, fmt.Sprint("block ", size-1), disk, ledger), true)
	}
}

func TestReadOfABlockThatIsMissingOutsideTheGapIsDamage(t *testing.T) {
	db := openFilledDB(t, crashfs.New(), buildLedger())
	testutil.RequireNoError(t, db.store.Delete(tableBody.buildKey(nil, 2), nil))
	_, err := db.GetBlock(2)
	testutil.RequireEqual(t, "error is retryable", errors.Is(err, ErrIncomplete), true)
	testutil.RequireEqual(t, "health", db.GetHealth(), Health{IsDamaged: true})
}

func TestDamagedNameOfAMarkerStartsARebuildButANewerFormatDoesNot(t *testing.T) {
	ledger := buildLedger()
	intact := buildDisk(t, ledger)
	renameMarker := func(prefix, newSuffix string) vfs.FS {
		disk := crashfs.Crash(intact)
		names := listFiles(disk, "ledger")
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })]
		testutil.RequireNoError(t, disk.Rename("ledger/"+name, "ledger/"+prefix+newSuffix))
		return disk
	}
	for prefix, suffixes := range map[string][]string{
		"marker.manifest.":       {"00000p.MANIFEST-000001", "000001.MANIFESU-000001", "000001"},
		"marker.format-version.": {"00000w.020", "000007.0r0", "000007.000", "000007.002"},
	} {
		for _, suffix := range suffixes {
			testutil.RequireEqual(t, "rebuild with "+prefix+suffix, requireIntactOrSetAside(t, prefix+suffix, renameMarker(prefix, suffix), ledger), true)
		}
	}
	disk := renameMarker("marker.format-version.", "000007.999")
	if _, err := Open(disk, "/ledger", ledger.Network, nil); err == nil || len(listFiles(disk, "/")) != 1 {
		t.Errorf("error is %v with the directories %q, expected a refusal that moves nothing", err, listFiles(disk, "/"))
	}
}

func TestTableThatDisappearsOrShrinksWhileInUseIsDamage(t *testing.T) {
	ledger := buildLedger()
	for name, damage := range map[string]func(vfs.FS, string) error{
		"missing": vfs.FS.Remove,
		"truncated": func(disk vfs.FS, filePath string) error {
			return vfs.WriteFileAtomic(disk, filePath, make([]byte, 100))
		},
	} {
		disk := buildDisk(t, ledger)
		db := openDB(t, disk, ledger)
		table := testutil.RequireValue(db.listTables())[0]
		testutil.RequireNoError(t, damage(disk, "ledger/"+table.BackingSSTNum.String()+".sst"))
		testutil.RequireNoError(t, db.Scrub(t.Context(), func(int) error { return nil }))
		testutil.RequireEqual(t, "health with a "+name+" table", db.GetHealth(), Health{IsDamaged: true})
	}
}

func TestLackOfResourcesIsNeverDamage(t *testing.T) {
	ledger := buildLedger()
	intact := buildDisk(t, ledger)
	for errno, kinds := range map[syscall.Errno][]errorfs.OpKind{
		syscall.EMFILE: {errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpList, errorfs.OpLock},
		syscall.ENOMEM: {errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpStat, errorfs.OpFileStat},
		syscall.ENOSPC: {errorfs.OpMkdirAll, errorfs.OpLock},
	} {
		for failureIndex, hasFailed := int64(1), true; hasFailed; failureIndex++ {
			disk := crashfs.Crash(intact)
			var operationCount atomic.Int64
			var hasFlushed atomic.Bool
			db, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpCreate {
					hasFlushed.Store(true)
				}
				// After its flush, a failing pebble.Open does not wait for compactions, which then panic.
				isEligible := !hasFlushed.Load() || strings.HasSuffix(operation.Path, ".sst")
				if isEligible && slices.Contains(kinds, operation.Kind) && operationCount.Add(1) == failureIndex {
					return errno
				}
				return nil
			})), "/ledger", ledger.Network, nil)
			description := fmt.Sprintf("%q in operation %d", errno, failureIndex)
			if err == nil {
				_, _ = db.GetBlock(1)
				testutil.RequireNoError(t, db.Scrub(t.Context(), func(int) error { return nil }))
				testutil.RequireEqual(t, "health after "+description, db.GetHealth(), Health{})
				testutil.RequireNoError(t, db.Close())
			}
			if requireIntactOrSetAside(t, description, disk, ledger) {
				t.Errorf("database is set aside after %s", description)
			}
			hasFailed = operationCount.Load() >= failureIndex
		}
	}
}

// backgroundDeletionDelay lets Pebble delete an obsolete file. Virtual time cannot advance while Pebble holds its mutex.
const backgroundDeletionDelay = 200 * time.Millisecond

// Pebble flushes the previous log, and starts its deletion in the background before it creates the next one.
func TestKillDuringTheOpeningIsNoDamage(t *testing.T) {
	ledger := buildLedger()
	disk := buildDiskWithLog(t, ledger)
	var killed *crashfs.FS
	db := openDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".log") && killed == nil {
			time.Sleep(backgroundDeletionDelay)
			testutil.RequireNoError(t, vfs.SyncDirectory(disk, "/ledger")) // The clone would otherwise undo a deletion.
			killed = disk.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		}
		return nil
	})), ledger)
	testutil.RequireNoError(t, db.Close())
	testutil.RequireEqual(t, "database is set aside", requireIntactOrSetAside(t, "after the kill", killed, ledger), false)
	logs := slices.DeleteFunc(listFiles(disk, "ledger"), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	testutil.RequireEqual(t, "number of logs after an opening", len(logs), 1)
}

func TestLackOfSpaceForTheNextLogIsNoDamage(t *testing.T) {
	ledger := buildLedger()
	disk := buildDiskWithLog(t, ledger)
	_, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".log") {
			time.Sleep(backgroundDeletionDelay)
			return syscall.ENOSPC
		}
		return nil
	})), "/ledger", ledger.Network, nil)
	testutil.RequireEqual(t, "opening fails for lack of space", errors.Is(err, syscall.ENOSPC), true)
	testutil.RequireEqual(t, "database is set aside", requireIntactOrSetAside(t, "after the failure", disk, ledger), false)
}

// The MANIFEST of the backup selects the logs of both databases. Pebble would merge them, or panic in their flush.
func TestBackupThatIsUnpackedOverARebuiltDatabaseStartsARebuild(t *testing.T) {
	ledger := buildLedger()
	backup, disk := buildDiskWithLog(t, ledger), crashfs.New()
	for _, size := range []int{1, len(ledger.Blocks)} {
		db := openDB(t, disk, ledger)
		testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, size), db.Close()))
	}
	for _, name := range listFiles(disk, "ledger") {
		if strings.HasPrefix(name, "marker.manifest.") { // A marker with a greater number would select the other MANIFEST.
			testutil.RequireNoError(t, disk.Remove(path.Join("ledger", name)))
		}
	}
	for _, name := range listFiles(backup, "ledger") {
		testutil.RequireNoError(t, pebblevfs.CopyAcrossFS(backup, path.Join("ledger", name), disk, path.Join("ledger", name)))
	}
	testutil.RequireEqual(t, "database is set aside", requireIntactOrSetAside(t, "with both logs", disk, ledger), true)
}

func TestMissingLogWithBlocksIsDamage(t *testing.T) {
	ledger := buildLedger()
	for _, suffixes := range [][]string{{".log"}, {".log", sizeFileName}} {
		disk := crashfs.New()
		for _, size := range []int{len(ledger.Blocks) / 2, len(ledger.Blocks)} {
			db := openDB(t, disk, ledger)
			testutil.RequireNoError(t, errors.Join(appendBlocks(db, ledger, size), db.Close()))
		}
		for _, name := range listFiles(disk, "ledger") {
			if slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
				testutil.RequireNoError(t, disk.Remove(path.Join("ledger", name)))
			}
		}
		testutil.RequireEqual(t, fmt.Sprint("database is set aside without ", suffixes), requireIntactOrSetAside(t, "without the log", disk, ledger), true)
	}
}

// Large batches make Pebble rotate and recycle its logs.
func TestLogsOfOneDatabaseAreInOrderAfterAnyCrash(t *testing.T) {
	ledger, random := buildLedger(), rand.New(rand.NewPCG(1, 2))
	disk, maxLogCount := buildDiskWithLog(t, ledger), 0
	db := openDB(t, disk, ledger)
	for step := range 24 {
		batch := db.NewBatch()
		batch.setBytes(tableObject.buildKey([]byte("filler")), make([]byte, random.IntN(memTableSize*2/3)))
		testutil.RequireNoError(t, batch.Commit())
		crashed := disk.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (step % 3), RNG: random})
		names := listFiles(crashed, "ledger")
		testutil.RequireNoError(t, newDB(crashed, "/ledger", ledger.Network, nil).checkLogOrder(names))
		maxLogCount = max(maxLogCount, len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })))
	}
	testutil.RequireEqual(t, "a crash left several logs", maxLogCount > 1, true)
}
