package blobfiles

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const testRound = 7

func openStore(t testing.TB, filesystem vfs.FS) *Store {
	store, err := Open(Options{FS: filesystem, Directory: "/data/blobs"})
	testutil.RequireNoError(t, err)
	return store
}

// runForBothLayouts runs test with the largest packed blob size and with a size above it.
func runForBothLayouts(t *testing.T, test func(t *testing.T, size int)) {
	t.Run("pack", func(t *testing.T) { test(t, MaxPackedSize) })
	t.Run("files", func(t *testing.T) { test(t, 2*MaxPackedSize) })
}

func newBlob(size, unitIndex int, content string) (Key, []byte) {
	data := bytes.Repeat([]byte(content), size/len(content))
	return Key{Round: testRound, Unit: protocol.PublicKey(protocol.HashValue(unitIndex)), Blob: protocol.HashBytes(data)}, data
}

// commitBlob writes data in two parts, with a suspension between them.
func commitBlob(store *Store, key Key, data []byte) error {
	partial, err := store.CreatePartial(key, len(data))
	if err != nil {
		return err
	}
	_, firstErr := partial.Write(data[:10])
	suspendErr := partial.Suspend()
	_, secondErr := partial.Write(data[10:])
	return errors.Join(firstErr, suspendErr, secondErr, partial.Commit())
}

// requireBlobs requires that a new process finds exactly expected, and no partial file.
func requireBlobs(t *testing.T, store *Store, expected ...Key) {
	t.Helper()
	var actual []Key
	err := openStore(t, store.fs).visitFiles(testRound, func(key Key) error {
		actual = append(actual, key)
		return nil
	}, errors.New)
	if err != nil || !slices.Equal(actual, expected) || store.pendingBytes.Load() != 0 {
		t.Fatalf("blobs are %v with %d pending bytes and error %v, expected %v", actual, store.pendingBytes.Load(), err, expected)
	}
}

// A crash before any operation, which keeps any part of the unsynced data, must keep every
// committed blob and must not expose an incomplete one under its final name.
func TestCrashAtEveryOperation(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var committedKeys []Key
		checkCrashes := func(errorfs.Op) error {
			for _, percent := range []int{0, 50, 50, 100} {
				recovered := openStore(t, memory.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				keys, err := recovered.ListBlobs(testRound)
				testutil.RequireNoError(t, err)
				for _, key := range slices.Concat(keys, committedKeys) {
					testutil.RequireNoError(t, recovered.ReadBlob(key, make([]byte, size)))
					key.Loss++
					_, err := recovered.CheckClaim(key)
					testchain.RequireCode(t, err, protocol.CodeDuplicateUpdate)
				}
			}
			return nil
		}
		store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(checkCrashes)))
		for unitIndex, write := range []func(*Store, Key, []byte) error{commitBlob, (*Store).PutBlob, commitBlob} {
			key, data := newBlob(size, unitIndex, "a")
			testutil.RequireNoError(t, write(store, key, data))
			committedKeys = append(committedKeys, key)
		}
		testutil.RequireNoError(t, checkCrashes(errorfs.Op{}))
	})
}

func TestFailureOfEveryOperationIsReported(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		key, data := newBlob(size, 0, "a")
		for failingIndex := int32(0); ; failingIndex++ {
			memory := vfs.NewCrashableMem()
			var remainingCount atomic.Int32
			store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingCount.Add(-1) == 0 {
					return syscall.EIO
				}
				return nil
			})))
			remainingCount.Store(failingIndex + 1)
			if commitBlob(store, key, data) == nil {
				testutil.RequireNoError(t, openStore(t, vfs.Crash(memory)).ReadBlob(key, make([]byte, len(data))))
			}
			if store.pendingBytes.Load() != 0 {
				t.Fatalf("failure of operation %d leaves %d pending bytes", failingIndex, store.pendingBytes.Load())
			}
			if remainingCount.Load() > 0 {
				return
			}
		}
	})
}

func TestOneOfConcurrentEnvelopesCommits(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		store := openStore(t, vfs.NewCrashableMem())
		keys, errs := make([]Key, 16), make([]error, 16)
		var writers sync.WaitGroup
		for index := range keys {
			key, data := newBlob(size, 0, fmt.Sprintf("%02d", index))
			keys[index] = key
			writers.Go(func() { errs[index] = commitBlob(store, key, data) })
		}
		writers.Wait()
		winnerIndex := slices.Index(errs, nil)
		requireBlobs(t, store, keys[winnerIndex])
		for _, err := range slices.Delete(errs, winnerIndex, winnerIndex+1) {
			testchain.RequireCode(t, err, protocol.CodeDuplicateUpdate)
		}
	})
}

func TestInvalidContentLeavesNoFileOrClaim(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		store := openStore(t, vfs.NewCrashableMem())
		key, data := newBlob(size, 0, "a")
		_, otherData := newBlob(size, 0, "b")
		for expectedCode, content := range map[protocol.ErrorCode][]byte{
			protocol.CodeHashMismatch: otherData, protocol.CodeTruncated: data[1:], protocol.CodeTooLarge: append(otherData, 0),
		} {
			partial, err := store.CreatePartial(key, len(data))
			testutil.RequireNoError(t, err)
			_, _ = partial.Write(content) // Commit repeats its error.
			testchain.RequireCode(t, partial.Commit(), expectedCode)
		}
		testchain.RequireCode(t, store.PutBlob(key, otherData), protocol.CodeHashMismatch)
		requireBlobs(t, store)
		key.Blob = protocol.HashBytes(otherData)
		testutil.RequireNoError(t, commitBlob(store, key, otherData))
	})
}

func TestDeletedPartialFileIsNotResumed(t *testing.T) {
	store := openStore(t, vfs.NewCrashableMem())
	key, data := newBlob(2*MaxPackedSize, 0, "a")
	partial, err := store.CreatePartial(key, len(data))
	testutil.RequireNoError(t, err)
	_, err = partial.Write(data[:10])
	testutil.RequireNoError(t, errors.Join(err, partial.Suspend(), store.fs.Remove(partial.path)))
	_, err = partial.Write(data[10:])
	testchain.RequireCode(t, err, protocol.CodeTruncated)
}

func TestCorruptBlobIsDetectedAndReplaced(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		store, buffer := openStore(t, vfs.NewCrashableMem()), make([]byte, size)
		key, data := newBlob(size, 0, "a")
		if err := store.ReadBlob(key, buffer); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("error is %v, expected fs.ErrNotExist", err)
		}
		testchain.RequireCode(t, commitBlob(store, key, data), "") // Records a checksum, unlike PutBlob.
		names, _ := store.fs.List(store.getRoundPath(testRound))
		path := store.fs.PathJoin(store.getRoundPath(testRound), names[0])
		content, _ := vfs.ReadFile(store.fs, path)
		truncated := content[:len(content)-1]
		for _, corrupt := range [][]byte{append(slices.Clone(truncated), 'b'), truncated, nil} {
			testutil.RequireNoError(t, vfs.WriteFileAtomic(store.fs, path, corrupt))
			for _, err := range []error{store.ReadBlob(key, buffer), store.CopyBlob(key, size, new(bytes.Buffer))} {
				if protocol.GetErrorCode(err) != protocol.CodeHashMismatch && !errors.Is(err, fs.ErrNotExist) {
					t.Fatalf("error is %v, expected a hash mismatch or a missing blob", err)
				}
			}
			testutil.RequireNoError(t, store.PutBlob(key, data))
			testutil.RequireNoError(t, openStore(t, vfs.Crash(store.fs.(*vfs.MemFS))).ReadBlob(key, buffer))
		}
	})
}

func TestSyncBlobMakesBlobOfKilledProcessDurable(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		memory := vfs.NewCrashableMem()
		key, data := newBlob(size, 0, "a")
		killed := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && operation.Path == "/data/blobs/7" {
				return syscall.EIO
			}
			return nil
		})))
		if commitBlob(killed, key, data) == nil || openStore(t, vfs.Crash(memory)).Has(key) {
			t.Fatal("blob is committed or durable without an fsync of its directory")
		}
		testutil.RequireNoError(t, openStore(t, memory).SyncBlob(key, size))
		testutil.RequireNoError(t, openStore(t, vfs.Crash(memory)).ReadBlob(key, data))
	})
}

func TestConcurrentWritersOfMorePacksThanAreCached(t *testing.T) {
	memory := vfs.NewCrashableMem()
	store := openStore(t, memory)
	const size, roundCount, blobCount = 100, 3 * maxCachedPacks, 600
	keys, errs := make([]Key, blobCount), make([]error, blobCount)
	var writers sync.WaitGroup
	for index := range keys {
		key, data := newBlob(size, index, fmt.Sprintf("%04d", index))
		key.Round = uint64(index % roundCount)
		keys[index] = key
		writers.Go(func() { errs[index] = commitBlob(store, key, data) })
	}
	writers.Wait()
	testutil.RequireNoError(t, errors.Join(errs...))
	recovered := openStore(t, vfs.Crash(memory))
	for _, key := range keys {
		testutil.RequireNoError(t, recovered.ReadBlob(key, make([]byte, size)))
	}
	if packCount := len(recovered.packs.packs); packCount != maxCachedPacks {
		t.Fatalf("%d packs are cached, expected %d", packCount, maxCachedPacks)
	}
}

// FuzzLoadPack checks that a pack with any content accepts a blob and lists only intact ones.
func FuzzLoadPack(f *testing.F) {
	const size = 16
	key, data := newBlob(size, 0, "a")
	otherRecord := encodeRecord(newBlob(size, 1, "b"))
	f.Add(slices.Concat(otherRecord, encodeRecord(key, data)))
	f.Add(slices.Concat(make([]byte, len(otherRecord)), otherRecord, otherRecord[:30]))
	f.Fuzz(func(t *testing.T, content []byte) {
		store := openStore(t, vfs.NewCrashableMem())
		path := store.fs.PathJoin(store.getRoundPath(testRound), fmt.Sprintf(packNameFormat, size))
		testutil.RequireNoError(t, vfs.MakeDirectory(store.fs, store.getRoundPath(testRound)))
		testutil.RequireNoError(t, vfs.WriteFileAtomic(store.fs, path, content))
		keys, err := store.ListBlobs(testRound)
		testutil.RequireNoError(t, errors.Join(err, store.PutBlob(key, data)))
		for _, listed := range append(keys, key) {
			testutil.RequireNoError(t, openStore(t, store.fs).ReadBlob(listed, make([]byte, size)))
		}
	})
}

func TestPruneKeepsOnlyCommittedBlobs(t *testing.T) {
	runForBothLayouts(t, func(t *testing.T, size int) {
		store := openStore(t, vfs.NewCrashableMem())
		manifest := &protocol.Manifest{Round: testRound}
		var keys []Key
		for unitIndex := range 3 {
			key, data := newBlob(size, unitIndex, "a")
			testutil.RequireNoError(t, commitBlob(store, key, data))
			keys = append(keys, key)
		}
		manifest.Updates = []protocol.CommittedUpdate{{Unit: keys[0].Unit, Blob: keys[0].Blob}, {Unit: keys[1].Unit}}
		slices.SortFunc(manifest.Updates, func(a, b protocol.CommittedUpdate) int { return a.Unit.Compare(b.Unit) })
		lateKey, data := newBlob(size, 3, "a")
		late, err := store.CreatePartial(lateKey, len(data))
		testutil.RequireNoError(t, err)
		nextKey := lateKey
		nextKey.Round++
		testutil.RequireNoError(t, commitBlob(store, nextKey, data))

		testutil.RequireNoError(t, store.PruneRound(manifest))
		_, _ = late.Write(data) // Commit repeats its error.
		testchain.RequireCode(t, late.Commit(), protocol.CodeRoundClosed)
		requireBlobs(t, store, keys[0])
		testutil.RequireNoError(t, store.DeleteRound(testRound))
		if rounds, err := store.ListRounds(); err != nil || !slices.Equal(rounds, []uint64{nextKey.Round}) || !store.Has(nextKey) {
			t.Fatalf("rounds are %v with error %v, expected only the next round", rounds, err)
		}
	})
}

func TestReserveCountsTransfersInProgress(t *testing.T) {
	memory := vfs.NewCrashableMem()
	memory.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: DefaultReserveBytes + 4*MaxPackedSize - 1})
	store := openStore(t, memory)
	key, data := newBlob(2*MaxPackedSize, 0, "a")
	partial, err := store.CreatePartial(key, len(data))
	testutil.RequireNoError(t, err)
	testchain.RequireCode(t, store.PutBlob(key, data), protocol.CodeDiskFull)
	partial.Discard()
	testutil.RequireNoError(t, store.PutBlob(key, data))
}

func FuzzParseName(f *testing.F) {
	key, _ := newBlob(1, 0, "a")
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

// BenchmarkCommit measures durable writes to the temporary directory by 32 writers.
func BenchmarkCommit(b *testing.B) {
	for _, size := range []int{1 << 10, 2 << 20} {
		b.Run(fmt.Sprintf("%d_bytes", size), func(b *testing.B) {
			store, err := Open(Options{FS: vfs.Default, Directory: b.TempDir()})
			testutil.RequireNoError(b, err)
			data := make([]byte, size)
			blobHash := protocol.HashBytes(data)
			b.SetBytes(int64(size))
			var unitIndex atomic.Int64
			var writers sync.WaitGroup
			for range 32 {
				writers.Go(func() {
					for index := unitIndex.Add(1); index <= int64(b.N); index = unitIndex.Add(1) {
						partial, err := store.CreatePartial(Key{Unit: protocol.PublicKey(protocol.HashValue(index)), Blob: blobHash}, size)
						if err == nil {
							_, _ = partial.Write(data) // Commit repeats its error.
							err = partial.Commit()
						}
						if err != nil {
							b.Error(err)
						}
					}
				})
			}
			writers.Wait()
		})
	}
}
