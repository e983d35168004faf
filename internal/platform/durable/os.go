package durable

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// OS is the filesystem of the operating system. A replaced file keeps its permissions, and its owner
// if the process may set that.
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
	file, err := createLockedFile(targetPath + TemporarySuffix)
	if err == nil && statErr == nil {
		// A filesystem such as FAT has no owner and permissions to keep, and only root may give a file away.
		if status, isUnix := existing.Sys().(*syscall.Stat_t); isUnix && file.Chown(int(status.Uid), int(status.Gid)) != nil {
			_ = file.Chown(-1, int(status.Gid))
		}
		_ = file.Chmod(existing.Mode().Perm())
	}
	return file, targetPath, err
}

// createLockedFile creates the file at path, and locks it until it is closed. It waits for the writer of an
// existing file, and removes one that a killed writer left. Only the holder of the lock may rename or remove path.
func createLockedFile(path string) (*os.File, error) {
	for {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		switch {
		case errors.Is(err, os.ErrExist):
			if err := removeUnlockedFile(path); err != nil && !errors.Is(err, os.ErrNotExist) {
				return nil, err
			}
		case err != nil || waitForLock(file):
			return file, err
		default: // Another writer took the file for a leftover.
			_ = file.Close()
		}
	}
}

func removeUnlockedFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if errors.Is(err, os.ErrNotExist) || IsResourceError(err) {
		return err
	} else if err == nil {
		defer file.Close()
		if !waitForLock(file) {
			return nil
		}
	}
	return os.Remove(path)
}

// waitForLock locks file if its filesystem has locks, and reports whether it then still has its name.
func waitForLock(file *os.File) bool {
	for errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX), unix.EINTR) {
		continue
	}
	opened, err := file.Stat()
	named, nameErr := os.Lstat(file.Name())
	if err != nil || nameErr != nil {
		return !errors.Is(nameErr, os.ErrNotExist)
	}
	return os.SameFile(opened, named)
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

// addOwnerInheritance makes modify give the entries that it creates in directory the owner of directory.
func addOwnerInheritance(directory string, modify func() error) func() error {
	return func() error {
		previous, _ := os.ReadDir(directory) // modify creates a missing directory.
		if err := modify(); err != nil {
			return err
		}
		var status unix.Stat_t
		entries, err := os.ReadDir(directory)
		if err != nil || unix.Stat(directory, &status) != nil || status.Uid == 0 {
			return nil //nolint:nilerr // The directory is missing or belongs to root.
		}
		for _, entry := range entries {
			if !slices.ContainsFunc(previous, func(other os.DirEntry) bool { return other.Name() == entry.Name() }) {
				err = errors.Join(err, os.Lchown(filepath.Join(directory, entry.Name()), int(status.Uid), int(status.Gid)))
			}
		}
		return err
	}
}
