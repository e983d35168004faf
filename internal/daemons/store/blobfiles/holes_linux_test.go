package blobfiles

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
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
		testutil.RequireNoError(t, pruneRound(store, newManifest(keys...)))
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

// A hole frees only whole filesystem blocks, and each of those holds part of a used record.
func TestCompactionFreesAFullDiskOfSmallBlobs(t *testing.T) {
	for _, freeBytes := range []uint64{DefaultReserveBytes / 4, 0} {
		disk := &limitedDisk{FS: vfs.Default}
		disk.freeBytes.Store(2 * DefaultReserveBytes)
		options := Options{FS: disk, Directory: t.TempDir()}
		store := testutil.RequireValue(Open(options))
		keys := putSmallBlobs(t, store, 120)
		disk.freeBytes.Store(freeBytes)
		openBlob := testutil.RequireValue(store.OpenBlob(keys[len(keys)-1]))
		for range 2 { // The second pass works on a pack with a hole.
			initialSize := sumAllocatedBytes(t, options.Directory)
			keys = deleteTwoThirds(t, store, keys)
			store.lastOverloadTime.Store(nil) // A Put that exceeds maxUploadWait on a busy disk would postpone the compaction.
			testutil.RequireNoError(t, compactRound(store))
			if size := sumAllocatedBytes(t, options.Directory); size > initialSize/2 {
				t.Errorf("with %d free bytes, packs take %d of formerly %d bytes", freeBytes, size, initialSize)
			}
			requireSmallBlobs(t, store, keys)
			requireSmallBlobs(t, testutil.RequireValue(Open(options)), keys)
		}
		testutil.RequireNoError(t, keys[len(keys)-1].CheckHash(protocol.HashBytes(testutil.RequireValue(io.ReadAll(openBlob)))))
		testutil.RequireNoError(t, openBlob.Close())
	}
}

// After each write or sync of the pack, a copy of the directory stands for a killed process.
func TestInterruptedMoveOfSmallBlobsLosesNone(t *testing.T) {
	disk := &limitedDisk{FS: vfs.Default}
	disk.freeBytes.Store(2 * DefaultReserveBytes)
	var isCompacting atomic.Bool
	var copies []string
	options := Options{Directory: t.TempDir()}
	options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isCompacting.Load() && strings.HasSuffix(operation.Path, ".pack") && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			copies = append(copies, t.TempDir())
			return os.CopyFS(copies[len(copies)-1], os.DirFS(options.Directory))
		}
		return nil
	}))
	store := testutil.RequireValue(Open(options))
	keys := deleteTwoThirds(t, store, putSmallBlobs(t, store, 30))
	disk.freeBytes.Store(1)
	isCompacting.Store(true)
	testutil.RequireNoError(t, compactRound(store))
	testutil.RequireEqual(t, "records were moved", len(copies) > len(keys)/2, true)
	for _, directory := range append(copies, options.Directory) {
		requireSmallBlobs(t, testutil.RequireValue(Open(Options{FS: vfs.Default, Directory: directory})), keys)
	}
}

const smallBlobSize = 1000

func putSmallBlobs(t *testing.T, store *Store, count int) (keys []Key) {
	for unitIndex := range count {
		key, data := newBlob(unitIndex, 0)
		key.Blob = protocol.HashBytes(data[:smallBlobSize])
		testutil.RequireNoError(t, store.Put(t.Context(), key, data[:smallBlobSize]))
		keys = append(keys, key)
	}
	testutil.RequireNoError(t, pruneRound(store, newManifest(keys...)))
	return keys
}

// deleteTwoThirds keeps the last of keys.
func deleteTwoThirds(t *testing.T, store *Store, keys []Key) (remaining []Key) {
	for index, key := range keys {
		if (len(keys)-index)%3 == 1 {
			remaining = append(remaining, key)
		} else {
			testutil.RequireNoError(t, store.DeleteBlob(key))
		}
	}
	return remaining
}

func requireSmallBlobs(t *testing.T, store *Store, keys []Key) {
	t.Helper()
	for _, key := range keys {
		content := make([]byte, smallBlobSize)
		testutil.RequireNoError(t, errors.Join(store.ReadBlob(key, content), key.CheckHash(protocol.HashBytes(content))))
	}
}
