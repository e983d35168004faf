package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// PatternHandover is a peer path within a depot. It succeeds, with an empty body, if the store
// has the roster with that hash, is responsible for the blob under it, and has just verified
// its replica.
const PatternHandover = handoverPrefix + "{roster}/{round}/{name}"

const handoverPrefix = httpapi.PathPeerPrefix + "handovers/"

// storeID identifies a store across changes of its address and key.
type storeID struct {
	depotIndex int
	name       string
}

// placement decides which store keeps a blob. Unlike an upload, it ignores a short outage.
type placement struct {
	roster     *protocol.Roster
	rosterHash protocol.Hash
	self       storeID
	lostStores map[storeID]bool
	// removalHeight is that of the last stored block that removed a store of this depot.
	removalHeight uint64
}

// getPlacement returns nil while the roster lacks this store's key.
func (r *Repairer) getPlacement() *placement {
	snapshot := r.config.Mirror.GetLatestSnapshot() // A store without space for the ledger must still hand blobs over.
	self, isMember := r.config.Peers.GetSelf()
	if !isMember {
		return nil
	}
	p := &placement{
		roster: snapshot.Roster, rosterHash: snapshot.State.Roster,
		self: storeID{self.DepotIndex, self.Name}, lostStores: map[storeID]bool{}, removalHeight: r.config.Mirror.GetDB().GetRemovalHeight(self.DepotIndex),
	}
	lostDepots := protocol.DepotSet(0).Add(self.DepotIndex)
	r.accessProgress(func(state *progress) {
		for _, entry := range p.transferSuspects(state.Suspects) { // The roster may be newer than the last probe.
			if entry.IsLost {
				p.lostStores[storeID{entry.DepotIndex, entry.StoreName}], lostDepots = true, lostDepots.Add(entry.DepotIndex)
			}
		}
	})
	if lostDepots == p.roster.GetCommittee().GetMembers() { // This store is the one that was cut off.
		clear(p.lostStores)
	}
	return p
}

// computeHash covers what decides between this store and its siblings.
func (p *placement) computeHash() protocol.Hash {
	var names []string
	for _, store := range p.roster[p.self.depotIndex].Endpoints.Stores {
		names = append(names, store.Name)
	}
	slices.Sort(names)
	return protocol.HashValue([]any{p.self.depotIndex, p.self.name, names})
}

// isListed reports whether the roster has the name of this store.
func (p *placement) isListed() bool {
	return slices.ContainsFunc(p.roster[p.self.depotIndex].Endpoints.Stores, func(store protocol.Store) bool { return store.Name == p.self.name })
}

// listOtherStores returns all stores of the roster except this one.
func (p *placement) listOtherStores() []peers.Peer {
	return slices.DeleteFunc(peers.ConvertRoster(p.roster), func(store peers.Peer) bool { return storeID{store.DepotIndex, store.Name} == p.self })
}

// listSiblings returns the other stores of the depot. It returns none unless the roster lists this store.
func (p *placement) listSiblings() []peers.Peer {
	if !p.isListed() {
		return nil
	}
	depot := &p.roster[p.self.depotIndex]
	return slices.DeleteFunc(peers.ConvertStores(p.self.depotIndex, depot, depot.Endpoints.Stores), func(store peers.Peer) bool { return store.Name == p.self.name })
}

func (p *placement) getResponsibleStore(depotIndex int, key blobfiles.Key) storeID {
	return storeID{depotIndex, p.roster.RankStores(depotIndex, key.Round, key.Unit)[0].Name}
}

func (p *placement) isResponsible(key blobfiles.Key) bool {
	return p.getResponsibleStore(p.self.depotIndex, key) == p.self
}

// isSubstitute reports whether this depot, which is not among holders, replaces a lost one.
// The other depots step in by rendezvous order, one for each lost holder.
func (p *placement) isSubstitute(key blobfiles.Key, holders protocol.DepotSet) bool {
	if len(p.lostStores) == 0 {
		return false
	}
	computeScore := func(depotIndex int) protocol.Hash { return protocol.HashValue([]any{key.Round, key.Unit, depotIndex}) }
	missingHolderCount := 0
	for depotIndex := range p.roster.GetCommittee().All() {
		switch isLost := p.lostStores[p.getResponsibleStore(depotIndex, key)]; {
		case holders.Contains(depotIndex):
			if isLost {
				missingHolderCount++
			}
		case !isLost && computeScore(depotIndex).Compare(computeScore(p.self.depotIndex)) < 0:
			missingHolderCount--
		}
	}
	return missingHolderCount > 0
}

// handOverBlob deletes the local blob of key once the responsible sibling has confirmed its
// own replica. Both act under one roster, so they never delete for each other.
func (r *Repairer) handOverBlob(ctx context.Context, layout *placement, key blobfiles.Key) error {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	name := layout.getResponsibleStore(layout.self.depotIndex, key).name
	stores := r.config.Peers.ListStores(layout.self.depotIndex)
	index := slices.IndexFunc(stores, func(store peers.Peer) bool { return store.Name == name })
	if index < 0 || !r.config.Peers.IsLive(stores[index]) {
		return fmt.Errorf("sibling store %q is unreachable", name)
	}
	path := fmt.Sprintf("%s%s/%d/%s", handoverPrefix, layout.rosterHash, key.Round, key.FormatName())
	if _, err := r.config.Peers.Fetch(ctx, stores[index], peers.Control, transport.Request{Path: path}, 0); err != nil {
		return err
	}
	r.handoverMutex.Lock()
	defer r.handoverMutex.Unlock()
	if r.config.Mirror.GetLatestSnapshot().State.Roster != layout.rosterHash {
		return fmt.Errorf("roster %s was replaced during a handover", layout.rosterHash)
	}
	r.metrics.handedOverBlobs.Inc()
	return r.config.Blobs.DeleteBlob(key)
}

// ConfirmHandover answers PatternHandover. It fetches the blob first if it lacks it.
func (r *Repairer) ConfirmHandover(ctx context.Context, rosterHash protocol.Hash, key blobfiles.Key) error {
	if err := r.restoreBlob(ctx, key, true); err != nil {
		return err
	}
	if err := r.config.Blobs.SyncBlob(key); err != nil { // The caller deletes its copy.
		return err
	}
	r.handoverMutex.Lock()
	defer r.handoverMutex.Unlock()
	if layout := r.getPlacement(); layout == nil || layout.rosterHash != rosterHash || !layout.isResponsible(key) || !r.config.Blobs.Has(key) {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store is not responsible for the blob of unit %s in round %d under roster %s",
			key.Unit, key.Round, rosterHash)
	}
	return nil
}
