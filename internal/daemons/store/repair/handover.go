package repair

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// handoverReportDuration is the block time after a removal for which a complete handover is reported.
const handoverReportDuration protocol.Milliseconds = 30 * 24 * 60 * 60 * 1000

// GetHandover tells whether this store holds its part of the content of the former stores of its
// depot. It returns nil if the depot has none, or if the last one was removed long ago.
func (r *Repairer) GetHandover() *httpapi.Handover {
	// The database is at least as recent as the placement.
	layout := r.getPlacement()
	if layout == nil {
		return nil
	}
	stores := r.config.Mirror.GetDB().ListFormerStores()
	index := slices.IndexFunc(stores, func(former ledgerdb.FormerStore) bool { return former.DepotIndex == layout.self.depotIndex })
	if index < 0 {
		return nil
	}
	// The former store may have attested any update of the round in which it was removed.
	lastRound := stores[index].LastRound
	handover := &httpapi.Handover{Roster: layout.rosterHash}
	r.accessProgress(func(state *progress) {
		handover.IsComplete = state.Placement == layout.computeHash() && state.isCompleteThrough(lastRound)
	})
	handover.IsComplete = handover.IsComplete && r.config.ModelSyncer.GetStoredRound() >= lastRound && r.config.Mirror.GetDB().GetGap() == nil &&
		r.hasReleaseModels(lastRound)
	if handover.IsComplete && r.config.Mirror.GetSnapshot().Header.Time > stores[index].Time.Add(handoverReportDuration) {
		return nil
	}
	return handover
}

// isCompleteThrough reports whether every retained round up to lastRound was checked and lacks nothing.
func (p *progress) isCompleteThrough(lastRound uint64) bool {
	return p.QueuedBelow > lastRound &&
		!slices.ContainsFunc(p.Unchecked, func(rounds roundRange) bool { return rounds.Start <= lastRound }) &&
		!slices.ContainsFunc(p.Incomplete, func(entry incompleteRound) bool { return entry.Round <= lastRound }) &&
		len(p.Incomplete) < maxIncompleteRounds
}

// hasReleaseModels reports whether the store has the released model and the candidate, unless they
// are from after lastRound. No check of a round covers them once that round has expired.
func (r *Repairer) hasReleaseModels(lastRound uint64) bool {
	return !slices.ContainsFunc(r.config.Mirror.GetSnapshot().ListReleaseModels(), func(kept protocol.RoundModel) bool {
		return kept.Round <= lastRound && !r.config.Models.HasModel(kept.Model)
	})
}
