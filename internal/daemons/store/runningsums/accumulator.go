// Package runningsums adds the blobs that a store holds to one running sum per holder set, after their
// updates commit. A running sum is only a cache: it lists its members, and UpdateCounts compares
// those with the manifest.
package runningsums

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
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
	// OnAddedBlob is called for each blob that enters a running sum.
	OnAddedBlob func()
}

// Accumulator adds the included updates of one round to running sums, in passes. It
// keeps nothing on disk: after a restart it reads the round's blobs again.
type Accumulator struct {
	config   Config
	progress notify.Signal

	mutex sync.Mutex
	sums  map[protocol.DepotSet]*Sum
	// processedCount is the number of updates, in commit order, that the finished passes cover.
	processedCount int
}

// NewAccumulator returns an accumulator without sums.
func NewAccumulator(config Config) *Accumulator {
	return &Accumulator{config: config, sums: map[protocol.DepotSet]*Sum{}}
}

// Run returns after the cutoff of the round, or when ctx ends.
func (a *Accumulator) Run(ctx context.Context) {
	for processedCount := 0; ; {
		view, changed := a.config.Mirror.Watch()
		round := &view.Snapshot.State.Round
		if round.Number != a.config.Round {
			return
		}
		a.runPass(ctx, view.Updates[processedCount:], round.Phase == protocol.PhaseOpen && a.getTimeUntilDue() > 0)
		if processedCount = len(view.Updates); round.Phase != protocol.PhaseOpen || notify.WaitForChannel(ctx, changed) != nil {
			return
		}
		a.waitForNextPass(ctx)
	}
}

// waitForNextPass lets updates collect for two thirds of the time until the sums are due. The additions then
// do not compete with a burst of uploads, and those of one holder set find its sum in the cache.
func (a *Accumulator) waitForNextPass(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, min(maxPassInterval, a.getTimeUntilDue()/3*2))
	defer cancel()
	// The timeout is the usual end of the wait.
	_, _ = a.config.Mirror.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool { return snapshot.State.Round.IsClosed(a.config.Round) })
}

func (a *Accumulator) getTimeUntilDue() time.Duration {
	return a.config.DueTime.Sub(a.config.Mirror.GetLedgerTime())
}

// runPass adds the included updates that this depot holds. If shouldEncode, each sum is encoded after
// its additions, so only those in progress take the memory of a decoded sum.
func (a *Accumulator) runPass(ctx context.Context, updates []chain.Update, shouldEncode bool) {
	keysByHolders := map[protocol.DepotSet][]blobfiles.Key{}
	for _, update := range updates {
		if holders := update.Certificate.Attestations.Signers; update.Exclusion == nil && holders.Contains(a.config.DepotIndex) {
			keysByHolders[holders] = append(keysByHolders[holders], blobfiles.NewEnvelopeKey(&update.Certificate.Envelope.Envelope))
		}
	}
	var workers errgroup.Group
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxAccumulationWorkers))
	for holders, keys := range keysByHolders {
		workers.Go(func() error {
			running := a.getOrCreateSum(holders)
			if a.addBlobs(ctx, running, keys); shouldEncode {
				running.GetEncoded()
			}
			return nil
		})
	}
	_ = workers.Wait() // A sum may lack any blob.
	defer a.progress.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.processedCount += len(updates)
}

func (a *Accumulator) addBlobs(ctx context.Context, running *Sum, keys []blobfiles.Key) {
	blob := make([]byte, a.config.Schema.GetBlobSize())
	for _, key := range keys {
		if ctx.Err() == nil && a.config.Source.readLocalBlob(key, blob) == nil && running.addBlob(a.config.Schema, key.Unit, blob) == nil {
			a.config.OnAddedBlob()
		}
	}
}

func (a *Accumulator) getOrCreateSum(holders protocol.DepotSet) *Sum {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sums[holders] == nil {
		a.sums[holders] = &Sum{}
	}
	return a.sums[holders]
}

// WaitForSum returns the running sum of holders after the first updateCount updates of the
// round have been processed, or nil if none of them has those holders.
func (a *Accumulator) WaitForSum(ctx context.Context, holders protocol.DepotSet, updateCount int) (running *Sum, err error) {
	err = a.progress.WaitUntil(ctx, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		running = a.sums[holders]
		return a.processedCount >= updateCount
	})
	return running, err
}
