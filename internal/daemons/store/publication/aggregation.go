package publication

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// aggregation is the work of this store on one manifest: the committed one, or a speculative one
// before the cutoff. It executes the steps of a sumexchange.Exchange.
type aggregation struct {
	// maxAttestationCount limits a stream: one attestation for each holder set, the total and the model.
	maxAttestationCount int
	// A holder set with minSummedCount updates is not small. This depot is in heldSetCount of those.
	minSummedCount, heldSetCount int

	*Publisher
	// ctx ends with the aggregation.
	ctx         context.Context
	snapshot    *chain.Snapshot
	manifest    *protocol.Manifest
	schema      *protocol.Schema
	self        peers.Peer
	accumulator *runningsums.Accumulator
	writer      *modelWriter
	offers      *offers
	// sets has an immutable key set: the holder sets of the included updates, and that of the total.
	sets map[protocol.DepotSet]*holderSet
	// sharedResults belongs to computeOnce.
	sharedResults sync.Map
	// temporaryMemory bounds the sums that are being assembled or extended, and downloadMemory those in download.
	// siblingMemory bounds the running sums in addRunningSums.
	temporaryMemory, downloadMemory, siblingMemory *semaphore.Weighted
	// computationEnded is closed when the model is on disk, or will not be computed.
	computationEnded   chan struct{}
	hasPeerAttestation atomic.Bool
	tasks              sync.WaitGroup

	// mutex guards exchange, and inputs announces its changes.
	mutex    sync.Mutex
	exchange *sumexchange.Exchange
	inputs   notify.Signal
}

// holderSet holds the included updates with one set of holders, and their complete sum.
type holderSet struct {
	holders protocol.DepotSet
	updates []protocol.CommittedUpdate
	// isSmall is true if the result consists of the blobs, which are smaller than their sum.
	isSmall bool
	// prefix, unless nil, is a sum of most updates. The blobs of the others are smaller than a sum.
	prefix *runningsums.StoredSum
	result atomic.Pointer[completeSum]
	// ctx ends once result is set, or with the aggregation.
	ctx    context.Context
	cancel context.CancelFunc
}

// newAggregation returns the aggregation of manifest, which lasts until ctx ends.
func (p *Publisher) newAggregation(ctx context.Context, work *roundWork, snapshot *chain.Snapshot, manifest *protocol.Manifest) *aggregation {
	a := &aggregation{
		Publisher: p, ctx: ctx, self: work.self, snapshot: snapshot, manifest: manifest,
		schema: &snapshot.Config.Schema, accumulator: work.accumulator, writer: &work.writer,
		offers: newOffers(protocol.HashValue(manifest)), sets: map[protocol.DepotSet]*holderSet{},
		temporaryMemory: semaphore.NewWeighted(maxTemporaryBytes), computationEnded: make(chan struct{}),
		downloadMemory: semaphore.NewWeighted(maxDownloadBytes), siblingMemory: semaphore.NewWeighted(maxSiblingBytes),
	}
	included, blobSizes := manifest.ListIncludedUpdates(), map[protocol.DepotSet]int64{}
	updatesByHolders := map[protocol.DepotSet][]protocol.CommittedUpdate{sumexchange.TotalHolders: included}
	blobSize := int64(a.schema.GetBlobSize())
	for _, update := range included {
		updatesByHolders[update.Holders] = append(updatesByHolders[update.Holders], update)
		blobSizes[update.Holders] += blobSize
	}
	a.minSummedCount = runningsums.CountMinSummedUpdates(a.schema)
	for holders, updates := range updatesByHolders {
		set := &holderSet{holders: holders, updates: updates}
		set.isSmall = holders != sumexchange.TotalHolders && len(updates) < a.minSummedCount
		if holders.Contains(a.self.DepotIndex) && !set.isSmall {
			a.heldSetCount++
		}
		set.ctx, set.cancel = context.WithCancel(ctx)
		a.sets[holders] = set
	}
	a.maxAttestationCount = len(blobSizes) + 2
	a.exchange = sumexchange.New(sumexchange.Config{
		Committee:  snapshot.GetCommittee(),
		DepotIndex: a.self.DepotIndex, BlobSizes: blobSizes, MinExchangedSize: int64(a.minSummedCount) * blobSize,
	})
	return a
}

// applyInput passes an input to the exchange. It is safe for concurrent use.
func (a *aggregation) applyInput(input func(*sumexchange.Exchange)) {
	defer a.inputs.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	input(a.exchange)
}

// run works until ctx, that of newAggregation, ends. roundContext ends with the round.
func (a *aggregation) run(ctx, roundContext context.Context) {
	// A change of addresses takes effect at once, and may be what lets this round finish.
	a.tasks.Go(func() { localledger.RestartOnChange(ctx, a.config.Ledger, getRosterHash, a.receiveAllAttestations) })
	a.tasks.Go(func() {
		defer close(a.computationEnded)
		_ = a.retryUntilSuccess(roundContext, "compute model", func() error { return a.publishModel(ctx, roundContext) }) // Fails only with its context.
	})
	var foreignCount int
	for _, holders := range a.assignHolderSets()[a.self] {
		switch {
		case a.sets[holders].isSmall:
		case holders.Contains(a.self.DepotIndex):
			// Other depots may need this sum, also if this store reuses or downloads the total.
			a.requestSums([]protocol.DepotSet{holders})
		default:
			foreignCount++
		}
	}
	timer := time.NewTimer(sumexchange.Never)
	for startTime := time.Now(); ctx.Err() == nil; {
		changed, liveDepots := a.inputs.Watch(), a.config.Peers.GetLiveDepots()
		a.mutex.Lock()
		ready := a.exchange.Step(time.Since(startTime), liveDepots)
		a.mutex.Unlock()
		a.executeStep(&ready, foreignCount)
		timer.Reset(ready.Wakeup - time.Since(startTime))
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	a.tasks.Wait()
	a.applyInput(func(exchange *sumexchange.Exchange) {
		for depotIndex := range exchange.ListConflictingSigners().All() {
			a.metrics.RecordMisbehavior(depotIndex, "attestation contradicts f + 1 other depots")
		}
		if exchange.IsTotalReplicated() {
			a.offers.retainTotal()
		}
	})
}

// executeStep starts the work of ready. This store downloads about foreignCount sums at once.
func (a *aggregation) executeStep(ready *sumexchange.Ready, foreignCount int) {
	for _, holders := range ready.Assemblies {
		switch set := a.sets[holders]; {
		case set.prefix != nil:
			a.startResolving(set, "extend sum", a.extendSum)
		case holders == sumexchange.TotalHolders:
			a.startResolving(set, "compute total", a.computeTotal)
		case set.isSmall:
			a.startResolving(set, "collect blobs", a.collectBlobs)
		default:
			a.startResolving(set, "assemble sum", a.assembleSumWhenAvailable)
		}
	}
	for _, download := range ready.Downloads {
		a.startResolving(a.sets[download.Statement.Holders], "download sum", func(ctx context.Context, set *holderSet) (*completeSum, error) {
			sum, err := a.downloadSum(ctx, &download, foreignCount)
			if err != nil {
				a.applyInput(func(exchange *sumexchange.Exchange) { exchange.RecordDownloadFailure(set.holders) })
			}
			return sum, err
		})
	}
	if ready.Certificate != nil {
		if err := a.config.SubmitEntry(protocol.Entry{Model: ready.Certificate}); err != nil &&
			localledger.GetRoundNumber(a.config.Ledger.GetSnapshot().SelectTask(a.manifest.Task)) == a.manifest.Round {
			a.config.Logger.Error("model certificate was not submitted", "task", a.manifest.Task, "round", a.manifest.Round, "error", err)
		}
	}
}

// startResolving repeats method until it or another one has produced the sum of set.
func (a *aggregation) startResolving(set *holderSet, methodName string, method func(context.Context, *holderSet) (*completeSum, error)) {
	a.tasks.Go(func() {
		_ = a.retryUntilSuccess(set.ctx, methodName, func() error { // Fails only with its context.
			sum, err := method(set.ctx, set)
			if err == nil {
				a.resolveSum(set, sum)
			}
			return err
		})
	})
}

// resolveSum offers and attests sum, unless set has its sum already.
func (a *aggregation) resolveSum(set *holderSet, sum *completeSum) {
	if !set.result.CompareAndSwap(nil, sum) {
		return
	}
	a.applyInput(func(exchange *sumexchange.Exchange) { exchange.RecordSum(set.holders) })
	if set.cancel(); set.isSmall {
		return
	}
	a.offers.addSum(set.holders, sum.EncodedSum)
	a.publishAttestation(&sumexchange.Attestation{Sum: &sumexchange.SumStatement{
		Manifest: a.offers.manifestHash, Holders: set.holders, Hash: sum.Chain.GetHash(), Size: uint32(sum.Data.Size),
	}})
}

// downloadSum asks the signers, and the other depots that are about to have the sum.
func (a *aggregation) downloadSum(ctx context.Context, download *sumexchange.Download, foreignCount int) (*completeSum, error) {
	statement := &download.Statement
	if limit := aggregate.GetMaxEncodedSumSize(a.schema); int64(statement.Size) > int64(limit) {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "attested sum has %d bytes, limit is %d", statement.Size, limit)
	}
	request := SumRequest{"sums", []protocol.DepotSet{statement.Holders}, aggregate.WholeSum}
	file := &peers.File{
		Path: request.formatPath(statement.Manifest), Hash: statement.Hash, Size: int(statement.Size),
		PreferredDepots: download.Signers,
		Stores:          slices.DeleteFunc(a.config.Peers.ListAllStores(), func(store peers.Peer) bool { return !slices.Contains(download.Stores, convertPeer(store)) }),
	}
	for depotIndex := range (cmp.Or(statement.Holders, a.config.Peers.GetCommittee().GetMembers()) &^ download.Signers).All() {
		file.Stores = append(file.Stores, a.rankStores(depotIndex, statement.Holders)[0])
	}
	if statement.Holders != sumexchange.TotalHolders {
		size := min(max(1, file.Size), maxDownloadBytes)
		if err := a.downloadMemory.Acquire(ctx, int64(size)); err != nil {
			return nil, err
		}
		defer a.downloadMemory.Release(int64(size))
		file.OtherCount = max(0, min(foreignCount, maxDownloadBytes/size)-1)
	}
	data := make(aggregate.MemoryFile, file.Size)
	if err := a.config.Peers.DownloadFile(ctx, file, a.metrics, data); err != nil {
		return nil, err
	}
	a.metrics.sums.WithLabelValues("downloaded").Inc()
	return a.storeSum(statement.Holders, data)
}

var errAggregationFinished = protocol.Errorf(protocol.CodeRoundClosed, "aggregation of the manifest has finished")

func (s *holderSet) waitForSum(ctx context.Context) (*completeSum, error) {
	err := notify.WaitForChannel(ctx, s.ctx.Done())
	if sum := s.result.Load(); sum != nil {
		return sum, nil
	}
	return nil, cmp.Or[error](err, errAggregationFinished)
}
