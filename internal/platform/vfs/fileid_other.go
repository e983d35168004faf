//go:build !linux

package vfs

import "os"

// GetFileID returns "", which stands for an unknown ID.
func GetFileID(FS, string) string { return "" }

func getAllocatedSize(os.FileInfo) (size int64, isKnown bool) { return 0, false }
