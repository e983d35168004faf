//go:build !linux

package vfs

// GetFileID returns "", which stands for an unknown ID.
func GetFileID(FS, string) string { return "" }
