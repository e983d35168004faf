package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// checkRounds alternates between the newest unchecked round and a due incomplete one, so
// that neither kind starves.
func (r *Repairer) checkRounds(ctx context.Context) {
	for ctx.Err() == nil {
		requested := r.checkRequests.Watch()
		view, viewChanged := r.config.Mirror.Watch()
		var rounds []uint64
		retryDelay := maxRetryInterval
		if layout := r.getPlacement(); layout != nil {
			r.accessProgress(func(state *progress) {
				rounds, retryDelay = state.selectRounds(r.getFirstRetainedRound(), view.Snapshot.State.Round.Number, layout.computeHash(), r.config.Now())
			})
		}
		if gap := r.config.Mirror.GetDB().GetGap(); gap != nil {
			rounds, retryDelay = r.deferRoundsBelow(gap.SummariesFrom, rounds), min(retryDelay, expiryRetryInterval)
		}
		for _, round := range rounds {
			r.checkRound(ctx, round)
		}
		if len(rounds) == 0 {
			select {
			case <-requested:
			case <-viewChanged:
			case <-time.After(retryDelay):
			case <-ctx.Done():
			}
		}
	}
}

// deferRoundsBelow removes the rounds below end from rounds. They stay unchecked or incomplete.
func (r *Repairer) deferRoundsBelow(end uint64, rounds []uint64) []uint64 {
	return slices.DeleteFunc(rounds, func(round uint64) bool {
		r.accessProgress(func(state *progress) {
			if index := state.findIncomplete(round); index >= 0 && round < end {
				state.recordCheck(round, state.Incomplete[index].Shortfall, false, r.config.Now())
			}
		})
		return round < end
	})
}

// getFirstRetainedRound returns the first round that has retained blobs or a retained model.
func (r *Repairer) getFirstRetainedRound() uint64 {
	retained := r.config.Mirror.GetRetainedRounds()
	return max(min(retained.BlobsFrom, retained.ModelsFrom), 1)
}

// selectRounds brings the queues up to date with the rounds firstRound to end-1. It returns the
// rounds to check now, and the time until the next retry.
func (p *progress) selectRounds(firstRound, end uint64, placementHash protocol.Hash, now time.Time) (rounds []uint64, retryDelay time.Duration) {
	if p.Placement != placementHash {
		p.Placement = placementHash
		p.requeueAllRounds()
	}
	p.queueRounds(end)
	p.removeUnchecked(0, firstRound)
	p.Incomplete = slices.DeleteFunc(p.Incomplete, func(entry incompleteRound) bool { return entry.Round < firstRound })
	// The queues are ahead of a ledger that is being fetched again.
	for _, unchecked := range slices.Backward(p.Unchecked) {
		if unchecked.Start < end {
			rounds = append(rounds, min(unchecked.End, end)-1)
			break
		}
	}
	retryDelay = maxRetryInterval
	finished := slices.DeleteFunc(slices.Clone(p.Incomplete), func(entry incompleteRound) bool { return entry.Round >= end })
	if len(finished) > 0 {
		next := slices.MinFunc(finished, func(a, b incompleteRound) int { return cmp.Compare(a.RetryTime, b.RetryTime) })
		// A delay above the maximum means that the clock was set back.
		if delay := next.RetryTime.ToTime().Sub(now); delay > 0 && delay <= maxRetryInterval {
			retryDelay = delay
		} else {
			rounds = append(rounds, next.Round)
		}
	}
	return slices.Compact(rounds), retryDelay
}

// repairPlan lists the work that makes a round complete.
type repairPlan struct {
	heldUpdates, substituteUpdates []*protocol.CommittedUpdate
	misplacedBlobs                 []blobfiles.Key
	modelFiles                     []modelsync.ModelFile
}

func (p *repairPlan) getShortfall() shortfall {
	return shortfall{
		HeldBlobs: uint64(len(p.heldUpdates)), SubstituteBlobs: uint64(len(p.substituteUpdates)),
		MisplacedBlobs: uint64(len(p.misplacedBlobs)), ModelFiles: uint64(len(p.modelFiles)),
	}
}

func (r *Repairer) checkRound(ctx context.Context, round uint64) {
	firstRound, lastRound := round, round
	var remaining shortfall
	content, err := r.loadRound(round)
	if err == nil {
		firstRound, lastRound = content.summary.FirstRound, content.summary.Round
		remaining, err = r.repairRound(ctx, round, content)
	}
	if ctx.Err() != nil {
		return
	}
	r.logFailure(ctx, "round is incomplete", err, "round", round, "missing_blob_count", remaining.HeldBlobs+remaining.SubstituteBlobs,
		"missing_model_file_count", remaining.ModelFiles, "misplaced_blob_count", remaining.MisplacedBlobs)
	r.accessProgress(func(state *progress) {
		state.removeUnchecked(firstRound, lastRound+1)
		state.recordCheck(round, remaining, err == nil && remaining == shortfall{}, r.config.Now())
	})
}

// repairRound returns what the round still lacks after one attempt at each file.
func (r *Repairer) repairRound(ctx context.Context, round uint64, content *roundContent) (shortfall, error) {
	layout := r.getPlacement()
	if layout == nil {
		return shortfall{}, errors.New("the roster does not list the store key")
	}
	plan, err := r.planRepair(layout, content)
	if err != nil || plan.getShortfall() == (shortfall{}) {
		return shortfall{}, err
	}
	r.accessProgress(func(state *progress) { state.scheduleCheck(round).Shortfall = plan.getShortfall() })
	repairErr := r.executePlan(ctx, layout, content, plan)
	if len(plan.misplacedBlobs) > 0 {
		r.logFailure(ctx, "packs were not compacted after a handover", r.compactRound(ctx, content.manifest.Round, r.downloadLimiter), "round", round)
	}
	remaining, err := r.planRepair(layout, content)
	if err != nil {
		return plan.getShortfall(), err
	}
	return remaining.getShortfall(), repairErr
}

// planRepair compares the stored keys and file names of a round with the ledger.
func (r *Repairer) planRepair(layout *placement, content *roundContent) (*repairPlan, error) {
	plan := &repairPlan{}
	state := &r.config.Mirror.GetSnapshot().State
	for _, file := range content.listModelFiles() {
		// The publisher fetches the current model, without a rate limit.
		if r.config.Models.HasFile(file.Hash) || containsFile(&state.Round.BaseModel, file.Hash) || slices.Contains(plan.modelFiles, file) {
			continue
		}
		if status, err := r.GetModelStatus(file.Hash); err != nil {
			return nil, err
		} else if status == ModelRetained {
			plan.modelFiles = append(plan.modelFiles, file)
		}
	}
	round := content.manifest.Round
	if r.config.Mirror.GetRetainedRounds().HasExpiredBlobs(content.summary) {
		return plan, nil
	}
	localKeys, err := r.config.Blobs.ListBlobs(round)
	if err != nil {
		return nil, err
	}
	r.recordRoundSize(content, len(localKeys))
	isLocal := make(map[blobfiles.Key]bool, len(localKeys))
	for _, key := range localKeys {
		isLocal[key] = true
	}
	for _, index := range rand.Perm(len(content.manifest.Updates)) { // Unavailable blobs must not always be first.
		update := &content.manifest.Updates[index]
		switch key := blobfiles.NewUpdateKey(round, update); {
		case !layout.isResponsible(key):
			if isLocal[key] {
				plan.misplacedBlobs = append(plan.misplacedBlobs, key)
			}
		case isLocal[key]:
		case update.Holders.Contains(layout.self.depotIndex):
			plan.heldUpdates = append(plan.heldUpdates, update)
		case layout.isSubstitute(key, update.Holders):
			plan.substituteUpdates = append(plan.substituteUpdates, update)
		}
	}
	return plan, nil
}

// executePlan returns the first error. It stops after maxFailuresPerCheck failures.
func (r *Repairer) executePlan(ctx context.Context, layout *placement, content *roundContent, plan *repairPlan) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentFetches)
	var failureCount atomic.Int32
	startTask := func(task func() error) {
		if failureCount.Load() < maxFailuresPerCheck && ctx.Err() == nil {
			group.Go(func() error {
				err := task()
				if err != nil {
					failureCount.Add(1)
				}
				return err
			})
		}
	}
	for _, file := range plan.modelFiles {
		startTask(func() error { return r.fetchModelFile(ctx, file) })
	}
	blobSize := content.schema.GetBlobSize()
	for _, update := range slices.Concat(plan.heldUpdates, plan.substituteUpdates) {
		startTask(func() error {
			return r.fetchBlob(ctx, blobfiles.NewUpdateKey(content.manifest.Round, update), update.Holders, blobSize)
		})
	}
	for _, key := range plan.misplacedBlobs {
		startTask(func() error { return r.handOverBlob(ctx, layout, key) })
	}
	return group.Wait()
}

func (r *Repairer) fetchModelFile(ctx context.Context, file modelsync.ModelFile) error {
	if err := r.waitForQuota(ctx, r.downloadLimiter, file.Size); err != nil {
		return err
	}
	if err := r.config.ModelSyncer.FetchModelFile(ctx, file, protocol.AllDepots); err != nil {
		return err
	}
	r.metrics.restoredModels.Inc()
	return r.deleteModelFileIfExpired(file.Hash)
}

// fetchBlob stores the blob of a committed update from another store, unless it has expired or
// another task has restored it. A check, a report and scrubbing often find the same loss.
func (r *Repairer) fetchBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, size int) error {
	_, err, _ := r.blobFetches.Do(peers.FormatBlobPath(key), func() (any, error) { return nil, r.downloadBlob(ctx, key, holders, size) })
	return err
}

func (r *Repairer) downloadBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, size int) error {
	if r.config.Mirror.HasExpiredBlobs(key.Round) {
		return nil
	}
	if err := r.config.Blobs.CheckSpace(size); err != nil {
		return err
	}
	if err := r.waitForQuota(ctx, r.downloadLimiter, size); err != nil {
		return err
	}
	blob := make([]byte, size)
	if r.config.Blobs.ReadBlob(key, blob) == nil {
		return nil
	}
	if err := r.config.Peers.FetchBlob(ctx, key, holders, blob); err != nil {
		return err
	}
	if err := r.config.Blobs.PutBlob(key, blob); err != nil {
		return err
	}
	r.metrics.restoredBlobs.Inc()
	if key.Round < r.getBlobsDeletedBelow() { // The round expired during the download.
		return r.config.Blobs.DeleteRound(key.Round)
	}
	return nil
}
