// Package runningsums adds the blobs that a store holds to one running sum per holder set, after their
// updates commit. A running sum is only a cache: it lists its members, and UpdateCounts compares
// those with the manifest.
package runningsums

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
	"golang.org/x/sync/semaphore"
)

// Config holds the dependencies of an Accumulator.
type Config struct {
	Ledger     *localledger.Ledger
	Source     *BlobSource
	DepotIndex int
	// StoreCount stores of the depot divide its blobs.
	StoreCount int
	Task       protocol.TaskName
	Round      uint64
	Schema     *protocol.Schema
	// DueTime is the ledger time from which the sums may be needed at any moment.
	DueTime time.Time
	// Scheduler runs the passes, and ends those that the store no longer needs.
	Scheduler aggregate.Scheduler
	// Memory is shared by the accumulators of a store. It comes from NewMemoryLimit.
	Memory *semaphore.Weighted
	// Spool holds the sums between passes.
	Spool *Spool
	// OnAddedBlob is called for each blob that enters a running sum.
	OnAddedBlob func()
}

// Accumulator adds the included updates of one round to running sums. It keeps nothing durable: after
// a restart it reads the round's blobs again. It is safe for concurrent use.
type Accumulator struct {
	config   Config
	progress notify.Signal
	// passSize is the part of Config.Memory that a pass takes.
	passSize int64
	// minSummedCount is the result of CountMinSummedUpdates.
	minSummedCount int

	mutex sync.Mutex
	sets  map[protocol.DepotSet]*holderSet
	// listedUnits holds the units whose updates sets covers. They are a prefix of the commit order.
	listedUnits map[protocol.PublicKey]bool
}

// holderSet holds the updates with one set of holders. sum and pending are guarded by the mutex of
// the Accumulator, and only the owner of passSlot removes pending blobs.
type holderSet struct {
	passSlot *semaphore.Weighted
	sum      StoredSum
	pending  []pendingBlob
}

type pendingBlob struct {
	key         blobfiles.Key
	updateIndex int
	summand     protocol.Summand
}

// NewMemoryLimit returns the limit on the passes that run at once.
func NewMemoryLimit() *semaphore.Weighted { return semaphore.NewWeighted(maxAccumulationBytes) }

// NewAccumulator returns an accumulator without sums.
func NewAccumulator(config Config) *Accumulator {
	passSize := passBytesPerElement * int64(update.ComputeLayout(config.Schema).GetLength())
	workerCount := max(1, min(runtime.GOMAXPROCS(0), maxAccumulationWorkers, int(maxAccumulationBytes/passSize)))
	return &Accumulator{
		config: config, sets: map[protocol.DepotSet]*holderSet{}, passSize: maxAccumulationBytes / int64(workerCount),
		listedUnits:    map[protocol.PublicKey]bool{},
		minSummedCount: CountMinSummedUpdates(config.Schema),
	}
}

// Run follows the updates of the round, and adds the largest sets early enough that little work
// remains when the sums are due. It returns after the cutoff, or when ctx ends.
func (a *Accumulator) Run(ctx context.Context) {
	for ctx.Err() == nil {
		view, changed := a.config.Ledger.WatchTask(a.config.Task)
		round := &view.Snapshot.State.Round
		if round.Number != a.config.Round {
			return
		}
		largestSet, pendingBytes := a.listUpdates(view.Snapshot.Config, view.Updates)
		if round.Phase != protocol.PhaseOpen {
			a.listManifest(view.Snapshot.Config, view.Snapshot.Manifest)
			return
		}
		delay := computePassDelay(pendingBytes, a.config.DueTime.Sub(a.config.Ledger.GetLedgerTime()))
		if delay <= 0 {
			// Fails with ctx, with the scheduler, which ends after ctx, or once for an unreadable sum.
			_, _ = a.runPass(ctx, largestSet, len(view.Updates))
			continue
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// computePassDelay returns the time until pendingBytes exceeds its limit.
func computePassDelay(pendingBytes int64, timeUntilDue time.Duration) time.Duration {
	switch {
	case pendingBytes <= minPendingBytes:
		return math.MaxInt64
	case pendingBytes > maxPendingBytes:
		return 0
	default:
		return timeUntilDue - time.Duration(pendingBytes)*time.Second/catchUpBytesPerSecond
	}
}

// listUpdates queues the new included updates that this depot holds. pendingBytes is the share of this store.
func (a *Accumulator) listUpdates(config *protocol.Config, updates []chain.Update) (
	largestSet *holderSet, pendingBytes int64,
) {
	defer a.progress.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, update := range updates[min(len(a.listedUnits), len(updates)):] {
		record, baseModel := update.Certificate.BuildRecord(), update.Certificate.Envelope.Envelope.BaseModel
		a.queueBlob(config, &record, baseModel, update.Exclusion == nil)
	}
	blobSize := int64(a.config.Schema.GetBlobSize())
	for _, set := range a.sets {
		if len(set.sum.Members)+len(set.pending) < a.minSummedCount*a.config.StoreCount {
			continue
		}
		pendingBytes += int64(len(set.pending)) * blobSize / int64(a.config.StoreCount)
		if largestSet == nil || len(set.pending) > len(largestSet.pending) {
			largestSet = set
		}
	}
	return largestSet, pendingBytes
}

// listManifest queues the updates that the local ledger no longer lists, because the task is overdue. manifest may be nil.
func (a *Accumulator) listManifest(config *protocol.Config, manifest *protocol.Manifest) {
	defer a.progress.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := 0; manifest != nil && len(a.listedUnits) < len(manifest.Updates); index++ {
		if update := &manifest.Updates[index]; !a.listedUnits[update.Unit] {
			a.queueBlob(config, update, manifest.BaseModel.Model, manifest.FindExclusion(update.Unit) == nil)
		}
	}
}

// queueBlob requires the mutex.
func (a *Accumulator) queueBlob(config *protocol.Config, update *protocol.CommittedUpdate, baseModel protocol.Hash,
	isIncluded bool,
) {
	key, holders := blobfiles.NewUpdateKey(a.config.Round, update), update.Holders
	if isIncluded && holders.Contains(a.config.DepotIndex) {
		if a.sets[holders] == nil {
			a.sets[holders] = &holderSet{passSlot: semaphore.NewWeighted(1)}
		}
		summand := config.ComputeSummand(key.Round, baseModel, update)
		a.sets[holders].pending = append(a.sets[holders].pending, pendingBlob{key, len(a.listedUnits), summand})
	}
	a.listedUnits[key.Unit] = true
}

// WaitForSum returns the running sum of holders once it covers the first updateCount updates of the round.
func (a *Accumulator) WaitForSum(ctx context.Context, holders protocol.DepotSet, updateCount int) (StoredSum, error) {
	var set *holderSet
	err := a.progress.WaitUntil(ctx, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		set = a.sets[holders]
		return len(a.listedUnits) >= updateCount
	})
	if err != nil || set == nil {
		return StoredSum{}, err
	}
	return a.runPass(ctx, set, updateCount)
}

// runPass adds the pending blobs among the first updateCount updates. A pass that has started
// ignores ctx, because a later one would repeat its work.
func (a *Accumulator) runPass(ctx context.Context, set *holderSet, updateCount int) (StoredSum, error) {
	for _, limit := range []struct {
		*semaphore.Weighted
		size int64
	}{{set.passSlot, 1}, {a.config.Memory, a.passSize}} {
		if err := limit.Acquire(ctx, limit.size); err != nil {
			return StoredSum{}, err
		}
		defer limit.Release(limit.size)
	}
	a.mutex.Lock()
	sum := set.sum
	blobs := set.pending[:sort.Search(len(set.pending), func(index int) bool { return set.pending[index].updateIndex >= updateCount })]
	a.mutex.Unlock()
	sum, err := a.addBlobs(sum, blobs)
	if err != nil {
		return StoredSum{}, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	set.sum, set.pending = sum, set.pending[len(blobs):]
	return sum, nil
}

// addBlobs skips the blobs that are not on the disk.
func (a *Accumulator) addBlobs(previous StoredSum, blobs []pendingBlob) (_ StoredSum, err error) {
	if previous.Content != nil && previous.Content.isUnreadable.Load() {
		previous = StoredSum{} // The aggregation adds the missing members from their blobs.
	}
	if len(blobs) == 0 {
		return previous, nil
	}
	sum, buffer := aggregate.NewSum(a.config.Schema), make([]byte, a.config.Schema.GetBlobSize())
	sum.Scheduler = a.config.Scheduler
	previous.Content.AddToSum(sum)
	members := slices.Clip(previous.Members)
	for _, blob := range blobs {
		if err == nil && a.config.Source.readLocalBlob(blob.key, buffer) == nil {
			members, err = append(members, blob.key.Unit), sum.AddBlobs(blob.summand, buffer)
			a.config.OnAddedBlob()
		}
	}
	if err != nil || len(members) == len(previous.Members) {
		return previous, err
	}
	encoded, err := sum.Encode()
	if err != nil {
		return previous, err
	}
	content, err := a.config.Spool.StoreSum(a.config.Schema, encoded)
	return StoredSum{Members: members, Content: content}, err
}
