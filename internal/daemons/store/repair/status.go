package repair

import (
	"slices"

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
