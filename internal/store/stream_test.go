package store_test

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// streamedUpload is an upload to depot 0 that lacks its last byte, and whose streams have started.
type streamedUpload struct {
	*testCluster
	update     *testUpdate
	offerCount atomic.Int32
	lastByte   *io.PipeWriter
	result     chan error
}

// startStreamedUpload gives depots 1 and 2 hostileHandler, unless it is nil.
func startStreamedUpload(t *testing.T, hostileHandler offerHandler) *streamedUpload {
	u := &streamedUpload{testCluster: newTestCluster(t, teststores.Options{}), result: make(chan error, 1)}
	for depotIndex := range protocol.DepotCount {
		u.getNode(depotIndex).WrapHandler = offerHandler(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if u.offerCount.Add(1); hostileHandler != nil && depotIndex <= 2 {
				next = hostileHandler.wrapHandler(next)
			}
			next.ServeHTTP(writer, request)
		}).wrapHandler
	}
	u.startDepots(protocol.AllDepots)
	u.update = u.newUpdate(0, 0)
	node, size := u.getNode(0), len(u.update.blob)
	u.waitUntil("depot 0 reaches all peers", func() bool {
		return node.GetMetric("fedledger_store_peer_live", "") == protocol.DepotCount-1
	})
	reader, writer := io.Pipe()
	u.lastByte = writer
	t.Cleanup(func() { _ = writer.Close() })
	request := u.buildPatch(node, u.update, 0, size)
	request.Body = io.MultiReader(bytes.NewReader(u.update.blob[:size-1]), reader)
	go func() {
		_, err := u.sendUpload(node, request)
		u.result <- err
	}()
	u.waitUntil("four streams have started before the last byte", func() bool {
		// On busy cores, a stream can be abandoned before its peer has seen it.
		return max(u.offerCount.Load(), u.countOutcomes()) == protocol.Quorum-1
	})
	return u
}

// finishUpload sends the last byte with the bits of corruptionMask inverted.
func (u *streamedUpload) finishUpload(corruptionMask byte) error {
	_, err := u.lastByte.Write([]byte{u.update.blob[len(u.update.blob)-1] ^ corruptionMask})
	testutil.RequireNoError(u.t, err)
	testutil.RequireNoError(u.t, u.lastByte.Close())
	return <-u.result
}

// countOutcomes returns the number of ended transfers and abandoned streams.
func (u *streamedUpload) countOutcomes() int32 {
	return int32(u.getNode(0).GetMetric("fedledger_store_replica_transfers_total", ""))
}

func (u *streamedUpload) waitUntilAbandoned() {
	u.waitUntil("the streams are abandoned", func() bool { return u.countOutcomes() == protocol.Quorum-1 })
	for _, node := range u.ListNodes(protocol.AllDepots.Remove(0)) {
		u.waitUntil("the peer has no file of the round", func() bool {
			names, _ := node.FS.List(firstRoundDirectory)
			return len(names) == 0
		})
	}
}

func TestTransfersAdoptStreams(t *testing.T) {
	t.Parallel()
	// On busy cores, a stream can expire before the last byte. Without adoption, all always do.
	const maxUploadCount = 5
	for range maxUploadCount {
		u := startStreamedUpload(t, nil)
		earlyOfferCount := u.offerCount.Load()
		testutil.RequireNoError(t, u.finishUpload(0))
		u.requireReplicas(u.update, u.commitUpdate(u.update))
		// A transfer that sent a second offer beside its stream would have two offers and one outcome.
		u.waitUntil("each offer has an outcome", func() bool { return u.countOutcomes() >= u.offerCount.Load() })
		if earlyOfferCount == protocol.Quorum-1 && u.offerCount.Load() < 2*earlyOfferCount {
			return
		}
	}
	t.Fatalf("none of %d uploads had four offers before its last byte and an adopted stream", maxUploadCount)
}

func TestStreamsOfCorruptUploadLeaveNoFile(t *testing.T) {
	t.Parallel()
	u := startStreamedUpload(t, nil)
	testchain.RequireCode(t, u.finishUpload(1), protocol.CodeHashMismatch)
	u.waitUntilAbandoned()
	u.uploadUpdate(u.getNode(0), u.update)
	u.requireReplicas(u.update, u.commitUpdate(u.update))
}

func TestUploadThatOutlastsItsStreamsIsReplicated(t *testing.T) {
	t.Parallel()
	u := startStreamedUpload(t, nil)
	u.waitUntilAbandoned()
	testutil.RequireNoError(t, u.finishUpload(0))
	u.requireReplicas(u.update, u.commitUpdate(u.update))
}

func TestHostileHoldersDoNotBlockStreamedUpdates(t *testing.T) {
	t.Parallel()
	for name, handler := range hostileOfferHandlers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startStreamedUpload(t, handler)
			testutil.RequireNoError(t, u.finishUpload(0))
			if actual, expected := u.commitUpdate(u.update), protocol.AllDepots.Remove(1).Remove(2); actual != expected {
				t.Fatalf("holders are %07b, expected %07b", actual, expected)
			}
		})
	}
}
