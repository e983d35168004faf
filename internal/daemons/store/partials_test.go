package store_test

import (
	"io"
	"testing"
	"testing/synctest"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Each partial blob reserves disk space until the round ends.
func TestConcurrentEnvelopesOfAUnitLeaveOnePartialBlob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const envelopeCount = 8
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		node := c.getNode(1)
		sendOffer, results := c.newOfferSender(node), make(chan error, envelopeCount)
		blobSize := len(c.newUpdate(0, 0).blob)
		hasPartialBlobs := func(minCount int) bool {
			node.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: blobfiles.DefaultReserveBytes + uint64((minCount+1)*blobSize-1), TotalBytes: 1 << 40})
			return node.Daemon.GetStatus().IsDiskFull
		}
		var bodies []io.Closer
		for seed := range byte(envelopeCount) {
			submitted := c.newUpdate(0, seed)
			offer := buildOffer(&submitted.envelope, submitted.blob)
			reader, writer := io.Pipe()
			offer.Body, offer.ContentLength = io.MultiReader(io.LimitReader(offer.Body, 2*protocol.SegmentSize), reader), 0
			bodies = append(bodies, writer)
			go func() { results <- sendOffer(offer) }()
		}
		c.waitUntil("each offer has a partial blob", func() bool { return hasPartialBlobs(envelopeCount) })
		for _, body := range bodies {
			testutil.RequireNoError(t, body.Close())
			testchain.RequireCode(t, <-results, protocol.CodeTruncated)
		}
		testutil.RequireEqual(t, "exactly one partial blob remains", hasPartialBlobs(1) && !hasPartialBlobs(2), true)
	})
}
