package vfs

import (
	"fmt"
	"os"
	"syscall"
)

// GetFileID returns the inode number and the status change time of the file at path, or "" if they are
// unknown. No copy of the file has that result, even one that is written over the original.
func GetFileID(fs FS, path string) string {
	if info, err := fs.Stat(path); err == nil {
		if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
			return fmt.Sprintf("%d/%d", status.Ino, status.Ctim.Nano())
		}
	}
	return ""
}

// getAllocatedSize returns the disk space that the file of info occupies.
func getAllocatedSize(info os.FileInfo) (size int64, isKnown bool) {
	const blockSize = 512 // The unit of st_blocks on every filesystem.
	if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		return status.Blocks * blockSize, true
	}
	return 0, false
}
