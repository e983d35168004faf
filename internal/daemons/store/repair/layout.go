package repair

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// storeID identifies a store across changes of its address and key.
type storeID struct {
	depotIndex int
	name       string
}

// sibling is another store of this depot.
type sibling struct {
	peers.Peer
	isLive, isFull bool
	// isCovered is true if this store fetches what the sibling lacks. One that is also down counts as empty.
	isCovered bool
}

// handoverID identifies the last changes that have assigned earlier content to the stores of a depot.
type handoverID struct {
	_ struct{} `cbor:",toarray"`
	// RemovalHeight is that of the last stored block that removed or renamed a store of the depot.
	RemovalHeight uint64
	// ChangeRound is the last round of the previous committee.
	ChangeRound uint64
}

// layout decides which store holds a file. Unlike an upload, it ignores a short outage. It is immutable.
type layout struct {
	roster     *protocol.Roster
	rosterHash protocol.Hash
	placement  protocol.Placement
	self       storeID
	// isListed is true if the roster has the name of this store. Otherwise it owns no blob.
	isListed   bool
	siblings   []sibling
	lostStores map[storeID]bool
	handover   handoverID
	// hasSpace is true if the disk takes further blobs.
	hasSpace bool
	// isCurrent is true if the local ledger had caught up before it gave the roster.
	isCurrent bool
	// awaitsOpenRound is true until this process has found all blobs of an open round in the depot.
	awaitsOpenRound bool
	liveStoreCount  int
	// storeNames holds the sorted names of the stores of the depot, which decide the owner of each blob.
	storeNames []string
	// key changes with anything that voids a comparison. The lost stores do not, since they only add substitute copies
	// and a hostile depot controls them.
	key protocol.Hash
}

// getLayout returns nil while the roster lacks this store's key.
func (r *Repairer) getLayout() *layout {
	isCurrent := !r.config.Ledger.GetStatus().IsCatchingUp
	snapshot := r.config.Ledger.GetLatestSnapshot() // A store without space for the ledger must still hand blobs over.
	self, isMember := r.config.Peers.GetSelf()
	if !isMember || snapshot.Roster[self.DepotIndex].StoreKey != self.Key {
		return nil
	}
	l := &layout{
		roster: snapshot.Roster, rosterHash: snapshot.State.Roster, placement: snapshot.GetPlacement(),
		self: storeID{self.DepotIndex, self.Name}, lostStores: map[storeID]bool{}, isCurrent: isCurrent,
		hasSpace: r.config.Blobs.CheckSpace(localledger.GetMaxBlobSize(snapshot)) == nil,
	}
	l.handover.RemovalHeight = r.config.Ledger.GetDB().GetRemovalHeight(self.DepotIndex)
	l.handover.ChangeRound = l.placement.ChangeRound
	r.mutex.Lock()
	suspects := l.transferSuspects(r.progress.Suspects) // The roster may be newer than the last probe.
	coversOutages := isCurrent && r.queue.coversOutages()
	l.awaitsOpenRound = r.queue.awaitsOpenRound
	r.mutex.Unlock()
	if coversOutages {
		usage, _ := r.config.FS.GetDiskUsage(r.config.BlobDirectory) // Both numbers are zero after a failure.
		coversOutages = usage.AvailBytes >= usage.TotalBytes/coverReserveRatio
	}
	for _, store := range l.listOtherStores() {
		isLive := r.config.Peers.IsLive(store)
		if isLive {
			l.liveStoreCount++
		}
		if store.DepotIndex == self.DepotIndex {
			l.addSibling(store, isLive, r.config.Peers.IsDiskFull(store), coversOutages)
		}
	}
	l.applyOutages(suspects)
	return l
}

func (l *layout) addSibling(store peers.Peer, isLive, isFull, coversOutages bool) {
	l.siblings = append(l.siblings, sibling{store, isLive, isLive && isFull, isLive && isFull || !isLive && coversOutages})
}

// applyOutages derives isListed, lostStores, storeNames and key.
func (l *layout) applyOutages(suspects []suspect) {
	depot, lostDepots := &l.roster[l.self.depotIndex], protocol.DepotSet(0).Add(l.self.depotIndex)
	for _, entry := range suspects {
		if entry.IsLost && entry.DepotIndex != l.self.depotIndex {
			l.lostStores[storeID{entry.DepotIndex, entry.StoreName}] = true
			lostDepots = lostDepots.Add(entry.DepotIndex)
		}
	}
	if lostDepots == l.placement.Committee.GetMembers() { // This store is the one that was cut off.
		clear(l.lostStores)
	}
	var names []string
	for _, store := range depot.Endpoints.Stores {
		names = append(names, store.Name)
	}
	slices.Sort(names)
	l.isListed, l.storeNames = slices.Contains(names, l.self.name), names
	l.key = protocol.HashValue([]any{depot.StoreKey, depot.Endpoints.Stores, l.handover})
}

// ownsFurtherBlobs reports whether this store may own a blob that it did not own under previous. An added store only
// takes blobs from the others.
func (l *layout) ownsFurtherBlobs(previous *layout) bool {
	return l.self != previous.self || l.isListed != previous.isListed ||
		slices.ContainsFunc(previous.storeNames, func(name string) bool { return !slices.Contains(l.storeNames, name) })
}

// listOtherStores returns all stores of the roster except this one.
func (l *layout) listOtherStores() []peers.Peer {
	return slices.DeleteFunc(peers.ConvertRoster(l.roster), func(store peers.Peer) bool {
		return storeID{store.DepotIndex, store.Name} == l.self
	})
}

func (l *layout) getResponsibleStore(depotIndex int, key blobfiles.Key) storeID {
	return storeID{depotIndex, l.roster.RankStores(depotIndex, key.Round, key.Unit)[0].Name}
}

// findOwner returns the sibling that holds content for the depot, or nil if this store does.
func (l *layout) findOwner(content item) *sibling {
	if !content.isBlob() {
		return nil
	}
	name := l.getResponsibleStore(l.self.depotIndex, content.blob).name
	if index := slices.IndexFunc(l.siblings, func(store sibling) bool { return store.Name == name }); index >= 0 {
		return &l.siblings[index]
	}
	return nil
}

// confirmsHandover reports whether a sibling that acts under rosterHash may leave blob to this store.
func (l *layout) confirmsHandover(rosterHash protocol.Hash, blob item) bool {
	return l != nil && l.rosterHash == rosterHash && l.findOwner(blob) == nil
}

// isRequired reports whether this depot must hold content. A depot counts as lost for the blobs of its lost stores.
func (l *layout) isRequired(content item) bool {
	if !content.isBlob() || content.attesters.Contains(l.self.depotIndex) {
		return true
	}
	var lostDepots protocol.DepotSet
	for store := range l.lostStores {
		if l.getResponsibleStore(store.depotIndex, content.blob) == store {
			lostDepots = lostDepots.Add(store.depotIndex)
		}
	}
	return l.isHolder(content, lostDepots)
}

// isHolder reports whether the placement assigns blob to this depot while lostDepots are lost.
func (l *layout) isHolder(blob item, lostDepots protocol.DepotSet) bool {
	holders := l.placement.SelectHolders(blob.blob.Round, blob.blob.Unit, blob.attesters, lostDepots)
	return holders.Contains(l.self.depotIndex)
}

// listLostDepots returns the depots of which all stores are lost.
func (l *layout) listLostDepots() protocol.DepotSet {
	depots := l.placement.Committee.GetMembers().Remove(l.self.depotIndex)
	for _, store := range l.listOtherStores() {
		if !l.lostStores[storeID{store.DepotIndex, store.Name}] {
			depots = depots.Remove(store.DepotIndex)
		}
	}
	return depots
}

// mayEnableRepairs reports whether a repair that has failed under previous may succeed under l.
func (l *layout) mayEnableRepairs(previous *layout) bool {
	return l.hasSpace && !previous.hasSpace || l.isCurrent && !previous.isCurrent ||
		l.liveStoreCount > previous.liveStoreCount || !slices.Equal(l.siblings, previous.siblings)
}
