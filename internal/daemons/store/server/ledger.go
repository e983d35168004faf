package server

import (
	"bytes"
	"cmp"
	"net/http"
	"sync"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// LedgerHandlers serves the ledger to readers, up to the local ledger's signed checkpoint. A
// request beyond it fails with the retryable protocol.CodeNotYetAvailable.
type LedgerHandlers struct {
	openings *Openings

	ledger            *localledger.Ledger
	db                *ledgerdb.DB
	submitter         *localledger.Submitter
	formatGenesisFile func() ([]byte, error)
	extensions        *lru.Cache[extensionKey, string]
	transitions       loadingCache[uint64, *protocol.Transition]
	summaryPages      loadingCache[summaryPageKey, []cbor.RawMessage]
	closings          loadingCache[uint64, ledgerdb.Closing]
	proposals         proposalDecoder
}

// NewLedgerHandlers returns the handlers of the ledger in source.
func NewLedgerHandlers(source *localledger.Ledger, submitter *localledger.Submitter, openings *Openings) *LedgerHandlers {
	extensions, _ := lru.New[extensionKey, string](maxCachedExtensions) // Fails only for a size below 1.
	return &LedgerHandlers{openings: openings,
		ledger:            source,
		db:                source.GetDB(),
		submitter:         submitter,
		formatGenesisFile: sync.OnceValues(source.GetNetwork().FormatFile),
		extensions:        extensions,
	}
}

// RegisterRoutes adds the public ledger paths to mux.
func (h *LedgerHandlers) RegisterRoutes(mux httpserver.Mux) {
	for pattern, handler := range map[string]httpserver.HandlerFunc{
		"GET " + httpapi.PathCheckpoint:                h.serveCheckpoint,
		"GET " + httpapi.PathHead:                      h.serveHead,
		"GET /v1/headers/{height}/{size}":              h.serveHeaderProof,
		"GET /v1/consistency/{old_size}/{new_size}":    h.serveConsistencyProof,
		"GET /v1/transitions/{epoch}":                  h.serveTransition,
		"GET /v1/summaries/{start}/{end}":              h.serveSummaries,
		"GET /v1/rounds/{round}":                       h.serveRound,
		"GET /v1/tasks/{task}/summaries/{start}/{end}": h.serveSummaries,
		"GET /v1/tasks/{task}/rounds/{round}":          h.serveRound,
		"GET /v1/receipts/{round}/{unit}":              h.serveReceipt,
		"POST " + httpapi.PathProposals:                h.acceptProposal,
		"POST " + httpapi.PathEvaluations:              h.acceptEvaluation,
	} {
		mux.Handle(pattern, flow.ClassControl, handler)
	}
	mux.Handle("GET "+httpapi.PathTilePrefix, flow.ClassBackground, h.serveTile)
	mux.Handle("GET "+httpapi.PathGenesis, flow.ClassBackground, h.serveGenesis)
	mux.Handle("GET /v1/objects/{hash}", flow.ClassBackground, h.serveObject)
	mux.Handle("GET /v1/blocks/{start}/{end}", flow.ClassBackground, h.serveBlocks)
	mux.Handle("GET /v1/commits/{start}", flow.ClassBackground, h.serveCommits)
}

// checkCovered checks that the signed checkpoint has at least size blocks.
func checkCovered(head *localledger.Head, size uint64) error {
	if size > head.GetSize() {
		return protocol.Errorf(protocol.CodeNotYetAvailable,
			"request requires a checkpoint of size %d, but this store has size %d", size, head.GetSize())
	}
	return nil
}

// convertNotFound makes a missing item retryable: a store cannot know that it is current.
func convertNotFound(err error) error {
	if protocol.GetErrorCode(err) == protocol.CodeNotFound {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "%v", err)
	}
	return err
}

// parseLedgerRange parses the path wildcards startName and endName, whose difference must
// be minLength to maxLength.
func parseLedgerRange(request *http.Request, startName, endName string, minLength, maxLength uint64) (start, end uint64, err error) {
	parameters := parameterParser{request: request}
	if start, end = parameters.parsePathUint(startName), parameters.parsePathUint(endName); parameters.err != nil {
		return 0, 0, parameters.err
	}
	if end < start || end-start < minLength || end-start > maxLength {
		return 0, 0, protocol.Errorf(protocol.CodeInvalidValue, "%s is %d and %s is %d, expected a difference of %d to %d",
			startName, start, endName, end, minLength, maxLength)
	}
	return start, end, nil
}

// parseCoveredRange is parseLedgerRange for a range that must end within the signed checkpoint.
func (h *LedgerHandlers) parseCoveredRange(request *http.Request, startName, endName string,
	minLength, maxLength uint64,
) (start, end uint64, err error) {
	start, end, err = parseLedgerRange(request, startName, endName, minLength, maxLength)
	return start, end, cmp.Or(err, checkCovered(h.ledger.GetHead(), end))
}

func (h *LedgerHandlers) serveCheckpoint(writer http.ResponseWriter, _ *http.Request) error {
	head := h.ledger.GetHead()
	if err := checkCovered(head, 1); err != nil {
		return err
	}
	httpserver.WriteBody(writer, "text/plain; charset=utf-8", httpserver.CacheOneSecond, head.Note)
	return nil
}

func (h *LedgerHandlers) serveTile(writer http.ResponseWriter, request *http.Request) error {
	tile, err := ledgerdb.ParseTilePath(request.URL.Path)
	if err != nil {
		return err
	}
	if err := checkCovered(h.ledger.GetHead(), tile.GetRequiredSize()); err != nil {
		return err
	}
	data, err := h.db.ReadTile(tile)
	if err != nil {
		return err
	}
	writeTrackedBody(writer, request, contentTypeBinary, selectLedgerCacheControl(request, h.ledger), data)
	return nil
}

func (h *LedgerHandlers) serveGenesis(writer http.ResponseWriter, request *http.Request) error {
	data, err := h.formatGenesisFile()
	if err != nil {
		return err
	}
	httpserver.WriteBody(writer, "application/json", selectLedgerCacheControl(request, h.ledger), data)
	return nil
}

func (h *LedgerHandlers) serveHeaderProof(writer http.ResponseWriter, request *http.Request) error {
	height, size, err := h.parseCoveredRange(request, "height", "size", 1, protocol.MaxLogSize)
	if err != nil {
		return err
	}
	proof, err := h.db.BuildHeaderProof(height, size)
	return h.writeImmutableValue(writer, request, proof, err)
}

func (h *LedgerHandlers) serveConsistencyProof(writer http.ResponseWriter, request *http.Request) error {
	oldSize, newSize, err := h.parseCoveredRange(request, "old_size", "new_size", 0, protocol.MaxLogSize)
	if err != nil {
		return err
	}
	proof, err := checkpoint.ProveConsistency(oldSize, newSize, h.db)
	return h.writeImmutableValue(writer, request, proof, err)
}

func (h *LedgerHandlers) serveTransition(writer http.ResponseWriter, request *http.Request) error {
	epoch, err := httpserver.ParsePathUint(request, "epoch")
	if err != nil {
		return err
	}
	if epoch == 0 {
		return protocol.Errorf(protocol.CodeNotFound, "epoch 0 has no transition; its validators are in the genesis file")
	}
	transition, err := h.transitions.getValue(request.Context(), epoch, maxCachedTransitions, func() (*protocol.Transition, error) { return h.db.BuildTransition(epoch) })
	return h.writeImmutableValue(writer, request, transition, convertNotFound(err))
}

func (h *LedgerHandlers) serveRound(writer http.ResponseWriter, request *http.Request) error {
	round, err := httpserver.ParsePathUint(request, "round")
	if err != nil {
		return err
	}
	state, err := h.loadTaskState(request)
	if err != nil {
		return err
	}
	if current := state.Round.Number; round >= current {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "round %d has no summary; the current round of this store is %d", round, current)
	}
	summary, err := h.db.SelectTask(state.Task).FindSummary(round)
	return h.writeImmutableValue(writer, request, summary, err)
}

// serveObject may answer before the checkpoint does. The reader already holds the hash, so
// the object tells it nothing about the ledger.
func (h *LedgerHandlers) serveObject(writer http.ResponseWriter, request *http.Request) error {
	hash, err := httpserver.ParsePathHash(request, "hash")
	if err != nil {
		return err
	}
	data, err := h.db.GetObject(hash)
	if err != nil {
		return convertNotFound(err)
	}
	// No unit can train without these, so they must not wait behind public readers.
	if h.isCurrentObject(hash) {
		setTrafficClass(writer, flow.ClassControl)
	}
	defer httpserver.TrackResponseBuffer(request, data)()
	chargePartialRead(request, len(data))
	writer.Header().Set("Content-Type", httpapi.ContentTypeCBOR)
	writer.Header().Set("Cache-Control", httpserver.CacheImmutable)
	httpserver.ServeContent(writer, request, "", bytes.NewReader(data))
	return nil
}

func (h *LedgerHandlers) serveBlocks(writer http.ResponseWriter, request *http.Request) error {
	start, end, err := h.parseCoveredRange(request, "start", "end", 0, httpapi.MaxBlocksPerRequest)
	if err != nil {
		return err
	}
	return h.writeBlocks(writer, request, selectLedgerCacheControl(request, h.ledger), start, end)
}

// serveCommits does not wait for a checkpoint, which validators that have lost these blocks cannot sign.
func (h *LedgerHandlers) serveCommits(writer http.ResponseWriter, request *http.Request) error {
	start, err := httpserver.ParsePathUint(request, "start")
	if err != nil {
		return err
	}
	size := h.db.GetSize()
	if start >= size {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "start is %d, but this store has %d blocks", start, size)
	}
	return h.writeBlocks(writer, request, httpserver.CacheNever, start, min(size, start+httpapi.MaxBlocksPerRequest))
}

// writeBlocks holds one block in memory at a time.
func (h *LedgerHandlers) writeBlocks(writer http.ResponseWriter, request *http.Request, cacheControl string, start, end uint64) error {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Cache-Control", cacheControl)
	for height := start; height < end; height++ {
		block, err := h.db.GetEncodedBlock(height)
		if err != nil && height == start {
			return err
		}
		if err == nil {
			frame := protocol.AppendFrame(nil, block)
			untrack := httpserver.TrackResponseBuffer(request, frame)
			_, err = writer.Write(frame)
			untrack()
		}
		if err != nil {
			panic(http.ErrAbortHandler) // A cache must not keep the truncated body.
		}
	}
	return nil
}

// writeTrackedBody writes a body that may be large, within the server's memory limit.
func writeTrackedBody(writer http.ResponseWriter, request *http.Request, contentType, cacheControl string, body []byte) {
	defer httpserver.TrackResponseBuffer(request, body)()
	httpserver.WriteBody(writer, contentType, cacheControl, body)
}

// writeImmutableValue writes value, unless computing it failed with err.
func (h *LedgerHandlers) writeImmutableValue(writer http.ResponseWriter, request *http.Request, value any, err error,
) error {
	if err == nil {
		httpserver.WriteValue(writer, selectLedgerCacheControl(request, h.ledger), value)
	}
	return err
}
