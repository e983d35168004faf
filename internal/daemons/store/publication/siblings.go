package publication

import (
	"context"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// The stores of a depot share its key and fail together in the fault model, so they accept
// each other's sums without signatures.

// fetchRunningSums returns the running sums that live siblings send within siblingTimeout.
func (a *aggregation) fetchRunningSums(ctx context.Context, holders protocol.DepotSet) (parts []runningsums.Sum) {
	ctx, cancel := context.WithTimeout(ctx, siblingTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, store := range a.config.Peers.ListStores(a.self.DepotIndex) {
		if a.config.Peers.IsSelf(store) || !a.config.Peers.IsLive(store) {
			continue
		}
		requests.Go(func() {
			var part runningsums.Sum
			body, err := a.fetchFromSibling(ctx, store, formatSumPath(a.offers.manifestHash, "running-sums", holders))
			if err == nil {
				part, err = runningsums.DecodeSum(body)
			}
			if err != nil {
				a.config.Logger.Debug("running sum of a sibling is unavailable", "store", store.Name, "error", err)
			} else if len(part.Members) > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				parts = append(parts, part)
			}
		})
	}
	requests.Wait()
	return parts
}

func (a *aggregation) fetchFromSibling(ctx context.Context, store peers.Peer, path string) ([]byte, error) {
	return a.config.Peers.Fetch(ctx, store, peers.Bulk, transport.Request{Path: path}, runningsums.GetMaxEncodedSize(a.schema))
}

// GetRunningSum returns the body of PatternRunningSum.
func (p *Publisher) GetRunningSum(ctx context.Context, manifest protocol.Hash, holders protocol.DepotSet) ([]byte, error) {
	current, err := p.waitForAggregation(ctx, manifest)
	if err != nil {
		return nil, err
	}
	running, err := current.waitForRunningSum(ctx, holders)
	if err != nil {
		return nil, err
	}
	return running.Encode(), nil
}

// GetSubtotal returns the body of PatternSubtotal. It resolves the sums that it lacks.
func (p *Publisher) GetSubtotal(ctx context.Context, manifest protocol.Hash, holderSets []protocol.DepotSet) ([]byte, error) {
	current, err := p.waitForAggregation(ctx, manifest)
	if err != nil {
		return nil, err
	}
	for _, holders := range holderSets {
		if holders == sumexchange.TotalHolders || current.sets[holders] == nil {
			return nil, protocol.Errorf(protocol.CodeNotFound, "manifest %s has no holder set %07b", manifest, holders)
		}
	}
	parts, err := current.waitForSums(ctx, holderSets)
	if err != nil {
		return nil, err
	}
	return current.addSums(ctx, parts)
}
