package vfs

import (
	"errors"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// PunchHole frees the disk space of size bytes from offset on, which then read as zeros. It fails
// with errors.ErrUnsupported if the filesystem cannot do that.
func PunchHole(file File, offset, size int64) error {
	if file.Fd() == pebblevfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
}
