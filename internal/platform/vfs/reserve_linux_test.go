package vfs_test

import (
	"bytes"
	"compress/flate"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// ineffectiveFS has files whose Preallocate only returns result.
type ineffectiveFS struct {
	vfs.FS
	result error
}

type ineffectiveFile struct {
	vfs.File
	result error
}

func (f ineffectiveFile) Preallocate(int64, int64) error { return f.result }

func (f ineffectiveFS) OpenReadWrite(path string, category pebblevfs.DiskWriteCategory, _ ...pebblevfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category)
	return ineffectiveFile{file, f.result}, err
}

func TestSpaceIsReservedWithoutAnEffectiveFallocate(t *testing.T) {
	for name, fs := range map[string]vfs.FS{
		"effective":   vfs.Default,
		"no effect":   ineffectiveFS{vfs.Default, nil},
		"unsupported": ineffectiveFS{vfs.Default, syscall.EOPNOTSUPP},
	} {
		path := filepath.Join(t.TempDir(), "file")
		for _, size := range []int64{1<<20 + 5, 3 << 20} {
			testutil.RequireNoError(t, vfs.ReserveSpace(fs, path, size))
			allocatedSize := testutil.RequireValue(os.Stat(path)).Sys().(*syscall.Stat_t).Blocks * 512
			if allocatedSize < size {
				t.Errorf("%s: file occupies %d bytes, expected at least %d", name, allocatedSize, size)
			}
		}
		content, compressed := testutil.RequireValue(os.ReadFile(path)), new(bytes.Buffer)
		writer := testutil.RequireValue(flate.NewWriter(compressed, flate.BestSpeed))
		testutil.RequireValue(writer.Write(content))
		testutil.RequireNoError(t, writer.Close())
		testutil.RequireEqual(t, name+": content is incompressible", compressed.Len() >= len(content), true)
	}
}

func TestReservationOnAFullDiskFails(t *testing.T) {
	err := vfs.ReserveSpace(ineffectiveFS{vfs.Default, syscall.ENOSPC}, filepath.Join(t.TempDir(), "file"), 1<<20)
	testutil.RequireEqual(t, "error reports the full disk", vfs.IsNoSpaceError(err), true)
}
