package publication

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// The stores of a depot share its key and fail together in the fault model, so they accept each other's sums
// without signatures. Each adds one range of the parts that all of them have, and the ranges are then joined. No link
// therefore carries a whole sum for each sibling. See journal/scale-out.md.

// GetSiblingSum returns the body of the response to request.
func (p *Publisher) GetSiblingSum(ctx context.Context, manifest protocol.Hash, request SumRequest) ([]byte, error) {
	current, err := p.waitForAggregation(ctx, manifest)
	if err != nil {
		return nil, err
	}
	return current.computeSum(ctx, request)
}

func (a *aggregation) computeSum(ctx context.Context, request SumRequest) ([]byte, error) {
	for _, holders := range request.HolderSets {
		if a.sets[holders] == nil || (holders == sumexchange.TotalHolders) != (request.Resource == resourceTotal) {
			return nil, protocol.Errorf(protocol.CodeNotFound, "manifest %s has no %s of holder set %07b",
				a.offers.manifestHash, request.Resource, holders)
		}
	}
	switch request.Resource {
	case resourceRunningSum:
		stored, err := a.accumulator.WaitForSum(ctx, request.HolderSets[0], len(a.manifest.Updates))
		running := runningsums.Sum{Members: stored.Members}
		if err == nil && len(running.Members) > 0 {
			running.Encoded, err = stored.Content.ReadRange(a.schema, request.Range)
		}
		return running.Encode(), err
	case resourceDepotSum:
		combined, err := a.addRunningSums(ctx, a.sets[request.HolderSets[0]], request.Range)
		return combined.Encode(), err
	case resourceSubtotal:
		return a.computeSubtotal(ctx, request)
	case resourceTotal:
		return a.computeTotalRange(ctx, request.Range)
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "aggregation has no resource %.32q", request.Resource)
}

// fetchSum asks store, which may be this one. It fails as soon as a sibling does not answer probes. A live one gets
// the time that it needs, because repeating its work would slow all stores further.
func (a *aggregation) fetchSum(ctx context.Context, store peers.Peer, request SumRequest) ([]byte, error) {
	if a.config.Peers.IsSelf(store) {
		return a.computeSum(ctx, request)
	}
	ctx, cancel := a.config.Peers.BindToLiveness(ctx, store)
	defer cancel()
	path, maxSize := request.formatPath(a.offers.manifestHash), runningsums.GetMaxEncodedSize(a.schema)
	return a.config.Peers.Fetch(ctx, store, peers.Bulk, httpclient.Request{Path: path}, maxSize)
}

// fetchOrComputeSum is fetchSum for a result that every store can compute. A subtotal is costly, so a speculation
// leaves it to a live sibling, which may only have another manifest for now.
func (a *aggregation) fetchOrComputeSum(ctx context.Context, store peers.Peer, request SumRequest) ([]byte, error) {
	data, err := a.fetchSum(ctx, store, request)
	canWait := a.isSpeculative() && request.Resource == resourceSubtotal && a.config.Peers.IsLive(store)
	if err == nil || ctx.Err() != nil || canWait || a.config.Peers.IsSelf(store) {
		return data, err
	}
	return a.computeSum(ctx, request)
}

// askStores returns the results of ask, which runs for all stores at once, or its first error.
func askStores[T any](ctx context.Context, stores []peers.Peer, ask func(context.Context, int) (T, error),
) ([]T, error) {
	results := make([]T, len(stores))
	return results, parallel.ForEach(ctx, len(stores), len(stores), func(ctx context.Context, index int) (err error) {
		results[index], err = ask(ctx, index)
		return err
	})
}

func (a *aggregation) fetchRunningSum(ctx context.Context, store peers.Peer, request SumRequest) (
	runningsums.Sum, error,
) {
	body, err := a.fetchSum(ctx, store, request)
	if err != nil {
		return runningsums.Sum{}, err
	}
	return runningsums.DecodeSum(body)
}

// addRunningSums adds a range of the running sums of this depot's stores. It omits those that are unavailable, or
// newer than a speculative manifest.
func (a *aggregation) addRunningSums(ctx context.Context, set *holderSet, sumRange aggregate.SumRange) (
	combined runningsums.Sum, err error,
) {
	stores := a.config.Peers.ListStores(a.self.DepotIndex)
	// A store takes no siblingMemory to serve its running sum, so siblings cannot wait for each other.
	elementCount := int64(update.ComputeLayout(a.schema).GetLength() / sumRange.Count)
	size := min(fetchedBytesPerElement*elementCount*int64(len(stores)), maxSiblingBytes)
	if err := a.siblingMemory.Acquire(ctx, size); err != nil {
		return combined, err
	}
	defer a.siblingMemory.Release(size)
	request := SumRequest{resourceRunningSum, []protocol.DepotSet{set.holders}, sumRange}
	parts, err := askStores(ctx, stores, func(ctx context.Context, index int) (runningsums.Sum, error) {
		part, err := a.fetchRunningSum(ctx, stores[index], request)
		if err != nil {
			a.config.Logger.Debug("running sum of a sibling is unavailable", "store", stores[index].Name, "error", err)
		}
		return part, ctx.Err()
	})
	if err != nil {
		return combined, err
	}
	var encodedParts [][]byte
	counts := runningsums.NewUpdateCounts(set.updates)
	for _, part := range parts {
		if len(part.Members) > 0 && counts.AddMembers(part.Members) {
			combined.Members = append(combined.Members, part.Members...)
			encodedParts = append(encodedParts, part.Encoded)
		}
	}
	combined.Encoded, err = sumRange.Add(a.schema, tiles.NewScheduler(ctx), encodedParts)
	return combined, err
}

// fetchDepotSum is addRunningSums for the whole sum, with one range at each of stores. Ranges with different
// members are useless, so this store then adds all itself.
func (a *aggregation) fetchDepotSum(ctx context.Context, set *holderSet, stores []peers.Peer) (runningsums.Sum, error) {
	parts, err := askStores(ctx, stores, func(ctx context.Context, index int) (runningsums.Sum, error) {
		sumRange := aggregate.SumRange{Index: index, Count: len(stores)}
		request := SumRequest{resourceDepotSum, []protocol.DepotSet{set.holders}, sumRange}
		return a.fetchRunningSum(ctx, stores[index], request)
	})
	var ranges [][]byte
	for _, part := range parts {
		if err != nil || !slices.Equal(part.Members, parts[0].Members) {
			return a.addRunningSums(ctx, set, aggregate.WholeSum)
		}
		ranges = append(ranges, part.Encoded)
	}
	parts[0].Encoded, err = aggregate.JoinSumRanges(ranges)
	return parts[0], err
}
