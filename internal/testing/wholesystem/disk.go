package wholesystem

import (
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// unsyncedFS calls onSync in place of every fsync. The byzantine.VolatileDisk above it tracks what is durable.
type unsyncedFS struct {
	vfs.FS
	onSync func()
}

func (u unsyncedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{File: file, onSync: u.onSync}, nil
}

func (u unsyncedFS) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	return u.wrapFile(u.FS.Create(path, category))
}

func (u unsyncedFS) OpenReadWrite(
	path string, category pebblevfs.DiskWriteCategory, options ...pebblevfs.OpenOption,
) (vfs.File, error) {
	return u.wrapFile(u.FS.OpenReadWrite(path, category, options...))
}

func (u unsyncedFS) OpenDir(path string) (vfs.File, error) { return u.wrapFile(u.FS.OpenDir(path)) }

type unsyncedFile struct {
	vfs.File
	onSync func()
}

// Sync is the only kind of fsync that byzantine.VolatileDisk calls.
func (f unsyncedFile) Sync() error {
	f.onSync()
	return nil
}
