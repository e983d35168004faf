package store_test

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// segmentSender is a unit that sends the segments below endIndex, and then waits for their proofs.
type segmentSender struct {
	*testUpdate
	cluster  *testCluster
	chain    protocol.SegmentChain
	endIndex int
	changed  notify.Signal

	mutex sync.Mutex
	// firstIndex is negative until the first report.
	firstIndex, nextIndex int
	witnesses             flow.Witnesses
}

func (s *segmentSender) RecordProgress(progress *httpapi.UploadProgress) error {
	defer s.changed.Broadcast()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstIndex < 0 {
		s.firstIndex, s.nextIndex = int(progress.SegmentCount), int(progress.SegmentCount)
	}
	for _, proof := range progress.Proofs {
		if network := s.cluster.Ledger.Network; proof.IsValid(network.ID, &network.Genesis.Depots, &s.envelope.Envelope) {
			s.witnesses[proof.DepotIndex] = int(proof.SegmentCount)
		}
	}
	return nil
}

func (s *segmentSender) WaitForFrame(ctx context.Context, buffer *[protocol.MaxSegmentFrameSize]byte) (int, []byte, error) {
	if err := s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		signedCount := 0
		for _, segmentCount := range s.witnesses {
			signedCount += segmentCount
		}
		return s.firstIndex >= 0 && (s.nextIndex < s.endIndex || s.endIndex == s.chain.CountVerified() || signedCount >= 4*s.endIndex)
	}); err != nil {
		return 0, nil, err
	} else if s.nextIndex >= s.endIndex {
		return 0, nil, io.EOF
	}
	s.nextIndex++
	frame, err := s.chain.BuildFrame(buffer, bytes.NewReader(s.blob), s.nextIndex-1)
	return s.nextIndex - 1, frame, err
}

// sendSegments uploads all but the last omittedCount segments of submitted to node.
func (c *testCluster) sendSegments(node *teststores.Node, submitted *testUpdate, omittedCount int) (sender *segmentSender, err error) {
	chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(submitted.blob), len(submitted.blob)))
	client := httpclient.New(c.Stack, httpclient.Options{})
	defer client.Close()
	sender = &segmentSender{testUpdate: submitted, cluster: c, chain: chain, endIndex: chain.CountVerified() - omittedCount, firstIndex: -1}
	upload := c.buildUpload(node, submitted)
	request := httpclient.NewSegmentRequest(c.t.Context(), upload.Path, upload.Header, len(submitted.blob), sender)
	_, err = client.Fetch(c.t.Context(), c.getTarget(node), request, 0)
	return sender, err
}

func TestUploadContinuesAtAWitnessFromItsOffset(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		submitted := c.newUpdate(0, 0)
		first, err := c.sendSegments(c.getNode(0), submitted, 1)
		testchain.RequireCode(t, err, protocol.CodeTruncated)
		sentCount := first.endIndex
		testutil.RequireEqual(t, "witnesses", first.witnesses, flow.Witnesses{0, sentCount, sentCount, sentCount, sentCount})

		second, err := c.sendSegments(c.getNode(3), submitted, 0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "first segment at the witness", second.firstIndex, max(1, sentCount))
		c.requireReplicas(submitted, c.commitUpdate(submitted))

		repeated, err := c.sendSegments(c.getNode(1), submitted, 0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "first segment after the commit", repeated.firstIndex, sentCount+1)
	})
}

func TestWrongSegmentIsRefusedAndKeepsTheEarlierOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testchain.FirstQuorum)
		submitted := c.newUpdate(0, 0)
		first, _ := c.sendSegments(c.getNode(0), submitted, 1)
		corrupt := *submitted
		corrupt.blob = c.newUpdate(0, 1).blob
		_, err := c.sendSegments(c.getNode(0), &corrupt, 0)
		testchain.RequireCode(t, err, protocol.CodeHashMismatch)
		last, err := c.sendSegments(c.getNode(0), submitted, 0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "first segment", last.firstIndex, first.endIndex)
		c.requireReplicas(submitted, c.commitUpdate(submitted))
	})
}
