package repair

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Status describes what a store lacks. The counts cover the open round, the models in use, and the
// finished rounds that have been checked.
type Status struct {
	// MissingBlobCount counts the missing blobs that this depot attested, and LostBlobCount.
	MissingBlobCount uint64
	// UnderReplicatedBlobCount counts the blobs that repair has yet to fetch, also for a lost holder.
	UnderReplicatedBlobCount uint64
	// MissingModelFileCount counts a file once for each round that needs it. It excludes lost files.
	MissingModelFileCount uint64
	// LostBlobCount and LostModelFileCount count the missing content that no store of the roster has.
	LostBlobCount, LostModelFileCount uint64
	UncheckedRoundCount               uint64
	LostStoreCount                    uint64
	// ListedName is empty unless the roster lists this store under another name than its own.
	ListedName string
	// AwaitedName is empty unless IsCatchingUp lasts until the sibling with that name is reachable.
	AwaitedName string
	// IsCatchingUp is true while a round is unchecked, or content is missing that is not lost.
	IsCatchingUp bool
	// DiskDaysLeft is nil if the filesystem cannot report its usage.
	DiskDaysLeft *float64
	// Handover is nil unless the depot has removed or replaced a store, or the committee has changed.
	Handover *httpapi.Handover
}

// GetStatus compares the disk with the latest block, so a caller never sees the result for an earlier one.
func (r *Repairer) GetStatus() Status {
	status, l := Status{DiskDaysLeft: r.estimateDiskDaysLeft()}, r.refreshQueue()
	if l == nil { // The ledger obliges a key outside the roster to hold nothing.
		return status
	}
	lostModelFiles := map[protocol.Hash]bool{}
	r.accessQueue(func(q *queue) {
		for _, state := range q.states {
			status.MissingBlobCount += state.heldBlobs
			status.UnderReplicatedBlobCount += state.heldBlobs + state.substituteBlobs
			status.MissingModelFileCount += state.modelFiles
			for id := range state.losses {
				if id.isBlob() {
					status.LostBlobCount++
				} else {
					lostModelFiles[id.modelFile] = true
				}
			}
		}
		status.UncheckedRoundCount, status.ListedName = q.countUncheckedRounds(), r.listedName
		for _, store := range slices.Backward(l.siblings) {
			if q.isStarting && l.isListed && !store.isLive && status.UncheckedRoundCount > 0 {
				status.AwaitedName = store.Name
			}
		}
		for _, entry := range r.progress.Suspects {
			if entry.IsLost {
				status.LostStoreCount++
			}
		}
	})
	status.IsCatchingUp = status.MissingBlobCount+status.MissingModelFileCount+status.UncheckedRoundCount > 0
	status.MissingBlobCount += status.LostBlobCount
	status.LostModelFileCount, status.Handover = uint64(len(lostModelFiles)), r.assessHandover(l)
	return status
}

// listRemovedStores returns the former stores of this depot and of removed depots, newest first. It omits those whose
// handover was no longer reported at the last removal. The handover of any other may have been incomplete then.
func (r *Repairer) listRemovedStores(l *layout) []ledgerdb.FormerStore {
	stores := slices.DeleteFunc(r.config.Ledger.GetDB().ListFormerStores(), func(former ledgerdb.FormerStore) bool {
		return former.DepotIndex != l.self.depotIndex && l.placement.Committee.GetMembers().Contains(former.DepotIndex)
	})
	if index := slices.IndexFunc(stores, func(former ledgerdb.FormerStore) bool {
		return former.Time.Add(httpapi.HandoverReportDuration) < stores[0].Time
	}); index >= 0 {
		return stores[:index]
	}
	return stores
}

// assessHandover tells whether this store holds its part of the content up to the last removal of a store of its
// depot or change of the committee. It returns nil if there was none, or only long ago.
func (r *Repairer) assessHandover(l *layout) *httpapi.Handover {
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
		lastRound, changeTime = max(lastRound, stores[0].LastRound), max(changeTime, stores[0].Time)
	} else if lastRound == 0 {
		return nil
	}
	verdict, hasShortfall := r.assessContent(l, lastRound)
	if !hasShortfall && snapshot.Header.Time > changeTime.Add(httpapi.HandoverReportDuration) {
		return nil
	}
	// The comparison has skipped such a model. That of an overdue round derives from the blobs and the base model.
	r.openRound.mutex.Lock()
	defer r.openRound.mutex.Unlock()
	verdict.IsComplete = verdict.IsComplete && !slices.ContainsFunc(snapshot.ListTasks(), func(task *chain.Snapshot) bool {
		model := task.State.Round.BaseModel
		return !r.config.Models.HasModel(model) && r.isComputingModel(snapshot, model)
	})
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
