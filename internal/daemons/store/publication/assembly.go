package publication

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// completeSum is the read-only sum of all updates of one or more holder sets. That of a small set consists
// of its blobs, and that of any other holderSet of the encoded sum with its chain.
type completeSum struct {
	EncodedSum
	// fetchedBlobs holds the blobs that this store lacks, and localUpdates the updates whose blobs it has.
	fetchedBlobs []fetchedBlob
	localUpdates []protocol.CommittedUpdate
}

type fetchedBlob struct {
	summand protocol.Summand
	content *runningsums.Content
}

// newSum returns a sum whose work stops when ctx ends.
func (a *aggregation) newSum(ctx context.Context) *aggregate.Sum {
	sum := aggregate.NewSum(a.schema)
	sum.Scheduler = tiles.NewScheduler(ctx)
	return sum
}

func newCompleteSum(content *runningsums.Content, err error) (*completeSum, error) {
	if err != nil {
		return nil, err
	}
	chain, err := protocol.ComputeSegmentChain(content, content.Size)
	return &completeSum{EncodedSum: EncodedSum{Data: content, Chain: chain}}, err
}

// storeSum keeps the total in memory, because the next model reads it at once.
func (a *aggregation) storeSum(holders protocol.DepotSet, data []byte) (*completeSum, error) {
	if holders == sumexchange.TotalHolders {
		return newCompleteSum(runningsums.NewMemorySum(a.schema, data))
	}
	return newCompleteSum(a.spool.StoreSum(a.schema, data))
}

// collectBlobs resolves a small set. A later aggregation with the same set reuses the fetched blobs.
func (a *aggregation) collectBlobs(ctx context.Context, set *holderSet) (*completeSum, error) {
	result := &completeSum{}
	var missing []protocol.CommittedUpdate
	for _, update := range set.updates {
		if a.config.Blobs.Has(blobfiles.NewUpdateKey(a.manifest.Round, &update)) {
			result.localUpdates = append(result.localUpdates, update)
		} else {
			missing = append(missing, update)
		}
	}
	keepBlob := func(summand protocol.Summand, blobs ...[]byte) error {
		result.fetchedBlobs = append(result.fetchedBlobs, fetchedBlob{summand, a.spool.Store(bytes.Clone(blobs[0]))})
		return nil
	}
	return result, a.blobs.ReadBlobs(ctx, a.snapshot.Config, a.manifest, missing, keepBlob)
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
func (a *aggregation) assembleSum(ctx context.Context, set *holderSet) (_ *completeSum, err error) {
	// The sets are divided among the stores. If those outnumber them, several stores add ranges of one set.
	stores := a.rankStores(a.self.DepotIndex, set.holders)
	stores = slices.DeleteFunc(stores, func(store peers.Peer) bool { return !a.config.Peers.IsLive(store) })
	rangeCount := max(1, len(stores)/max(1, a.heldSetCount))
	// Fewer blobs are smaller than the running sums that one of those stores would fetch.
	prefersBlobs := len(set.updates)*rangeCount < a.minSummedCount*(len(stores)-1)
	var running runningsums.StoredSum
	var fetched runningsums.Sum
	switch isHolder := set.holders.Contains(a.self.DepotIndex); {
	case !isHolder:
		prefersBlobs = false
	case len(a.config.Peers.ListStores(a.self.DepotIndex)) == 1: // The result shares the content of the running sum.
		running, err = a.accumulator.WaitForSum(ctx, set.holders, len(a.manifest.Updates))
	case rangeCount > 1 && !prefersBlobs:
		fetched, err = a.fetchDepotSum(ctx, set, stores[:rangeCount])
	case !prefersBlobs:
		fetched, err = a.addRunningSums(ctx, set, aggregate.WholeSum)
	}
	if err == nil && len(fetched.Members) > 0 {
		running.Members = fetched.Members
		running.Content, err = a.spool.StoreSum(a.schema, fetched.Encoded)
	}
	if err != nil {
		return nil, err
	}
	counts := runningsums.NewUpdateCounts(set.updates)
	if !counts.AddMembers(running.Members) {
		return nil, runningsums.ErrAhead
	}
	switch missingCount := len(counts.ListMissing()); {
	case missingCount == 0 && len(running.Members) == len(set.updates):
		a.metrics.sums.WithLabelValues("running").Inc()
		return newCompleteSum(running.Content, nil)
	case a.isSpeculative() && missingCount > maxSpeculativeBlobs && !prefersBlobs:
		return nil, errTooManyMissingBlobs
	}
	return a.buildSum(ctx, set, running.Content, counts, "assembled", maxTemporaryBytes/maxTemporarySums)
}

// extendSum adds the blobs of the latest updates to the sum that an earlier aggregation has resolved.
func (a *aggregation) extendSum(ctx context.Context, set *holderSet) (*completeSum, error) {
	counts := runningsums.NewUpdateCounts(set.updates)
	counts.AddMembers(set.prefix.Members) // A round only appends updates, and exclusions are final.
	return a.buildSum(ctx, set, set.prefix.Content, counts, "extended", 0)
}

// buildSum corrects partial, which may be nil and has counts. It takes at least minSize bytes of temporaryMemory.
func (a *aggregation) buildSum(ctx context.Context, set *holderSet, partial *runningsums.Content,
	counts *runningsums.UpdateCounts, methodLabel string, minSize int64,
) (*completeSum, error) {
	size := temporaryBytesPerElement * int64(update.ComputeLayout(a.schema).GetLength())
	size = min(max(minSize, size), maxTemporaryBytes)
	if err := a.temporaryMemory.Acquire(ctx, size); err != nil {
		return nil, err
	}
	defer a.temporaryMemory.Release(size)
	sum := a.newSum(ctx)
	partial.AddToSum(sum)
	if err := a.correctSum(ctx, sum, counts); err != nil {
		return nil, err
	}
	data, err := sum.Encode()
	if err != nil {
		return nil, err
	}
	a.metrics.sums.WithLabelValues(methodLabel).Inc()
	return a.storeSum(set.holders, data)
}

// correctSum adds the missing updates, and subtracts those that a failover left on several
// stores of this depot. sum has no blobs yet.
func (a *aggregation) correctSum(ctx context.Context, sum *aggregate.Sum, counts *runningsums.UpdateCounts) error {
	if repeated := counts.ListRepeated(); len(repeated) > 0 {
		if err := a.blobs.ReadBlobs(ctx, a.snapshot.Config, a.manifest, repeated, sum.AddBlobs); err != nil {
			return err
		}
		if err := sum.Negate(); err != nil {
			return err
		}
	}
	return a.blobs.ReadBlobs(ctx, a.snapshot.Config, a.manifest, counts.ListMissing(), sum.AddBlobs)
}
