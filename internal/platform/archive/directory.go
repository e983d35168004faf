package archive

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/ciderlane/fedledger/internal/platform/durable"
)

// directoryMode lets a web server of another user read an archive.
const directoryMode = 0o755

// Directory writes the files of an archive of either kind, each durably and atomically. It is
// safe for concurrent use.
type Directory struct {
	FS   durable.FS
	Path string
	// writes joins concurrent writes of one path, which always have equivalent content.
	writes singleflight.Group
	// syncedPaths holds the directories that are known to be durable.
	syncedPaths sync.Map
}

// GetFilePath returns the location of the file for urlPath.
func (d *Directory) GetFilePath(urlPath string) string {
	return filepath.Join(d.Path, filepath.FromSlash(urlPath))
}

// WriteFile replaces the file for urlPath.
func (d *Directory) WriteFile(urlPath string, data []byte) error {
	_, err, _ := d.writes.Do(urlPath, func() (any, error) {
		return nil, d.WriteParts(urlPath, func(file io.WriterAt) error {
			_, err := file.WriteAt(data, 0)
			return err
		})
	})
	return err
}

// WriteParts replaces the file for urlPath with what writeContent writes, unless that fails.
func (d *Directory) WriteParts(urlPath string, writeContent func(io.WriterAt) error) error {
	path := d.GetFilePath(urlPath)
	if err := d.makeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteAtomicAt(d.FS, path, writeContent)
}

// makeDirectory also syncs the existing directories of the archive, whose creator may have been killed.
func (d *Directory) makeDirectory(path string) error {
	if _, isSynced := d.syncedPaths.Load(path); isSynced {
		return nil
	}
	parent := filepath.Dir(path)
	if _, err := d.FS.Stat(parent); errors.Is(err, os.ErrNotExist) || len(path) > len(filepath.Clean(d.Path)) && parent != path {
		if err := d.makeDirectory(parent); err != nil {
			return err
		}
	}
	if err := d.FS.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	if err := durable.SyncDirectory(d.FS, parent); err != nil {
		return err
	}
	d.syncedPaths.Store(path, true)
	return nil
}
