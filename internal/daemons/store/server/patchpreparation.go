package server

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// A store computes a model before the units learn of it, so it encodes their patches meanwhile. The
// links would otherwise be idle for that time when the round opens. A sampled unit has prefetched the
// previous copy, so there is one such patch per variant.

// preparationLeadTime is the time before the deadline from which the patches of a speculative
// model are encoded. Any further update makes them useless.
const preparationLeadTime = 2 * time.Second

// nextModel is what the round of snapshot will probably produce.
type nextModel struct {
	snapshot *chain.Snapshot
	files    *modelfiles.ModelDraft
}

// modelSlot holds the latest nextModel of a task.
type modelSlot struct {
	changed notify.Signal
	latest  atomic.Pointer[nextModel]
}

// AnnounceModel reports a possible result of the round of snapshot, the view of a task. It does not block.
func (h *ModelHandlers) AnnounceModel(snapshot *chain.Snapshot, files *modelfiles.ModelDraft) {
	slot := h.nextModels.GetValue(snapshot.State.Task)
	slot.latest.Store(&nextModel{snapshot, files})
	slot.changed.Broadcast()
}

// Run prepares the latest announced model of each task, until ctx is done.
func (h *ModelHandlers) Run(ctx context.Context) error {
	var retention sync.WaitGroup
	defer retention.Wait()
	retention.Go(func() { // A store that downloads a model has announced none.
		localledger.RestartForEachTask(ctx, h.Ledger, localledger.GetRoundNumber, func(_ context.Context, task *chain.Snapshot) {
			h.patches.retainTargets(&task.State, task.State.Round.BaseModel.Quantized)
		})
	})
	localledger.RunForEachTask(ctx, h.Ledger, func(ctx context.Context, task protocol.TaskName) {
		slot := h.nextModels.GetValue(task)
		hasModel := func() bool { return slot.latest.Load() != nil }
		for slot.changed.WaitUntil(ctx, hasModel) == nil {
			next := slot.latest.Swap(nil)
			delay := next.snapshot.State.Round.Deadline.ToTime().Sub(h.Ledger.GetLedgerTime()) - preparationLeadTime
			leadContext, cancel := context.WithTimeout(ctx, delay)
			if next.snapshot.Manifest != nil || slot.changed.WaitUntil(leadContext, hasModel) != nil && ctx.Err() == nil {
				h.prepareModel(next)
			}
			cancel()
		}
	})
	return nil
}

// prepareModel computes the segment chain and the patches of next.
func (h *ModelHandlers) prepareModel(next *nextModel) {
	state, hashes := &next.snapshot.State, &next.files.Hashes
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() {
		if file, err := next.files.OpenFile(hashes.Model); err == nil {
			defer file.Close()
			_, _ = h.getSegmentChain(context.Background(), hashes.Model, file) // A request reports a failure.
		}
	})
	h.patches.retainTargets(state, hashes.Quantized)
	for variant := range protocol.CopyVariant(1 + protocol.DitheredCopyCount) {
		if hashes.HasDitheredCopies() != (variant != protocol.PlainCopy) {
			continue
		}
		target := usedCopy{hashes.GetCopyHash(variant), hashes.Quantized, state.Config, variant, state.Task}
		key := patchKey{patchBase{state.Round.BaseModel.Quantized, variant}, target}
		demand := patchDemand{key: key, freeCount: math.MaxInt, rank: state.Round.Number, isUrgent: true}
		demand.copySize = h.Models.GetFileSize(key.base.hash)
		workers.Go(func() {
			h.patches.getPatch(demand, h.Models, func() (*encodedPatch, error) {
				return h.encodePatch(key, next.files.OpenFile)
			})
		})
	}
}
