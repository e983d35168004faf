package byzantine

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// limitedDisk applies Conditions.DiskCapacity. Deleting files frees space, as on a real disk.
type limitedDisk struct {
	vfs.FS
	node *Node

	mutex           sync.Mutex
	usedBytes       uint64
	measurementTime time.Time
}

func newLimitedDisk(node *Node, inner vfs.FS) *limitedDisk {
	disk := &limitedDisk{node: node}
	disk.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(disk.checkOperation))
	return disk
}

// MeasureDirectory returns the total size of the files below directory.
func MeasureDirectory(directory string) (size uint64) {
	// The owner of directory deletes files meanwhile, so errors are expected.
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if information, err := entry.Info(); err == nil {
				size += uint64(information.Size())
			}
		}
		return nil
	})
	return size
}

func (d *limitedDisk) computeUsage(capacity uint64) pebblevfs.DiskUsage {
	d.node.record(FullDisk)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.measurementTime) > diskMeasurementInterval {
		d.usedBytes, d.measurementTime = MeasureDirectory(d.node.config.DataDirectory), time.Now()
	}
	usedBytes := min(d.usedBytes, capacity)
	return pebblevfs.DiskUsage{TotalBytes: capacity, UsedBytes: usedBytes, AvailBytes: capacity - usedBytes}
}

func (d *limitedDisk) GetDiskUsage(path string) (pebblevfs.DiskUsage, error) {
	if capacity := d.node.conditions.Load().DiskCapacity; capacity != nil {
		return d.computeUsage(*capacity), nil
	}
	return d.FS.GetDiskUsage(path)
}

// checkOperation fails the operations that allocate space on a disk without any.
func (d *limitedDisk) checkOperation(operation errorfs.Op) error {
	capacity := d.node.conditions.Load().DiskCapacity
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if capacity != nil && d.computeUsage(*capacity).AvailBytes == 0 {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	default:
	}
	return nil
}
