package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/notify"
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
		if r.config.Mirror.GetUnstoredLedger() != nil { // The roster then changes without the view.
			retryDelay = min(retryDelay, expiryRetryInterval)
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
	firstRound, retention := uint64(math.MaxUint64), r.config.Mirror.GetRetention()
	for _, snapshot := range r.config.Mirror.GetSnapshot().ListTasks() {
		task := snapshot.State.Task
		taskRound := max(min(retention[task].BlobsFrom, retention[task].ModelsFrom), 1)
		if mirror.HasEnded(snapshot) && taskRound >= snapshot.State.Round.Number {
			continue
		}
		if task != protocol.DefaultTask && taskRound < firstRound { // Its first summary skips the rounds before it existed.
			if first, err := r.config.Mirror.GetDB().SelectTask(task).FindSummary(1); err == nil {
				taskRound = max(taskRound, first.Round)
			}
		}
		firstRound = min(firstRound, taskRound)
	}
	return firstRound
}

// updateQueues brings the queues up to date with the rounds firstRound to end-1.
func (p *progress) updateQueues(firstRound, end uint64, placementHash protocol.Hash) {
	if p.Placement != placementHash || p.resumedBelow > end { // The latter means that the ledger has lost blocks.
		p.Placement = placementHash
		p.requeueAllRounds()
	}
	p.queueRounds(end)
	p.removeUnchecked(0, firstRound)
	if p.recheckBelow <= firstRound {
		p.resumedBelow = 0
	}
	p.Incomplete = slices.DeleteFunc(p.Incomplete, func(entry incompleteRound) bool { return entry.Round < firstRound })
}

// selectRounds calls updateQueues. It returns the rounds to check now, and the time until the next retry.
func (p *progress) selectRounds(firstRound, end uint64, placementHash protocol.Hash, now time.Time) (rounds []uint64, retryDelay time.Duration) {
	p.updateQueues(firstRound, end, placementHash)
	// The queues are ahead of a ledger that is being fetched again.
	for _, unchecked := range slices.Backward(p.Unchecked) {
		if unchecked.Start < end {
			rounds = append(rounds, min(unchecked.End, end)-1)
			break
		}
	}
	if p.recheckBelow = min(p.recheckBelow, end); len(rounds) == 0 && p.recheckBelow > firstRound {
		rounds = append(rounds, p.recheckBelow-1)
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

// inspectRound compares a finished round with the disk, and records the result. It fetches nothing.
func (r *Repairer) inspectRound(layout *placement, round uint64) (*repairPlan, error) {
	firstRound, lastRound, found := round, round, shortfall{isUnknown: true}
	var plan *repairPlan
	content, err := r.config.Mirror.LoadClosedRound(round)
	if err == nil {
		firstRound, lastRound = content.First, content.Last
		if plan, err = r.planRepair(layout, content); err == nil {
			found = plan.getShortfall()
		}
	}
	r.accessProgress(func(state *progress) {
		if state.Placement != layout.computeHash() { // All rounds have been queued again since.
			return
		}
		if state.contradictsSavedResult(round, found) {
			state.siblings = &siblingProgress{TakeoverCount: state.siblings.TakeoverCount}
			state.requeueAllRounds()
		}
		state.removeUnchecked(firstRound, lastRound+1)
		if firstRound < state.recheckBelow && state.recheckBelow <= lastRound+1 {
			state.recheckBelow = firstRound
		}
		if found == (shortfall{}) {
			state.recordCheck(round, found, true, r.config.Now())
		} else {
			state.scheduleCheck(round).Shortfall = found
		}
	})
	return plan, err
}

// checkRound makes one attempt at each file that the round lacks.
func (r *Repairer) checkRound(ctx context.Context, round uint64) {
	layout := r.getPlacement()
	if layout == nil {
		return
	}
	var repairErr error
	r.coverFullSiblings(ctx, layout, round)
	plan, err := r.inspectRound(layout, round)
	if err == nil && plan.getShortfall() != (shortfall{}) {
		repairErr = r.executePlan(ctx, layout, plan)
		if len(plan.misplacedBlobs) > 0 {
			r.logFailure(ctx, "packs were not compacted after a handover", r.compactAfterHandover(ctx, plan.round), "round", round)
		}
		plan, err = r.inspectRound(layout, round)
	}
	remaining := shortfall{isUnknown: true}
	if err == nil {
		remaining = plan.getShortfall()
	}
	if remaining != (shortfall{}) {
		r.logFailure(ctx, "round is incomplete", errors.Join(err, repairErr), "round", round, "missing_blob_count", remaining.HeldBlobs+remaining.SubstituteBlobs,
			"missing_model_file_count", remaining.ModelFiles, "misplaced_blob_count", remaining.MisplacedBlobs, "lost_file_count", remaining.lostFiles)
		r.accessProgress(func(state *progress) { state.recordCheck(round, remaining, false, r.config.Now()) })
	}
}

// compactAfterHandover does not leave the work to scrubbing, which may take days while the disk is full.
func (r *Repairer) compactAfterHandover(ctx context.Context, round uint64) error {
	return r.config.Blobs.CompactRoundDespiteOverload(ctx, round, func(size int) error { return r.waitForQuota(ctx, r.downloadLimiter, size) })
}

// executePlan returns the first error. It stops after maxFailuresPerCheck failures, among which a newly
// found loss does not count. Failures for lack of space end only the tasks that need space.
func (r *Repairer) executePlan(ctx context.Context, layout *placement, plan *repairPlan) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentFetches)
	var failureCount, diskFullCount, lossCount atomic.Int32
	// id is nil for a task that fetches nothing.
	startTask := func(id *contentID, task func() error) {
		// A full disk asks no store for a file. It searches only for what it reports as lost.
		needsSpace := id != nil && !r.losses.contains(*id)
		if failureCount.Load() < maxFailuresPerCheck && (!needsSpace || diskFullCount.Load() < maxFailuresPerCheck) && ctx.Err() == nil {
			group.Go(func() error {
				err := task()
				switch {
				case err == nil:
				case needsSpace && protocol.GetErrorCode(err) == protocol.CodeDiskFull:
					diskFullCount.Add(1)
				case id != nil && r.checkForLoss(ctx, layout, *id, plan.round):
					lossCount.Add(1)
				case id != nil && protocol.GetErrorCode(err) == protocol.CodeDiskFull && !r.losses.contains(*id): // The loss was withdrawn.
				default:
					failureCount.Add(1)
				}
				return err
			})
		}
	}
	startFetches := func(files []modelsync.ModelFile, blobs []committedBlob) {
		for _, file := range files {
			startTask(&contentID{modelFile: file.Hash}, func() error { return r.fetchModelFile(ctx, file) })
		}
		for _, blob := range blobs {
			startTask(&contentID{blob: blob.key}, func() error { return r.fetchBlob(ctx, blob.key, blob.holders, blob.size) })
		}
	}
	startFetches(plan.modelFiles, slices.Concat(plan.heldBlobs, plan.substituteBlobs))
	for _, key := range plan.misplacedBlobs {
		startTask(nil, func() error { return r.handOverBlob(ctx, layout, key) })
	}
	startFetches(plan.lostModelFiles, plan.lostBlobs) // A disk may have been restored.
	for _, blob := range plan.awaitedBlobs {
		startTask(&contentID{blob: blob.key}, func() error { return r.reportToSibling(ctx, layout, blob.key) })
	}
	err := group.Wait()
	if count := lossCount.Load(); count > 0 {
		r.config.Logger.Error("content is lost: no store of the roster has it", "round", plan.round, "file_count", count)
	}
	return err
}

func (r *Repairer) fetchModelFile(ctx context.Context, file modelsync.ModelFile) error {
	if r.isFetchedBySyncer(file.Hash) {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "model file %s has not been fetched or computed yet", file.Hash)
	}
	// An earlier model must not take the space of the next one.
	nextModelSize := mirror.GetNextModelSize(r.config.Mirror.GetSnapshot())
	if err := r.config.Models.CheckSpace(uint64(file.Size) + nextModelSize); err != nil {
		return err
	}
	if err := r.waitForQuota(ctx, r.downloadLimiter, file.Size); err != nil {
		return err
	}
	hasExpired := func() bool {
		status, err := r.GetModelStatus(file.Hash)
		return err == nil && status == ModelExpired
	}
	if err := r.runUntilExpiry(ctx, hasExpired, func(ctx context.Context) error {
		return r.config.ModelSyncer.FetchModelFile(ctx, file, r.config.Peers.GetCommittee().GetMembers())
	}); err != nil {
		return err
	}
	r.metrics.restoredModels.Inc()
	r.losses.removeLoss(contentID{modelFile: file.Hash})
	return r.deleteModelFileIfExpired(file.Hash)
}

// fetchBlob stores the blob of a committed update from another store, unless it has expired or
// another task has restored it. A check, a report and scrubbing often find the same loss.
func (r *Repairer) fetchBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, size int) error {
	_, err, _ := r.blobFetches.Do(peers.FormatBlobPath(key), func() (any, error) { return nil, r.downloadBlob(ctx, key, holders, size) })
	if err == nil {
		r.losses.removeLoss(contentID{blob: key})
	}
	return err
}

// runUntilExpiry cancels download once its content has expired. The honest stores then lack it, and the silent
// stores of one depot would each hold the download for a timeout.
func (r *Repairer) runUntilExpiry(ctx context.Context, hasExpired func() bool, download func(context.Context) error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		for notify.WaitForDuration(ctx, expiryRetryInterval) == nil {
			if hasExpired() {
				cancel()
			}
		}
	})
	return download(ctx)
}

func (r *Repairer) fetchRetainedBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, buffer []byte) error {
	return r.runUntilExpiry(ctx, func() bool { return r.hasExpiredBlob(key) }, func(ctx context.Context) error {
		return r.config.Peers.FetchBlob(ctx, key, holders, buffer)
	})
}

func (r *Repairer) downloadBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, size int) error {
	if r.hasExpiredBlob(key) {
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
		return r.config.Blobs.SyncBlob(key)
	}
	if err := r.fetchRetainedBlob(ctx, key, holders, blob); err != nil {
		return err
	}
	if err := r.config.Blobs.PutBlob(key, blob); err != nil {
		return err
	}
	r.metrics.restoredBlobs.Inc()
	if r.hasExpiredBlob(key) { // The deletion may have passed the round during the download.
		return r.deleteExpiredBlobs(key.Round, r.getDeletedRetention())
	}
	return nil
}
