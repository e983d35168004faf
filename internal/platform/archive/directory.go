package archive

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/durable"
)

// directoryMode lets a web server of another user read an archive.
const directoryMode = 0o755

// PathLock is the file that excludes a second writer of either kind.
const PathLock = "/lock"

// Directory is the Storage of a local directory.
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

func (d *Directory) String() string { return d.Path }

// Lock creates the directory if needed, and excludes all other writers until the result is closed.
func (d *Directory) Lock(string) (io.Closer, error) {
	if err := durable.CheckLocalPath("archive directory", d.Path); err != nil {
		return nil, err
	}
	if err := d.makeDirectory(filepath.Clean(d.Path)); err != nil {
		return nil, err
	}
	lock, err := d.FS.Lock(d.GetFilePath(PathLock))
	if err != nil {
		return nil, fmt.Errorf("lock archive %s, which another process may be writing: %w", d.Path, err)
	}
	return directoryLock{lock, d}, nil
}

type directoryLock struct {
	io.Closer
	directory *Directory
}

// Close removes the lock file of a complete export, which refuses every writer.
func (l directoryLock) Close() error {
	if isComplete, _ := HasFile(l.directory, PathRounds); isComplete {
		_ = l.directory.RemoveFile(PathLock) // Readers ignore a file that remains.
	}
	return l.Closer.Close()
}

// HasFiles ignores what a new filesystem has. The first write reports an unusable path.
func (d *Directory) HasFiles() (bool, error) { return hasFiles(d.Path), nil }

func hasFiles(path string) bool {
	entries, _ := os.ReadDir(path)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if entry.Name() == "v1" {
			return hasFiles(filepath.Join(path, entry.Name()))
		}
		return !slices.Contains([]string{"lost+found", PathLock[1:], "genesis" + durable.TemporarySuffix}, entry.Name())
	})
}

// OpenFile implements Storage.
func (d *Directory) OpenFile(urlPath string) (io.ReadCloser, error) {
	return d.FS.Open(d.GetFilePath(urlPath))
}

// ReadFile implements Storage.
func (d *Directory) ReadFile(urlPath string, maxSize int) ([]byte, error) {
	return durable.ReadFile(d.FS, d.GetFilePath(urlPath), int64(maxSize))
}

// UpdateFile also writes an unchanged file, whose last writer may have been killed before its sync.
func (d *Directory) UpdateFile(urlPath string, update func([]byte) ([]byte, error)) error {
	data, err := d.ReadFile(urlPath, maxRecordSize)
	if err == nil || errors.Is(err, os.ErrNotExist) {
		data, err = update(data)
	}
	if err != nil {
		return err
	}
	return d.WriteFile(urlPath, data)
}

// CompleteExport implements Storage.
func (d *Directory) CompleteExport(head, rounds []byte) error {
	if err := d.WriteFile(httpapi.PathHead, head); err != nil {
		return err
	}
	return d.WriteFile(PathRounds, rounds)
}

// RemoveFile durably removes the file for urlPath, if it exists.
func (d *Directory) RemoveFile(urlPath string) error {
	path := d.GetFilePath(urlPath)
	if err := d.FS.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(d.FS, filepath.Dir(path))
}

// WriteFile replaces the file for urlPath.
func (d *Directory) WriteFile(urlPath string, data []byte) error {
	_, err, _ := d.writes.Do(urlPath, func() (any, error) {
		return nil, d.WriteParts(urlPath, int64(len(data)), func(file io.WriterAt) error {
			_, err := file.WriteAt(data, 0)
			return err
		})
	})
	return err
}

// WriteParts replaces the file for urlPath with what writeContent writes, unless that fails.
func (d *Directory) WriteParts(urlPath string, _ int64, writeContent func(io.WriterAt) error) error {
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
