package blobfiles

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// slowDisk takes latency for each fsync of a pack, and writeDuration for each started 16 KiB of a write.
type slowDisk struct {
	pebblevfs.FS
	latency, writeDuration time.Duration
	syncCount              atomic.Int32
	// availableBytes, unless 0, is the free space that the disk reports.
	availableBytes uint64
}

func (d *slowDisk) openStore(t *testing.T) *Store {
	memory := crashfs.New()
	if d.availableBytes > 0 {
		memory.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: d.availableBytes})
	}
	d.FS = memory
	return openStore(t, d)
}

func (d *slowDisk) OpenReadWrite(path string, category pebblevfs.DiskWriteCategory, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return slowFile{file, d}, err
}

type slowFile struct {
	pebblevfs.File
	disk *slowDisk
}

func (f slowFile) WriteAt(data []byte, offset int64) (int, error) {
	for range slices.Chunk(data, 16<<10) {
		time.Sleep(f.disk.writeDuration)
	}
	return f.File.WriteAt(data, offset)
}

func (f slowFile) SyncData() error {
	f.disk.syncCount.Add(1)
	time.Sleep(f.disk.latency)
	return f.File.SyncData()
}

// putAtIntervals returns the keys that became durable.
func putAtIntervals(ctx context.Context, t *testing.T, store *Store, count int, interval time.Duration) (keys []Key) {
	var writers sync.WaitGroup
	var mutex sync.Mutex
	for unitIndex := range count {
		writers.Go(func() {
			key, data := newBlob(unitIndex, 0)
			err := store.Put(ctx, key, data)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				keys = append(keys, key)
			} else if !errors.Is(err, context.DeadlineExceeded) {
				t.Error(err)
			}
		})
		time.Sleep(interval)
	}
	writers.Wait()
	return keys
}

func TestBatchesGrowWithTheLoad(t *testing.T) {
	for _, latency := range []time.Duration{0, time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			disk, startTime := &slowDisk{latency: latency}, time.Now()
			keys := putAtIntervals(t.Context(), t, disk.openStore(t), 1000, 2*time.Millisecond)
			duration := time.Since(startTime)
			if count := disk.syncCount.Load(); len(keys) != 1000 || count > 101 || duration > 2*time.Second+minBatchInterval+4*latency {
				t.Fatalf("%d blobs took %d fsyncs and %s at a latency of %s", len(keys), count, duration, latency)
			}
		})
	}
}

func TestSingleBlobDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		putBlobs(t, (&slowDisk{latency: time.Millisecond}).openStore(t), 1)
		testutil.RequireEqual(t, "duration", time.Since(startTime), time.Millisecond)
	})
}

func TestReserveCountsWritesInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := (&slowDisk{latency: time.Second, availableBytes: DefaultReserveBytes + 2*testBlobSize - 1}).openStore(t)
		firstKey, firstData := newBlob(0, 0)
		firstResult := make(chan error, 1)
		go func() { firstResult <- store.Put(t.Context(), firstKey, firstData) }()
		synctest.Wait()
		key, data := newBlob(1, 0)
		secondErr := store.Put(t.Context(), key, data)
		testutil.RequireNoError(t, <-firstResult)
		testchain.RequireCode(t, secondErr, protocol.CodeDiskFull)
		testutil.RequireNoError(t, store.Put(t.Context(), key, data))
	})
}

func TestWrongContentLeavesNoBlobOrClaim(t *testing.T) {
	store := openStore(t, crashfs.New())
	key, data := newBlob(0, 0)
	otherKey, otherData := newBlob(0, 1)
	for _, content := range [][]byte{otherData, data[1:], append(data, 0)} {
		testchain.RequireCode(t, store.PutBlob(key, content), protocol.CodeHashMismatch)
	}
	requireBlobs(t, store)
	testutil.RequireNoError(t, store.Put(t.Context(), otherKey, otherData))
}

// The disk writes 273 blobs a second, and gets 2,000.
func TestOverloadedDiskKeepsItsRateAndDropsCancelledBlobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, startTime := (&slowDisk{latency: 10 * time.Millisecond, writeDuration: 10 * time.Millisecond}).openStore(t), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		spareTime := make(chan time.Duration, 1)
		time.AfterFunc(time.Second, func() {
			_ = store.WaitForSpareCapacity(t.Context())
			spareTime <- time.Since(startTime)
		})
		keys := putAtIntervals(ctx, t, store, 4000, time.Millisecond/2)
		duration := time.Since(startTime)
		if len(keys) < 2*273*85/100 || duration > 2400*time.Millisecond || <-spareTime < 2*time.Second {
			t.Fatalf("%d blobs are durable after %s, or the disk had spare capacity", len(keys), duration)
		}
		requireBlobs(t, store, keys...)
		key, data := newBlob(3999, 1) // A cancelled blob leaves no claim.
		testutil.RequireNoError(t, store.Put(t.Context(), key, data))

		testutil.RequireNoError(t, errors.Join(pruneRound(store, newManifest(key)), compactRound(store)))
		testutil.RequireEqual(t, "records directly after the overload", countStoredRecords(t, store.fs), len(keys)+1)
		time.Sleep(compactionPause)
		testutil.RequireNoError(t, compactRound(store))
		testutil.RequireEqual(t, "records after the pause", countStoredRecords(t, store.fs), 1)
	})
}

// Each large batch is divided among several packs. If the fsync of one fails, no blob of it is confirmed.
func TestParallelPackWritesSurvivePowerLoss(t *testing.T) {
	const blobCount, blobSize = 12, minPackWriteSize
	for _, failingSuffix := range []string{"none", "-2.pack", "-3.pack"} {
		synctest.Test(t, func(t *testing.T) {
			memory := crashfs.New()
			store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(time.Millisecond)
					if strings.HasSuffix(operation.Path, failingSuffix) {
						return errorfs.ErrInjected
					}
				}
				return nil
			})))
			var writers sync.WaitGroup
			keys, errs := make([]Key, blobCount), make([]error, blobCount)
			for index := range byte(blobCount) {
				content := bytes.Repeat([]byte{index, 1, 2}, blobSize/3)
				keys[index] = Key{Round: testRound, Unit: protocol.PublicKey{index}, Blob: protocol.HashBytes(content)}
				writers.Go(func() { errs[index] = store.Put(t.Context(), keys[index], content[:1000], content[1000:]) })
			}
			writers.Wait()
			testutil.RequireEqual(t, "success of all writes", errors.Join(errs...) == nil, failingSuffix == "none")
			for _, reader := range []*Store{store, openStore(t, crashfs.Crash(memory))} {
				for index, key := range keys {
					if errs[index] == nil {
						testutil.RequireNoError(t, reader.ReadBlob(key, make([]byte, blobSize)))
					}
				}
			}
		})
	}
}

// The replacement of a corrupt record in an active pack may go to a pack with a lower number.
func TestCorruptRecordDoesNotShadowItsReplacementInAnEarlierPack(t *testing.T) {
	for _, sealTime := range []string{"never", "before the replacement", "after the replacement"} {
		memory := crashfs.New()
		store := openStore(t, memory)
		var requests []*writeRequest
		for index := range byte(2) {
			content := bytes.Repeat([]byte{index}, minPackWriteSize)
			requests = append(requests, newWriteRequest(t.Context(), Key{Round: testRound, Unit: protocol.PublicKey{index}, Blob: protocol.HashBytes(content)}, content))
		}
		store.writeBatch(requests)
		key, content := requests[1].key, requests[1].parts[0]
		file := testutil.RequireValue(memory.OpenReadWrite(testDirectory+(&pack{number: 2, blobSize: len(content)}).formatName(), pebblevfs.WriteCategoryUnspecified))
		testutil.RequireValue(file.WriteAt([]byte{9}, 1000))
		testutil.RequireNoError(t, errors.Join(file.Sync(), file.Close()))
		testchain.RequireCode(t, store.ReadBlob(key, make([]byte, len(content))), protocol.CodeHashMismatch)
		if sealTime == "before the replacement" {
			testutil.RequireNoError(t, compactRound(store))
		}
		testutil.RequireNoError(t, store.PutBlob(key, content))
		if sealTime == "after the replacement" {
			testutil.RequireNoError(t, compactRound(store))
		}
		for range 2 {
			memory = crashfs.Crash(memory)
			store = openStore(t, memory)
			for _, request := range requests {
				testutil.RequireNoError(t, store.ReadBlob(request.key, make([]byte, request.size)))
			}
			testutil.RequireNoError(t, compactRound(store))
		}
	}
}

func TestCompactionAfterAHandoverIsNotPostponed(t *testing.T) {
	disk := crashfs.New()
	store := testutil.RequireValue(Open(Options{FS: disk, Directory: "/data/blobs"}))
	keys := putBlobs(t, store, 8)
	store.lastOverloadTime.Store(new(time.Now()))
	testutil.RequireNoError(t, pruneRound(store, newManifest(keys[0])))
	testutil.RequireNoError(t, store.CompactRoundDespiteOverload(t.Context(), testRound, func(int) error { return nil }))
	testutil.RequireEqual(t, "records", countStoredRecords(t, disk), 1)
}
