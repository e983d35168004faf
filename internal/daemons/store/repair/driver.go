package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// openRound lets each update of the open round be compared with the disk once.
type openRound struct {
	// mutex also orders the calls of refreshQueue.
	mutex  sync.Mutex
	round  uint64
	layout *layout
	// missingItems holds what the last comparison, which covered updateCount updates, has left.
	missingItems  []item
	updateCount   int
	missingModels localledger.TaskMap[missingModel]
}

// inventorySource is nil for a comparison that sends no request.
type inventorySource func() siblingInventory

// refreshQueue brings the queue up to date with the last block, without a request. It compares the open round, the
// kept models and the rounds that have just ended, so a healthy store is never unready. It returns the layout, or nil.
func (r *Repairer) refreshQueue() *layout {
	r.openRound.mutex.Lock()
	defer r.openRound.mutex.Unlock()
	l, end := r.getLayout(), r.config.Ledger.GetSnapshot().State.Round.Number
	if l == nil {
		return nil
	}
	retention, first := r.config.Ledger.GetRetention(), r.getFirstRetainedRound()
	var previousEnd, round uint64
	r.updateQueue(func(q *queue) {
		previousEnd = q.end
		q.followLedger(l, retention, first, max(end, 1))
	})
	for range recentRoundCount {
		if r.accessQueue(func(q *queue) { round = q.getNewestUnchecked() }); round < previousEnd {
			break
		}
		if result, _ := r.compareClosedRound(l, round, nil); result.shortfall != (shortfall{}) {
			r.updateQueue(func(q *queue) { q.reportDamage(round) })
		}
	}
	r.reviewDeferredFiles()
	_, _ = r.compareKeptModels(l) // A job logs the errors.
	_, _ = r.compareOpenRound(l, nil)
	r.accessQueue((*queue).updateStart)
	return l
}

// reviewDeferredFiles returns a missing file to its round once the model syncer no longer fetches it.
func (r *Repairer) reviewDeferredFiles() {
	var deferredFiles map[protocol.Hash]uint64
	r.accessQueue(func(q *queue) { deferredFiles = maps.Clone(q.deferredFiles) })
	for hash, round := range deferredFiles {
		if isPresent := r.config.Models.HasFile(hash); isPresent || !r.isFetchedBySyncer(hash) {
			r.updateQueue(func(q *queue) {
				if delete(q.deferredFiles, hash); !isPresent {
					q.invalidateRound(round)
				}
			})
		}
	}
}

// compareContent plans content, and records the result. With listsRound it lists the disk, and otherwise it looks up
// each item.
func (r *Repairer) compareContent(l *layout, content *roundContent, listsRound bool, fetchInventories inventorySource,
) (*plan, error) {
	found := &inventory{local: map[contentID]bool{}}
	if listsRound { // That also syncs what an earlier process has left in the page cache.
		keys, err := r.config.Blobs.ListBlobs(content.round)
		if err != nil {
			return r.recordFailure(content.round, err)
		}
		for _, key := range keys {
			found.local[contentID{blob: key}] = !r.config.Blobs.IsCorrupt(key)
		}
	}
	for _, next := range content.items {
		if (!listsRound || !next.isBlob()) && r.hasContent(next.contentID) {
			found.local[next.contentID] = true
		}
	}
	r.accessQueue(func(q *queue) {
		if index, isFound := q.findState(content.round); isFound {
			found.losses = maps.Clone(q.states[index].losses)
		}
	})
	result := planRound(l, content, found)
	if fetchInventories != nil && slices.ContainsFunc(result.missingItems, item.isBlob) {
		found.siblings = fetchInventories()
		result = planRound(l, content, found)
	}
	content.deferredFiles = slices.DeleteFunc(content.deferredFiles, r.config.Models.HasFile)
	r.updateQueue(func(q *queue) { q.recordComparison(l, content, found, result) })
	return result, nil
}

func (r *Repairer) recordFailure(round uint64, err error) (*plan, error) {
	r.updateQueue(func(q *queue) {
		q.removeUnchecked(round, round+1)
		state := q.getState(round)
		if state.isUnknown, state.isUnchecked = true, false; errors.Is(err, ledgerdb.ErrIncomplete) {
			q.blocked[state] = true
		}
	})
	return &plan{shortfall: shortfall{isUnknown: true}}, err
}

func (r *Repairer) compareClosedRound(l *layout, round uint64, fetchInventories inventorySource) (*plan, error) {
	deletable, _ := r.getDeletableRetention()
	closed, err := r.loadClosedRound(round, deletable)
	if err != nil {
		return r.recordFailure(round, err)
	}
	content := r.listContent(closed, deletable)
	items := content.items // Unavailable files must not always be first.
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	r.recordRoundSize(l, content)
	return r.compareContent(l, content, true, fetchInventories)
}

// compareKeptModels requires r.openRound.mutex.
func (r *Repairer) compareKeptModels(l *layout) (*plan, error) {
	snapshot := r.config.Ledger.GetSnapshot()
	content, err := r.loadKeptModels(snapshot, func(model protocol.ModelHashes) bool {
		isComplete := !slices.ContainsFunc(model.ListFiles(), func(hash protocol.Hash) bool {
			return !r.config.Models.HasFile(hash)
		})
		return isComplete || r.isComputingModel(snapshot, model)
	})
	if err != nil {
		return r.recordFailure(keptModelsRound, err)
	}
	return r.compareContent(l, content, false, nil)
}

// compareOpenRound compares the new updates and the missing ones. It requires r.openRound.mutex.
func (r *Repairer) compareOpenRound(l *layout, fetchInventories inventorySource) (*plan, error) {
	view, _ := r.config.Ledger.Watch()
	open, round := &r.openRound, view.Snapshot.State.Round.Number
	if round == keptModelsRound { // The ledger has only its genesis.
		return &plan{}, nil
	}
	isFirst := open.round != round || open.layout.key != l.key || !maps.Equal(open.layout.lostStores, l.lostStores)
	if isFirst {
		open.missingItems, open.updateCount = nil, 0
	} else if fetchInventories == nil && open.updateCount == len(view.Updates) && open.layout.isCurrent == l.isCurrent {
		return &plan{}, nil // The jobs follow the missing ones.
	}
	content := &roundContent{first: round, round: round, isOpen: true, items: open.missingItems}
	for _, update := range view.Updates[open.updateCount:] {
		config := view.Snapshot.SelectTask(update.GetTask()).Config
		content.items = append(content.items, newBlobItem(update.Certificate, config))
	}
	// Only a listing omits the records of an earlier process whose fsync has failed.
	listsRound := isFirst || !l.isCurrent || slices.ContainsFunc(open.missingItems, func(missing item) bool {
		return r.hasContent(missing.contentID)
	})
	result, err := r.compareContent(l, content, listsRound, fetchInventories)
	if err != nil {
		return result, err
	}
	r.updateQueue(func(q *queue) {
		if len(result.missingItems) > len(open.missingItems) {
			q.reportDamage(round)
		}
		q.awaitsOpenRound = q.awaitsOpenRound && (!l.isListed || !l.isCurrent || result.absentBlobs > 0)
	})
	open.round, open.layout, open.missingItems, open.updateCount = round, l, result.missingItems, len(view.Updates)
	return result, nil
}

// compareRound is the comparison of a job, which may ask the siblings.
func (r *Repairer) compareRound(ctx context.Context, round uint64) (l *layout, _ *plan, _ error) {
	r.accessQueue(func(q *queue) { l = q.layout })
	fetchInventories := func() siblingInventory { return r.fetchInventories(ctx, l, round) }
	if round != keptModelsRound && round < r.config.Ledger.GetSnapshot().State.Round.Number {
		result, err := r.compareClosedRound(l, round, fetchInventories)
		return l, result, err
	}
	var siblings siblingInventory
	if round != keptModelsRound && l.awaitsOpenRound { // Readers of the status must not wait for a request.
		siblings = fetchInventories()
	}
	r.openRound.mutex.Lock()
	defer r.openRound.mutex.Unlock()
	if round == keptModelsRound {
		result, err := r.compareKeptModels(l)
		return l, result, err
	}
	result, err := r.compareOpenRound(l, func() siblingInventory { return siblings })
	return l, result, err
}

// runQueue refreshes the queue and starts its jobs.
func (r *Repairer) runQueue(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	var refreshTime time.Time
	var viewChanged <-chan struct{}
	var isMember bool
	for ctx.Err() == nil {
		if !time.Now().Before(refreshTime) {
			_, viewChanged = r.config.Ledger.Watch()
			isMember, refreshTime = r.refreshQueue() != nil, time.Now().Add(maxRefreshInterval)
		}
		changed, delay := r.changes.Watch(), time.Until(refreshTime)
		r.accessQueue(func(q *queue) {
			for isMember && ctx.Err() == nil {
				started := q.selectJob(time.Now())
				if started == nil {
					break
				}
				jobs.Go(func() { r.runJob(ctx, started) })
			}
			if len(q.states) > 0 {
				delay = min(delay, minRetryInterval)
			}
		})
		select {
		case <-viewChanged:
			viewChanged, refreshTime = nil, refreshTime.Add(minRefreshInterval-maxRefreshInterval)
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// runJob executes the plan of a round, and compares it again.
func (r *Repairer) runJob(ctx context.Context, j *job) {
	var before shortfall
	r.accessQueue(func(*queue) { before = j.state.shortfall })
	round := j.state.round
	l, result, err := r.compareRound(ctx, round)
	if len(result.deletions) > 0 {
		deletable, _ := r.getDeletableRetention()
		r.logFailure(ctx, "obsolete blobs were not deleted", r.pruneRound(round, deletable), "round", round)
	}
	if len(result.actions) > 0 {
		actionErr := r.runActions(ctx, l, j, result.actions)
		if _, _, err = r.compareRound(ctx, round); j.hasProgress && j.class != classOpen {
			// Scrubbing may take days to save the index, or to free a full disk after a handover.
			err = cmp.Or(err, r.config.Blobs.CompactRoundDespiteOverload(ctx, round, func(size int) error {
				return r.waitForQuota(ctx, r.downloadLimiter, size)
			}))
		}
		err = cmp.Or(err, actionErr)
	}
	var attemptCount int
	r.updateQueue(func(q *queue) {
		j.hasProgress = j.hasProgress || j.state.shortfall != before
		q.finishJob(j, time.Now())
		attemptCount = j.state.attemptCount
	})
	if attemptCount > 1 && attemptCount&(attemptCount-1) == 0 { // A first failure is normal while a store starts.
		r.logFailure(ctx, "round is incomplete", err, "round", round, "missing_file_count", len(result.missingItems))
	}
}

// runActions returns the first error. It starts no action after maxFailuresPerAttempt failures.
func (r *Repairer) runActions(ctx context.Context, l *layout, j *job, actions []action) (firstErr error) {
	var running sync.WaitGroup
	r.accessQueue(func(*queue) { j.isAdmitting = true })
	for _, next := range actions {
		size, isAdmitted := next.size, false
		if next.kind != actionFetch || !next.isBlob() { // It takes control connections, or several bulk ones.
			size = maxWindowBytes / minActionCount
		}
		_ = r.changes.WaitUntil(ctx, func() (hasEnded bool) { // Fails only with ctx.
			r.accessQueue(func(q *queue) {
				hasEnded = j.failureCount >= maxFailuresPerAttempt || ctx.Err() != nil
				isAdmitted = !hasEnded && q.admitAction(j, size)
			})
			return hasEnded || isAdmitted
		})
		if !isAdmitted {
			break
		}
		running.Go(func() {
			startTime := time.Now()
			hasProgress, err := r.runAction(ctx, l, j, next)
			r.updateQueue(func(q *queue) {
				j.actionCount, j.byteCount, j.hasProgress = j.actionCount-1, j.byteCount-size, j.hasProgress || hasProgress
				if firstErr = cmp.Or(firstErr, err); err == nil && next.kind == actionFetch {
					q.adjustWindow(time.Since(startTime))
				} else if err != nil && !hasProgress && protocol.GetErrorCode(err) != protocol.CodeDiskFull {
					j.failureCount++
				}
			})
		})
	}
	r.updateQueue(func(*queue) { j.isAdmitting, j.isDraining = false, true })
	running.Wait()
	return firstErr
}

// runAction reports whether the content has moved, or has been found to be lost or no longer lost.
func (r *Repairer) runAction(ctx context.Context, l *layout, j *job, next action) (hasProgress bool, err error) {
	switch next.kind {
	case actionHandOver:
		err = r.handOverBlob(ctx, l, next.item)
		return err == nil, err
	case actionFetch:
		if err = r.fetchContent(ctx, next.item, j.class == classOpen); err == nil {
			return true, nil
		}
	case actionSearch:
		err = errors.New("no store of this depot has the blob")
	}
	return r.searchContent(ctx, l, j.state, next.item, protocol.GetErrorCode(err) == protocol.CodeDiskFull), err
}

// processReports turns the reports of damaged blobs into jobs.
func (r *Repairer) processReports(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case key := <-r.damagedBlobs:
			if blob, err := r.findCommittedBlob(key); err == nil {
				r.checkReportedBlob(blob)
			}
		case <-ctx.Done():
		}
	}
}

// checkReportedBlob starts no job unless the plan of blob alone has a fetch, or a blob that this store must hold.
func (r *Repairer) checkReportedBlob(blob item) {
	l, found := r.getLayout(), &inventory{local: map[contentID]bool{}, siblings: siblingInventory{isComplete: true}}
	if l == nil || r.hasExpired(blob) {
		return
	}
	if r.config.Blobs.Has(blob.blob) && r.verifyBlob(blob, make([]byte, blob.size)) == nil {
		return
	}
	if r.config.Blobs.IsCorrupt(blob.blob) {
		found.local[blob.contentID] = false
	}
	result := planRound(l, &roundContent{items: []item{blob}}, found)
	if result.heldBlobs+result.substituteBlobs+result.surplusBlobs == 0 &&
		!slices.ContainsFunc(result.actions, func(next action) bool { return next.kind == actionFetch }) {
		return
	}
	r.openRound.mutex.Lock()
	defer r.openRound.mutex.Unlock()
	if open := &r.openRound; open.round == blob.blob.Round && !slices.Contains(open.missingItems, blob) {
		open.round = 0 // A blob is seldom lost alone.
	}
	r.updateQueue(func(q *queue) { q.reportDamage(blob.blob.Round) })
}
