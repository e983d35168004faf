package server

import (
	"context"
	"net/http"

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
		encoded = h.patches.getPatch(key, transport.ParseAddressPrefix(request.RemoteAddr), isExempt,
			func() (*encodedPatch, error) {
				return h.encodePatch(key, h.Models.OpenFile)
			})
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

// encodePatch returns the patch of key, whose target openTarget finds. It reads both copies in ranges.
func (h *ModelHandlers) encodePatch(key patchKey, openTarget fileOpener) (*encodedPatch, error) {
	ctx := context.Background() // Other requests wait for the patch too.
	target, schema, err := h.openCopy(ctx, key.target, openTarget)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	baseFile, err := h.Models.OpenFile(key.base.hash)
	if err != nil {
		return nil, err
	}
	defer baseFile.Close()
	base, err := patch.OpenBase(schema, key.base.hash, baseFile)
	if err != nil {
		return nil, err
	}
	// The file is an 8-bit copy, and a key has no two different dithered variants.
	base, _ = base.ConvertToVariant(key.base.variant)
	base, _ = base.ConvertToVariant(key.target.variant)
	segmentChain, err := h.getSegmentChain(ctx, key.target.hash, target)
	if err != nil {
		return nil, err
	}
	records, err := base.EncodeFile(target, segmentChain)
	snapshot, size := h.Mirror.GetSnapshot(), int(target.Size())
	cacheLimit := computePatchCacheLimit(size, len(snapshot.Units.Active), snapshot.State.Round.SampledCount)
	return &encodedPatch{contentSize: size, records: records, cacheLimit: cacheLimit}, err
}
