package server

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// A store computes a model before the units learn of it, so it encodes their patches meanwhile. The
// links would otherwise be idle for that time when the round opens. The copies from which the sampled
// units of one round start predict those of the next.

const (
	// minPreparedRequestCount excludes the bases for which half of the patches would be wasted.
	minPreparedRequestCount = 2
	// preparationLeadTime is the time before the deadline from which the patches of a speculative
	// model are encoded. Any further update makes them useless.
	preparationLeadTime = 2 * time.Second
)

// nextModel is what the round of snapshot will probably produce.
type nextModel struct {
	snapshot *chain.Snapshot
	files    *modelfiles.ModelDraft
}

// patchBase is a variant of the 8-bit copy with hash.
type patchBase struct {
	hash    protocol.Hash
	variant protocol.CopyVariant
}

// patchForecast holds what the preparation of patches needs. The zero value is ready.
type patchForecast struct {
	changed notify.Signal

	mutex sync.Mutex
	// requestCounts holds the number of sampled units that patched each base to a variant of target.
	target        protocol.Hash
	requestCounts map[patchBase]int
	// pending is nil unless a model waits for its patches.
	pending *nextModel
}

func (f *patchForecast) recordRequest(key patchKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.target != key.target.source {
		f.target, f.requestCounts = key.target.source, map[patchBase]int{}
	}
	f.requestCounts[key.base]++
}

// listLikelyPatches returns the patches to next from the base model of state, and then from the most requested bases.
func (f *patchForecast) listLikelyPatches(state *protocol.State, next *protocol.ModelHashes) (keys []patchKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	bases := slices.SortedFunc(maps.Keys(f.requestCounts), func(a, b patchBase) int { return f.requestCounts[b] - f.requestCounts[a] })
	bases = slices.DeleteFunc(bases, func(base patchBase) bool { return f.requestCounts[base] < minPreparedRequestCount })
	latest := []patchBase{{hash: state.Round.BaseModel.Quantized}}
	if next.HasDitheredCopies() {
		latest = []patchBase{{latest[0].hash, 1}, {latest[0].hash, 2}}
	}
	for _, base := range slices.Concat(latest, bases) {
		if hash := next.GetCopyHash(base.variant); hash != (protocol.Hash{}) {
			keys = append(keys, patchKey{base, usedCopy{hash: hash, source: next.Quantized, config: state.Config, variant: base.variant}})
		}
	}
	return keys
}

func (f *patchForecast) swapPending(next *nextModel) (previous *nextModel) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, f.pending = f.pending, next
	return previous
}

func (f *patchForecast) hasPending() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pending != nil
}

// waitForPending reports whether another model is announced within timeout.
func (f *patchForecast) waitForPending(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return f.changed.WaitUntil(ctx, f.hasPending) == nil
}

// AnnounceModel reports a possible result of the round of snapshot. It does not block.
func (h *ModelHandlers) AnnounceModel(snapshot *chain.Snapshot, files *modelfiles.ModelDraft) {
	h.forecast.swapPending(&nextModel{snapshot: snapshot, files: files})
	h.forecast.changed.Broadcast()
}

// Run prepares the segment chain and the patches of the latest announced model, until ctx is done.
func (h *ModelHandlers) Run(ctx context.Context) error {
	var retention sync.WaitGroup
	defer retention.Wait()
	retention.Go(func() { // A store that downloads a model has announced none.
		mirror.RestartOnChange(ctx, h.Mirror, mirror.GetRoundNumber, func(_ context.Context, opened *chain.Snapshot) {
			h.patches.retainTargets(append(listReleaseTargets(&opened.State), opened.State.Round.BaseModel.Quantized))
		})
	})
	for h.forecast.changed.WaitUntil(ctx, h.forecast.hasPending) == nil {
		next := h.forecast.swapPending(nil)
		state := &next.snapshot.State
		if next.snapshot.Manifest == nil && h.forecast.waitForPending(ctx, state.Round.Deadline.ToTime().Sub(h.Mirror.GetLedgerTime())-preparationLeadTime) {
			continue
		}
		var chainPreparation sync.WaitGroup
		chainPreparation.Go(func() {
			if file, err := next.files.OpenFile(next.files.Hashes.Model); err == nil {
				defer file.Close()
				// A request reports a failure.
				_, _ = h.getSegmentChain(context.Background(), next.files.Hashes.Model, file)
			}
		})
		keys := h.forecast.listLikelyPatches(state, &next.files.Hashes)
		h.patches.retainTargets(append(listReleaseTargets(state), next.files.Hashes.Quantized))
		h.patches.preparePatches(keys, func(key patchKey) *encodedPatch {
			if ctx.Err() != nil || h.forecast.hasPending() {
				return nil
			}
			demand := patchDemand{key: key, freeCount: math.MaxInt, rank: h.findBaseRound(state, key.base.hash)}
			return h.patches.getPatch(demand, h.Models, func() (*encodedPatch, error) {
				return h.encodePatch(key, next.files.OpenFile)
			})
		})
		chainPreparation.Wait()
	}
	return nil
}

func listReleaseTargets(state *protocol.State) (targets []protocol.Hash) {
	for _, model := range state.Release.ListModels() {
		targets = append(targets, model.Model.Quantized)
	}
	return targets
}

// preparePatches calls prepare for keys in order, until a further patch could evict an earlier one.
func (c *patchCache) preparePatches(keys []patchKey, prepare func(patchKey) *encodedPatch) {
	var workers errgroup.Group
	var isFull atomic.Bool
	workers.SetLimit(maxPatchWorkers)
	for _, key := range keys {
		workers.Go(func() error {
			if isFull.Load() {
				return nil
			}
			if added := prepare(key); added != nil && c.countFreeBytes() < int64(maxPatchWorkers*added.body.GetSize()) {
				isFull.Store(true)
			}
			return nil
		})
	}
	_ = workers.Wait() // A request encodes a patch that is missing.
}
