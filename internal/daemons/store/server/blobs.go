package server

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// BlobOptions configures BlobHandlers.
type BlobOptions struct {
	Ledger *localledger.Ledger
	Blobs  *blobfiles.Store
	Peers  *peers.Pool
	// OnDamagedBlob reports a replica that is missing or unreadable, whether or not this
	// store should hold it. It does not block.
	OnDamagedBlob func(blobfiles.Key)
}

// BlobHandlers serves the committed blobs of closed rounds to anyone. A store without a
// replica relays a verified copy, so an auditor needs access to only one store.
type BlobHandlers struct {
	options     BlobOptions
	rounds      loadingCache[uint64, *localledger.ClosedRound]
	relayMemory *semaphore.Weighted
}

// NewBlobHandlers returns the handlers for options.
func NewBlobHandlers(options BlobOptions) *BlobHandlers {
	return &BlobHandlers{
		options:     options,
		relayMemory: semaphore.NewWeighted(maxRelayBytes),
	}
}

// RegisterRoutes adds the public blob path to mux.
func (h *BlobHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET /v1/blobs/{round}/{unit}", flow.ClassBackground, h.serveBlob)
}

func (h *BlobHandlers) serveBlob(writer http.ResponseWriter, request *http.Request) error {
	task, update, err := h.findRequestedUpdate(request)
	if err != nil {
		return err
	}
	disableQueueTimeout(writer) // The other depots are probably as busy.
	key, blobSize := blobfiles.NewUpdateKey(task.Manifest.Round, update), task.Schema.GetBlobSize()
	cacheControl := selectLedgerCacheControl(request, h.options.Ledger)
	writeContent := func(content io.ReadSeeker) { writeBlob(writer, request, cacheControl, key, content) }
	chargePartialRead(request, blobSize) // The whole blob is verified or fetched.
	if file, err := h.options.Blobs.OpenSizedBlob(key, blobSize); err == nil {
		defer file.Close()
		writeContent(newVerifyingReader(file, int64(blobSize), key, h.options.OnDamagedBlob))
		return nil
	} else if vfs.IsResourceError(err) {
		return protocol.Errorf(protocol.CodeOverloaded, "store lacks the descriptors or memory to open the blob")
	}
	h.options.OnDamagedBlob(key)
	if err := waitForLink(writer, blobSize); err != nil {
		return err
	}
	return h.relayBlob(request, key, update.Holders, blobSize, writeContent)
}

// findRequestedUpdate fails with protocol.CodeNotFound only if the ledger proves that the
// unit has no update in the round.
func (h *BlobHandlers) findRequestedUpdate(request *http.Request) (*localledger.TaskRound, *protocol.CommittedUpdate, error) {
	parameters := parameterParser{request: request}
	roundNumber, unit := parameters.parsePathUint("round"), parameters.parsePathKey("unit")
	if parameters.err != nil {
		return nil, nil, parameters.err
	}
	state := &h.options.Ledger.GetSnapshot().State
	if !state.Round.IsClosed(roundNumber) {
		return nil, nil, protocol.Errorf(protocol.CodeNotYetAvailable, "blobs of round %d become public at its cutoff", roundNumber)
	}
	if !state.HasTasks() { // An expired round then needs no manifest.
		if err := h.checkRetention(protocol.DefaultTask, roundNumber); err != nil {
			return nil, nil, err
		}
	}
	if roundNumber > 0 {
		round, err := h.rounds.getValue(request.Context(), roundNumber, maxCachedManifests, func() (*localledger.ClosedRound, error) {
			return h.options.Ledger.LoadClosedRound(roundNumber)
		})
		if err != nil {
			return nil, nil, convertNotFound(err)
		}
		for _, task := range round.Tasks {
			if update := task.Manifest.FindUpdate(unit); update != nil {
				return &task, update, h.checkRetention(task.Name, roundNumber)
			}
		}
	}
	return nil, nil, protocol.Errorf(protocol.CodeNotFound, "unit %s has no committed update in round %d", unit, roundNumber)
}

func (h *BlobHandlers) checkRetention(task protocol.TaskName, round uint64) error {
	if firstRound := h.options.Ledger.GetRetention()[task].BlobsFrom; round < firstRound {
		return protocol.Errorf(protocol.CodeExpired, "blobs of round %d have expired; the first retained round is %d", round, firstRound)
	} else if h.options.Ledger.HasExpiredBlobs(task, round) {
		return protocol.Errorf(protocol.CodeExpired, "blobs of the void round %d have expired", round)
	}
	return nil
}

// relayBlob holds h.relayMemory only during the fetch, whose duration the reader does not control.
func (h *BlobHandlers) relayBlob(request *http.Request, key blobfiles.Key, holders protocol.DepotSet, size int, writeContent func(io.ReadSeeker)) error {
	waitContext, cancel := context.WithTimeout(request.Context(), relayWaitTimeout)
	defer cancel()
	weight := min(int64(size), maxRelayBytes)
	if h.relayMemory.Acquire(waitContext, weight) != nil {
		return protocol.Errorf(protocol.CodeOverloaded, "store has no replica of the blob and is relaying others; ask one of its holders")
	}
	buffer := make([]byte, size)
	err := h.options.Peers.FetchBlob(request.Context(), key, holders, buffer)
	if h.relayMemory.Release(weight); err != nil {
		return err
	}
	defer httpserver.TrackResponseBuffer(request, buffer)()
	writeContent(bytes.NewReader(buffer))
	return nil
}
