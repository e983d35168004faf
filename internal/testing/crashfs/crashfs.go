// Package crashfs provides an in-memory vfs.FS on which a test simulates a power loss.
package crashfs

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is an in-memory filesystem.
type FS = vfs.MemFS

// New returns an empty filesystem that supports Crash.
func New() *FS { return vfs.NewCrashableMem() }

// Crash returns a copy of fs that holds only its synced data, as after a power loss.
func Crash(fs *FS) *FS { return fs.CrashClone(vfs.CrashCloneCfg{}) }
