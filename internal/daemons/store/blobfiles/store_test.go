package blobfiles

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	testRound     = 7
	testBlobSize  = 6000
	testDirectory = "/data/blobs/7/"
)

func openStore(t testing.TB, filesystem vfs.FS) *Store {
	store, err := Open(Options{FS: filesystem, Directory: "/data/blobs"})
	testutil.RequireNoError(t, err)
	return store
}

func newBlob(unitIndex, variant int) (Key, []byte) {
	data := bytes.Repeat(fmt.Appendf(nil, "%04d%02d", unitIndex, variant), testBlobSize/6)
	return Key{Round: testRound, Unit: protocol.PublicKey(protocol.HashValue(unitIndex)), Blob: protocol.HashBytes(data)}, data
}

func putBlob(store *Store, unitIndex int) (Key, error) {
	key, data := newBlob(unitIndex, 0)
	return key, store.Put(context.Background(), key, data)
}

func putBlobs(t testing.TB, store *Store, count int) (keys []Key) {
	for unitIndex := range count {
		key, err := putBlob(store, unitIndex)
		testutil.RequireNoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func newManifest(keys ...Key) *protocol.Manifest {
	manifest := &protocol.Manifest{Round: testRound}
	for _, key := range keys {
		manifest.Updates = append(manifest.Updates, protocol.CommittedUpdate{Unit: key.Unit, Blob: key.Blob})
	}
	slices.SortFunc(manifest.Updates, func(a, b protocol.CommittedUpdate) int { return a.Unit.Compare(b.Unit) })
	return manifest
}

func compactRound(store *Store) error {
	return store.CompactRound(context.Background(), testRound, func(int) error { return nil })
}

func listIntactBlobs(t testing.TB, store *Store) []Key {
	keys, err := store.ListBlobs(testRound)
	testutil.RequireNoError(t, err)
	return slices.DeleteFunc(keys, func(key Key) bool { return store.ReadBlob(key, make([]byte, testBlobSize)) != nil })
}

// requireBlobs requires that store and a new process both find exactly expected.
func requireBlobs(t *testing.T, store *Store, expected ...Key) {
	t.Helper()
	for _, reader := range []*Store{store, openStore(t, store.fs)} {
		keys := testutil.RequireValue(reader.ListBlobs(testRound))
		if len(keys) != len(expected) {
			t.Fatalf("store lists %d blobs, expected %d", len(keys), len(expected))
		}
		for _, key := range expected {
			testutil.RequireNoError(t, reader.ReadBlob(key, make([]byte, testBlobSize)))
			testutil.RequireEqual(t, "Has", reader.Has(key), true)
		}
	}
	testutil.RequireEqual(t, "pending bytes", store.pendingBytes.Load(), 0)
}

func countStoredRecords(t *testing.T, filesystem vfs.FS) (count int) {
	for _, name := range testutil.RequireValue(filesystem.List(testDirectory)) {
		if strings.HasSuffix(name, ".pack") {
			info, err := filesystem.Stat(testDirectory + name)
			testutil.RequireNoError(t, err)
			count += int(info.Size()) / (recordHeaderSize + testBlobSize)
		}
	}
	return count
}

// runLifecycle stores, prunes and compacts a round, with restarts, and continues after errors. It
// reports each blob that must survive from then on.
func runLifecycle(filesystem vfs.FS, onDurable func(Key)) (errs []error) {
	var store *Store
	restart := func() {
		for store = nil; store == nil; {
			store, _ = Open(Options{FS: filesystem, Directory: "/data/blobs"})
		}
	}
	restart()
	var keptKeys []Key
	for step, unitIndex := range []int{0, 1, 2, 3, 0, 4, 5} {
		if step == 4 {
			restart()
		}
		key, err := putBlob(store, unitIndex)
		if errs = append(errs, err); err == nil && unitIndex%2 == 0 {
			keptKeys = append(keptKeys, key)
			onDurable(key)
		}
	}
	errs = append(errs, pruneRound(store, newManifest(keptKeys...)), compactRound(store))
	restart()
	return append(errs, compactRound(store))
}

// A power loss before any operation keeps any part of the unsynced data. It must keep every durable
// blob and its claim, and expose no torn record, also after the next compaction.
func TestPowerLossAtEveryOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, random := crashfs.New(), rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var durableKeys []Key
		var checks []func()
		injector := errorfs.InjectorFunc(func(errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, percent := range []int{0, 50, 50, 100} {
				crashed, expectedKeys := memory.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), durableKeys
				checks = append(checks, func() {
					recovered := openStore(t, crashed)
					for _, key := range slices.Concat(testutil.RequireValue(recovered.ListBlobs(testRound)), expectedKeys) {
						testutil.RequireNoError(t, recovered.ReadBlob(key, make([]byte, testBlobSize)))
						key.Loss++
						_, err := recovered.CheckClaim(key)
						testchain.RequireCode(t, err, protocol.CodeDuplicateUpdate)
					}
					testutil.RequireNoError(t, compactRound(recovered))
					for _, key := range expectedKeys {
						testutil.RequireNoError(t, openStore(t, crashfs.Crash(crashed)).ReadBlob(key, make([]byte, testBlobSize)))
					}
				})
			}
			return nil
		})
		errs := runLifecycle(errorfs.Wrap(memory, injector), func(key Key) {
			mutex.Lock()
			defer mutex.Unlock()
			durableKeys = append(durableKeys, key)
		})
		testutil.RequireNoError(t, errors.Join(errs...))
		testutil.RequireEqual(t, "records after compaction", countStoredRecords(t, memory), 3)
		for _, check := range checks {
			check()
		}
	})
}

func TestFailureOfEveryOperationLosesNoDurableBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, injectedErr := range []error{syscall.EIO, syscall.EMFILE, syscall.ENOSPC} {
			var remainingCount atomic.Int32
			for failingIndex := int32(1); remainingCount.Load() <= 0; failingIndex++ {
				memory := crashfs.New()
				testutil.RequireNoError(t, vfs.MakeDirectory(memory, "/data"))
				remainingCount.Store(failingIndex)
				var durableKeys []Key
				runLifecycle(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
					if remainingCount.Add(-1) == 0 {
						return injectedErr
					}
					return nil
				})), func(key Key) {
					testutil.RequireNoError(t, openStore(t, crashfs.Crash(memory)).ReadBlob(key, make([]byte, testBlobSize)))
					durableKeys = append(durableKeys, key)
				})
				for _, key := range durableKeys {
					testutil.RequireNoError(t, openStore(t, crashfs.Crash(memory)).ReadBlob(key, make([]byte, testBlobSize)))
				}
			}
		}
	})
}

// Linux marks the pages of a failed fsync as clean, so the next fsync succeeds without writing them.
func TestPackIsAbandonedAfterAFailedFsync(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		memory := crashfs.New()
		var failedPath string
		shouldFail := false
		filesystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && operation.Path == failedPath {
				t.Errorf("%s is written after its fsync failed", failedPath)
			} else if operation.Kind == errorfs.OpFileSyncData && shouldFail {
				failedPath, shouldFail = operation.Path, false
				return syscall.EIO
			}
			return nil
		}))
		store := openStore(t, filesystem)
		keys := putBlobs(t, store, 1)
		shouldFail = true
		key, err := putBlob(store, 1)
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("error is %v, expected EIO", err)
		}
		requireBlobs(t, store, keys...)
		if isRestarted {
			store = openStore(t, filesystem)
		}
		testutil.RequireValue(putBlob(store, 1))
		testutil.RequireNoError(t, openStore(t, crashfs.Crash(memory)).ReadBlob(key, make([]byte, testBlobSize)))
	}
}

func TestPutMakesBlobOfKilledProcessDurable(t *testing.T) {
	memory := crashfs.New()
	key, data := newBlob(0, 0)
	testutil.RequireNoError(t, vfs.MakeDirectory(memory, testDirectory))
	file := testutil.RequireValue(memory.Create(testDirectory+"blobs-6000-1.pack", vfs.Category))
	testutil.RequireValue(file.Write(append(encodeHeader(key), data...)))
	store := openStore(t, memory)
	requireBlobs(t, store, key)
	for range 2 {
		putBlobs(t, store, 1)
		requireBlobs(t, openStore(t, crashfs.Crash(memory)), key)
		testutil.RequireEqual(t, "records", countStoredRecords(t, memory), 2)
	}
}

func TestSyncBlobMakesBlobOfKilledProcessDurable(t *testing.T) {
	for _, failsSync := range []bool{false, true} {
		memory := crashfs.New()
		key, data := newBlob(0, 0)
		testutil.RequireNoError(t, vfs.MakeDirectory(memory, testDirectory))
		file := testutil.RequireValue(memory.Create(testDirectory+"blobs-6000-1.pack", vfs.Category))
		testutil.RequireValue(file.Write(append(encodeHeader(key), data...)))
		store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if failsSync && operation.Kind == errorfs.OpFileSync && operation.Path == testDirectory+"blobs-6000-1.pack" {
				return syscall.EIO
			}
			return nil
		})))
		for range 2 {
			testutil.RequireNoError(t, store.SyncBlob(key))
			requireBlobs(t, openStore(t, crashfs.Crash(memory)), key)
			testutil.RequireEqual(t, "the record was copied", countStoredRecords(t, memory) == 2, failsSync)
		}
	}
}

// The inventory that completes a handover is made of this list.
func TestListedBlobOfAKilledProcessIsDurable(t *testing.T) {
	for _, makeDirectory := range []func(vfs.FS, string) error{vfs.MakeDirectory, func(fs vfs.FS, path string) error { return fs.MkdirAll(path, 0o700) }} {
		memory := crashfs.New()
		key, data := newBlob(0, 0)
		openStore(t, memory)
		testutil.RequireNoError(t, makeDirectory(memory, testDirectory))
		file := testutil.RequireValue(memory.Create(testDirectory+"blobs-6000-1.pack", vfs.Category))
		testutil.RequireValue(file.Write(append(encodeHeader(key), data...)))
		testutil.RequireEqual(t, "listed blobs", testutil.RequireValue(openStore(t, memory).ListBlobs(key.Round)), []Key{key})
		testutil.RequireEqual(t, "blob exists after a power loss", openStore(t, crashfs.Crash(memory)).Has(key), true)
	}
}

func TestBlobWhoseFsyncFailedKeepsItsClaimButIsNotListed(t *testing.T) {
	memory := crashfs.New()
	key, data := newBlob(0, 0)
	testutil.RequireNoError(t, vfs.MakeDirectory(memory, testDirectory))
	file := testutil.RequireValue(memory.Create(testDirectory+"blobs-6000-1.pack", vfs.Category))
	testutil.RequireValue(file.Write(append(encodeHeader(key), data...)))
	store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && operation.Path == testDirectory+"blobs-6000-1.pack" {
			return syscall.EIO
		}
		return nil
	})))
	testutil.RequireEqual(t, "number of listed blobs", len(testutil.RequireValue(store.ListBlobs(key.Round))), 0)
	testutil.RequireEqual(t, "blob is claimed", testutil.RequireValue(store.CheckClaim(key)), true)
	testutil.RequireNoError(t, store.SyncBlob(key))
	testutil.RequireEqual(t, "listed blobs after SyncBlob", testutil.RequireValue(store.ListBlobs(key.Round)), []Key{key})
}

func TestUnsyncedCopyOfKilledProcessDoesNotReplaceADurableOne(t *testing.T) {
	memory := crashfs.New()
	keys := putBlobs(t, openStore(t, memory), 1)
	file := testutil.RequireValue(memory.Create(testDirectory+"blobs-6000-2.pack", vfs.Category))
	testutil.RequireValue(file.Write(testutil.RequireValue(vfs.ReadFile(memory, testDirectory+"blobs-6000-1.pack"))))
	testutil.RequireNoError(t, compactRound(openStore(t, memory)))
	testutil.RequireEqual(t, "records", countStoredRecords(t, memory), 1)
	requireBlobs(t, openStore(t, crashfs.Crash(memory)), keys...)
}

func TestFullPackIsIndexedAndContinued(t *testing.T) {
	directory, data := t.TempDir(), make([]byte, maxPackSize/2)
	store, hash := testutil.RequireValue(Open(Options{FS: vfs.Default, Directory: directory, ReserveBytes: 1})), protocol.HashBytes(data)
	for index := range byte(3) {
		testutil.RequireNoError(t, store.Put(t.Context(), Key{Unit: protocol.PublicKey{index}, Blob: hash}, data))
	}
	testutil.RequireEqual(t, "two packs and an index file", len(testutil.RequireValue(store.listFiles(0))), 3)
	restarted := testutil.RequireValue(Open(Options{FS: vfs.Default, Directory: directory}))
	for index := range byte(3) {
		testutil.RequireNoError(t, restarted.ReadBlob(Key{Unit: protocol.PublicKey{index}, Blob: hash}, data))
	}
}

func TestOneOfConcurrentEnvelopesCommits(t *testing.T) {
	store := openStore(t, crashfs.New())
	keys, errs := make([]Key, 16), make([]error, 16)
	var writers sync.WaitGroup
	for index := range keys {
		key, data := newBlob(0, index)
		keys[index] = key
		writers.Go(func() { errs[index] = store.Put(t.Context(), key, data) })
	}
	writers.Wait()
	winnerIndex := slices.Index(errs, nil)
	requireBlobs(t, store, keys[winnerIndex])
	for _, err := range slices.Delete(errs, winnerIndex, winnerIndex+1) {
		testchain.RequireCode(t, err, protocol.CodeDuplicateUpdate)
	}
}

func TestDamageCostsAtMostOneBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordSize, blobCount = recordHeaderSize + testBlobSize, 5
		for _, isSealed := range []bool{false, true} {
			for _, offset := range []int{0, recordSize + recordLossOffset, recordSize + recordHashOffset, 3*recordSize - 1, -1} {
				memory := crashfs.New()
				store := openStore(t, memory)
				keys := putBlobs(t, store, blobCount)
				if isSealed {
					testutil.RequireNoError(t, pruneRound(store, newManifest(keys...)))
				}
				path := testDirectory + "blobs-6000-1.pack"
				content := testutil.RequireValue(vfs.ReadFile(memory, path))
				if offset < 0 {
					content = content[:len(content)-1]
				} else {
					content[offset] ^= 1
				}
				testutil.RequireNoError(t, vfs.WriteFileAtomic(memory, path, content))
				for _, reader := range []*Store{openStore(t, crashfs.Crash(memory)), store} {
					repairedCount := 0
					for unitIndex, key := range keys {
						buffer := make([]byte, testBlobSize)
						err := reader.ReadBlob(key, buffer)
						_, data := newBlob(unitIndex, 0)
						if err != nil {
							repairedCount++
							testchain.RequireCode(t, reader.PutBlob(key, data[1:]), protocol.CodeHashMismatch)
							testutil.RequireNoError(t, errors.Join(reader.PutBlob(key, data), openStore(t, reader.fs).ReadBlob(key, buffer)))
						}
						if repairedCount > 1 || !bytes.Equal(buffer, data) {
							t.Fatalf("damage at offset %d cost %d blobs, or gave wrong content", offset, repairedCount)
						}
					}
				}
			}
		}
	})
}

func TestIndexFileReplacesTheScanUnlessItIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := crashfs.New()
		store := openStore(t, memory)
		keys := putBlobs(t, store, 3)
		testutil.RequireNoError(t, pruneRound(store, newManifest(keys...)))
		withoutPacks := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".pack") {
				t.Errorf("%s is opened for a listing", operation.Path)
			}
			return nil
		})))
		testutil.RequireEqual(t, "blob count", len(testutil.RequireValue(withoutPacks.ListBlobs(testRound))), len(keys))
		content := testutil.RequireValue(vfs.ReadFile(memory, testDirectory+indexFileName))
		for offset := range content {
			content[offset] ^= 1
			testutil.RequireNoError(t, vfs.WriteFileAtomic(memory, testDirectory+indexFileName, content))
			requireBlobs(t, store, keys...)
			content[offset] ^= 1
		}
	})
}

func TestLayoutOfEarlierReleasesOpensWhole(t *testing.T) {
	memory := crashfs.New()
	testutil.RequireNoError(t, vfs.MakeDirectory(memory, testDirectory))
	var keys []Key
	packContent := make([]byte, recordHeaderSize+testBlobSize) // A deleted record.
	for unitIndex := range 4 {
		key, data := newBlob(unitIndex, 0)
		if keys = append(keys, key); unitIndex%2 == 0 {
			packContent = slices.Concat(packContent, key.Unit[:], make([]byte, 4), key.Blob[:], data)
		} else {
			testutil.RequireNoError(t, vfs.WriteFileAtomic(memory, fmt.Sprintf("%s%s-00000000-%s", testDirectory, key.Unit, key.Blob), data))
		}
	}
	testutil.RequireNoError(t, vfs.WriteFileAtomic(memory, testDirectory+"blobs-6000.pack", append(packContent, "torn"...)))
	testutil.RequireNoError(t, vfs.WriteFileAtomic(memory, testDirectory+"12.partial", nil))
	store := openStore(t, memory)
	requireBlobs(t, store, keys...)
	for unitIndex := range keys {
		key, data := newBlob(unitIndex, 1)
		testchain.RequireCode(t, store.Put(t.Context(), key, data), protocol.CodeDuplicateUpdate)
	}
	keys = append(keys[2:], testutil.RequireValue(putBlob(store, 4)))
	testutil.RequireNoError(t, errors.Join(pruneRound(store, newManifest(keys...)), compactRound(store)))
	requireBlobs(t, store, keys...)
	testutil.RequireEqual(t, "records", countStoredRecords(t, memory), 2)
	if _, err := memory.Stat(testDirectory + "12.partial"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error for the partial file is %v, expected fs.ErrNotExist", err)
	}
}

func TestConcurrentWritersOfMoreRoundsThanAreCached(t *testing.T) {
	memory := crashfs.New()
	store := openStore(t, memory)
	keys, errs := make([]Key, 600), make([]error, 600)
	var writers sync.WaitGroup
	for index := range keys {
		key, data := newBlob(index, 0)
		key.Round = uint64(index % (3 * maxCachedRounds))
		keys[index] = key
		writers.Go(func() { errs[index] = errors.Join(store.PutBlob(key, data), store.ReadBlob(key, data)) })
	}
	writers.Wait()
	testutil.RequireNoError(t, errors.Join(errs...))
	recovered := openStore(t, crashfs.Crash(memory))
	for _, key := range keys {
		testutil.RequireNoError(t, recovered.ReadBlob(key, make([]byte, testBlobSize)))
	}
	testutil.RequireEqual(t, "cached rounds", len(recovered.indexes), maxCachedRounds)
}

func TestPruneKeepsOnlyCommittedBlobs(t *testing.T) {
	store := openStore(t, crashfs.New())
	keys := putBlobs(t, store, 3)
	nextKey, data := newBlob(3, 0)
	nextKey.Round++
	testutil.RequireNoError(t, store.Put(t.Context(), nextKey, data))
	reader := testutil.RequireValue(store.OpenBlob(keys[0]))
	defer reader.Close()

	testutil.RequireNoError(t, pruneRound(store, newManifest(keys[0], Key{Unit: keys[1].Unit})))
	_, err := putBlob(store, 3)
	testchain.RequireCode(t, err, protocol.CodeRoundClosed)
	requireBlobs(t, store, keys[0])
	testutil.RequireNoError(t, compactRound(store))
	testutil.RequireValue(reader.ReadAt(data, 0))
	testutil.RequireNoError(t, keys[0].CheckHash(protocol.HashBytes(data)))
	testutil.RequireNoError(t, store.DeleteRound(testRound))
	if rounds, err := store.ListRounds(); err != nil || !slices.Equal(rounds, []uint64{nextKey.Round}) || !store.Has(nextKey) || store.Has(keys[0]) {
		t.Fatalf("rounds are %v with error %v, expected only the next round", rounds, err)
	}
}

func TestCompactionWorksInTheReserve(t *testing.T) {
	memory := crashfs.New()
	store := openStore(t, memory)
	keys := putBlobs(t, store, 2)
	memory.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: DefaultReserveBytes + testBlobSize - 1})
	_, err := putBlob(store, 2)
	testchain.RequireCode(t, err, protocol.CodeDiskFull)
	testutil.RequireNoError(t, errors.Join(store.DeleteBlob(keys[0]), compactRound(store)))
	requireBlobs(t, store, keys[1])
	testutil.RequireEqual(t, "records", countStoredRecords(t, memory), 1)
}

// FuzzLoadRound checks that a round with any pack and index file accepts a blob.
func FuzzLoadRound(f *testing.F) {
	memory := crashfs.New()
	store := openStore(f, memory)
	testutil.RequireNoError(f, pruneRound(store, newManifest(putBlobs(f, store, 2)...)))
	content := testutil.RequireValue(vfs.ReadFile(memory, testDirectory+"blobs-6000-1.pack"))
	f.Add("blobs-6000-1.pack", content, testutil.RequireValue(vfs.ReadFile(memory, testDirectory+indexFileName)))
	f.Add("blobs-9223372036854775807.pack", content[:100], []byte(nil))
	f.Fuzz(func(t *testing.T, name string, packContent, indexContent []byte) {
		if parsePackName(name) == nil {
			return
		}
		store := openStore(t, crashfs.New())
		testutil.RequireNoError(t, errors.Join(vfs.MakeDirectory(store.fs, testDirectory),
			vfs.WriteFileAtomic(store.fs, testDirectory+name, packContent), vfs.WriteFileAtomic(store.fs, testDirectory+indexFileName, indexContent)))
		key, data := newBlob(9, 0)
		testutil.RequireNoError(t, store.PutBlob(key, data))
		testutil.RequireEqual(t, "blob is intact", slices.Contains(listIntactBlobs(t, openStore(t, store.fs)), key), true)
	})
}

func FuzzParseName(f *testing.F) {
	key, _ := newBlob(0, 0)
	f.Add(key.FormatName())
	f.Add("../" + key.FormatName())
	f.Add("1.partial")
	f.Fuzz(func(t *testing.T, name string) {
		parsed, err := ParseName(testRound, name)
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
		} else if parsed.FormatName() != name || len(name) != len(key.FormatName()) {
			t.Fatalf("name %q parsed as %q", name, parsed.FormatName())
		}
	})
}

func pruneRound(store *Store, manifest *protocol.Manifest) error {
	return store.PruneRound(manifest.Round, manifest)
}
