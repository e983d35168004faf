package server

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/repair"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	patternModel      = "/v1/models/{hash}"
	contentTypeBinary = "application/octet-stream"
)

// ModelHandlers serves model files to readers and peers, and stages replacement models.
type ModelHandlers struct {
	Ledger       *localledger.Ledger
	Models       *modelfiles.Store
	ModelSyncer  *modelsync.Syncer
	Repairer     *repair.Repairer
	SampledUnits *SampledUnits

	peerTransfers peerTransferLimiter
	index         atomic.Pointer[modelIndex]
	chains        loadingCache[protocol.Hash, protocol.SegmentChain]
	copyFormats   loadingCache[usedCopy, copyFormat]
	patches       patchCache
	nextModels    localledger.TaskMap[modelSlot]
	proposals     proposalDecoder
}

// RegisterRoutes adds the routes to mux, whose peer paths require peers.RequireCaller.
func (h *ModelHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET "+patternModel, flow.ClassBackground, newModelHandler(h.serveToReader))
	mux.Handle("GET "+httpserver.PatternPatch, flow.ClassBackground, newModelHandler(h.servePatchPath))
	mux.Handle("PUT "+patternModel, flow.ClassControl, newModelHandler(h.stageModel))
	mux.Handle("GET "+modelsync.PatternModelFile, flow.ClassBackground, h.peerTransfers.limitHandler(newModelHandler(h.serveToPeer)))
}

func newModelHandler(handle func(http.ResponseWriter, *http.Request, protocol.Hash) error) httpserver.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		hash, err := httpserver.ParsePathHash(request, "hash")
		if err != nil {
			return err
		}
		return handle(writer, request, hash)
	}
}

func (h *ModelHandlers) serveToReader(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
	if err := h.waitForFile(request.Context(), hash); err != nil {
		return err
	}
	snapshot := h.waitForSummary(request.Context())
	index := h.getIndex(snapshot)
	isCopy := index.baseCopies[hash]
	isSampled := isCopy && h.SampledUnits.AcceptDownload(snapshot, writer, request)
	var isPrefetch bool
	if index.published[hash] {
		setTrafficClass(writer, flow.ClassPublication)
	} else if isCopy && !isSampled {
		var err error
		if isPrefetch, err = h.SampledUnits.AdmitPrefetch(snapshot, writer, request); err != nil {
			return err
		}
	}
	if request.URL.Query().Has(httpapi.QueryBase) {
		return h.servePatch(writer, request, index, hash, isSampled || isPrefetch)
	}
	return h.serveFile(writer, request, hash, httpserver.CacheImmutable)
}

// waitForSummary returns the latest snapshot. A client may have seen the next round open at
// another depot, so its request waits briefly while this store still aggregates.
func (h *ModelHandlers) waitForSummary(ctx context.Context) *chain.Snapshot {
	ctx, cancel := context.WithTimeout(ctx, modelWaitTimeout)
	defer cancel()
	// After a timeout, the request gets the class that the latest snapshot gives it.
	_, _ = h.Ledger.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool {
		return snapshot.State.Round.Phase != protocol.PhaseAggregating
	})
	return h.Ledger.GetSnapshot()
}

func (h *ModelHandlers) serveToPeer(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
	if _, isPublished := h.getIndex(h.Ledger.GetSnapshot()).published[hash]; isPublished {
		setTrafficClass(writer, flow.ClassPublication)
	}
	return h.serveFile(writer, request, hash, httpserver.CacheImmutable)
}

// serveFile streams a verified file from the page cache.
func (h *ModelHandlers) serveFile(
	writer http.ResponseWriter, request *http.Request, hash protocol.Hash, cacheControl string,
) (err error) {
	var file *vfs.Reader
	used, _ := h.getIndex(h.Ledger.GetSnapshot()).findCopy(hash)
	if used.variant == protocol.PlainCopy {
		file, err = h.Models.OpenFile(hash)
	} else {
		file, _, err = h.openCopy(request.Context(), used, h.Models.OpenFile)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return h.explainMissingFile(used.source)
	} else if err != nil {
		return err
	}
	defer file.Close()
	header := writer.Header()
	header.Set("Content-Type", contentTypeBinary)
	header.Set("Cache-Control", selectCacheControl(request, cacheControl))
	if request.URL.Query().Has(httpapi.QuerySegment) {
		chain, err := h.getSegmentChain(request.Context(), hash, file)
		if err != nil {
			return err
		}
		return httpserver.ServeSegments(writer, request, chain, file)
	}
	header.Set("Etag", `"`+hash.String()+`"`)
	httpserver.ServeContent(writer, request, "", file)
	return nil
}

// getSegmentChain returns the chain of the file with hash.
func (h *ModelHandlers) getSegmentChain(ctx context.Context, hash protocol.Hash, file tensor.Content) (
	protocol.SegmentChain, error,
) {
	return h.chains.getValue(ctx, hash, maxCachedChains, func() (protocol.SegmentChain, error) {
		if segmentChain, isFound := h.Models.FindSegmentChain(hash); isFound {
			return segmentChain, nil
		}
		segmentChain, err := protocol.ComputeSegmentChain(file, int(file.Size()))
		if err == nil && segmentChain.GetHash() != hash {
			err = protocol.Errorf(protocol.CodeNotYetAvailable, "model file %s of this store is corrupt", hash)
		}
		return segmentChain, err
	})
}

// explainMissingFile returns the error for a file that is not local, and starts its repair.
func (h *ModelHandlers) explainMissingFile(hash protocol.Hash) error {
	status, err := h.Repairer.GetModelStatus(hash)
	switch {
	case err != nil:
		return err
	case status == repair.ModelExpired:
		return protocol.Errorf(protocol.CodeExpired, "model file %s has expired", hash)
	case status == repair.ModelRetained:
		h.Repairer.ReportMissingModelFile(hash)
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store is still fetching model file %s", hash)
	case h.Ledger.GetStatus().IsCatchingUp || localledger.HasUnrecordedManifest(h.Ledger.GetSnapshot()):
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store has not seen a block that refers to model file %s", hash)
	default:
		return protocol.Errorf(protocol.CodeNotFound, "ledger does not refer to model file %s", hash)
	}
}
