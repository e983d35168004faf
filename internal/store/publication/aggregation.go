package publication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// aggregation is the work of this store between the cutoff of a round and its summary.
type aggregation struct {
	*Publisher
	snapshot     *chain.Snapshot
	manifestHash protocol.Hash
	schema       *protocol.Schema
	self         peers.Peer
	accumulator  *accumulator
	tally        *tally
	// sets has an immutable key set: the holder sets of the included updates.
	sets          map[protocol.DepotSet]*holderSet
	includedCount int
	// temporarySums bounds the memory of the sums that are being assembled.
	temporarySums *semaphore.Weighted
	// finished is closed when the round has ended.
	finished           chan struct{}
	attestationChanges notify.Signal

	mutex sync.Mutex
	// attestations holds one frame for each attestation of this store, and only grows.
	attestations []byte
	encodedSums  map[protocol.DepotSet][]byte
}

func newAggregation(publisher *Publisher, snapshot *chain.Snapshot, accumulator *accumulator) *aggregation {
	a := &aggregation{
		Publisher: publisher, self: accumulator.self, snapshot: snapshot, manifestHash: snapshot.State.Round.Manifest,
		schema: &snapshot.Config.Schema, accumulator: accumulator, sets: map[protocol.DepotSet]*holderSet{},
		temporarySums: semaphore.NewWeighted(maxTemporarySums),
		finished:      make(chan struct{}), encodedSums: map[protocol.DepotSet][]byte{},
	}
	for _, update := range snapshot.Manifest.ListIncludedUpdates() {
		set := a.sets[update.Holders]
		if set == nil {
			set = &holderSet{holders: update.Holders, requested: make(chan struct{}, 1), resolved: make(chan struct{})}
			a.sets[update.Holders] = set
		}
		set.updates = append(set.updates, update)
		a.includedCount++
	}
	a.tally = newTally(a.listHolderSets())
	return a
}

func (a *aggregation) listHolderSets() []protocol.DepotSet { return slices.Sorted(maps.Keys(a.sets)) }

// run computes and attests the model, and serves the other stores until ctx ends.
func (a *aggregation) run(ctx context.Context) {
	var tasks sync.WaitGroup
	// A change of addresses takes effect at once, and may be what lets this round finish.
	tasks.Go(func() { restartOnChange(ctx, a.config.Mirror, getRosterHash, a.receiveAllAttestations) })
	for _, set := range a.sets {
		tasks.Go(func() { a.resolveOnRequest(ctx, set) })
	}
	tasks.Go(func() { a.submitCertificate(ctx) })
	_ = a.retryUntilSuccess(ctx, "compute model", func() error { return a.publishModel(ctx) }) // Fails only with ctx.
	<-ctx.Done()
	close(a.finished)
	tasks.Wait()
	for depotIndex := range a.tally.findDissenters().All() {
		a.recordMisbehavior(depotIndex, "attestation contradicts three other depots")
	}
}

func (a *aggregation) publishModel(ctx context.Context) error {
	startTime := time.Now()
	var base *aggregate.Files
	var total *aggregate.Sum
	inputs, inputContext := errgroup.WithContext(ctx)
	inputs.Go(func() (err error) {
		base, err = a.loadBaseModel(inputContext, a.snapshot.Manifest.BaseModel)
		return err
	})
	inputs.Go(func() (err error) {
		total, err = runHedged(inputContext, time.After(0), a.computeTotal, a.downloadTotal)
		return err
	})
	if err := inputs.Wait(); err != nil {
		return err
	}
	sumDuration := time.Since(startTime)

	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { a.attestSum(TotalHolders, total.Encode()) })
	files, err := aggregate.ComputeNextModel(a.snapshot.Config, base, total, a.includedCount)
	if err != nil {
		return err
	}
	if err := a.retryUntilSuccess(ctx, "write model", func() error { return a.putModel(files) }); err != nil {
		return err
	}
	round := a.snapshot.Manifest.Round
	a.publishAttestation(&Attestation{Model: &protocol.ModelStatement{Round: round, Manifest: a.manifestHash, Model: files.Hashes}})
	a.metrics.attestationSeconds.Observe(time.Since(startTime).Seconds())
	a.config.Logger.Info("attested model", "round", round, "model", files.Hashes.Model, "included_count", a.includedCount,
		"holder_set_count", len(a.sets), "sum_duration", sumDuration, "duration", time.Since(startTime))
	return nil
}

// computeTotal divides the holder sets among the live stores of this depot.
func (a *aggregation) computeTotal(ctx context.Context) (*aggregate.Sum, error) {
	setsByStore := map[peers.Peer][]protocol.DepotSet{}
	for _, holders := range a.listHolderSets() {
		store := a.config.Peers.RankStores(a.self.DepotIndex, a.snapshot.Manifest.Round, protocol.PublicKey{byte(holders)})[0]
		setsByStore[store] = append(setsByStore[store], holders)
	}
	if len(setsByStore[a.self]) == len(a.sets) {
		return a.computeSubtotal(ctx, setsByStore[a.self])
	}
	total := a.newSharedSum()
	group, ctx := errgroup.WithContext(ctx)
	for store, holderSets := range setsByStore {
		attempts := []attempt[*completeSum]{
			func(ctx context.Context) (*completeSum, error) {
				encoded, err := a.fetchFromSibling(ctx, store, formatSumPath(a.manifestHash, "subtotals", holderSets...))
				return &completeSum{encoded: encoded}, err
			},
			func(ctx context.Context) (*completeSum, error) {
				subtotal, err := a.computeSubtotal(ctx, holderSets)
				return &completeSum{decoded: subtotal}, err
			},
		}
		if a.config.Peers.IsSelf(store) {
			attempts = attempts[1:]
		}
		group.Go(func() error {
			subtotal, err := runHedged(ctx, time.After(siblingTimeout), attempts...)
			if err != nil {
				return err
			}
			return total.mergeSum(subtotal)
		})
	}
	return total.sum, group.Wait()
}

// downloadTotal lets a slow store skip the holder sets once three depots have the total.
func (a *aggregation) downloadTotal(ctx context.Context) (*aggregate.Sum, error) {
	result, err := a.downloadSumIfLagging(ctx, TotalHolders)
	if err != nil {
		return nil, err
	}
	return aggregate.DecodeSum(a.schema, result.encoded)
}

// submitCertificate submits the first three matching attestations, also if this store has
// not finished its own.
func (a *aggregation) submitCertificate(ctx context.Context) {
	result, err := waitForQuorum(ctx, a.tally, &a.tally.models)
	if err != nil {
		return
	}
	certificate := &protocol.ModelCertificate{Statement: result.statement, Attestations: result.signatures}
	if err := a.config.SubmitEntry(protocol.Entry{Model: certificate}); err != nil {
		a.config.Logger.Error("model certificate was not submitted", "round", result.statement.Round, "error", err)
	}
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
	return s.sum.MergeEncoded(other.encoded)
}
