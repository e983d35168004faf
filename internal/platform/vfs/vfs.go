// Package vfs is the filesystem interface of all daemons, and applies the operations of
// package durable to it.
//
// FS is Pebble's interface, so one filesystem serves the ledger database and plain
// files, and a test can drop the unsynced writes of both. A file is
// durable only after both the file and its directory have been synced.
//
// All functions are safe for concurrent use on distinct paths.
package vfs

import (
	"io"
	"os"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

type (
	// FS is a filesystem.
	FS = pebblevfs.FS
	// File is an open file or directory.
	File = pebblevfs.File
)

const (
	// Category is the write category to pass to FS.Create and FS.OpenReadWrite.
	Category = pebblevfs.WriteCategoryUnspecified
	// TemporarySuffix ends the name of the file that an interrupted WriteAtomic leaves.
	TemporarySuffix = durable.TemporarySuffix
)

// Default is the filesystem of the operating system.
var Default = pebblevfs.Default

// IsNoSpaceError reports whether err means that the disk is full.
func IsNoSpaceError(err error) bool { return pebblevfs.IsNoSpaceError(err) }

// IsResourceError is durable.IsResourceError.
func IsResourceError(err error) bool { return durable.IsResourceError(err) }

// ReadFile is durable.ReadFile with the limit of the largest file that a daemon stores.
func ReadFile(fs FS, path string) ([]byte, error) {
	return durable.ReadFile(ToDurable(fs), path, protocol.MaxModelFileSize)
}

// WriteFileAtomic is durable.WriteFile.
func WriteFileAtomic(fs FS, path string, data []byte) error {
	return durable.WriteFile(ToDurable(fs), path, data)
}

// WriteAtomic is durable.WriteAtomic.
func WriteAtomic(fs FS, path string, writeContent func(io.Writer) error) error {
	return durable.WriteAtomic(ToDurable(fs), path, writeContent)
}

// SyncDirectory is durable.SyncDirectory.
func SyncDirectory(fs FS, path string) error { return durable.SyncDirectory(ToDurable(fs), path) }

// MakeDirectory is durable.MakeDirectory.
func MakeDirectory(fs FS, path string) error { return durable.MakeDirectory(ToDurable(fs), path) }

// OpenDataDirectory is durable.OpenDataDirectory.
func OpenDataDirectory(fs FS, path, role string, networkID protocol.Hash) (lock io.Closer, err error) {
	return durable.OpenDataDirectory(ToDurable(fs), path, role, networkID)
}

// ToDurable returns fs as a durable.FS. Only Default has symbolic links and permissions.
func ToDurable(fs FS) durable.FS {
	if fs == Default {
		return durable.OS
	}
	return durableAdapter{fs}
}

type durableAdapter struct{ FS }

func (a durableAdapter) Open(path string) (durable.File, error)    { return a.FS.Open(path) }
func (a durableAdapter) OpenDir(path string) (durable.File, error) { return a.FS.OpenDir(path) }
func (a durableAdapter) Stat(path string) (os.FileInfo, error)     { return a.FS.Stat(path) }
func (durableAdapter) Chmod(string, os.FileMode) error             { return nil }

func (a durableAdapter) CreateReplacement(path string) (durable.File, string, error) {
	file, err := a.Create(path+TemporarySuffix, Category)
	return file, path, err
}
