package publication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/protocol"
)

func (a *aggregation) findResponsibleStore(depotIndex int, holders protocol.DepotSet) peers.Peer {
	return a.config.Peers.RankStores(depotIndex, a.manifest.Round, protocol.PublicKey{byte(holders), byte(holders >> 8)})[0]
}

// assignHolderSets divides the holder sets among the live stores of this depot.
func (a *aggregation) assignHolderSets() map[peers.Peer][]protocol.DepotSet {
	setsByStore := map[peers.Peer][]protocol.DepotSet{}
	for _, holders := range slices.Sorted(maps.Keys(a.sets))[1:] { // The first is that of the total.
		store := a.findResponsibleStore(a.self.DepotIndex, holders)
		setsByStore[store] = append(setsByStore[store], holders)
	}
	return setsByStore
}

// computeTotal adds the subtotals of this depot's stores.
func (a *aggregation) computeTotal(ctx context.Context, _ *holderSet) (*completeSum, error) {
	var subtotals [][]*completeSum
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	for store, holderSets := range a.assignHolderSets() {
		group.Go(func() error {
			parts, err := a.fetchSubtotal(groupContext, store, holderSets)
			mutex.Lock()
			defer mutex.Unlock()
			subtotals = append(subtotals, parts)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	data, err := a.addSums(ctx, slices.Concat(subtotals...))
	if err != nil {
		return nil, err
	}
	return &completeSum{EncodedSum: newEncodedSum(data)}, nil
}

// fetchSubtotal returns the parts of the sum of holderSets, for which store is responsible. This store
// repeats the work of a sibling that fails or is late.
func (a *aggregation) fetchSubtotal(ctx context.Context, store peers.Peer, holderSets []protocol.DepotSet) (
	result []*completeSum, err error,
) {
	if a.config.Peers.IsSelf(store) {
		return a.waitForSums(ctx, holderSets)
	}
	err = hedge.Run(ctx, hedge.Plan[int]{
		Race:    flow.NewRace(a.config.Peers.GetCommittee(), flow.RaceConfig{HedgeDelay: siblingTimeout, TargetDuration: siblingTimeout}),
		Sources: []int{0, 1}, GetGroup: func(methodIndex int) int { return methodIndex },
		Try: func(ctx context.Context, methodIndex int, attempt *hedge.Attempt) (err error) {
			parts := []*completeSum{{}}
			if methodIndex == 0 {
				parts[0].Data, err = a.fetchFromSibling(ctx, store, formatSumPath(a.offers.manifestHash, "subtotals",
					holderSets...))
			} else {
				parts, err = a.waitForSums(ctx, holderSets)
			}
			return hedge.StoreResult(attempt, &result, parts, err)
		},
		OnFailure: func(int, int, error) (time.Duration, bool) { return hedge.NoRetry, false },
	})
	return result, err
}

func (a *aggregation) requestSums(holderSets []protocol.DepotSet) {
	a.applyInput(func(exchange *sumexchange.Exchange) {
		for _, holders := range holderSets {
			exchange.RequestSum(holders)
		}
	})
}

// waitForSums returns the sums of holderSets, which are in the manifest, once all are resolved.
func (a *aggregation) waitForSums(ctx context.Context, holderSets []protocol.DepotSet) (
	sums []*completeSum, err error,
) {
	a.requestSums(holderSets)
	sums = make([]*completeSum, len(holderSets))
	for index, holders := range holderSets {
		if sums[index], err = a.sets[holders].waitForSum(ctx); err != nil {
			return nil, err
		}
	}
	return sums, nil
}

// addSums returns the encoded sum of parts, in one pass over all of them.
func (a *aggregation) addSums(ctx context.Context, parts []*completeSum) ([]byte, error) {
	sum := a.newSum(ctx)
	var localUpdates []protocol.CommittedUpdate
	for _, part := range parts {
		var err error
		if part.fetchedBlobs == nil && part.localUpdates == nil {
			err = sum.MergeEncoded(part.Data)
		}
		for _, blob := range part.fetchedBlobs {
			err = cmp.Or(err, sum.AddBlobs(blob.summand, blob.data))
		}
		if err != nil {
			return nil, err
		}
		localUpdates = append(localUpdates, part.localUpdates...)
	}
	if len(parts) == 1 && parts[0].Data != nil {
		return parts[0].Data, nil
	}
	if err := a.blobs.ReadBlobs(ctx, a.snapshot.Config, a.manifest, localUpdates, sum.AddBlobs); err != nil {
		return nil, err
	}
	return sum.Encode()
}
