package repair

import (
	"context"
	"slices"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// listRemovedStores returns the former stores of this depot and of removed depots, newest first. It omits those whose
// handover was no longer reported at the last removal. The handover of any other may have been incomplete then.
func (r *Repairer) listRemovedStores(l *layout) []ledgerdb.FormerStore {
	stores := slices.DeleteFunc(r.config.Ledger.GetDB().ListFormerStores(), func(former ledgerdb.FormerStore) bool {
		// A new depot may have the slot of a removed one.
		hasLeft := former.LastRound <= l.placement.ChangeRound && former.Key != l.roster[former.DepotIndex].StoreKey
		isMember := l.placement.Committee.GetMembers().Contains(former.DepotIndex)
		return former.DepotIndex != l.self.depotIndex && isMember && !hasLeft
	})
	if index := slices.IndexFunc(stores, func(former ledgerdb.FormerStore) bool {
		return former.Time.Add(httpapi.HandoverReportDuration) < stores[0].Time
	}); index >= 0 {
		return stores[:index]
	}
	return stores
}

// findLastChange returns the round of the last removal of a store of this depot or change of the committee, or zero.
// isRecent is true for httpapi.HandoverReportDuration.
func (r *Repairer) findLastChange(l *layout) (lastRound uint64, isRecent bool) {
	// A former store may have attested any update of the round in which it was removed.
	snapshot, stores, lastRound := r.config.Ledger.GetSnapshot(), r.listRemovedStores(l), l.placement.ChangeRound
	var changeTime protocol.Timestamp
	if lastRound > 0 {
		changeTime = snapshot.Header.Time
		if summary, err := r.config.Ledger.GetDB().FindSummary(lastRound); err == nil {
			changeTime = summary.Time
		}
	}
	if len(stores) > 0 {
		lastRound, changeTime = max(lastRound, stores[0].LastRound, 1), max(changeTime, stores[0].Time)
	}
	return lastRound, snapshot.Header.Time <= changeTime.Add(httpapi.HandoverReportDuration)
}

// assessHandover tells whether this store holds its part of the content up to the result of findLastChange. It returns
// nil if there was no change, or only long ago.
func (r *Repairer) assessHandover(l *layout) *httpapi.Handover {
	lastRound, isRecent := r.findLastChange(l)
	if lastRound == 0 {
		return nil
	}
	verdict, hasShortfall := r.assessContent(l, lastRound)
	if !hasShortfall && !isRecent {
		return nil
	}
	return verdict
}

// assessContent applies queue.isCompleteThrough to the roster of l.
func (r *Repairer) assessContent(l *layout, lastRound uint64) (_ *httpapi.Handover, hasShortfall bool) {
	verdict, formerStores := &httpapi.Handover{Roster: l.rosterHash}, hashFormerStores(r.listRemovedStores(l))
	// The database lacks the removals of the blocks for which the disk has no space, and of those in a gap.
	isStored, hasGap := r.config.Ledger.GetSnapshot().State.Roster == l.rosterHash, r.config.Ledger.GetDB().GetGap() != nil
	r.accessQueue(func(q *queue) {
		verdict.IsComplete, hasShortfall = q.isCompleteThrough(lastRound, formerStores)
		verdict.IsComplete = verdict.IsComplete && isStored && !hasGap && q.layout.key == l.key
		verdict.LostDepots = q.listReplacedDepots()
	})
	return verdict, hasShortfall || !isStored
}

// verifyHandovers reads all files once after each change, because a comparison only lists them. Later files are
// verified on arrival. It runs beside the jobs, so that readiness does not await it.
func (r *Repairer) verifyHandovers(ctx context.Context) {
	var started handoverID
	var cursor uint64
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, maxRefreshInterval) {
		var l *layout
		var verified handoverID
		var end uint64
		r.accessQueue(func(q *queue) { l, verified, end = q.layout, q.verified, q.end })
		if l == nil || l.handover == verified || r.config.Ledger.GetDB().GetGap() != nil {
			continue
		}
		lastRound, isRecent := r.findLastChange(l)
		if end <= lastRound {
			continue
		} else if started != l.handover {
			started, cursor = l.handover, end
		}
		var err error
		if isRecent { // Otherwise scrubbing has covered the files since.
			cursor, err = r.verifyRounds(ctx, cursor)
		}
		if r.logFailure(ctx, "files of a handover were not verified", err); err == nil {
			r.accessQueue(func(q *queue) { q.verified = l.handover })
		} else {
			_ = notify.WaitForDuration(ctx, r.getProbeInterval())
		}
	}
}

// verifyRounds reads the files of the rounds below end and of the kept models. It returns the end of the unread ones.
func (r *Repairer) verifyRounds(ctx context.Context, end uint64) (uint64, error) {
	limiter, verifiedFiles := rate.NewLimiter(rate.Inf, burstSize), map[contentID]bool{}
	verifyContent := func(content *roundContent) error {
		err := r.scrubItems(ctx, limiter, content.items, verifiedFiles)
		if slices.ContainsFunc(content.items, func(next item) bool {
			return r.config.Blobs.IsCorrupt(next.blob) || !next.isBlob() && !r.hasContent(next.contentID)
		}) {
			r.updateQueue(func(q *queue) { q.invalidateRound(content.round) })
		}
		return err
	}
	kept, err := r.loadKeptModels(r.config.Ledger.GetSnapshot(), func(protocol.ModelHashes) bool { return false })
	if err == nil {
		err = verifyContent(kept)
	}
	for first := r.getFirstRetainedRound(); err == nil && end > first; {
		deletable, _ := r.getDeletableRetention()
		closed, err := r.loadClosedRound(end-1, deletable)
		if err == nil {
			err = verifyContent(r.listContent(closed, deletable))
		}
		if err != nil {
			return end, err
		}
		end = closed.First
	}
	return end, err
}
