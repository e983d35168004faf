package repair

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/protocol"
)

// contentID identifies a blob or a model file. The other field is zero.
type contentID struct {
	blob      blobfiles.Key
	modelFile protocol.Hash
}

func (id contentID) isBlob() bool { return id.modelFile == protocol.Hash{} }

// item is a committed blob or a model file.
type item struct {
	contentID
	size int
	// task and attesters belong to a blob.
	task      protocol.TaskName
	attesters protocol.DepotSet
	// isExpired marks a blob that is not restored, but stays until n - f depots have a later model.
	isExpired    bool
	isFrozenBase bool
}

// roundContent is what the ledger records about the round numbers first to round. They differ only without blobs.
type roundContent struct {
	first, round uint64
	// isOpen is true until the next round opens. items may then be a subset.
	isOpen bool
	items  []item
	// deferredFiles belong to a current or a pending model. They are items of keptModelsRound meanwhile.
	deferredFiles []protocol.Hash
}

// inventory is what the stores of the depot have of one round.
type inventory struct {
	// local holds the durable files of this store. The value is false for a corrupt one.
	local    map[contentID]bool
	siblings siblingInventory
	// losses holds the content that no store of the roster has.
	losses lossMap
}

// siblingInventory is the union of the inventories of the siblings.
type siblingInventory struct {
	// hashes holds the hashKey of each listed blob.
	hashes map[protocol.Hash]bool
	// isComplete is true if the store has siblings, and each has answered or is covered.
	isComplete bool
}

type actionKind int

const (
	// actionFetch stores a verified copy from another store. If that fails, it continues as actionSearch.
	actionFetch actionKind = iota
	// actionHandOver deletes a local blob once the responsible sibling has verified and fsynced its own copy.
	actionHandOver
	// actionSearch asks all stores whether the content is lost. That also reports it to those that should have it.
	actionSearch
)

type action struct {
	kind actionKind
	item
}

// shortfall counts the content of a round that is not where it belongs. It excludes lost content.
type shortfall struct {
	// This store lacks heldBlobs, which its depot attested, substituteBlobs, which it did not, and modelFiles.
	heldBlobs, substituteBlobs, modelFiles uint64
	// inheritedBlobs are the substituteBlobs that a change of the committee has assigned to this store.
	inheritedBlobs uint64
	// absentBlobs were attested by this depot, and are in no inventory of it.
	absentBlobs uint64
	// absentInheritedBlobs are in no inventory of this depot, to which a change of the committee has assigned them.
	absentInheritedBlobs uint64
	// unplacedFiles are in no inventory of the depot, or belong to this store while it has space for them.
	unplacedFiles uint64
	// surplusBlobs are local and belong to a sibling.
	surplusBlobs uint64
	// isUnknown is true if the comparison has failed.
	isUnknown bool
}

// lacksOwnFiles reports whether this store lacks content that it holds while no store is lost.
func (s *shortfall) lacksOwnFiles() bool { return s.heldBlobs+s.inheritedBlobs+s.modelFiles > 0 }

// plan is the difference between the inventories and the ledger for one round.
type plan struct {
	shortfall
	// actions is in order of priority.
	actions []action
	// deletions holds the local blobs that are uncommitted, or that have expired for good.
	deletions []blobfiles.Key
	// missingItems holds all items that the shortfall or a loss is about, except surplusBlobs.
	missingItems []item
}

// planRound is the only place that decides what a store fetches, hands over or lacks. It does no I/O.
//
// An inventory can make a store wait or fetch, but never delete: deletions depends on the ledger alone, and
// actionHandOver needs the confirmation of the sibling.
func planRound(l *layout, content *roundContent, found *inventory) *plan {
	p, isKept := &plan{}, make(map[contentID]bool, len(content.items))
	var handovers, searches, lostActions []action
	for _, next := range content.items {
		isKept[next.contentID] = true
		if next.isExpired {
			continue
		}
		isIntact, isLocal := found.local[next.contentID]
		owner := l.findOwner(next)
		// The blobs of the open round also record which envelopes this store has attested.
		if isLocal && owner != nil && !content.isOpen {
			if p.surplusBlobs++; owner.isLive && !owner.isFull {
				handovers = append(handovers, action{actionHandOver, next})
			}
		}
		if isIntact || !l.isRequired(next) && (!isLocal || owner != nil) { // A corrupt substitute copy is replaced.
			continue
		}
		isAbsent := !next.isBlob() || len(found.siblings.hashes) == 0 || !found.siblings.hashes[hashKey(next.blob)]
		if owner != nil && (!isAbsent || !l.isListed || content.isOpen && !l.awaitsOpenRound) {
			continue
		}
		p.missingItems = append(p.missingItems, next)
		repair := action{actionSearch, next}
		if !next.isBlob() || l.hasSpace && (owner == nil || owner.isCovered && found.siblings.isComplete) {
			repair.kind = actionFetch
		}
		if _, isLost := found.losses[next.contentID]; isLost { // A disk may have been restored since.
			lostActions = append(lostActions, repair)
			continue
		}
		p.countMissingItem(l, next, owner == nil, isAbsent)
		if repair.kind == actionFetch {
			p.actions = append(p.actions, repair)
		} else if isAbsent && found.siblings.isComplete && len(searches) < maxSearchesPerAttempt {
			searches = append(searches, repair)
		}
	}
	p.actions = slices.Concat(p.actions, handovers, searches, lostActions)
	for id := range found.local {
		if id.isBlob() && !isKept[id] && !content.isOpen {
			p.deletions = append(p.deletions, id.blob)
		}
	}
	return p
}

func (s *shortfall) countMissingItem(l *layout, missing item, isOwn, isAbsent bool) {
	isAttested := missing.attesters.Contains(l.self.depotIndex)
	isInherited := !isAttested && missing.isBlob() && l.isHolder(missing, 0)
	switch {
	case !missing.isBlob():
		s.modelFiles++
	case isOwn && isAttested:
		s.heldBlobs++
	case isOwn && isInherited:
		s.substituteBlobs, s.inheritedBlobs = s.substituteBlobs+1, s.inheritedBlobs+1
	case isOwn:
		s.substituteBlobs++
	}
	if isAbsent && isAttested {
		s.absentBlobs++
	} else if isAbsent && isInherited {
		s.absentInheritedBlobs++
	}
	if isAbsent || l.hasSpace {
		s.unplacedFiles++
	}
}

// hashKey returns the element of an inventory that stands for key.
func hashKey(key blobfiles.Key) protocol.Hash { return protocol.HashBytes([]byte(key.FormatName())) }
