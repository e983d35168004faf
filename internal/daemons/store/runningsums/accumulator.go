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
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Config holds the dependencies of an Accumulator.
type Config struct {
	Mirror     *mirror.Mirror
	Source     *BlobSource
	DepotIndex int
	Round      uint64
	Schema     *protocol.Schema
	// DueTime is the ledger time from which the sums may be needed at any moment.
	DueTime time.Time
	// Scheduler runs the passes, and ends those that the store no longer needs.
	Scheduler aggregate.Scheduler
	// OnAddedBlob is called for each blob that enters a running sum.
	OnAddedBlob func()
}

// Accumulator adds the included updates of one round to running sums. It keeps nothing on disk: after
// a restart it reads the round's blobs again. It is safe for concurrent use.
type Accumulator struct {
	config   Config
	progress notify.Signal
	// workerSlots bounds the memory of the passes.
	workerSlots chan struct{}
	// minSummedCount is the result of CountMinSummedUpdates.
	minSummedCount int

	mutex sync.Mutex
	sets  map[protocol.DepotSet]*holderSet
	// listedCount is the number of updates, in commit order, that sets covers.
	listedCount int
}

// holderSet holds the updates with one set of holders. sum and pending are guarded by the mutex of
// the Accumulator, and only the owner of passSlot removes pending blobs.
type holderSet struct {
	passSlot chan struct{}
	sum      Sum
	pending  []pendingBlob
}

type pendingBlob struct {
	key         blobfiles.Key
	updateIndex int
	sliceIndex  int
}

// NewAccumulator returns an accumulator without sums.
func NewAccumulator(config Config) *Accumulator {
	passSize := passBytesPerElement * int64(update.ComputeLayout(config.Schema).GetLength())
	workerCount := max(1, min(runtime.GOMAXPROCS(0), maxAccumulationWorkers, int(maxAccumulationBytes/passSize)))
	return &Accumulator{
		config: config, sets: map[protocol.DepotSet]*holderSet{}, workerSlots: make(chan struct{}, workerCount),
		minSummedCount: CountMinSummedUpdates(config.Schema),
	}
}

// Run follows the updates of the round, and adds the largest sets early enough that little work
// remains when the sums are due. It returns after the cutoff, or when ctx ends.
func (a *Accumulator) Run(ctx context.Context) {
	for ctx.Err() == nil {
		view, changed := a.config.Mirror.Watch()
		round := &view.Snapshot.State.Round
		if round.Number != a.config.Round {
			return
		}
		largestSet, pendingBytes := a.listUpdates(view.Updates)
		if round.Phase != protocol.PhaseOpen {
			return
		}
		delay := computePassDelay(pendingBytes, a.config.DueTime.Sub(a.config.Mirror.GetLedgerTime()))
		if delay <= 0 {
			// Fails only with ctx or the scheduler, which ends after ctx.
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

// listUpdates queues the new included updates that this depot holds.
func (a *Accumulator) listUpdates(updates []chain.Update) (largestSet *holderSet, pendingBytes int64) {
	defer a.progress.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for ; a.listedCount < len(updates); a.listedCount++ {
		update := &updates[a.listedCount]
		holders := update.Certificate.Attestations.Signers
		if update.Exclusion != nil || !holders.Contains(a.config.DepotIndex) {
			continue
		}
		if a.sets[holders] == nil {
			a.sets[holders] = &holderSet{passSlot: make(chan struct{}, 1)}
		}
		envelope := &update.Certificate.Envelope.Envelope
		sliceIndex := a.config.Schema.SelectSlice(envelope.Round, envelope.BaseModel, envelope.Unit)
		a.sets[holders].pending = append(a.sets[holders].pending, pendingBlob{blobfiles.NewEnvelopeKey(envelope), a.listedCount, sliceIndex})
	}
	blobSize := int64(a.config.Schema.GetBlobSize())
	for _, set := range a.sets {
		if len(set.sum.Members)+len(set.pending) < a.minSummedCount {
			continue
		}
		pendingBytes += int64(len(set.pending)) * blobSize
		if largestSet == nil || len(set.pending) > len(largestSet.pending) {
			largestSet = set
		}
	}
	return largestSet, pendingBytes
}

// WaitForSum returns the running sum of holders once it covers the first updateCount updates of the round.
func (a *Accumulator) WaitForSum(ctx context.Context, holders protocol.DepotSet, updateCount int) (Sum, error) {
	var set *holderSet
	err := a.progress.WaitUntil(ctx, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		set = a.sets[holders]
		return a.listedCount >= updateCount
	})
	if err != nil || set == nil {
		return Sum{}, err
	}
	return a.runPass(ctx, set, updateCount)
}

// runPass adds the pending blobs among the first updateCount updates. A pass that has started
// ignores ctx, because a later one would repeat its work.
func (a *Accumulator) runPass(ctx context.Context, set *holderSet, updateCount int) (Sum, error) {
	for _, slots := range []chan struct{}{set.passSlot, a.workerSlots} {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return Sum{}, ctx.Err()
		}
	}
	a.mutex.Lock()
	sum := set.sum
	blobs := set.pending[:sort.Search(len(set.pending), func(index int) bool { return set.pending[index].updateIndex >= updateCount })]
	a.mutex.Unlock()
	sum, err := a.addBlobs(sum, blobs)
	if err != nil {
		return Sum{}, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	set.sum, set.pending = sum, set.pending[len(blobs):]
	return sum, nil
}

// addBlobs skips the blobs that are not on the disk.
func (a *Accumulator) addBlobs(previous Sum, blobs []pendingBlob) (_ Sum, err error) {
	if len(blobs) == 0 {
		return previous, nil
	}
	sum, buffer := aggregate.NewSum(a.config.Schema), make([]byte, a.config.Schema.GetBlobSize())
	sum.Scheduler = a.config.Scheduler
	if previous.Encoded != nil {
		err = sum.MergeEncoded(previous.Encoded)
	}
	members := slices.Clip(previous.Members)
	for _, blob := range blobs {
		if err == nil && a.config.Source.readLocalBlob(blob.key, buffer) == nil {
			members, err = append(members, blob.key.Unit), sum.AddBlobs(blob.sliceIndex, buffer)
			a.config.OnAddedBlob()
		}
	}
	if err != nil || len(members) == len(previous.Members) {
		return previous, err
	}
	encoded, err := sum.Encode()
	return Sum{Members: members, Encoded: encoded}, err
}
