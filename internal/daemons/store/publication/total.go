package publication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/protocol"
)

func (a *aggregation) findResponsibleStore(depotIndex int, holders protocol.DepotSet) peers.Peer {
	return a.config.Peers.RankStores(depotIndex, a.manifest.Round, protocol.PublicKey{byte(holders)})[0]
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
	total := a.newSharedSum()
	group, ctx := errgroup.WithContext(ctx)
	for store, holderSets := range a.assignHolderSets() {
		group.Go(func() error {
			if a.config.Peers.IsSelf(store) {
				return a.addSums(ctx, total, holderSets)
			}
			subtotal, err := a.fetchSubtotal(ctx, store, holderSets)
			if err != nil {
				return err
			}
			return total.mergeSum(subtotal)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := newCompleteSum(total.sum)
	result.decoded = total.sum
	return result, nil
}

// fetchSubtotal returns the sum of holderSets from sibling, whose work this store repeats if it fails or is late.
func (a *aggregation) fetchSubtotal(ctx context.Context, sibling peers.Peer, holderSets []protocol.DepotSet) (result *completeSum, err error) {
	err = hedge.Run(ctx, hedge.Plan[int]{
		Race:    flow.NewRace(flow.RaceConfig{HedgeDelay: siblingTimeout, TargetDuration: siblingTimeout}),
		Sources: []int{0, 1}, GetGroup: func(methodIndex int) int { return methodIndex },
		Try: func(ctx context.Context, methodIndex int, attempt *hedge.Attempt) (err error) {
			subtotal := &completeSum{}
			if methodIndex == 0 {
				subtotal.Data, err = a.fetchFromSibling(ctx, sibling, formatSumPath(a.offers.manifestHash, "subtotals", holderSets...))
			} else {
				local := a.newSharedSum()
				subtotal.decoded, err = local.sum, a.addSums(ctx, local, holderSets)
			}
			return hedge.StoreResult(attempt, &result, subtotal, err)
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

// addSums adds the sums of holderSets, which are in the manifest, to destination as they are resolved.
func (a *aggregation) addSums(ctx context.Context, destination *sharedSum, holderSets []protocol.DepotSet) error {
	a.requestSums(holderSets)
	group, ctx := errgroup.WithContext(ctx)
	for _, holders := range holderSets {
		group.Go(func() error {
			sum, err := a.sets[holders].waitForSum(ctx)
			if err != nil {
				return err
			}
			return destination.mergeSum(sum)
		})
	}
	return group.Wait()
}

// sharedSum is a sum to which several goroutines add. It is discarded after an error.
type sharedSum struct {
	mutex sync.Mutex
	sum   *aggregate.Sum
}

func (a *aggregation) newSharedSum() *sharedSum { return &sharedSum{sum: aggregate.NewSum(a.schema)} }

func (s *sharedSum) mergeSum(other *completeSum) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if other.decoded != nil {
		return s.sum.Merge(other.decoded)
	}
	return s.sum.MergeEncoded(other.Data)
}
