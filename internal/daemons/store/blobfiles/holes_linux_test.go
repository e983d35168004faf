package blobfiles

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// limitedDisk reports freeBytes, and creates no file while that is zero.
type limitedDisk struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *limitedDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{AvailBytes: d.freeBytes.Load()}, nil
}

func (d *limitedDisk) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	if d.freeBytes.Load() == 0 {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, category)
}

func sumAllocatedBytes(t *testing.T, directory string) (size int64) {
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(directory, "*", "*.pack"))) {
		var info syscall.Stat_t
		testutil.RequireNoError(t, syscall.Stat(path, &info))
		size += info.Blocks * 512
	}
	return size
}

func TestCompactionFreesAFullDisk(t *testing.T) {
	for _, freeBytes := range []uint64{DefaultReserveBytes / 4, 0} {
		disk := &limitedDisk{FS: vfs.Default}
		disk.freeBytes.Store(2 * DefaultReserveBytes)
		options := Options{FS: disk, Directory: t.TempDir()}
		store := testutil.RequireValue(Open(options))
		keys := putBlobs(t, store, 40)
		store.lastOverloadTime.Store(nil) // A slow write of the setup would postpone the compaction.
		testutil.RequireNoError(t, store.PruneRound(newManifest(keys...)))
		initialSize := sumAllocatedBytes(t, options.Directory)
		disk.freeBytes.Store(freeBytes)
		var remaining []Key
		for index, key := range keys {
			if index%10 == 3 {
				remaining = append(remaining, key)
			} else {
				testutil.RequireNoError(t, store.DeleteBlob(key))
			}
		}
		testutil.RequireNoError(t, compactRound(store))
		if size := sumAllocatedBytes(t, options.Directory); size > initialSize/2 {
			t.Errorf("with %d free bytes, packs take %d of formerly %d bytes", freeBytes, size, initialSize)
		}
		for _, reader := range []*Store{store, testutil.RequireValue(Open(options))} {
			testutil.RequireEqual(t, "listed blobs", len(testutil.RequireValue(reader.ListBlobs(testRound))), len(remaining))
			for _, key := range remaining {
				testutil.RequireNoError(t, reader.ReadBlob(key, make([]byte, testBlobSize)))
			}
		}
	}
}

// checkCompactionOfSmallBlobs deletes two of every three blobs of 1000 bytes, and compacts with freeBytes.
func checkCompactionOfSmallBlobs(t *testing.T, freeBytes uint64) error {
	disk := &limitedDisk{FS: vfs.Default}
	disk.freeBytes.Store(2 * DefaultReserveBytes)
	options := Options{FS: disk, Directory: t.TempDir()}
	store := testutil.RequireValue(Open(options))
	var keys []Key
	for unitIndex := range 60 {
		key, data := newBlob(unitIndex, 0)
		data = data[:1000]
		key.Blob = protocol.HashBytes(data)
		testutil.RequireNoError(t, store.Put(t.Context(), key, data))
		keys = append(keys, key)
	}
	store.lastOverloadTime.Store(nil) // A Put that exceeds maxUploadWait on a busy disk would postpone the compaction.
	testutil.RequireNoError(t, store.PruneRound(newManifest(keys...)))
	initialSize := sumAllocatedBytes(t, options.Directory)
	disk.freeBytes.Store(freeBytes)
	for index, key := range keys {
		if index%3 != 2 {
			testutil.RequireNoError(t, store.DeleteBlob(key))
		}
	}
	testutil.RequireNoError(t, compactRound(store))
	if size := sumAllocatedBytes(t, options.Directory); size > initialSize/2 {
		return fmt.Errorf("with %d free bytes, packs take %d of formerly %d bytes", freeBytes, size, initialSize)
	}
	return nil
}

// A hole frees only whole filesystem blocks, and each of those still holds part of a used record.
func TestCompactionFreesAFullDiskOfSmallBlobs(t *testing.T) {
	testutil.RequireNoError(t, checkCompactionOfSmallBlobs(t, DefaultReserveBytes/4))
	knownissue.ExpectFailure(t, "a full disk keeps the space of deleted blobs under 4 KiB", func() error { return checkCompactionOfSmallBlobs(t, 0) })
}
