// Package runningsums adds the blobs that a store holds to one running sum per holder set, after their
// updates commit. A running sum is only a cache: it lists its members, and UpdateCounts compares
// those with the manifest.
package runningsums

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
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
	// forwardedCount is the number of updates, in commit order, that were skipped or passed to
	// the workers, and pendingCount the number that the workers have not finished.
	forwardedCount, pendingCount int
}

// NewAccumulator returns an accumulator without sums.
func NewAccumulator(config Config) *Accumulator {
	return &Accumulator{config: config, sums: map[protocol.DepotSet]*Sum{}}
}

// Run returns after the cutoff of the round, or when ctx ends.
func (a *Accumulator) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	batches := make(chan []*protocol.AvailabilityCertificate)
	defer close(batches)
	for range min((runtime.GOMAXPROCS(0)+1)/2, maxAccumulationWorkers) {
		workers.Go(func() {
			var blob []byte
			for batch := range batches {
				if blob == nil {
					blob = make([]byte, a.config.Schema.GetBlobSize())
				}
				for _, certificate := range batch {
					a.addUpdate(certificate, blob)
				}
				a.recordProgress(0, -len(batch))
			}
		})
	}
	for processedCount := 0; ; {
		view, changed := a.config.Mirror.Watch()
		round := &view.Snapshot.State.Round
		if round.Number != a.config.Round {
			return
		}
		a.forwardCertificates(ctx, view.Updates[processedCount:], batches)
		if processedCount = len(view.Updates); round.Phase != protocol.PhaseOpen || notify.WaitForChannel(ctx, changed) != nil {
			return
		}
		a.waitForNextPass(ctx)
	}
}

// waitForNextPass lets updates collect for half of the time until the sums are due. The additions then
// do not compete with a burst of uploads, and those of one holder set find its sum in the cache.
func (a *Accumulator) waitForNextPass(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, min(maxPassInterval, a.config.DueTime.Sub(a.config.Mirror.GetLedgerTime())/2))
	defer cancel()
	// The timeout is the usual end of the wait.
	_, _ = a.config.Mirror.WaitForSnapshot(ctx, func(snapshot *chain.Snapshot) bool { return snapshot.State.Round.IsClosed(a.config.Round) })
}

// forwardCertificates sends the certificates of the included updates that this depot holds, in batches
// of one holder set.
func (a *Accumulator) forwardCertificates(ctx context.Context, updates []chain.Update, batches chan<- []*protocol.AvailabilityCertificate) {
	incompleteBatches := map[protocol.DepotSet][]*protocol.AvailabilityCertificate{}
	for _, update := range updates {
		holders := update.Certificate.Attestations.Signers
		if ctx.Err() != nil {
			break
		} else if update.Exclusion != nil || !holders.Contains(a.config.DepotIndex) {
			a.recordProgress(1, 0)
			continue
		}
		a.recordProgress(1, 1)
		if incompleteBatches[holders] = append(incompleteBatches[holders], update.Certificate); len(incompleteBatches[holders]) == maxBatchLength {
			batches <- incompleteBatches[holders]
			delete(incompleteBatches, holders)
		}
	}
	for _, batch := range incompleteBatches {
		batches <- batch
	}
}

func (a *Accumulator) recordProgress(forwardedDelta, pendingDelta int) {
	defer a.progress.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.forwardedCount += forwardedDelta
	a.pendingCount += pendingDelta
}

func (a *Accumulator) addUpdate(certificate *protocol.AvailabilityCertificate, blob []byte) {
	key := blobfiles.NewEnvelopeKey(&certificate.Envelope.Envelope)
	if !a.config.Source.readLocalBlob(key, blob) {
		return
	}
	running := a.getOrCreateSum(certificate.Attestations.Signers)
	running.mutex.Lock()
	defer running.mutex.Unlock()
	if running.sum.AddBlobs(blob) == nil {
		running.members = append(running.members, key.Unit)
		a.config.OnAddedBlob()
	}
}

func (a *Accumulator) getOrCreateSum(holders protocol.DepotSet) *Sum {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sums[holders] == nil {
		a.sums[holders] = &Sum{sum: aggregate.NewSum(a.config.Schema)}
	}
	return a.sums[holders]
}

// WaitForSum returns the running sum of holders after the first updateCount updates of the
// round have been processed, or nil if it has no member.
func (a *Accumulator) WaitForSum(ctx context.Context, holders protocol.DepotSet, updateCount int) (running *Sum, err error) {
	err = a.progress.WaitUntil(ctx, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		running = a.sums[holders]
		return a.forwardedCount >= updateCount && a.pendingCount == 0
	})
	return running, err
}
