// Package durable reads files within a size limit, replaces them atomically, and locks data
// directories. A file is durable only after both the file and its directory have been synced.
//
// It does not depend on Pebble, so the public packages can use it. Daemons reach it through
// package vfs. All functions are safe for concurrent use on distinct paths.
package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	// TemporarySuffix ends the name of the file that an interrupted WriteAtomic leaves.
	TemporarySuffix = ".tmp"

	directoryMode = 0o700
)

// File is an open file or directory.
type File interface {
	io.ReadCloser
	io.WriterAt
	Sync() error
}

// FS is the part of a filesystem that this package needs.
type FS interface {
	Open(path string) (File, error)
	OpenDir(path string) (File, error)
	// CreateReplacement creates an empty file at targetPath+TemporarySuffix. targetPath is the
	// regular file that path names after following symbolic links, and need not exist. On OS, another
	// replacement of targetPath waits until file is closed.
	CreateReplacement(path string) (file File, targetPath string, err error)
	Stat(path string) (os.FileInfo, error)
	Chmod(path string, mode os.FileMode) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	MkdirAll(path string, mode os.FileMode) error
	// Lock creates and exclusively locks a file, or fails without waiting.
	Lock(path string) (io.Closer, error)
}

// ReadFile returns the content of the file, pipe or device at path. It fails with
// protocol.CodeTooLarge above maxSize bytes, for a regular file without reading it.
func ReadFile(fs FS, path string, maxSize int64) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := fs.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Size() <= maxSize {
		buffer := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
		if size, err := buffer.ReadFrom(io.LimitReader(file, maxSize+1)); err != nil {
			return nil, err
		} else if size <= maxSize {
			return buffer.Bytes(), nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeTooLarge, "%s is larger than %d bytes", path, maxSize)
}

// WriteFile is WriteAtomic for content that is in memory.
func WriteFile(fs FS, path string, data []byte) error {
	return WriteAtomic(fs, path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteAtomic durably replaces the file at path, or the target of a symbolic link there, with the
// output of writeContent. After an error or a crash, the file has its old or its new content.
func WriteAtomic(fs FS, path string, writeContent func(io.Writer) error) error {
	return WriteAtomicAt(fs, path, func(file io.WriterAt) error { return writeContent(io.NewOffsetWriter(file, 0)) })
}

// WriteAtomicAt is WriteAtomic for content that is written in any order.
func WriteAtomicAt(fs FS, path string, writeContent func(io.WriterAt) error) error {
	file, targetPath, err := fs.CreateReplacement(path)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = writeContent(file); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = fs.Rename(targetPath+TemporarySuffix, targetPath)
	}
	if err != nil {
		_ = fs.Remove(targetPath + TemporarySuffix) // The next write of path replaces a file that remains.
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(fs, filepath.Dir(targetPath))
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

// MakeDirectory durably creates the directory at path and its missing parents, with mode 0700.
func MakeDirectory(fs FS, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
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

// AddPermissions sets further permission bits of the file or directory at path, whatever the umask.
func AddPermissions(fs FS, path string, permissions os.FileMode) error {
	info, err := fs.Stat(path)
	if err != nil || info.Mode()&permissions == permissions {
		return err
	}
	return fs.Chmod(path, info.Mode()|permissions)
}
