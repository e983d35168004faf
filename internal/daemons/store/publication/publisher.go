// Package publication turns the committed updates of a round into its certified model.
//
// While a round is open, package runningsums adds up the blobs of this store. After the cutoff, the
// store obtains the complete sum of every holder set as package sumexchange decides, applies the
// optimizer, fsyncs the three model files and attests them. Every store that sees three matching
// model attestations submits a certificate.
//
// Shortly before the deadline, whenever no update commits, stores do the same for a speculative
// manifest, up to model files that lack only their names. The cutoff then leaves only the work that changed.
// A further update cancels a speculation between two tiles.
//
// Each task has its own running sums, exchange and model, so one that lacks content delays no other.
//
// Only model files are durable. Every sum is checked against the manifest or against
// three signatures, so a crash at any point leads to the same model.
//
// Call New, then Run once. The other methods serve peers and readers, and are safe for
// concurrent use. messages.go defines the peer paths and their bodies.
package publication

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Config holds the dependencies of a Publisher.
type Config struct {
	// Key is the depot's store key.
	Key    *protocol.PrivateKey
	Ledger *localledger.Ledger
	Peers  *peers.Pool
	Blobs  *blobfiles.Store
	Models *modelfiles.Store
	// SubmitEntry sends an entry to the validators until it commits. It does not block.
	SubmitEntry func(protocol.Entry) error
	// OnDamagedBlob reports a committed blob whose local replica is unreadable. It does not block.
	OnDamagedBlob func(blobfiles.Key)
	// OnModelComputed reports a final or speculative result of the round of a snapshot. It does not block.
	OnModelComputed func(*chain.Snapshot, *modelfiles.ModelDraft)
	// InitialModel is the safetensors file of the genesis model. If it is nil, the model is
	// fetched from peers, so at least one store of a new network needs it.
	InitialModel tensor.Content
	Logger       *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Publisher aggregates rounds.
type Publisher struct {
	// ModelSyncer has the models that the publisher reads and writes. The caller runs it.
	ModelSyncer *modelsync.Syncer

	config  Config
	metrics *metrics
	blobs   *runningsums.BlobSource
	spool   *runningsums.Spool

	// passMemory bounds the running sums that all tasks extend at once.
	passMemory         *semaphore.Weighted
	taskStates         localledger.TaskMap[taskState]
	aggregationChanges notify.Signal
}

// taskState holds the latest aggregation of a task, and its offers, which may outlast it.
type taskState struct {
	aggregation atomic.Pointer[aggregation]
	offers      atomic.Pointer[offers]
}

// roundKey changes when the work of a task starts anew. The store keys change within the round of an overdue task.
type roundKey struct {
	number    uint64
	storeKeys protocol.DepotKeys
	isVoid    bool
}

// getRoundKey does not change when a model is certified, so slower stores finish their computation while the
// round waits for other tasks.
func getRoundKey(snapshot *chain.Snapshot) roundKey {
	round := &snapshot.State.Round
	return roundKey{round.Number, *snapshot.StoreKeys, round.Phase == protocol.PhaseFinished && snapshot.CertifiedModel == nil}
}

// New returns a publisher, after storing config.InitialModel if the ledger still needs it.
func New(config Config) (*Publisher, error) {
	p := &Publisher{config: config, metrics: newMetrics(config.Peers.GetCommittee(), config.Registerer, config.Logger)}
	p.passMemory = runningsums.NewMemoryLimit()
	p.spool = &runningsums.Spool{
		Models: config.Models, MaxMemoryBytes: runningsums.MaxSpoolMemoryBytes,
		CheckSpace: p.checkSpoolSpace,
	}
	p.blobs = &runningsums.BlobSource{Blobs: config.Blobs, Peers: config.Peers, OnDamagedBlob: config.OnDamagedBlob, Observer: p.metrics, Logger: config.Logger}
	p.ModelSyncer = modelsync.New(modelsync.Config{
		Key: config.Key, Ledger: config.Ledger, Peers: config.Peers, Models: config.Models, Blobs: p.blobs, Observer: p.metrics,
		WaitForComputation: p.waitForComputation, Logger: config.Logger,
	})
	if config.InitialModel != nil {
		if err := p.ModelSyncer.StoreInitialModel(config.InitialModel); err != nil {
			return nil, fmt.Errorf("store the genesis model: %w", err)
		}
		p.config.InitialModel = nil
	}
	return p, nil
}

// checkSpoolSpace keeps the space of the next models free, and that of a blob for each sampled unit.
func (p *Publisher) checkSpoolSpace(size int) error {
	snapshot, requiredSize := p.config.Ledger.GetSnapshot(), int64(size)
	for _, task := range snapshot.ListTaskNames() {
		config := snapshot.SelectTask(task).Config
		requiredSize += int64(config.Parameters.SampleSize) * int64(config.Schema.GetBlobSize())
	}
	return p.config.Blobs.CheckSpace(int(min(requiredSize, math.MaxInt)))
}

// Run follows the ledger until ctx ends, and then returns nil.
func (p *Publisher) Run(ctx context.Context) error {
	localledger.RestartForEachTask(ctx, p.config.Ledger, getRoundKey, func(roundContext context.Context, snapshot *chain.Snapshot) {
		retentionContext, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(roundContext, func() { time.AfterFunc(offerRetention, cancel) })
		if retained := p.processRound(retentionContext, roundContext, snapshot); retained != nil {
			_ = notify.WaitForChannel(retentionContext, retained.withdrawn) // Either end withdraws the offers.
			p.taskStates.GetValue(snapshot.State.Task).withdrawOffers(retained)
		}
	})
	return nil
}

// roundWork is what the aggregations of one round of a task share.
type roundWork struct {
	task        protocol.TaskName
	key         roundKey
	self        peers.Peer
	accumulator *runningsums.Accumulator
	writer      modelWriter
	tasks       sync.WaitGroup
}

// processRound works on the round of snapshot, with which roundContext ends, and returns the offers
// for its manifest, if any. Two hostile depots and one honest one can end a round, so the
// computation continues beyond that, at most until ctx ends.
func (p *Publisher) processRound(ctx, roundContext context.Context, snapshot *chain.Snapshot) *offers {
	// Keys change only when a round opens. A new or retired store has no part in the round.
	self, isMember := p.config.Peers.GetSelf()
	if !isMember || getRoundKey(snapshot).isVoid || snapshot.State.Round.Phase == protocol.PhaseIdle {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	work := &roundWork{task: snapshot.State.Task, key: getRoundKey(snapshot), self: self, writer: modelWriter{ctx: ctx}}
	work.accumulator = runningsums.NewAccumulator(runningsums.Config{
		Ledger: p.config.Ledger, Source: p.blobs, DepotIndex: self.DepotIndex,
		StoreCount: max(1, len(p.config.Peers.ListStores(self.DepotIndex))),
		Task:       work.task, Round: work.key.number, Schema: &snapshot.Config.Schema, Memory: p.passMemory,
		DueTime: getSpeculationTime(&snapshot.State.Round), OnAddedBlob: p.metrics.accumulatedBlobs.Inc,
		Scheduler: tiles.NewScheduler(ctx), Spool: p.spool,
	})
	defer work.writer.discardLatest()
	defer work.tasks.Wait()
	defer cancel()
	work.tasks.Go(func() { work.accumulator.Run(roundContext) })
	cutoff, speculation := p.speculateUntilCutoff(roundContext, work)
	if cutoff == nil {
		return nil
	}
	current := p.newAggregation(ctx, work, cutoff, cutoff.Manifest)
	p.startAggregation(ctx, roundContext, work, current, speculation)
	<-roundContext.Done()
	// If no peer offers its sums, the cutoff was replayed long after the round, and the computation would download
	// all blobs instead of the model.
	abort := time.AfterFunc(aggregationWaitTimeout, func() {
		if !current.hasPeerAttestation.Load() {
			cancel()
		}
	})
	defer abort.Stop()
	<-current.computationEnded
	return current.offers
}

// startAggregation runs current with the results of previous, and directs the requests of peers to it.
func (p *Publisher) startAggregation(ctx, roundContext context.Context, work *roundWork, current, previous *aggregation) {
	current.reuseResults(previous)
	state := p.taskStates.GetValue(work.task)
	state.aggregation.Store(current)
	if replaced := state.offers.Swap(current.offers); replaced != nil {
		replaced.withdraw()
	}
	p.aggregationChanges.Broadcast()
	work.tasks.Go(func() {
		current.run(ctx, roundContext)
		state.aggregation.CompareAndSwap(current, nil)
		if current.isSpeculative() {
			state.withdrawOffers(current.offers)
		}
	})
}

func (s *taskState) withdrawOffers(withdrawn *offers) {
	if s.offers.CompareAndSwap(withdrawn, nil) {
		withdrawn.withdraw()
	}
}

func (p *Publisher) waitForComputation(ctx context.Context, task protocol.TaskName, round uint64) {
	if previous := p.taskStates.GetValue(task).aggregation.Load(); previous != nil && previous.manifest.Round < round {
		_ = notify.WaitForChannel(ctx, previous.computationEnded) // Fails only with ctx.
	}
}

// findOffers returns nil unless manifest is the latest of a task.
func (p *Publisher) findOffers(manifest protocol.Hash) *offers {
	for state := range p.taskStates.All {
		if current := state.offers.Load(); current != nil && current.manifestHash == manifest {
			return current
		}
	}
	return nil
}

// waitForOffers waits briefly, because a peer may see the cutoff before this store.
func (p *Publisher) waitForOffers(ctx context.Context, manifest protocol.Hash) (current *offers, err error) {
	ctx, cancel := context.WithTimeout(ctx, aggregationWaitTimeout)
	defer cancel()
	if p.aggregationChanges.WaitUntil(ctx, func() bool {
		current = p.findOffers(manifest)
		return current != nil
	}) != nil {
		return nil, protocol.Errorf(protocol.CodeNotYetAvailable, "store is not aggregating manifest %s", manifest)
	}
	return current, nil
}

func (p *Publisher) waitForAggregation(ctx context.Context, manifest protocol.Hash) (*aggregation, error) {
	expected, err := p.waitForOffers(ctx, manifest)
	for state := range p.taskStates.All {
		if current := state.aggregation.Load(); current != nil && current.offers == expected {
			return current, nil
		}
	}
	return nil, cmp.Or[error](err, errAggregationFinished)
}

func (p *Publisher) retryUntilSuccess(ctx context.Context, operationName string, operation func() error) error {
	return hedge.RetryUntilSuccess(ctx, p.config.Logger, operationName, operation)
}
