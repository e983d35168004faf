// Package publication turns the committed updates of a round into its certified model, and
// keeps the current model on this store.
//
// While a round is open, each store adds the included blobs that it holds to one running sum
// per holder set. After the cutoff it obtains the complete sum of every holder set, from
// running sums, from another depot on three matching signatures, or from blobs. It applies
// the optimizer, fsyncs the three model files and attests them. Every store that sees three
// matching model attestations submits a certificate.
//
// Shortly before the deadline, whenever no update commits, stores do the same for a speculative
// manifest, up to the model in memory. The cutoff then leaves only the work that changed.
//
// Only model files are written to disk. Every sum is checked against the manifest or against
// three signatures, so a crash at any point leads to the same model.
//
// Call New, then Run once. The other methods serve peers and readers, and are safe for
// concurrent use. messages.go defines the peer paths and their bodies.
package publication

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/mirror"
	"github.com/ciderlane/fedledger/internal/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// Config holds the dependencies of a Publisher.
type Config struct {
	// Key is the depot's store key.
	Key    *protocol.PrivateKey
	Mirror *mirror.Mirror
	Peers  *peers.Pool
	Blobs  *blobfiles.Store
	Models *modelfiles.Store
	// SubmitEntry sends an entry to the validators until it commits. It does not block.
	SubmitEntry func(protocol.Entry) error
	// OnDamagedBlob reports a committed blob whose local replica is unreadable. It does not block.
	OnDamagedBlob func(blobfiles.Key)
	// InitialModel is the safetensors file of the genesis model. If it is nil, the model is
	// fetched from peers, so at least one store of a new network needs it.
	InitialModel []byte
	Logger       *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Publisher aggregates rounds and keeps the current model.
type Publisher struct {
	config  Config
	metrics *metrics

	currentAggregation atomic.Pointer[aggregation]
	aggregationChanges notify.Signal
	lastTotal          atomic.Pointer[retainedTotal]
	// storedRound is the result of GetStoredRound.
	storedRound  atomic.Uint64
	stagingCount atomic.Int32
	downloads    downloadMeter
}

// New returns a publisher, after storing config.InitialModel if the ledger still needs it.
func New(config Config) (*Publisher, error) {
	p := &Publisher{config: config, metrics: newMetrics(config.Registerer)}
	if config.InitialModel != nil {
		if err := p.storeInitialModel(config.InitialModel); err != nil {
			return nil, fmt.Errorf("store the genesis model: %w", err)
		}
		p.config.InitialModel = nil
	}
	return p, nil
}

// Run follows the ledger until ctx ends, and then returns nil.
func (p *Publisher) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() {
		restartOnChange(ctx, p.config.Mirror, getRoundNumber, func(roundContext context.Context, snapshot *chain.Snapshot) {
			totalContext, cancel := context.WithCancel(ctx)
			defer cancel()
			context.AfterFunc(roundContext, func() { time.AfterFunc(lateTotalTimeout, cancel) })
			p.processRound(roundContext, totalContext, snapshot)
		})
	})
	tasks.Go(func() { restartOnChange(ctx, p.config.Mirror, getRoundNumber, p.keepBaseModel) })
	tasks.Go(func() { restartOnChange(ctx, p.config.Mirror, getPendingModel, p.keepPendingModel) })
	tasks.Wait()
	return nil
}

func getRoundNumber(snapshot *chain.Snapshot) uint64 { return snapshot.State.Round.Number }

// restartOnChange runs task with the latest snapshot, and cancels and replaces it whenever
// getKey changes. The replacement does not wait for the cancelled task to return.
func restartOnChange[K comparable](ctx context.Context, ledger *mirror.Mirror, getKey func(*chain.Snapshot) K,
	task func(context.Context, *chain.Snapshot),
) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ctx.Err() == nil {
		snapshot := ledger.GetSnapshot()
		taskContext, cancel := context.WithCancel(ctx)
		tasks.Go(func() { task(taskContext, snapshot) })
		_, _ = ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return getKey(next) != getKey(snapshot) }) // Fails only with ctx.
		cancel()
	}
}

// processRound works on the round of snapshot. ctx ends with that round, and totalContext
// lateTotalTimeout later.
func (p *Publisher) processRound(ctx, totalContext context.Context, snapshot *chain.Snapshot) {
	// Keys change only when a round opens. A new or retired store has no part in the round.
	self, isMember := p.config.Peers.GetSelf()
	if !isMember {
		return
	}
	running := newAccumulator(p, self, getRoundNumber(snapshot), &snapshot.Config.Schema)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { running.run(ctx) })
	cutoff, speculation := p.speculateUntilCutoff(ctx, running, &tasks)
	if cutoff == nil {
		return
	}
	current := newAggregation(running, cutoff, cutoff.Manifest, cutoff.State.Round.Manifest)
	current.reuseResults(speculation)
	p.startAggregation(ctx, totalContext, current, &tasks)
}

// startAggregation runs current as one of tasks, and directs the requests of peers to it.
func (p *Publisher) startAggregation(ctx, totalContext context.Context, current *aggregation, tasks *sync.WaitGroup) {
	p.currentAggregation.Store(current)
	p.aggregationChanges.Broadcast()
	tasks.Go(func() {
		current.run(ctx, totalContext)
		p.currentAggregation.CompareAndSwap(current, nil)
	})
}

// waitForAggregation waits briefly, because a peer may see the cutoff before this store.
func (p *Publisher) waitForAggregation(ctx context.Context, manifest protocol.Hash) (current *aggregation, err error) {
	ctx, cancel := context.WithTimeout(ctx, aggregationWaitTimeout)
	defer cancel()
	if p.aggregationChanges.WaitUntil(ctx, func() bool {
		current = p.currentAggregation.Load()
		return current != nil && current.manifestHash == manifest
	}) != nil {
		return nil, protocol.Errorf(protocol.CodeNotYetAvailable, "store is not aggregating manifest %s", manifest)
	}
	return current, nil
}
