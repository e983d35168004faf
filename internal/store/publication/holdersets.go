package publication

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// holderSet holds the included updates with one set of holders, and their complete sum.
type holderSet struct {
	holders protocol.DepotSet
	updates []protocol.CommittedUpdate
	// requested has capacity 1 and receives a value when this store needs the sum.
	requested chan struct{}
	// resolved is closed after result has been set.
	resolved chan struct{}
	result   *completeSum
}

// completeSum is the read-only sum of all updates of one or more holder sets, in at least one
// of two forms. The result of a holderSet always has the encoded form and its hash.
type completeSum struct {
	encoded []byte
	hash    protocol.Hash
	decoded *aggregate.Sum
}

func newCompleteSum(sum *aggregate.Sum) *completeSum {
	encoded := sum.Encode()
	return &completeSum{encoded: encoded, hash: protocol.HashBytes(encoded)}
}

// requestSums starts to resolve holderSets, each of which is resolved only once.
func (a *aggregation) requestSums(holderSets []protocol.DepotSet) error {
	for _, holders := range holderSets {
		set := a.sets[holders]
		if set == nil {
			return protocol.Errorf(protocol.CodeNotFound, "manifest %s has no holder set %07b", a.manifestHash, holders)
		}
		select {
		case set.requested <- struct{}{}:
		default:
		}
	}
	return nil
}

// computeSubtotal returns the sum of holderSets.
func (a *aggregation) computeSubtotal(ctx context.Context, holderSets []protocol.DepotSet) (*aggregate.Sum, error) {
	if err := a.requestSums(holderSets); err != nil {
		return nil, err
	}
	subtotal := a.newSharedSum()
	group, ctx := errgroup.WithContext(ctx)
	for _, holders := range holderSets {
		set := a.sets[holders]
		group.Go(func() error {
			select {
			case <-set.resolved:
			case <-a.finished:
				return errAggregationFinished
			case <-ctx.Done():
				return ctx.Err()
			}
			return subtotal.mergeSum(set.result)
		})
	}
	return subtotal.sum, group.Wait()
}

func (a *aggregation) resolveOnRequest(ctx context.Context, set *holderSet) {
	if set.result != nil { // It was reused.
		a.attestSum(set.holders, set.result)
		return
	}
	if notify.WaitForChannel(ctx, set.requested) != nil {
		return
	}
	if a.retryUntilSuccess(ctx, "resolve sum", func() (err error) {
		set.result, err = a.resolveSum(ctx, set)
		return err
	}) == nil {
		close(set.resolved)
		a.attestSum(set.holders, set.result)
	}
}

// resolveSum obtains the sum of set by the cheapest method, and runs the other one beside
// it when that is late.
func (a *aggregation) resolveSum(ctx context.Context, set *holderSet) (*completeSum, error) {
	if !set.holders.Contains(a.self.DepotIndex) && len(set.updates) > 1 {
		quorumContext, cancel := context.WithTimeout(ctx, a.getSignatureTimeout(set.holders))
		signed, err := waitForQuorum(quorumContext, a.tally, a.tally.sums[set.holders])
		cancel()
		if err == nil && int64(signed.statement.Size) < int64(len(set.updates))*int64(a.schema.GetBlobSize()) {
			if result, err := a.downloadSum(ctx, set.holders); err == nil {
				return result, nil
			}
		}
	}
	return runHedged(ctx, time.After(0),
		func(ctx context.Context) (*completeSum, error) { return a.assembleSumWhenAvailable(ctx, set) },
		func(ctx context.Context) (*completeSum, error) { return a.downloadSumIfLagging(ctx, set.holders) })
}

// getSignatureTimeout returns the wait for three matching signatures before blobs are fetched.
func (a *aggregation) getSignatureTimeout(holders protocol.DepotSet) time.Duration {
	if holders.Len() < protocol.Quorum || (holders&a.config.Peers.GetLiveDepots()).Len() < protocol.WeakQuorum {
		return uncertainSignatureTimeout
	}
	return signatureTimeout
}

func (a *aggregation) downloadSum(ctx context.Context, holders protocol.DepotSet) (*completeSum, error) {
	signed, sourceIndex, err := a.tally.acquireSource(ctx, holders, a.config.Peers.GetLiveDepots().Remove(a.self.DepotIndex))
	if err != nil {
		return nil, err
	}
	defer a.tally.releaseSource(sourceIndex)
	statement := &signed.statement
	if limit := aggregate.GetMaxEncodedSumSize(a.schema); int64(statement.Size) > int64(limit) {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "attested sum has %d bytes, limit is %d", statement.Size, limit)
	}
	file := remoteFile{path: formatSumPath(a.manifestHash, "sums", statement.Holders), hash: statement.Hash, size: int(statement.Size)}
	encoded, err := a.downloadFile(ctx, file, signed.stores, protocol.DepotSet(0).Add(sourceIndex).Add(a.self.DepotIndex))
	if err != nil {
		return nil, err
	}
	a.metrics.sums.WithLabelValues("downloaded").Inc()
	return &completeSum{encoded: encoded, hash: statement.Hash}, nil
}

// downloadSumIfLagging downloads a sum if ctx is still active computationGracePeriod after
// three depots have attested it, or when the aggregation finishes.
func (a *aggregation) downloadSumIfLagging(ctx context.Context, holders protocol.DepotSet) (result *completeSum, err error) {
	if _, err := waitForQuorum(ctx, a.tally, a.tally.sums[holders]); err != nil {
		return nil, err
	}
	select {
	case <-time.After(computationGracePeriod):
	case <-a.finished:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err = a.retryUntilSuccess(ctx, "download sum", func() (err error) {
		result, err = a.downloadSum(ctx, holders)
		return err
	})
	return result, err
}

var errTooManyMissingBlobs = errors.New("running sums lack more blobs than a speculation fetches")

// assembleSumWhenAvailable repeats assembleSum while a speculation lacks the running sum of a
// sibling. If three holders stopped asking, no store could download the sum either.
func (a *aggregation) assembleSumWhenAvailable(ctx context.Context, set *holderSet) (*completeSum, error) {
	for {
		if result, err := a.assembleSum(ctx, set); !errors.Is(err, errTooManyMissingBlobs) {
			return result, err
		}
		if err := notify.WaitForDuration(ctx, speculationRetryDelay); err != nil {
			return nil, err
		}
	}
}

// assembleSum combines the running sums of this depot's stores, and corrects the result with
// blobs until it holds each update of set exactly once.
func (a *aggregation) assembleSum(ctx context.Context, set *holderSet) (*completeSum, error) {
	var local *runningSum
	isHolder := set.holders.Contains(a.self.DepotIndex)
	if isHolder {
		var err error
		if local, err = a.waitForRunningSum(ctx, set.holders); err != nil {
			return nil, err
		}
	}
	counts, members := newUpdateCounts(set.updates), local.listMembers()
	if !counts.addMembers(members) {
		return nil, errRunningSumAhead
	}
	if len(counts.listMissing()) == 0 {
		var result *completeSum
		err := local.readSum(len(members), func(sum *aggregate.Sum) error {
			if result = newCompleteSum(sum); !a.isSpeculative() {
				result.decoded = sum // It is immutable after the cutoff.
			}
			a.metrics.sums.WithLabelValues("running").Inc()
			return nil
		})
		return result, err
	}

	var parts []siblingSum
	if isHolder {
		parts = slices.DeleteFunc(a.fetchRunningSums(ctx, set.holders), func(part siblingSum) bool { return !counts.addMembers(part.members) })
	}
	if a.isSpeculative() && len(counts.listMissing()) > maxSpeculativeBlobs {
		return nil, errTooManyMissingBlobs
	}
	if err := a.temporarySums.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.temporarySums.Release(1)
	combined := aggregate.NewSum(a.schema)
	var errs []error
	if local != nil {
		errs = append(errs, local.readSum(len(members), combined.Merge))
	}
	for _, part := range parts {
		errs = append(errs, combined.MergeEncoded(part.encoded))
	}
	if err := errors.Join(append(errs, a.correctSum(ctx, combined, counts))...); err != nil {
		return nil, err
	}
	a.metrics.sums.WithLabelValues("assembled").Inc()
	return newCompleteSum(combined), nil
}

func (a *aggregation) waitForRunningSum(ctx context.Context, holders protocol.DepotSet) (*runningSum, error) {
	return a.accumulator.waitForSum(ctx, holders, len(a.manifest.Updates))
}

// correctSum adds the missing updates, and subtracts those that a failover left on several
// stores of this depot.
func (a *aggregation) correctSum(ctx context.Context, sum *aggregate.Sum, counts *updateCounts) error {
	round := a.manifest.Round
	if repeated := counts.listRepeated(); len(repeated) > 0 {
		surplus := aggregate.NewSum(a.schema)
		if err := a.addBlobs(ctx, surplus, a.schema, round, repeated); err != nil {
			return err
		}
		if err := sum.Subtract(surplus); err != nil {
			return err
		}
	}
	return a.addBlobs(ctx, sum, a.schema, round, counts.listMissing())
}
