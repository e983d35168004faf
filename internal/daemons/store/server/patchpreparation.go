package server

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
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

// modelQueue holds the models that wait for their patches, oldest first. The zero value is ready.
type modelQueue struct {
	changed notify.Signal
	mutex   sync.Mutex
	pending []nextModel
}

// AnnounceModel reports a possible result of the round of snapshot, the view of a task. It does not block.
func (h *ModelHandlers) AnnounceModel(snapshot *chain.Snapshot, files *modelfiles.ModelDraft) {
	defer h.nextModels.changed.Broadcast()
	h.nextModels.mutex.Lock()
	defer h.nextModels.mutex.Unlock()
	h.nextModels.pending = append(h.nextModels.pending, nextModel{snapshot, files})
}

// Run prepares the latest announced model of each task, until ctx is done.
func (h *ModelHandlers) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { // A store that downloads a model has announced none.
		mirror.RestartOnChange(ctx, h.Mirror, mirror.GetRoundNumber, func(_ context.Context, opened *chain.Snapshot) {
			for _, task := range opened.ListTasks() {
				h.patches.retainTargets(&task.State, task.State.Round.BaseModel.Quantized)
			}
		})
	})
	var announced []nextModel
	for cancels := map[protocol.TaskName]context.CancelFunc{}; h.nextModels.changed.WaitUntil(ctx, func() bool {
		h.nextModels.mutex.Lock()
		defer h.nextModels.mutex.Unlock()
		announced, h.nextModels.pending = h.nextModels.pending, nil
		return len(announced) > 0
	}) == nil; {
		for _, next := range announced {
			if cancelPrevious := cancels[next.snapshot.State.Task]; cancelPrevious != nil {
				cancelPrevious()
			}
			modelContext, cancel := context.WithCancel(ctx)
			cancels[next.snapshot.State.Task] = cancel
			workers.Go(func() { h.prepareModel(modelContext, next) })
		}
	}
	return nil
}

// prepareModel computes the segment chain and the patches of next, until ctx ends.
func (h *ModelHandlers) prepareModel(ctx context.Context, next nextModel) {
	state, hashes := &next.snapshot.State, &next.files.Hashes
	leadDelay := state.Round.Deadline.ToTime().Sub(h.Mirror.GetLedgerTime()) - preparationLeadTime
	if next.snapshot.Manifest == nil && notify.WaitForDuration(ctx, leadDelay) != nil || ctx.Err() != nil {
		return
	}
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
		workers.Go(func() {
			h.patches.getPatch(demand, h.Models, func() (*encodedPatch, error) {
				return h.encodePatch(key, next.files.OpenFile)
			})
		})
	}
}
