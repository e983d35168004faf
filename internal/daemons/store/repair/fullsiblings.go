package repair

import (
	"cmp"
	"context"
	"crypto/subtle"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// siblingSpace tells which stores of the depot take blobs. A full one can neither receive nor repair
// those for which it is responsible, so the next in rendezvous order holds what it lacks.
type siblingSpace struct {
	// fullNames holds the siblings that state that they are full, if this store is not.
	fullNames []string
	// skippedNames holds the live ones among them, and the siblings that have stated nothing yet.
	skippedNames, downNames []string
}

func (r *Repairer) getSiblingSpace(layout *placement, blobSize int) (space siblingSpace) {
	pool := r.config.Peers
	siblings := slices.DeleteFunc(pool.ListStores(layout.self.depotIndex), pool.IsSelf)
	if len(siblings) == 0 || r.config.Blobs.CheckSpace(blobSize) != nil {
		return space
	}
	for _, sibling := range siblings {
		if pool.IsDiskFull(sibling) {
			space.fullNames = append(space.fullNames, sibling.Name)
		}
		if !pool.IsLive(sibling) {
			space.downNames = append(space.downNames, sibling.Name)
		} else if pool.IsDiskFull(sibling) || !pool.WasProbed(sibling) {
			space.skippedNames = append(space.skippedNames, sibling.Name)
		}
	}
	return space
}

// replacesFullSibling reports whether this store must hold the blob of key unless the responsible sibling does.
func (s *siblingSpace) replacesFullSibling(layout *placement, key blobfiles.Key) bool {
	if len(s.skippedNames) == 0 {
		return false
	}
	stores := layout.roster.RankStores(layout.self.depotIndex, key.Round, key.Unit)
	index := slices.IndexFunc(stores, func(store protocol.Store) bool {
		return !slices.Contains(s.skippedNames, store.Name) && !slices.Contains(s.downNames, store.Name)
	})
	return slices.Contains(s.skippedNames, stores[0].Name) && index > 0 && stores[index].Name == layout.self.name
}

// hashBlobSet does not depend on the order of blobs. It is zero for none.
func hashBlobSet(blobs []committedBlob) (sum protocol.Hash) {
	for _, blob := range blobs {
		hash := protocol.HashBytes([]byte(blob.key.FormatName()))
		subtle.XORBytes(sum[:], sum[:], hash[:])
	}
	return sum
}

// areSiblingBlobsConfirmed reports whether the last querySiblingBlobs of the round has found exactly those of plan.
func (r *Repairer) areSiblingBlobsConfirmed(plan *repairPlan) bool {
	confirmed, _ := r.siblingBlobSets.Get(plan.round)
	return len(plan.siblingBlobs) == 0 || confirmed == hashBlobSet(plan.siblingBlobs)
}

// querySiblingBlobs asks for each of plan.siblingBlobs, and returns those that the responsible store denies having.
func (r *Repairer) querySiblingBlobs(ctx context.Context, layout *placement, plan *repairPlan) (missing []committedBlob) {
	if len(plan.siblingBlobs) == 0 {
		return nil
	}
	var present []committedBlob
	var mutex sync.Mutex
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentFetches)
	for _, blob := range plan.siblingBlobs {
		requests.Go(func() error {
			name := layout.getResponsibleStore(layout.self.depotIndex, blob.key).name
			stores := slices.DeleteFunc(r.config.Peers.ListStores(layout.self.depotIndex), func(store peers.Peer) bool {
				return store.Name != name || !r.config.Peers.IsLive(store)
			})
			if len(stores) == 0 {
				return nil
			}
			answer := r.queryPresence(ctx, stores, contentID{blob: blob.key})
			mutex.Lock()
			defer mutex.Unlock()
			switch answer {
			case presenceClaimed:
				present = append(present, blob)
			case presenceDenied:
				missing = append(missing, blob)
			case presenceUnknown: // The round stays unchecked.
			}
			return nil
		})
	}
	_ = requests.Wait() // No function returns an error.
	r.siblingBlobSets.Add(plan.round, hashBlobSet(present))
	return missing
}

// confirmSiblingBlobs precedes a comparison of round, which would otherwise leave it unchecked for a moment.
func (r *Repairer) confirmSiblingBlobs(ctx context.Context, layout *placement, round uint64) {
	if len(r.getSiblingSpace(layout, 0).skippedNames) == 0 {
		return
	}
	if content, err := r.loadRound(round); err == nil { // The comparison reports a failure.
		if plan, err := r.planRepair(layout, content); err == nil {
			r.querySiblingBlobs(ctx, layout, plan)
		}
	}
}

func (p *progress) recordDownSiblings(round uint64, names []string) {
	if p.firstRoundsWithout == nil {
		p.firstRoundsWithout = map[string]uint64{}
	}
	for _, name := range names {
		p.firstRoundsWithout[name] = min(round, cmp.Or(p.firstRoundsWithout[name], round))
	}
}

// requeueForReturnedSiblings repeats the checks that ignored the blobs of a sibling which now proves to be full.
func (r *Repairer) requeueForReturnedSiblings(layout *placement) {
	space := r.getSiblingSpace(layout, 0)
	r.accessProgress(func(state *progress) {
		for name, round := range state.firstRoundsWithout {
			if slices.Contains(space.downNames, name) {
				continue
			}
			delete(state.firstRoundsWithout, name)
			if slices.Contains(space.fullNames, name) && round < state.QueuedBelow {
				state.removeUnchecked(round, state.QueuedBelow)
				state.QueuedBelow = round
				r.checkRequests.Broadcast()
			}
		}
	})
}
