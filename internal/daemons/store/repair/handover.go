package repair

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// handoverReportDuration is the block time after a removal for which a complete handover is reported.
const handoverReportDuration protocol.Milliseconds = 30 * 24 * 60 * 60 * 1000

// listRemovedStores returns the former stores of this depot, newest first. It omits those whose handover was
// no longer reported at the last removal. The handover of any other may have been incomplete then.
func (r *Repairer) listRemovedStores(layout *placement) []ledgerdb.FormerStore {
	stores := slices.DeleteFunc(r.config.Mirror.GetDB().ListFormerStores(), func(former ledgerdb.FormerStore) bool {
		return former.DepotIndex != layout.self.depotIndex
	})
	if index := slices.IndexFunc(stores, func(former ledgerdb.FormerStore) bool {
		return former.Time.Add(handoverReportDuration) < stores[0].Time
	}); index >= 0 {
		return stores[:index]
	}
	return stores
}

// assessHandover tells whether this store holds its part of the content of the former stores of its
// depot. It returns nil if the depot has none, or if the last one was removed long ago. openRound is
// what the open round and the models in use lack.
func (r *Repairer) assessHandover(layout *placement, openRound shortfall) *httpapi.Handover {
	// The database lacks the removals of the blocks for which the disk has no space.
	isRosterStored := r.config.Mirror.GetSnapshot().State.Roster == layout.rosterHash
	stores := r.listRemovedStores(layout)
	if len(stores) == 0 {
		return nil
	}
	// The former store may have attested any update of the round in which it was removed.
	lastRound := stores[0].LastRound
	hasSiblings := len(layout.listSiblings()) > 0
	// A full store cannot fetch the blobs that a sibling holds for it.
	ignoresMissingBlobs := hasSiblings && r.config.Blobs.CheckSpace(mirror.GetMaxBlobSize(r.config.Mirror.GetSnapshot())) != nil
	// The rounds that Incomplete has no room for may lack model files, for which the verdict of a sibling with space stands.
	ignoresOverflow := ignoresMissingBlobs && len(r.listFullSiblings(layout)) < len(layout.listSiblings())
	var isChecked, isConfirmed, hasShortfall bool
	r.accessProgress(func(state *progress) {
		isConfirmed = !hasSiblings || max(state.getSiblingProgress(layout).ConfirmedBelow, r.getFirstRetainedRound()) > lastRound
		isChecked = state.Placement == layout.computeHash() && state.isCheckedThrough(lastRound, ignoresOverflow) && isConfirmed
		hasShortfall = state.hasShortfallThrough(lastRound, ignoresMissingBlobs && isConfirmed)
	})
	if isRosterStored && !hasShortfall && r.config.Mirror.GetSnapshot().Header.Time > stores[0].Time.Add(handoverReportDuration) {
		return nil
	}
	lacksLastModel := slices.ContainsFunc(r.config.Mirror.GetSnapshot().ListTasks(), func(task *chain.Snapshot) bool {
		return !mirror.HasEnded(task) && r.config.ModelSyncer.GetStoredRound(task.State.Task) < lastRound
	})
	// The stored round stays low if the current model is lost.
	hasModels := !openRound.isUnknown && openRound.ModelFiles == 0 && (openRound.lostFiles > 0 || !lacksLastModel)
	// A store whose name the roster lacks is responsible for no blob, so its checks prove nothing.
	hasBlobs := isRosterStored && isChecked && !hasShortfall && layout.isListed() && r.config.Mirror.GetDB().GetGap() == nil
	return &httpapi.Handover{Roster: layout.rosterHash, IsComplete: hasModels && hasBlobs && !r.losses.mayBeOnFormerStore(stores, lastRound)}
}

// isCheckedThrough reports whether this process has checked every retained round up to lastRound.
func (p *progress) isCheckedThrough(lastRound uint64, ignoresOverflow bool) bool {
	return p.QueuedBelow > lastRound && p.resumedBelow == 0 && (ignoresOverflow || len(p.Incomplete) < maxIncompleteRounds) &&
		!slices.ContainsFunc(p.Unchecked, func(rounds roundRange) bool { return rounds.Start <= lastRound })
}

// hasShortfallThrough reports whether a round up to lastRound awaits a check for another reason than lost content.
func (p *progress) hasShortfallThrough(lastRound uint64, ignoresMissingBlobs bool) bool {
	return slices.ContainsFunc(p.Incomplete, func(entry incompleteRound) bool {
		ignored := shortfall{lostFiles: entry.Shortfall.lostFiles}
		if ignoresMissingBlobs {
			ignored.HeldBlobs, ignored.SubstituteBlobs = entry.Shortfall.HeldBlobs, entry.Shortfall.SubstituteBlobs
		}
		return entry.Round <= lastRound && (entry.Shortfall != ignored || ignored == shortfall{}) // An empty one awaits its check.
	})
}
