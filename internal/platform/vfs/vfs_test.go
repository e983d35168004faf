package vfs

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func readText(t *testing.T, fs FS, path string) string {
	t.Helper()
	data, err := ReadFile(fs, path)
	testutil.RequireNoError(t, err)
	return string(data)
}

func TestWriteFileAtomicKeepsOldOrNewContentWhenAnyOperationFails(t *testing.T) {
	const path = "a/b/c/file"
	for failureIndex := int32(0); ; failureIndex++ {
		fs := crashfs.New()
		testutil.RequireNoError(t, MakeDirectory(fs, "a/b/c/"))
		testutil.RequireNoError(t, WriteFileAtomic(fs, path, []byte("old")))
		err := WriteFileAtomic(errorfs.Wrap(fs, errorfs.ErrInjected.If(errorfs.OnIndex(failureIndex))), path, []byte("new"))
		actual := readText(t, crashfs.Crash(fs), path)
		if actual != "new" && (err == nil || actual != "old") {
			t.Fatalf("operation %d failed with %v: content after a crash is %q", failureIndex, err, actual)
		}
		if err == nil {
			return
		}
	}
}

func TestWriteAtomicRemovesTemporaryFileAfterContentError(t *testing.T) {
	fs := crashfs.New()
	err := WriteAtomic(fs, "file", func(io.Writer) error { return io.ErrUnexpectedEOF })
	if names, _ := fs.List(""); !errors.Is(err, io.ErrUnexpectedEOF) || len(names) != 0 {
		t.Fatalf("error is %v and files are %v, expected the content error and no file", err, names)
	}
}

func TestOpenDataDirectoryRefusesAnotherOwner(t *testing.T) {
	fs, networkID := crashfs.New(), protocol.Hash{1}
	lock, err := OpenDataDirectory(fs, "data", "store", networkID)
	testutil.RequireNoError(t, err)
	if _, err := OpenDataDirectory(fs, "data", "store", networkID); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("second lock has error %v, expected a lock error", err)
	}
	testutil.RequireNoError(t, lock.Close())

	fs = crashfs.Crash(fs)
	if _, err := OpenDataDirectory(fs, "data", "validator", networkID); err == nil {
		t.Error("another role was accepted")
	}
	if _, err := OpenDataDirectory(fs, "data", "store", protocol.Hash{2}); err == nil {
		t.Error("another network was accepted")
	}
	lock, err = OpenDataDirectory(fs, "data", "store", networkID)
	testutil.RequireNoError(t, errors.Join(err, lock.Close()))

	testutil.RequireNoError(t, WriteFileAtomic(fs, "data/fedledger.json", []byte(`{"version":2,"role":[]}`)))
	_, err = OpenDataDirectory(fs, "data", "store", networkID)
	testchain.RequireCode(t, err, protocol.CodeUnsupportedVersion)
}
