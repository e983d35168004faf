package server

import (
	"bytes"
	"context"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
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
	if request.PathValue("base") == "" && (query.Has(httpapi.QuerySegment) || query.Has(httpapi.QueryBase) || query.Has(httpapi.QueryNewestFirst)) {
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
	var encoded *encodedPatch
	used, isUsed := findUsedCopy(&snapshot.State, target)
	if key, hasBase := h.findPatchKey(base, used); isUsed && hasBase {
		_, isBaseUsed := findUsedCopy(&snapshot.State, key.base.hash)
		isExempt := isSampled || isBaseUsed
		encoded = h.patches.getPatch(key, transport.ParseAddressPrefix(request.RemoteAddr), isExempt, func() (*encodedPatch, error) { return h.encodePatch(key) })
		if encoded != nil && isSampled {
			h.forecast.recordRequest(key)
		}
	}
	if encoded == nil {
		return h.serveFile(writer, request, target, cacheMissingPatch)
	}
	return writePatch(writer, request, base, encoded)
}

func writePatch(writer http.ResponseWriter, request *http.Request, base protocol.Hash, encoded *encodedPatch) error {
	writer.Header().Set("Content-Type", contentTypeBinary)
	writer.Header().Set("Cache-Control", selectCacheControl(request, transport.CacheImmutable))
	defer encoded.memory.Track(request)()
	return transport.ServePatch(writer, request, base, encoded.contentSize, encoded.records)
}

// findPatchKey resolves name, the base in a request. An 8-bit copy may be patched from any variant.
func (h *ModelHandlers) findPatchKey(name protocol.Hash, target usedCopy) (key patchKey, hasBase bool) {
	if target.variant != protocol.PlainCopy {
		return patchKey{patchBase{name, target.variant}, target}, h.Models.HasFile(name)
	}
	for variant := range protocol.CopyVariant(1 + protocol.DitheredCopyCount) {
		if hash := patch.ToggleVariant(name, variant); h.Models.HasFile(hash) {
			return patchKey{patchBase{hash, variant}, target}, true
		}
	}
	return patchKey{}, false
}

func (h *ModelHandlers) encodePatch(key patchKey) (*encodedPatch, error) {
	target, err := h.loadCopy(context.Background(), key.target) // Other requests wait for the patch too.
	if err != nil {
		return nil, err
	}
	return h.encodeRecords(target.schema, key, target.content)
}

var baseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeRecords returns the patch of key. target is the verified content of key.target.
func (h *ModelHandlers) encodeRecords(schema *protocol.Schema, key patchKey, target []byte) (*encodedPatch, error) {
	baseContent := baseBuffers.Get().(*[]byte)
	defer baseBuffers.Put(baseContent)
	var err error
	if *baseContent, err = h.readCopy(*baseContent, schema, key.base.hash, key.base.variant); err != nil {
		return nil, err
	}
	base, err := patch.NewBase(schema, key.base.hash, *baseContent)
	if err != nil {
		return nil, err
	}
	base, _ = base.ConvertToVariant(key.target.variant) // A key has no two different dithered variants.
	segmentChain, err := h.getSegmentChain(context.Background(), key.target.hash, bytes.NewReader(target), len(target))
	if err != nil {
		return nil, err
	}
	records, err := base.EncodeRecords(target, segmentChain)
	snapshot := h.Mirror.GetSnapshot()
	cacheLimit := computePatchCacheLimit(len(target), len(snapshot.Units.Active), snapshot.State.Round.SampledCount)
	return &encodedPatch{contentSize: len(target), records: records, cacheLimit: cacheLimit}, err
}
