package durable

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the filesystem of the operating system. A replaced file keeps its permissions.
var OS FS = systemFS{}

type systemFS struct{}

func (systemFS) Open(path string) (File, error)               { return os.Open(path) }
func (systemFS) OpenDir(path string) (File, error)            { return os.Open(path) }
func (systemFS) Stat(path string) (os.FileInfo, error)        { return os.Stat(path) }
func (systemFS) Chmod(path string, mode os.FileMode) error    { return os.Chmod(path, mode) }
func (systemFS) Rename(oldPath, newPath string) error         { return os.Rename(oldPath, newPath) }
func (systemFS) Remove(path string) error                     { return os.Remove(path) }
func (systemFS) MkdirAll(path string, mode os.FileMode) error { return os.MkdirAll(path, mode) }

func (systemFS) CreateReplacement(path string) (File, string, error) {
	existing, statErr := os.Stat(path)
	if statErr == nil && !existing.Mode().IsRegular() {
		return nil, "", fmt.Errorf("file has mode %s, expected a regular file", existing.Mode())
	}
	targetPath, err := ResolveLinks(path)
	if err != nil {
		return nil, "", err
	}
	_ = os.Remove(targetPath + TemporarySuffix) // O_EXCL reports a file that remains.
	file, err := os.OpenFile(targetPath+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err == nil && statErr == nil {
		_ = file.Chmod(existing.Mode().Perm()) // A filesystem such as FAT has no permissions to keep.
	}
	return file, targetPath, err
}

func (systemFS) Lock(path string) (io.Closer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), lockCommand, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// ResolveLinks is filepath.EvalSymlinks for a path whose final target need not exist.
func ResolveLinks(path string) (string, error) {
	for range maxLinkCount {
		// Lexical cleaning would misread ".." after a link to a directory.
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", err
		}
		resolved := filepath.Join(directory, name)
		switch path, err = os.Readlink(resolved); {
		case errors.Is(err, os.ErrNotExist), errors.Is(err, unix.EINVAL):
			return resolved, nil
		case err != nil:
			return "", err
		case !filepath.IsAbs(path):
			path = directory + string(filepath.Separator) + path
		}
	}
	return "", unix.ELOOP
}
