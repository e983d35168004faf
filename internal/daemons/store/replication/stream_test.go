package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newCompleteJob returns a job whose store has all segmentCount segments, and has offered none.
func newCompleteJob(t *testing.T, segmentCount int) *Job {
	job := &Job{replicator: new(Replicator), incoming: new(IncomingBlob), ctx: t.Context(), emptyDepots: protocol.AllDepots}
	job.state.BlobSize = segmentCount * protocol.SegmentSize
	job.incoming.state.Store(&incomingState{segmentCount: segmentCount})
	return job
}

func TestOnlyARepeatedOfferWaitsForTheOffset(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount, offerCount, expectedIndex int
		expectedDelay                           time.Duration
	}{
		"first offer":                   {8, 1, 0, 0},
		"repeated offer":                {8, 2, 3, time.Second},
		"repeated offer of one segment": {1, 2, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			job, startTime := newCompleteJob(t, test.segmentCount), time.Now()
			var offer *stream
			for range test.offerCount {
				offer = job.addStream(peers.Peer{DepotIndex: 1}, nil)
			}
			defer time.AfterFunc(time.Second, func() { _ = offer.RecordProgress(&httpapi.UploadProgress{SegmentCount: 3}) }).Stop()
			testutil.RequireNoError(t, offer.waitForSegment(t.Context()))
			testutil.RequireEqual(t, name+": delay", time.Since(startTime), test.expectedDelay)
			testutil.RequireEqual(t, name+": first segment", offer.nextIndex, test.expectedIndex)
		})
	}
}

// A unit refuses more reports than that, so a holder that fails could otherwise discredit the entry store.
func TestProofOfASegmentCountIsRelayedOnce(t *testing.T) {
	job := newCompleteJob(t, 8)
	var relayedCounts []uint32
	for _, segmentCount := range []uint32{2, 1, 2, 3} {
		progress := &httpapi.UploadProgress{SegmentCount: segmentCount, Proofs: []protocol.ProgressProof{{DepotIndex: 1, SegmentCount: segmentCount}}}
		testutil.RequireNoError(t, job.addStream(peers.Peer{DepotIndex: 1}, nil).RecordProgress(progress))
		for _, proof := range job.newProofs {
			relayedCounts = append(relayedCounts, proof.SegmentCount)
		}
		job.newProofs = nil
	}
	testutil.RequireEqual(t, "relayed counts", relayedCounts, []uint32{2, 3})
}
