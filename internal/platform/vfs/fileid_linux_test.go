package vfs_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestRestoreInPlaceChangesTheFileID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, vfs.WriteFileAtomic(vfs.Default, path, []byte("content")))
	id, info := vfs.GetFileID(vfs.Default, path), testutil.RequireValue(os.Stat(path))
	testutil.RequireValue(os.ReadFile(path))
	testutil.RequireEqual(t, "ID is known and outlasts a read", id != "" && vfs.GetFileID(vfs.Default, path) == id, true)
	testutil.WaitUntil(t, "the ID changes with the next tick of the filesystem's clock", func() bool {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("content"), 0o600))
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
		return vfs.GetFileID(vfs.Default, path) != id
	})
}
