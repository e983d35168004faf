// Package vfs is the filesystem interface of all daemons, and the durable
// operations built on it.
//
// FS is Pebble's interface, so one filesystem serves the ledger database and plain
// files, and a test can drop the unsynced writes of both with Crash. A file is
// durable only after both the file and its directory have been synced.
//
// All functions are safe for concurrent use on distinct paths.
package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

type (
	// FS is a filesystem.
	FS = pebblevfs.FS
	// File is an open file or directory.
	File = pebblevfs.File
	// MemFS is an in-memory filesystem.
	MemFS = pebblevfs.MemFS
)

const (
	// Category is the write category to pass to FS.Create and FS.OpenReadWrite.
	Category = pebblevfs.WriteCategoryUnspecified
	// TemporarySuffix ends the name of the file that an interrupted WriteAtomic leaves.
	TemporarySuffix = ".tmp"

	directoryMode = 0o700
)

// Default is the filesystem of the operating system.
var Default = pebblevfs.Default

// NewCrashableMem returns an empty in-memory filesystem that supports Crash.
func NewCrashableMem() *MemFS { return pebblevfs.NewCrashableMem() }

// Crash returns a copy of fs that holds only its synced data, as after a power loss.
func Crash(fs *MemFS) *MemFS { return fs.CrashClone(pebblevfs.CrashCloneCfg{}) }

// IsNoSpaceError reports whether err means that the disk is full.
func IsNoSpaceError(err error) bool { return pebblevfs.IsNoSpaceError(err) }

// ReadFile returns the content of the file at path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
	if _, err := buffer.ReadFrom(file); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// WriteFileAtomic is WriteAtomic for content that is in memory.
func WriteFileAtomic(fs FS, path string, data []byte) error {
	return WriteAtomic(fs, path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteAtomic durably replaces the file at path with the output of writeContent.
// After an error or a crash, the file has either its old or its new content.
func WriteAtomic(fs FS, path string, writeContent func(io.Writer) error) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath, Category)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	// File.Write may modify its argument, unlike io.Writer and File.WriteAt.
	if err = writeContent(io.NewOffsetWriter(file, 0)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // The next write of path replaces a file that remains.
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// SyncDirectory makes the creation, renaming and removal of the entries of the
// directory at path durable.
func SyncDirectory(fs FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}

// MakeDirectory durably creates the directory at path and its missing parents.
func MakeDirectory(fs FS, path string) error {
	path = fs.PathJoin(path) // Removes a trailing separator.
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := MakeDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, directoryMode); err != nil {
		return err
	}
	// An existing directory is synced too: its creator may have been killed before the sync.
	return SyncDirectory(fs, parent)
}
