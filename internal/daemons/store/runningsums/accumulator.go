// Package runningsums adds the blobs that a store holds to one running sum per holder set, as their
// updates commit. A running sum is only a cache: it lists its members, and UpdateCounts compares
// those with the manifest.
package runningsums

import (
	"context"
	"runtime"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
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
	// OnAddedBlob is called for each blob that enters a running sum.
	OnAddedBlob func()
}

// Accumulator adds the included updates of one round to running sums as they commit. It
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
	certificates := make(chan *protocol.AvailabilityCertificate)
	defer close(certificates)
	for range min(runtime.GOMAXPROCS(0), maxAccumulationWorkers) {
		workers.Go(func() {
			var blob []byte
			for certificate := range certificates {
				if blob == nil {
					blob = make([]byte, a.config.Schema.GetBlobSize())
				}
				a.addUpdate(certificate, blob)
				a.recordProgress(0, -1)
			}
		})
	}
	a.forwardCertificates(ctx, certificates)
}

// forwardCertificates sends the certificates of the included updates that this depot holds.
func (a *Accumulator) forwardCertificates(ctx context.Context, certificates chan<- *protocol.AvailabilityCertificate) {
	for processedCount := 0; ; {
		view, changed := a.config.Mirror.Watch()
		round := &view.Snapshot.State.Round
		if round.Number != a.config.Round {
			return
		}
		for ; processedCount < len(view.Updates) && ctx.Err() == nil; processedCount++ {
			update := &view.Updates[processedCount]
			if update.Exclusion == nil && update.Certificate.Attestations.Signers.Contains(a.config.DepotIndex) {
				a.recordProgress(1, 1)
				certificates <- update.Certificate
			} else {
				a.recordProgress(1, 0)
			}
		}
		if round.Phase != protocol.PhaseOpen || notify.WaitForChannel(ctx, changed) != nil {
			return
		}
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
