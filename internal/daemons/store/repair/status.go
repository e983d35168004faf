package repair

import "github.com/ciderlane/fedledger/internal/platform/httpapi"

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
	// Handover is nil unless the depot has removed or replaced a store.
	Handover *httpapi.Handover
}

// GetStatus compares the disk with the latest block, so a caller never sees the result for an earlier one.
func (r *Repairer) GetStatus() Status {
	status := Status{DiskDaysLeft: r.estimateDiskDaysLeft()}
	view, _ := r.config.Mirror.Watch()
	layout := r.getPlacement()
	if layout == nil { // The ledger obliges a key outside the roster to hold nothing.
		return status
	}
	openRound, end := shortfall{isUnknown: true}, view.Snapshot.State.Round.Number
	if plan, err := r.planOpenRound(layout, view); err == nil {
		openRound = plan.getShortfall()
	}
	r.inspectNewRounds(layout, end, view.Snapshot.State.SummaryCount)
	status.addShortfall(openRound)
	isCurrent := !r.config.Mirror.GetStatus().IsCatchingUp
	downName := r.findDownSibling(layout)
	r.accessProgress(func(state *progress) {
		state.updateQueues(r.getFirstRetainedRound(), end, layout.computeHash())
		for _, entry := range state.Incomplete {
			status.addShortfall(entry.Shortfall)
		}
		if len(state.Incomplete) >= maxIncompleteRounds { // Further incomplete rounds are not recorded.
			status.UncheckedRoundCount++
		}
		for _, rounds := range state.Unchecked {
			status.UncheckedRoundCount += min(rounds.End, end) - min(rounds.Start, end)
		}
		if len(layout.listSiblings()) > 0 {
			position := state.getSiblingProgress(layout)
			unconfirmedCount := position.countUnconfirmedRounds(r.getFirstRetainedRound(), view, isCurrent)
			if unconfirmedCount > 0 && !position.HasCaughtUp {
				status.AwaitedName = downName
			}
			status.UncheckedRoundCount = max(status.UncheckedRoundCount, unconfirmedCount)
		}
		for _, entry := range state.Suspects {
			if entry.IsLost {
				status.LostStoreCount++
			}
		}
	})
	if name := r.listedName.Load(); name != nil {
		status.ListedName = *name
	}
	status.IsCatchingUp = status.MissingBlobCount > 0 || status.MissingModelFileCount > 0 || status.UncheckedRoundCount > 0
	status.LostBlobCount, status.LostModelFileCount = r.losses.countLosses()
	status.MissingBlobCount += status.LostBlobCount
	status.Handover = r.assessHandover(layout, openRound)
	return status
}

func (s *Status) addShortfall(missing shortfall) {
	s.MissingBlobCount += missing.HeldBlobs
	s.UnderReplicatedBlobCount += missing.HeldBlobs + missing.SubstituteBlobs
	s.MissingModelFileCount += missing.ModelFiles
	if missing.isUnknown {
		s.UncheckedRoundCount++
	}
}

// inspectNewRounds checks the unchecked rounds below end at once if they all belong to the last few of
// summaryCount summaries. A store would otherwise be unready after each round, until checkRounds gets to it.
func (r *Repairer) inspectNewRounds(layout *placement, end, summaryCount uint64) {
	r.inspectionMutex.Lock()
	defer r.inspectionMutex.Unlock()
	for range recentRoundCount {
		round := end
		r.accessProgress(func(state *progress) {
			if state.updateQueues(r.getFirstRetainedRound(), end, layout.computeHash()); len(state.Unchecked) > 0 {
				round = state.Unchecked[0].Start
			}
		})
		if round >= end {
			return
		}
		summary, err := r.config.Mirror.GetDB().FindSummary(round)
		// An overdue default task has no summaries.
		if round+recentRoundCount < end && (err != nil || summary.Index+recentRoundCount < summaryCount) {
			return
		}
		if plan, err := r.inspectRound(layout, round); err != nil || plan.getShortfall() != (shortfall{}) {
			r.checkRequests.Broadcast()
		}
	}
}
