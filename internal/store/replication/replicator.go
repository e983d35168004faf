package replication

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/pacing"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// Submitter passes entries to the validators.
type Submitter interface {
	// Submit does not block, and repeats entry until it is committed or obsolete.
	Submit(entry protocol.Entry) error
}

// ReplicatorOptions configures a Replicator.
type ReplicatorOptions struct {
	Ledger    Ledger
	Submitter Submitter
	Blobs     *blobfiles.Store
	Peers     *peers.Pool
	Pacer     *pacing.Pacer
	Logger    *slog.Logger
	// ForcesCompression is as in store.Config.
	ForcesCompression bool
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Replicator obtains and submits the availability certificates of an entry store.
type Replicator struct {
	options             ReplicatorOptions
	transferCount       *prometheus.CounterVec
	replicationDuration prometheus.Histogram
	requests            sync.WaitGroup
	// jobAdded wakes Run, and backlogReduced the admission of uploads.
	jobAdded, backlogReduced chan struct{}
	// streams maps a streamKey to a *stream that no transfer has adopted.
	streams sync.Map

	mutex     sync.Mutex
	scheduler *scheduler
	// startedUnits holds the units of round that have or had a job.
	round        *Round
	startedUnits map[protocol.PublicKey]bool
	isStopped    bool
	// averageDelay is the moving average of the duration of the certified jobs.
	averageDelay time.Duration
	// streamCount is the number of running streams.
	streamCount int
	// busyTime is the last time at which the load was too high for streams.
	busyTime time.Time
}

// NewReplicator returns a Replicator. It needs Run for its timeouts.
func NewReplicator(options ReplicatorOptions) *Replicator {
	factory := promauto.With(options.Registerer)
	r := &Replicator{
		options: options,
		transferCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_store_replica_transfers_total", Help: "Offers to other depots, by outcome.",
		}, []string{"depot", "outcome"}),
		replicationDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_store_replication_seconds", Help: "Time from a complete upload to its availability certificate.",
		}),
		jobAdded:       make(chan struct{}, 1),
		backlogReduced: make(chan struct{}, 1),
	}
	r.scheduler = newScheduler(options.Peers, r)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_replication_backlog", Help: "Blobs that wait for a transfer slot.",
	}, func() float64 { return float64(r.GetLoad().Backlog) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_replication_transfer_limit", Help: "Limit on concurrent offers, which follows the capacity of the link.",
	}, func() float64 { return float64(r.GetLoad().TransferLimit) })
	return r
}

// Load describes how busy a Replicator is.
type Load struct {
	// Backlog is the number of blobs that wait for a transfer slot.
	Backlog int
	// TransferLimit is the number of slots, which follows the estimated capacity of the link.
	TransferLimit int
	// BlobInterval is the time in which the store replicates one blob, or zero before the
	// first attestation. It is too long while the link has spare capacity.
	BlobInterval time.Duration
}

// GetLoad returns the current load.
func (r *Replicator) GetLoad() Load {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Load{Backlog: r.scheduler.backlog, TransferLimit: r.scheduler.transferLimit, BlobInterval: r.scheduler.blobInterval}
}

// EstimateDelay returns the current time from a complete upload to its availability certificate.
func (r *Replicator) EstimateDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, oldest := range r.scheduler.jobs {
		if !oldest.wasRefused() {
			return max(r.averageDelay, time.Since(oldest.startTime))
		}
	}
	return r.averageDelay
}

// WatchBacklog returns a channel, for one receiver, that signals a shorter backlog.
func (r *Replicator) WatchBacklog() <-chan struct{} { return r.backlogReduced }

// CheckQuorum fails with protocol.CodeOverloaded while too few depots are reachable for a
// certificate, so that units try a depot with better connectivity.
func (r *Replicator) CheckQuorum(round *Round) error {
	if liveCount := r.options.Peers.GetLiveDepots().Add(round.depotIndex).Len(); liveCount < round.Quorum {
		return protocol.Errorf(protocol.CodeOverloaded, "store reaches %d depots, but write_quorum is %d", liveCount, round.Quorum)
	}
	return nil
}

// Replicate starts the replication of a blob with the own attestation, once per unit. It
// does not block. The job continues until the update is certified or committed, or the
// round ends.
func (r *Replicator) Replicate(round *Round, envelope *protocol.SignedEnvelope, attestation *Attestation) {
	r.updateScheduler(func(now time.Time) {
		if r.isStopped || round.ctx.Err() != nil {
			return
		}
		if r.round != round {
			r.round, r.startedUnits = round, map[protocol.PublicKey]bool{}
			r.scheduler.removeRetiredLinks()
		}
		if r.startedUnits[envelope.Envelope.Unit] {
			return
		}
		r.startedUnits[envelope.Envelope.Unit] = true
		r.scheduler.addJob(&job{
			round: round, envelope: *envelope, squaredNorms: attestation.SquaredNorms, startTime: now,
			attestations: protocol.MultiSignature{}.Add(round.depotIndex, attestation.Signature),
		})
		signalChannel(r.jobAdded)
	})
}

// updateScheduler applies change, runs a scheduling pass, and returns the number of jobs.
func (r *Replicator) updateScheduler(change func(now time.Time)) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, previousBacklog := time.Now(), r.scheduler.backlog
	change(now)
	if r.round != nil {
		r.scheduler.setLinkRate(r.options.Pacer.GetCapacity(), r.round.BlobSize)
	}
	r.scheduler.removeJobs(func(job *job) bool { return r.isStopped || job.round.ctx.Err() != nil })
	r.scheduler.schedule(now)
	if r.scheduler.backlog < previousBacklog {
		signalChannel(r.backlogReduced)
	}
	if s := r.scheduler; s.backlog > 0 || s.transferCount > maxIdleTransfers {
		r.busyTime = now
	}
	return len(r.scheduler.jobs)
}

func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Run drives hedging and retries until ctx is done, then cancels all transfers. It has no
// timer while there are no jobs.
func (r *Replicator) Run(ctx context.Context) error {
	defer r.requests.Wait()
	defer r.updateScheduler(func(time.Time) { r.isStopped = true })
	for notify.WaitForChannel(ctx, r.jobAdded) == nil {
		for hasJobs := true; hasJobs && notify.WaitForDuration(ctx, scheduleInterval) == nil; {
			hasJobs = r.updateScheduler(r.removeCommittedJobs) > 0
		}
	}
	return nil
}

// removeCommittedJobs ends the jobs whose unit was committed through another entry store.
func (r *Replicator) removeCommittedJobs(time.Time) {
	r.scheduler.removeJobs(func(job *job) bool {
		return r.options.Ledger.FindUpdate(job.round.Number, job.envelope.Envelope.Unit) != nil
	})
}

func (r *Replicator) startTransfer(started *transfer) func() {
	ctx, cancel := context.WithTimeout(started.job.round.ctx, started.getTimeout())
	r.requests.Go(func() {
		signature, result := r.performTransfer(ctx, started)
		r.updateScheduler(func(now time.Time) {
			if started.job.round.ctx.Err() == nil { // The cutoff is no fault of the peer.
				r.scheduler.finishTransfer(now, started, result, signature)
			}
		})
	})
	return cancel
}

func (r *Replicator) observeTransfer(ended *transfer, result outcome) {
	r.countOutcome(ended.link.peer, result)
}

func (r *Replicator) countOutcome(peer peers.Peer, result outcome) {
	r.transferCount.WithLabelValues(strconv.Itoa(peer.DepotIndex), string(result)).Inc()
}

func (r *Replicator) submitCertificate(certified *job) {
	duration := time.Since(certified.startTime)
	r.replicationDuration.Observe(duration.Seconds())
	r.averageDelay += (duration - r.averageDelay) / delaySampleCount
	if err := r.options.Submitter.Submit(protocol.Entry{Update: certified.buildCertificate()}); err != nil {
		r.options.Logger.Error("availability certificate was not submitted", "unit", certified.envelope.Envelope.Unit, "error", err)
		delete(r.startedUnits, certified.envelope.Envelope.Unit) // The unit's next request starts again.
	}
}
