package publication

import (
	"context"
	"errors"
	"io/fs"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// runningSum is the sum of the local, verified blobs of one holder set. It may lack any
// update of the set, so it is compared with the manifest before it is used.
type runningSum struct {
	mutex   sync.Mutex
	sum     *aggregate.Sum
	members []protocol.PublicKey
}

var errRunningSumAhead = errors.New("running sum holds an update that the manifest does not include")

// listMembers returns the units whose updates are in the sum. r may be nil.
func (r *runningSum) listMembers() []protocol.PublicKey {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.members
}

// readSum passes the sum to read, unless it has grown beyond memberCount members.
func (r *runningSum) readSum(memberCount int, read func(*aggregate.Sum) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.members) != memberCount {
		return errRunningSumAhead
	}
	return read(r.sum)
}

// accumulator adds the included updates of one round to running sums as they commit. It
// keeps nothing on disk: after a restart it reads the round's blobs again.
type accumulator struct {
	publisher *Publisher
	self      peers.Peer
	round     uint64
	schema    *protocol.Schema
	progress  notify.Signal

	mutex sync.Mutex
	sums  map[protocol.DepotSet]*runningSum
	// forwardedCount is the number of updates, in commit order, that were skipped or passed to
	// the workers, and pendingCount the number that the workers have not finished.
	forwardedCount, pendingCount int
}

func newAccumulator(publisher *Publisher, self peers.Peer, round uint64, schema *protocol.Schema) *accumulator {
	return &accumulator{publisher: publisher, self: self, round: round, schema: schema, sums: map[protocol.DepotSet]*runningSum{}}
}

// run returns after the cutoff of the round, or when ctx ends.
func (a *accumulator) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	certificates := make(chan *protocol.AvailabilityCertificate)
	defer close(certificates)
	for range min(runtime.GOMAXPROCS(0), maxAccumulationWorkers) {
		workers.Go(func() {
			var blob []byte
			for certificate := range certificates {
				if blob == nil {
					blob = make([]byte, a.schema.GetBlobSize())
				}
				a.addUpdate(certificate, blob)
				a.recordProgress(0, -1)
			}
		})
	}
	a.forwardCertificates(ctx, certificates)
}

// forwardCertificates sends the certificates of the included updates that this depot holds.
func (a *accumulator) forwardCertificates(ctx context.Context, certificates chan<- *protocol.AvailabilityCertificate) {
	for processedCount := 0; ; {
		view, changed := a.publisher.config.Mirror.Watch()
		round := &view.Snapshot.State.Round
		if round.Number != a.round {
			return
		}
		for ; processedCount < len(view.Updates) && ctx.Err() == nil; processedCount++ {
			update := &view.Updates[processedCount]
			if update.Exclusion == nil && update.Certificate.Attestations.Signers.Contains(a.self.DepotIndex) {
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

func (a *accumulator) recordProgress(forwardedDelta, pendingDelta int) {
	defer a.progress.Broadcast()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.forwardedCount += forwardedDelta
	a.pendingCount += pendingDelta
}

func (a *accumulator) addUpdate(certificate *protocol.AvailabilityCertificate, blob []byte) {
	key := blobfiles.NewEnvelopeKey(&certificate.Envelope.Envelope)
	if !a.publisher.readLocalBlob(key, blob) {
		return
	}
	running := a.getOrCreateSum(certificate.Attestations.Signers)
	running.mutex.Lock()
	defer running.mutex.Unlock()
	if running.sum.AddBlobs(blob) == nil {
		running.members = append(running.members, key.Unit)
		a.publisher.metrics.accumulatedBlobs.Inc()
	}
}

func (a *accumulator) getOrCreateSum(holders protocol.DepotSet) *runningSum {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sums[holders] == nil {
		a.sums[holders] = &runningSum{sum: aggregate.NewSum(a.schema)}
	}
	return a.sums[holders]
}

// waitForSum returns the running sum of holders after the first updateCount updates of the
// round have been processed, or nil if it has no member.
func (a *accumulator) waitForSum(ctx context.Context, holders protocol.DepotSet, updateCount int) (running *runningSum, err error) {
	err = a.progress.WaitUntil(ctx, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		running = a.sums[holders]
		return a.forwardedCount >= updateCount && a.pendingCount == 0
	})
	return running, err
}

// readLocalBlob reports whether it filled blob with the verified content of key.
func (p *Publisher) readLocalBlob(key blobfiles.Key, blob []byte) bool {
	err := p.config.Blobs.ReadBlob(key, blob)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.config.Logger.Warn("committed blob is unreadable", "round", key.Round, "unit", key.Unit, "error", err)
		p.config.OnDamagedBlob(key)
	}
	return err == nil
}

// addBlobs adds the blobs of updates to sum. It fetches the blobs that are not local, and
// repeats a failed fetch until ctx ends.
func (p *Publisher) addBlobs(ctx context.Context, sum *aggregate.Sum, schema *protocol.Schema, round uint64, updates []protocol.CommittedUpdate) error {
	queue := make(chan *protocol.CommittedUpdate, len(updates))
	for index := range updates {
		queue <- &updates[index]
	}
	close(queue)
	var sumMutex sync.Mutex
	addBlob := func(update *protocol.CommittedUpdate, blob []byte) error {
		key := blobfiles.NewUpdateKey(round, update)
		if !p.readLocalBlob(key, blob) {
			if err := p.retryUntilSuccess(ctx, "fetch blob", func() error {
				return p.config.Peers.FetchBlob(ctx, key, update.Holders, blob)
			}); err != nil {
				return err
			}
			p.metrics.downloadedBytes.Add(float64(len(blob)))
		}
		sumMutex.Lock()
		defer sumMutex.Unlock()
		return errors.Join(ctx.Err(), sum.AddBlobs(blob))
	}
	var workers errgroup.Group
	for range min(len(updates), maxBlobReadsPerSum) {
		workers.Go(func() error {
			blob := make([]byte, schema.GetBlobSize())
			for update := range queue {
				if err := addBlob(update, blob); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
