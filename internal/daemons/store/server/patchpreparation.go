package server

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// A store computes a model before the units learn of it, so it encodes their patches meanwhile. The
// links would otherwise be idle for that time when the round opens. The copies from which the sampled
// units of one round start predict those of the next.

const (
	// maxPreparationWorkers leaves cores for the publication of the model.
	maxPreparationWorkers = maxPatchWorkers / 2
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
		usedTargets := []protocol.Hash{next.files.Hashes.Quantized}
		for _, model := range state.Release.ListModels() {
			usedTargets = append(usedTargets, model.Model.Quantized)
		}
		h.patches.retainTargets(usedTargets)
		h.patches.preparePatches(keys, func() bool { return ctx.Err() != nil || h.forecast.hasPending() }, func(key patchKey) (*encodedPatch, error) {
			return h.encodePatch(key, next.files.OpenFile)
		})
		chainPreparation.Wait()
	}
	return nil
}

// retainTargets removes the patches to the variants of all other 8-bit copies.
func (c *patchCache) retainTargets(targets []protocol.Hash) {
	c.initialization.Do(c.initialize)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.patches.Keys() {
		if !slices.Contains(targets, key.target.source) {
			c.patches.Remove(key)
		}
	}
}

// preparePatches encodes keys in order, until isObsolete or until a further patch could evict an earlier one.
func (c *patchCache) preparePatches(keys []patchKey, isObsolete func() bool, encode func(patchKey) (*encodedPatch, error)) {
	c.initialization.Do(c.initialize)
	var workers errgroup.Group
	workers.SetLimit(maxPreparationWorkers)
	for _, key := range keys {
		workers.Go(func() error {
			if !isObsolete() && c.hasCapacity(maxPreparationWorkers) {
				c.getPatch(key, netip.Prefix{}, true, func() (*encodedPatch, error) { return encode(key) })
			}
			return nil
		})
	}
	_ = workers.Wait() // A request encodes a patch that is missing.
}

// hasCapacity reports whether patchCount more patches of the size of a copy fit.
func (c *patchCache) hasCapacity(patchCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, oldest, isFound := c.patches.GetOldest()
	return !isFound || c.cachedBytes+patchCount*oldest.contentSize <= oldest.cacheLimit
}
