package publication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// aggregation is the work of this store on one manifest: the committed one, between the cutoff
// of a round and its summary, or a speculative one before the cutoff.
type aggregation struct {
	*Publisher
	snapshot     *chain.Snapshot
	manifest     *protocol.Manifest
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
	// result is nil until the model has been computed.
	result atomic.Pointer[aggregationResult]
	// finished is closed when the round has ended or another manifest has replaced this one.
	finished chan struct{}
	// computationEnded is closed when the model is on disk, or will not be computed.
	computationEnded   chan struct{}
	attestationChanges notify.Signal

	mutex sync.Mutex
	// attestations holds one frame for each attestation of this store, and only grows.
	attestations []byte
	encodedSums  map[protocol.DepotSet][]byte
}

type aggregationResult struct {
	total *completeSum
	files *aggregate.Files
}

func newAggregation(accumulator *accumulator, snapshot *chain.Snapshot, manifest *protocol.Manifest, manifestHash protocol.Hash) *aggregation {
	a := &aggregation{
		Publisher: accumulator.publisher, self: accumulator.self, snapshot: snapshot, manifest: manifest, manifestHash: manifestHash,
		schema: &snapshot.Config.Schema, accumulator: accumulator, sets: map[protocol.DepotSet]*holderSet{},
		temporarySums: semaphore.NewWeighted(maxTemporarySums),
		finished:      make(chan struct{}), computationEnded: make(chan struct{}), encodedSums: map[protocol.DepotSet][]byte{},
	}
	for _, update := range manifest.ListIncludedUpdates() {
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

// run computes and attests the model, and serves the other stores until ctx ends. If three
// depots have attested the total by then, it finishes the model unless totalContext ends.
func (a *aggregation) run(ctx, totalContext context.Context) {
	var tasks sync.WaitGroup
	// A change of addresses takes effect at once, and may be what lets this round finish.
	tasks.Go(func() { restartOnChange(ctx, a.config.Mirror, getRosterHash, a.receiveAllAttestations) })
	for _, set := range a.sets {
		tasks.Go(func() { a.resolveOnRequest(ctx, set) })
	}
	tasks.Go(func() { a.submitCertificate(ctx) })
	tasks.Go(func() {
		defer close(a.computationEnded)
		_ = a.retryUntilSuccess(ctx, "compute model", func() error { return a.publishModel(ctx, totalContext) }) // Fails only with ctx.
	})
	<-ctx.Done()
	close(a.finished)
	a.tally.closeBallots()
	tasks.Wait()
	for depotIndex := range a.tally.findDissenters().All() {
		a.recordMisbehavior(depotIndex, "attestation contradicts three other depots")
	}
}

func (a *aggregation) publishModel(ctx, totalContext context.Context) error {
	startTime := time.Now()
	var sumDuration time.Duration
	if reused := a.result.Load(); reused != nil {
		// The total may have been downloaded, and other depots may still need its parts.
		if err := a.requestSums(a.assignHolderSets()[a.self]); err != nil {
			return err
		}
		a.attestSum(TotalHolders, reused.total)
	} else {
		base, total, err := a.loadInputs(ctx, totalContext)
		if err != nil {
			return err
		}
		sumDuration = time.Since(startTime)
		if err := a.computeResult(base, total); err != nil {
			return err
		}
	}
	if a.isSpeculative() {
		a.metrics.speculativeModels.Inc()
		return nil
	}
	files, round := a.result.Load().files, a.manifest.Round
	if err := a.retryUntilSuccess(ctx, "write model", func() error { return a.putModel(files) }); err != nil {
		return err
	}
	a.publishAttestation(&Attestation{Model: &protocol.ModelStatement{Round: round, Manifest: a.manifestHash, Model: files.Hashes}})
	a.metrics.attestationSeconds.Observe(time.Since(startTime).Seconds())
	a.config.Logger.Info("attested model", "round", round, "model", files.Hashes.Model, "included_count", a.includedCount,
		"holder_set_count", len(a.sets), "sum_duration", sumDuration, "duration", time.Since(startTime))
	return nil
}

// loadInputs returns the inputs of the optimizer.
func (a *aggregation) loadInputs(ctx, totalContext context.Context) (base *aggregate.Files, total *aggregate.Sum, err error) {
	inputs, totalContext := errgroup.WithContext(totalContext)
	inputs.Go(func() (err error) {
		base, err = a.loadBaseModel(ctx, a.manifest.BaseModel)
		return err
	})
	inputs.Go(func() (err error) {
		total, err = runHedged(totalContext, time.After(0), a.computeTotal, a.downloadTotal)
		return err
	})
	err = inputs.Wait()
	return base, total, err
}

// computeResult attests total while it applies the optimizer, and sets a.result.
func (a *aggregation) computeResult(base *aggregate.Files, total *aggregate.Sum) (err error) {
	var result aggregationResult
	var background sync.WaitGroup
	background.Go(func() {
		result.total = newCompleteSum(total)
		a.attestSum(TotalHolders, result.total)
	})
	result.files, err = aggregate.ComputeNextModel(a.snapshot.Config, a.manifest.Round, base, total, a.manifest.ListIncludedUpdates())
	background.Wait()
	if err == nil {
		a.result.Store(&result)
	}
	return err
}

// assignHolderSets divides the holder sets among the live stores of this depot.
func (a *aggregation) assignHolderSets() map[peers.Peer][]protocol.DepotSet {
	setsByStore := map[peers.Peer][]protocol.DepotSet{}
	for _, holders := range a.listHolderSets() {
		store := a.config.Peers.RankStores(a.self.DepotIndex, a.manifest.Round, protocol.PublicKey{byte(holders)})[0]
		setsByStore[store] = append(setsByStore[store], holders)
	}
	return setsByStore
}

// computeTotal adds the subtotals of this depot's stores.
func (a *aggregation) computeTotal(ctx context.Context) (*aggregate.Sum, error) {
	setsByStore := a.assignHolderSets()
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
