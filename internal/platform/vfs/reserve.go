package vfs

import (
	"crypto/rand"
	"errors"
)

// reserveWriteSize is the size of one write of ReserveSpace.
const reserveWriteSize = 1 << 20

// ReserveSpace makes the file at path occupy at least size bytes of its disk. The content is unspecified.
//
// On ZFS, fallocate succeeds without reserving anything, and other filesystems lack it. There the file is filled with
// random bytes, which neither compression nor deduplication can shrink.
func ReserveSpace(fs FS, path string, size int64) (err error) {
	file, err := fs.OpenReadWrite(path, Category)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	allocationErr := file.Preallocate(0, size)
	if allocationErr != nil && !errors.Is(allocationErr, errors.ErrUnsupported) {
		return allocationErr
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if allocatedSize, isKnown := getAllocatedSize(info); allocationErr == nil && (!isKnown || allocatedSize >= size) {
		return nil
	}
	buffer := make([]byte, reserveWriteSize)
	for offset := info.Size(); offset < size; offset += reserveWriteSize {
		_, _ = rand.Read(buffer) // It never fails.
		if _, err := file.WriteAt(buffer[:min(reserveWriteSize, size-offset)], offset); err != nil {
			return err
		}
	}
	return file.Sync()
}
