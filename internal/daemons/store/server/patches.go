package server

import (
	"bytes"
	"net/http"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

func (h *ModelHandlers) servePatchPath(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
	transport.ConvertPatchRequest(request)
	return h.serveToReader(writer, request, hash)
}

// selectCacheControl forbids the caching of a body that the query selects. A cache that ignores
// queries would serve it in place of the plain file.
func selectCacheControl(request *http.Request, cacheControl string) string {
	query := request.URL.Query()
	if request.PathValue("base") == "" && (query.Has(httpapi.QuerySegment) || query.Has(httpapi.QueryBase)) {
		return transport.CacheNever
	}
	return cacheControl
}

// servePatch answers a request with httpapi.QueryBase. It sends the whole file unless that is a copy
// that units use now, this store has the base, and the patch is within the budget of h.patches.
func (h *ModelHandlers) servePatch(writer http.ResponseWriter, request *http.Request, snapshot *chain.Snapshot, target protocol.Hash, isSampled bool) error {
	base, err := protocol.ParseHash(request.URL.Query().Get(httpapi.QueryBase))
	if err != nil {
		return protocol.Errorf(protocol.CodeMalformed, "query parameter %s: %v", httpapi.QueryBase, err)
	}
	models := append(snapshot.State.Release.ListModels(), protocol.RoundModel{Model: snapshot.State.Round.BaseModel, Config: snapshot.State.Config})
	findModel := func(hash protocol.Hash) int {
		return slices.IndexFunc(models, func(model protocol.RoundModel) bool { return model.Model.Quantized == hash })
	}
	var encoded *encodedPatch
	if index := findModel(target); index >= 0 && h.Models.HasFile(base) {
		isExempt := isSampled || findModel(base) >= 0
		key := patchKey{base: base, target: target, config: models[index].Config}
		encoded = h.patches.getPatch(key, isExempt, func() (*encodedPatch, error) { return h.encodePatch(key) })
		if encoded != nil && isSampled {
			h.forecast.recordRequest(key)
		}
	}
	if encoded == nil {
		return h.serveFile(writer, request, target, cacheMissingPatch)
	}
	writer.Header().Set("Content-Type", contentTypeBinary)
	writer.Header().Set("Cache-Control", selectCacheControl(request, transport.CacheImmutable))
	return transport.ServePatch(writer, request, base, encoded.contentSize, encoded.records)
}

func (h *ModelHandlers) encodePatch(key patchKey) (*encodedPatch, error) {
	config, err := ledgerdb.LoadObject[protocol.Config](h.Mirror.GetDB(), key.config)
	if err != nil {
		return nil, err
	}
	target, err := h.readPatchTarget(key.target)
	if err != nil {
		return nil, err
	}
	return h.encodeRecords(&config.Schema, key, target)
}

var baseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeRecords returns the patch of key. target is the verified content of key.target.
func (h *ModelHandlers) encodeRecords(schema *protocol.Schema, key patchKey, target []byte) (*encodedPatch, error) {
	baseContent := baseBuffers.Get().(*[]byte)
	defer baseBuffers.Put(baseContent)
	*baseContent = slices.Grow((*baseContent)[:0], len(target))[:len(target)]
	if err := h.Models.ReadFileInto(key.base, *baseContent); err != nil {
		return nil, err
	}
	base, err := patch.NewBase(schema, key.base, *baseContent)
	if err != nil {
		return nil, err
	}
	segmentChain, err := h.getSegmentChain(key.target, bytes.NewReader(target), len(target))
	if err != nil {
		return nil, err
	}
	records, err := base.EncodeRecords(target, segmentChain)
	return &encodedPatch{contentSize: len(target), records: records}, err
}

// readPatchTarget shares one copy of the target among the encoders of a round.
func (h *ModelHandlers) readPatchTarget(hash protocol.Hash) ([]byte, error) {
	h.patches.targetMutex.Lock()
	defer h.patches.targetMutex.Unlock()
	if h.patches.targetHash != hash {
		content, err := h.Models.ReadFile(hash)
		if err != nil {
			return nil, err
		}
		h.patches.targetHash, h.patches.target = hash, content
	}
	return h.patches.target, nil
}
