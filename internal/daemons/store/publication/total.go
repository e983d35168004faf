package publication

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/protocol"
)

// rankStores returns the stores of a depot, starting with the one that is responsible for the sum of holders.
func (a *aggregation) rankStores(depotIndex int, holders protocol.DepotSet) []peers.Peer {
	key := protocol.PublicKey{byte(holders), byte(holders >> 8)}
	return a.config.Peers.RankStores(depotIndex, a.manifest.Round, key)
}

// assignHolderSets divides the holder sets among the live stores of this depot.
func (a *aggregation) assignHolderSets() map[peers.Peer][]protocol.DepotSet {
	setsByStore := map[peers.Peer][]protocol.DepotSet{}
	for _, holders := range slices.Sorted(maps.Keys(a.sets))[1:] { // The first is that of the total.
		store := a.rankStores(a.self.DepotIndex, holders)[0]
		setsByStore[store] = append(setsByStore[store], holders)
	}
	return setsByStore
}

// computeTotal joins the ranges of the total, of which each store of this depot computes one.
func (a *aggregation) computeTotal(ctx context.Context, _ *holderSet) (*completeSum, error) {
	stores := a.config.Peers.ListStores(a.self.DepotIndex)
	ranges, err := askStores(ctx, stores, func(ctx context.Context, index int) ([]byte, error) {
		sumRange := aggregate.SumRange{Index: index, Count: len(stores)}
		request := SumRequest{resourceTotal, []protocol.DepotSet{sumexchange.TotalHolders}, sumRange}
		return a.fetchOrComputeSum(ctx, stores[index], request)
	})
	if err != nil {
		return nil, err
	}
	total, err := aggregate.JoinSumRanges(ranges)
	if err != nil {
		return nil, err
	}
	return a.storeSum(sumexchange.TotalHolders, total)
}

// computeTotalRange adds a range of the subtotals of this depot's stores.
func (a *aggregation) computeTotalRange(ctx context.Context, sumRange aggregate.SumRange) ([]byte, error) {
	if total := a.sets[sumexchange.TotalHolders].result.Load(); total != nil {
		return total.Data.ReadRange(a.schema, sumRange)
	}
	return a.computeOnce(ctx, sumRange, func(ctx context.Context) ([]byte, error) {
		setsByStore := a.assignHolderSets()
		stores := slices.Collect(maps.Keys(setsByStore))
		subtotals, err := askStores(ctx, stores, func(ctx context.Context, index int) ([]byte, error) {
			store := stores[index]
			return a.fetchOrComputeSum(ctx, store, SumRequest{resourceSubtotal, setsByStore[store], sumRange})
		})
		if err != nil {
			return nil, err
		}
		return sumRange.Add(a.schema, tiles.NewScheduler(ctx), subtotals)
	})
}

// computeSubtotal resolves the sums that this store lacks.
func (a *aggregation) computeSubtotal(ctx context.Context, request SumRequest) ([]byte, error) {
	subtotal, err := a.computeOnce(ctx, fmt.Sprint(request.HolderSets), func(ctx context.Context) ([]byte, error) {
		parts, err := a.waitForSums(ctx, request.HolderSets)
		if err != nil {
			return nil, err
		}
		return a.addSums(ctx, parts)
	})
	if err != nil {
		return nil, err
	}
	content, err := runningsums.NewMemorySum(a.schema, subtotal)
	if err != nil {
		return nil, err
	}
	return content.ReadRange(a.schema, request.Range)
}

// sharedResult is a value of aggregation.sharedResults. lock guards data.
type sharedResult struct {
	lock *semaphore.Weighted
	data []byte
}

// computeOnce returns the first successful result of compute for key, which every sibling requests. Only the end
// of the aggregation interrupts compute.
func (a *aggregation) computeOnce(ctx context.Context, key any, compute func(context.Context) ([]byte, error)) (
	_ []byte, err error,
) {
	value, _ := a.sharedResults.LoadOrStore(key, &sharedResult{lock: semaphore.NewWeighted(1)})
	result := value.(*sharedResult)
	if err := result.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer result.lock.Release(1)
	if result.data == nil {
		if result.data, err = compute(a.ctx); err != nil {
			result.data = nil
		}
	}
	return result.data, err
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
		part.Data.AddToSum(sum)
		for _, blob := range part.fetchedBlobs {
			data, err := blob.content.ReadAll()
			if err := cmp.Or(err, sum.AddBlobs(blob.summand, data)); err != nil {
				return nil, err
			}
		}
		localUpdates = append(localUpdates, part.localUpdates...)
	}
	if len(parts) == 1 && parts[0].Data != nil {
		return parts[0].Data.ReadAll()
	}
	if err := a.blobs.ReadBlobs(ctx, a.snapshot.Config, a.manifest, localUpdates, sum.AddBlobs); err != nil {
		return nil, err
	}
	return sum.Encode()
}
