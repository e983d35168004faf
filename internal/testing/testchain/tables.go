package testchain

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// FlipTableBit flips one bit in place, at percent of the largest table of the ledger database in directory.
func FlipTableBit(t testing.TB, fs vfs.FS, directory string, percent int64) {
	t.Helper()
	var path string
	var size int64
	for _, name := range testutil.RequireValue(fs.List(directory)) {
		if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && strings.HasSuffix(name, ".sst") && info.Size() > size {
			path, size = fs.PathJoin(directory, name), info.Size()
		}
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	defer file.Close()
	data := make([]byte, 1)
	testutil.RequireValue(file.ReadAt(data, size*percent/100))
	data[0] ^= 1
	testutil.RequireValue(file.WriteAt(data, size*percent/100))
}
