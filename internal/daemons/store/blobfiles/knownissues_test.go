package blobfiles

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The inventory that completes a handover is made of this list.
func TestListedBlobOfAKilledProcessIsDurable(t *testing.T) {
	memory := crashfs.New()
	key, data := newBlob(0, 0)
	testutil.RequireNoError(t, vfs.MakeDirectory(memory, testDirectory))
	file := testutil.RequireValue(memory.Create(testDirectory+"blobs-6000-1.pack", vfs.Category))
	testutil.RequireValue(file.Write(append(encodeHeader(key), data...)))
	testutil.RequireEqual(t, "listed blobs", testutil.RequireValue(openStore(t, memory).ListBlobs(key.Round)), []Key{key})
	knownissue.ExpectFailure(t, "an inventory lists the unsynced record of a killed store", func() error {
		if !openStore(t, crashfs.Crash(memory)).Has(key) {
			return fmt.Errorf("the listed blob of round %d is missing after a power loss", key.Round)
		}
		return nil
	})
}
