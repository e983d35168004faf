package byzantine

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// pageSize is the unit in which unsynced bytes reach the disk.
const pageSize = 4096

// VolatileDisk wraps the filesystem of the operating system, and can undo what a power loss may
// lose: bytes appended since a file's last fsync, and names added since their directory's last
// fsync. Overwrites, replacements and removals always survive, which a real disk also permits.
type VolatileDisk struct {
	vfs.FS

	// mutex is held during every change of the disk, and forever after a power loss.
	mutex sync.Mutex
	// syncedSizes holds the durable size of each file that was opened for writing, by path.
	syncedSizes map[string]*int64
	// unsyncedNames holds the origin of each name that is not durable, by path.
	unsyncedNames map[string]*nameOrigin
}

type nameOrigin struct {
	// previousPath is the durable name of a renamed file, or empty for a new file.
	previousPath string
}

// NewVolatileDisk returns a disk on which all existing files are durable.
func NewVolatileDisk() *VolatileDisk {
	return &VolatileDisk{FS: vfs.Default, syncedSizes: map[string]*int64{}, unsyncedNames: map[string]*nameOrigin{}}
}

// LosePower drops the unsynced changes. Every later change blocks, so the caller ends the process.
func (d *VolatileDisk) LosePower() error {
	d.mutex.Lock()
	return d.dropChanges(func(path string) string { return path }, 0, rand.New(new(rand.PCG)))
}

// CopyAfterCrash writes to destination what the directory source, which holds all files of d, would be after
// a crash. Each unsynced name and page survives with survivalRate, so 1 is a kill and 0 is LosePower.
func (d *VolatileDisk) CopyAfterCrash(source, destination string, survivalRate float64, random *rand.Rand) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isAbsent(source) {
		return nil
	}
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return err
	}
	locate := func(path string) string { return destination + strings.TrimPrefix(path, source) }
	return d.dropChanges(locate, survivalRate, random)
}

// dropChanges undoes unsynced changes in the files at the results of locate.
func (d *VolatileDisk) dropChanges(locate func(path string) string, survivalRate float64, random *rand.Rand) error {
	isLost := func() bool { return random.Float64() >= survivalRate }
	var errs []error
	for path, size := range d.syncedSizes {
		errs = append(errs, dropPages(locate(path), *size, isLost))
	}
	for path, origin := range d.unsyncedNames {
		if !isLost() {
			continue
		}
		if origin.previousPath == "" {
			errs = append(errs, os.RemoveAll(locate(path)))
		} else if err := os.Rename(locate(path), locate(origin.previousPath)); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err) // A file is absent if its new directory was dropped first.
		}
	}
	return errors.Join(errs...)
}

// dropPages zeroes the lost pages after syncedSize, and ends the file with the last page that survives.
func dropPages(path string, syncedSize int64, isLost func() bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	newSize := syncedSize
	for start := syncedSize; start < size && err == nil; {
		end := min(size, start-start%pageSize+pageSize)
		if isLost() {
			_, err = file.WriteAt(make([]byte, end-start), start)
		} else {
			newSize = end
		}
		start = end
	}
	return errors.Join(err, file.Truncate(newSize))
}

func (d *VolatileDisk) isAbsent(path string) bool {
	_, err := d.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// openForWrite tracks the file that open returns. The caller holds the mutex.
func (d *VolatileDisk) openForWrite(path string, open func() (vfs.File, error)) (vfs.File, error) {
	path = filepath.Clean(path)
	isNew := d.isAbsent(path)
	file, err := open()
	if err != nil {
		return nil, err
	}
	if isNew {
		d.unsyncedNames[path] = &nameOrigin{}
	}
	if d.syncedSizes[path] == nil {
		information, err := file.Stat()
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		d.syncedSizes[path] = new(information.Size())
	}
	return &volatileFile{File: file, disk: d, syncedSize: d.syncedSizes[path]}, nil
}

// Create implements vfs.FS.
func (d *VolatileDisk) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.syncedSizes, filepath.Clean(path))
	return d.openForWrite(path, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (d *VolatileDisk) OpenReadWrite(path string, category pebblevfs.DiskWriteCategory, options ...pebblevfs.OpenOption) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.openForWrite(path, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (d *VolatileDisk) ReuseForWrite(oldPath, newPath string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newPath, category)
}

// MkdirAll implements vfs.FS.
func (d *VolatileDisk) MkdirAll(path string, permissions os.FileMode) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for missing := filepath.Clean(path); d.isAbsent(missing); missing = filepath.Dir(missing) {
		d.unsyncedNames[missing] = &nameOrigin{}
	}
	return d.FS.MkdirAll(path, permissions)
}

// Rename implements vfs.FS for files.
func (d *VolatileDisk) Rename(oldPath, newPath string) error {
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isNew := d.isAbsent(newPath)
	if err := d.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	if isNew {
		d.unsyncedNames[newPath] = &nameOrigin{previousPath: oldPath}
		if origin := d.unsyncedNames[oldPath]; origin != nil {
			*d.unsyncedNames[newPath] = *origin
		}
	}
	delete(d.syncedSizes, newPath)
	if size := d.syncedSizes[oldPath]; size != nil {
		d.syncedSizes[newPath] = size
	}
	d.forgetPath(oldPath)
	return nil
}

func (d *VolatileDisk) forgetPath(path string) {
	delete(d.syncedSizes, path)
	delete(d.unsyncedNames, path)
}

// Remove implements vfs.FS.
func (d *VolatileDisk) Remove(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.forgetPath(filepath.Clean(path))
	return d.FS.Remove(path)
}

// RemoveAll implements vfs.FS.
func (d *VolatileDisk) RemoveAll(path string) error {
	path = filepath.Clean(path)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.forgetPath(path)
	for tracked := range d.syncedSizes {
		if strings.HasPrefix(tracked, path+string(filepath.Separator)) {
			d.forgetPath(tracked)
		}
	}
	return d.FS.RemoveAll(path)
}

// OpenDir implements vfs.FS.
func (d *VolatileDisk) OpenDir(path string) (vfs.File, error) {
	directory, err := d.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &volatileDirectory{File: directory, disk: d, path: filepath.Clean(path)}, nil
}

type volatileDirectory struct {
	vfs.File
	disk *VolatileDisk
	path string
}

// Sync makes the names durable that existed before the call.
func (v *volatileDirectory) Sync() error {
	v.disk.mutex.Lock()
	earlierNames := maps.Clone(v.disk.unsyncedNames)
	v.disk.mutex.Unlock()
	if err := v.File.Sync(); err != nil {
		return err
	}
	v.disk.mutex.Lock()
	defer v.disk.mutex.Unlock()
	maps.DeleteFunc(v.disk.unsyncedNames, func(path string, origin *nameOrigin) bool {
		return earlierNames[path] == origin && filepath.Dir(path) == v.path
	})
	return nil
}

type volatileFile struct {
	vfs.File
	disk       *VolatileDisk
	syncedSize *int64
}

func (f *volatileFile) Write(data []byte) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.File.Write(data)
}

func (f *volatileFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.File.WriteAt(data, offset)
}

func (f *volatileFile) SyncData() error { return f.Sync() }

// SyncTo is only a hint, so it makes nothing durable.
func (f *volatileFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

// Sync makes the bytes durable that were written before the call.
func (f *volatileFile) Sync() error {
	information, err := f.Stat()
	if err == nil {
		err = f.File.Sync()
	}
	if err != nil {
		return err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	*f.syncedSize = max(*f.syncedSize, information.Size())
	return nil
}
