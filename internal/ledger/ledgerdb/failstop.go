package ledgerdb

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// errWriteFailed is never damage: the files are as a crash of the process would leave them.
var errWriteFailed = errors.New("write failed")

// failStopFS hides failed writes from Pebble, which panics on its own goroutines unless the file is a table.
// From the first one, nothing on the disk changes, and new files exist only in memory. Pebble thus finishes
// its work and can be closed. No write has succeeded unless getFailure returns nil after it.
type failStopFS struct {
	vfs.FS
	// memory holds the files that were created after the failure, by base name.
	memory  vfs.FS
	failure atomic.Pointer[error]
}

func newFailStopFS(fs vfs.FS) *failStopFS { return &failStopFS{FS: fs, memory: pebblevfs.NewMem()} }

func (f *failStopFS) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (f *failStopFS) recordFailure(err error) {
	if err != nil {
		f.failure.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", errWriteFailed, err)))
	}
}

// runWrite calls write unless an earlier one has failed. It always returns nil.
func (f *failStopFS) runWrite(write func() error) error {
	if f.getFailure() == nil {
		f.recordFailure(write())
	}
	return nil
}

func (f *failStopFS) createFile(path string, create func() (vfs.File, error)) (vfs.File, error) {
	if f.getFailure() == nil {
		file, err := create()
		if strings.HasSuffix(path, tableSuffix) {
			return file, err // Pebble repeats the flush or compaction. A table is unused until the MANIFEST lists it.
		} else if err == nil {
			return &failStopFile{File: file, fs: f}, nil
		}
		f.recordFailure(err)
	}
	return f.memory.Create(f.PathBase(path), vfs.Category)
}

func (f *failStopFS) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	return f.createFile(path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f *failStopFS) ReuseForWrite(oldPath, path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	return f.createFile(path, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldPath, path, category) })
}

func (f *failStopFS) Open(path string, options ...pebblevfs.OpenOption) (vfs.File, error) {
	if file, err := f.memory.Open(f.PathBase(path)); err == nil {
		return file, nil
	}
	return f.FS.Open(path, options...)
}

func (f *failStopFS) Stat(path string) (pebblevfs.FileInfo, error) {
	if info, err := f.memory.Stat(f.PathBase(path)); err == nil {
		return info, nil
	}
	return f.FS.Stat(path)
}

func (f *failStopFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: directory, fs: f}, nil
}

func (f *failStopFS) Rename(oldPath, newPath string) error {
	return f.runWrite(func() error { return f.FS.Rename(oldPath, newPath) })
}

// Remove returns its error, which Pebble tolerates.
func (f *failStopFS) Remove(path string) error {
	if f.getFailure() != nil {
		_ = f.memory.Remove(f.PathBase(path)) // The file may be on the disk, where it stays.
		return nil
	}
	return f.FS.Remove(path)
}

// failStopFile is a file or directory of a failStopFS.
type failStopFile struct {
	vfs.File
	fs *failStopFS
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.fs.runWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) Sync() error { return f.fs.runWrite(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.fs.runWrite(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, _ error) {
	err := f.fs.runWrite(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	f.fs.recordFailure(f.File.Close())
	return nil
}

// checkWrite calls write unless an earlier write has failed, and returns its true result.
func (f *failStopFS) checkWrite(write func() error) error {
	if err := f.getFailure(); err != nil {
		return err
	}
	err := write()
	return cmp.Or(f.getFailure(), err)
}
