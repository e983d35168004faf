package publication

import (
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// The stores of a depot share its key and fail together in the fault model, so they accept
// each other's sums without signatures.

// fetchRunningSums returns the running sums that live siblings send within siblingTimeout.
func (a *aggregation) fetchRunningSums(ctx context.Context, holders protocol.DepotSet) []runningsums.Sum {
	ctx, cancel := context.WithTimeout(ctx, siblingTimeout)
	defer cancel()
	siblings := slices.DeleteFunc(slices.Clone(a.config.Peers.ListStores(a.self.DepotIndex)), func(store peers.Peer) bool {
		return a.config.Peers.IsSelf(store) || !a.config.Peers.IsLive(store)
	})
	parts, err := hedge.AskAll(ctx, siblings, func(ctx context.Context, store peers.Peer) (runningsums.Sum, error) {
		body, err := a.fetchFromSibling(ctx, store, formatSumPath(a.offers.manifestHash, "running-sums", holders))
		if err != nil {
			return runningsums.Sum{}, fmt.Errorf("store %s: %w", store.Name, err)
		}
		return runningsums.DecodeSum(body)
	}).ListValues()
	if err != nil {
		a.config.Logger.Debug("running sum of a sibling is unavailable", "error", err)
	}
	return slices.DeleteFunc(parts, func(part runningsums.Sum) bool { return len(part.Members) == 0 })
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
