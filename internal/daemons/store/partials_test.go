package store_test

import (
	"io"
	"testing"
	"testing/synctest"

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
		countFiles := func() int {
			names, _ := node.FS.List(firstRoundDirectory) // The directory does not exist before the first offer.
			return len(names)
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
		c.waitUntil("each offer has a partial file", func() bool { return countFiles() == envelopeCount })
		for _, body := range bodies {
			testutil.RequireNoError(t, body.Close())
			testchain.RequireCode(t, <-results, protocol.CodeTruncated)
		}
		testutil.RequireEqual(t, "partial files", countFiles(), 1)
	})
}
