package ledgerdb

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// FormerStore is an address and store key that the roster has stopped listing. The server may
// still hold content that no other does.
type FormerStore struct {
	_          struct{} `cbor:",toarray"`
	DepotIndex int
	Address    string
	Key        protocol.PublicKey
	// LastRound is the last round in which the store was listed.
	LastRound uint64
	// Height and Time belong to the block that removed the store.
	Height uint64
	Time   protocol.Timestamp
}

// getID returns the fields that identify the store.
func (f *FormerStore) getID() FormerStore {
	return FormerStore{DepotIndex: f.DepotIndex, Address: f.Address, Key: f.Key}
}

func (f *FormerStore) isListed(roster *protocol.Roster) bool {
	depot := &roster[f.DepotIndex]
	return depot.StoreKey == f.Key && slices.ContainsFunc(depot.Endpoints.Stores, func(store protocol.Store) bool { return store.Address == f.Address })
}

// ListFormerStores returns the last maxFormerStoresPerDepot former stores of each depot, newest first.
func (db *DB) ListFormerStores() []FormerStore {
	current := db.index.Load()
	return slices.DeleteFunc(slices.Clone(current.formerStores), func(former FormerStore) bool { return former.isListed(current.roster) })
}

// GetRemovalHeight returns the height of the last block that removed or renamed a store of the depot, also one that is listed again, or zero.
func (db *DB) GetRemovalHeight(depotIndex int) uint64 {
	for _, former := range db.index.Load().formerStores {
		if former.DepotIndex == depotIndex {
			return former.Height
		}
	}
	return 0
}

// indexFormerStores records the stores that previous, which may be nil, lists and snapshot does not. That includes
// a renamed store, whose blobs move as well. ListFormerStores omits it, since its address is still listed.
func (b *Batch) indexFormerStores(previous *protocol.Roster, snapshot *chain.Snapshot) {
	if previous == nil || previous == snapshot.Roster {
		return
	}
	var stores []FormerStore
	lastRound := snapshot.State.Round.Number
	if snapshot.State.Round.OpenHeight == snapshot.Header.Height {
		lastRound--
	}
	for depotIndex, depot := range previous {
		for _, store := range depot.Endpoints.Stores {
			former := FormerStore{
				DepotIndex: depotIndex, Address: store.Address, Key: depot.StoreKey,
				Height: snapshot.Header.Height, LastRound: lastRound, Time: snapshot.Header.Time,
			}
			if !former.isListed(snapshot.Roster) || !slices.Contains(snapshot.Roster[depotIndex].Endpoints.Stores, store) {
				stores = append(stores, former)
			}
		}
	}
	if gap := b.index.gap; gap != nil && snapshot.Header.Height <= gap.End {
		// A sync point has dated these removals by its own block. The replay repeats any later one in the gap.
		b.index.formerStores = slices.DeleteFunc(slices.Clone(b.index.formerStores), func(known FormerStore) bool {
			return known.Height <= gap.End && slices.ContainsFunc(stores, func(former FormerStore) bool { return former.getID() == known.getID() })
		})
	}
	b.addFormerStores(stores)
}

func (b *Batch) addFormerStores(added []FormerStore) {
	if len(added) == 0 {
		return
	}
	stores := slices.Concat(b.index.formerStores, added)
	slices.SortStableFunc(stores, func(a, b FormerStore) int { return cmp.Compare(b.Height, a.Height) })
	var counts [protocol.MaxDepotCount]int
	isKept := map[FormerStore]bool{}
	b.index.formerStores = nil
	for _, former := range stores {
		id := former.getID()
		if !isKept[id] && counts[former.DepotIndex] < maxFormerStoresPerDepot {
			isKept[id], b.index.formerStores = true, append(b.index.formerStores, former)
			counts[former.DepotIndex]++
		}
	}
	b.setValue(tableFormerStores.buildKey(nil), b.index.formerStores)
}
