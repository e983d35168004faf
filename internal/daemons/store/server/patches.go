package server

import (
	"context"
	"math"
	"net/http"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// recentAgeFactor times the mean age of the units' copies covers all but 0.25% of them. Such a base is recent,
	// unless it is older than maxRecentAge rounds.
	recentAgeFactor = 6
	maxRecentAge    = 256
	// cacheMissingPatch lets a proxy absorb the whole files sent for a patch, and later get the patch.
	cacheMissingPatch = "public, max-age=60"
)

func (h *ModelHandlers) servePatchPath(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
	httpserver.ConvertPatchRequest(request)
	return h.serveToReader(writer, request, hash)
}

// selectCacheControl forbids the caching of a body that the query selects. A cache that ignores
// queries would serve it in place of the plain file.
func selectCacheControl(request *http.Request, cacheControl string) string {
	query := request.URL.Query()
	if request.PathValue("base") == "" && (query.Has(httpapi.QuerySegment) || query.Has(httpapi.QueryBase) || query.Has(httpapi.QueryNewestFirst)) {
		return httpserver.CacheNever
	}
	return cacheControl
}

// servePatch answers a request with httpapi.QueryBase. It sends the whole file unless that is a copy
// that units use now, this store has the base, and the patch is within the budget of h.patches.
func (h *ModelHandlers) servePatch(writer http.ResponseWriter, request *http.Request, index *modelIndex,
	target protocol.Hash, isSigned bool,
) error {
	base, err := protocol.ParseHash(request.URL.Query().Get(httpapi.QueryBase))
	if err != nil {
		return protocol.Errorf(protocol.CodeMalformed, "query parameter %s: %v", httpapi.QueryBase, err)
	}
	var encoded *encodedPatch
	used, isUsed := index.findCopy(target)
	if key, hasBase := h.findPatchKey(base, used); isUsed && hasBase {
		demand := index.assessDemand(key, h.findBaseRound(index, key), isSigned)
		demand.address = httpserver.ParseAddressPrefix(request.RemoteAddr)
		demand.copySize = h.Models.GetFileSize(key.base.hash)
		encoded = h.patches.getPatch(demand, h.Models, func() (*encodedPatch, error) {
			return h.encodePatch(key, h.Models.OpenFile)
		})
	}
	if encoded == nil {
		return h.serveFile(writer, request, target, cacheMissingPatch)
	}
	return h.patches.writePatch(writer, request, base, encoded)
}

// findBaseRound returns the last round in which the task of key had its base, or 0 if only other tasks did. That of a
// copy in use is the open one. So is that of a file that the ledger lacks, which no client can create.
func (h *ModelHandlers) findBaseRound(index *modelIndex, key patchKey) (baseRound uint64) {
	openRound, isKnown := index.snapshot.State.Round.Number, false
	if _, isUsed := index.findCopy(key.base.hash); isUsed {
		return openRound
	}
	for _, task := range index.snapshot.ListTaskNames() {
		if lastRound, isFound, err := h.Ledger.GetDB().SelectTask(task).GetModelRound(key.base.hash); isFound || err != nil {
			if isKnown = true; task == key.target.task {
				return min(lastRound, openRound)
			}
		}
	}
	if isKnown {
		return 0
	}
	return openRound
}

// assessDemand returns what a request for key may cost. isSigned is true for a unit of a sample.
func (i *modelIndex) assessDemand(key patchKey, baseRound uint64, isSigned bool) patchDemand {
	task := i.snapshot.SelectTask(key.target.task)
	parameters, age := &task.Config.Parameters, i.snapshot.State.Round.Number-baseRound
	_, isBaseUsed := i.findCopy(key.base.hash)
	isForTraining := i.baseCopies[key.target.hash] &&
		task.State.Round.BaseModel.HasDitheredCopies() == (key.target.variant != protocol.PlainCopy)
	// The task has a new copy once per RoundInterval.
	recentCount := recentAgeFactor * max(referenceCopyAge, len(task.Units.Active)/int(max(1, parameters.SampleSize)))
	isRecent := age/uint64(max(1, parameters.RoundInterval)) <= uint64(min(recentCount, maxRecentAge))
	demand := patchDemand{key: key, isUrgent: isBaseUsed}
	if isBaseUsed || isForTraining {
		demand.rank = baseRound
	}
	if isBaseUsed || isSigned && isForTraining && isRecent {
		demand.freeCount = math.MaxInt
	} else if isSigned { // After an outage, honest units have as many old bases as there are recent ones.
		demand.freeCount = 2 * protocol.DitheredCopyCount * recentCount
	}
	return demand
}

func (c *patchCache) writePatch(
	writer http.ResponseWriter, request *http.Request, base protocol.Hash, encoded *encodedPatch,
) error {
	body := encoded.body
	if encoded.file != nil {
		file, err := encoded.file.Open()
		if err != nil {
			c.discardPatch(encoded)
			return protocol.Errorf(protocol.CodeNotYetAvailable, "cached patch is unreadable; repeat the request")
		}
		defer file.Close()
		body.File = file
	}
	writer.Header().Set("Content-Type", contentTypeBinary)
	writer.Header().Set("Cache-Control", selectCacheControl(request, httpserver.CacheImmutable))
	defer encoded.buffer.Track(request)()
	return httpserver.ServePatch(writer, request, base, body, func() { c.discardPatch(encoded) })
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
	// A request may name a whole model as its base, which must not cost the hash of that file.
	if _, copySize, _ := aggregate.GetFileSizes(schema); h.Models.GetFileSize(key.base.hash) != int64(copySize) {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "base %s is no copy of %d bytes", key.base.hash, copySize)
	}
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
	cacheLimit := h.getIndex(h.Ledger.GetSnapshot()).patchCacheLimit
	return &encodedPatch{body: patch.JoinRecords(int(target.Size()), records), cacheLimit: cacheLimit}, err
}
