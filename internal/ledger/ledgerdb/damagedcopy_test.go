package ledgerdb

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// listReadableHeights sets the database on disk aside, and requires that the copy returns no wrong block.
func listReadableHeights(t *testing.T, disk vfs.FS, ledger *testchain.Ledger) (heights []int) {
	t.Helper()
	testutil.RequireNoError(t, disk.Rename("/ledger", "/ledger.damaged-1"))
	damaged := openDB(t, disk, ledger).OpenDamagedCopies()[0]
	defer damaged.Close()
	for height, expected := range ledger.Blocks {
		if data, err := damaged.GetEncodedBlock(uint64(height)); err == nil {
			testutil.RequireEqual(t, "block is correct", bytes.Equal(data, protocol.Encode(expected)), true)
			heights = append(heights, height)
		}
	}
	return heights
}

func TestDamagedCopyYieldsTheBlocksOfItsOtherFiles(t *testing.T) {
	ledger := buildLedger()
	for _, intact := range []*crashfs.FS{buildDisk(t, ledger), buildDiskWithLog(t, ledger)} {
		var lostCount int
		for _, name := range listFiles(intact, "ledger") {
			disk := crashfs.Crash(intact)
			testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, path.Join("ledger", name), []byte("damaged")))
			missingCount := len(ledger.Blocks) - len(listReadableHeights(t, disk, ledger))
			if missingCount > 0 && !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".log") {
				t.Errorf("damage to %s costs %d blocks, expected none", name, missingCount)
			}
			lostCount += missingCount
		}
		if lostCount > len(ledger.Blocks) {
			t.Errorf("damage to each file in turn costs %d blocks, expected each of the %d at most once", lostCount, len(ledger.Blocks))
		}
	}
}

func TestDamagedCopyContinuesAfterAFlippedBit(t *testing.T) {
	ledger := buildLedger()
	for range 300 {
		ledger.AppendNext()
	}
	for suffix, intact := range map[string]*crashfs.FS{".sst": buildDisk(t, ledger), ".log": buildDiskWithLog(t, ledger)} {
		names := listFiles(intact, "ledger")
		filePath := path.Join("ledger", names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })])
		data := testutil.RequireValue(vfs.ReadFile(intact, filePath))
		for offset := 0; offset < len(data)*3/4; offset += len(data) / 8 {
			disk, flipped := crashfs.Crash(intact), slices.Clone(data)
			flipped[offset] ^= 1
			testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, filePath, flipped))
			if count := len(listReadableHeights(t, disk, ledger)); count < len(ledger.Blocks)*3/4 {
				t.Errorf("%s with a flipped bit at offset %d of %d yields %d of %d blocks", filePath, offset, len(data), count, len(ledger.Blocks))
			}
		}
	}
}
