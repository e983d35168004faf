package replication

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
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
	Peers     *peers.Pool
	Pacer     *pacing.Pacer
	Logger    *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Replicator obtains and submits the availability certificates of an entry store. It executes the
// decisions of a flow.Replication.
type Replicator struct {
	options             ReplicatorOptions
	transferCount       *prometheus.CounterVec
	replicationDuration prometheus.Histogram
	jobGroup            sync.WaitGroup
	jobAdded            notify.Signal

	mutex     sync.Mutex
	scheduler flow.Replication
	// jobs holds each job until its update is committed. advanceTime is when they were last examined.
	jobs        map[protocol.Envelope]*Job
	advanceTime time.Time
	isStopped   bool
	// oldestDelay is the longest time for which a running job has had its blob without a commit.
	oldestDelay time.Duration
}

// NewReplicator returns a Replicator. It needs Run for its timeouts.
func NewReplicator(options ReplicatorOptions) *Replicator {
	factory := promauto.With(options.Registerer)
	r := &Replicator{
		options: options,
		jobs:    map[protocol.Envelope]*Job{},
		transferCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_store_replica_transfers_total", Help: "Offers to other depots, by outcome.",
		}, []string{"depot", "outcome"}),
		replicationDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_store_replication_seconds", Help: "Time from a complete upload to its availability certificate.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_replication_backlog", Help: "Uploads that wait for their turn.",
	}, func() float64 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return float64(r.scheduler.CountWaitingJobs())
	})
	return r
}

// EstimateDelay returns the current time from a complete upload to its commit, or zero if none is pending.
func (r *Replicator) EstimateDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.oldestDelay
}

// CheckQuorum fails with protocol.CodeOverloaded while too few depots are reachable for a
// certificate, so that units try a depot with better connectivity.
func (r *Replicator) CheckQuorum(round *Round) error {
	if liveCount := r.options.Peers.GetLiveDepots().Add(round.depotIndex).Len(); liveCount < round.Quorum {
		return protocol.Errorf(protocol.CodeOverloaded, "store reaches %d depots, but write_quorum is %d", liveCount, round.Quorum)
	}
	return nil
}

// OpenJob returns the job of envelope, whose blob arrives in incoming blob, and the caller releases it.
// witnesses already hold a part of the blob, and isRepeated is as in flow.Job.
func (r *Replicator) OpenJob(envelope *protocol.SignedEnvelope, incoming *IncomingBlob, witnesses protocol.DepotSet, isRepeated bool) (*Job, error) {
	round := incoming.round
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return nil, errStopping
	} else if running := r.jobs[envelope.Envelope]; running != nil {
		return running, nil
	}
	admitted := make(chan struct{})
	job := &Job{replicator: r, envelope: envelope, incoming: incoming, openTime: time.Now(), granted: make(chan struct{}), accepted: make(chan struct{})}
	if witnesses == 0 {
		job.emptyDepots = protocol.AllDepots
	}
	job.state = flow.Job{
		BlobSize: round.BlobSize, HolderCount: round.Quorum - 1, HeldCount: incoming.CountSegments(),
		PreferredDepots: flow.SelectPreferredDepots(round.depotIndex, round.Quorum-1, witnesses),
		IsRepeated:      isRepeated,
		OnAdmit:         func() { close(admitted) },
		OnStream:        func(depotIndex int) { r.startStream(job, depotIndex) },
	}
	var cancelStreams context.CancelFunc
	job.streamContext, cancelStreams = context.WithCancel(round.ctx)
	job.ctx, job.cancel = context.WithCancel(round.ctx)
	r.jobs[envelope.Envelope] = job
	r.jobGroup.Go(func() { job.run(admitted, cancelStreams) })
	r.jobAdded.Broadcast()
	return job, nil
}

// updateScheduler calls change with the mutex held.
func (r *Replicator) updateScheduler(change func(now time.Time)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(time.Now())
}

// Run advances the scheduler until ctx is done, and then ends all jobs. It has no timer while there
// are no jobs.
func (r *Replicator) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		var tick <-chan time.Time
		jobAdded := r.jobAdded.Watch()
		r.updateScheduler(func(now time.Time) {
			if r.advanceScheduler(now); len(r.jobs) > 0 {
				tick, jobAdded = time.After(flow.AdvanceInterval), nil
			}
		})
		select {
		case <-tick:
		case <-jobAdded:
		case <-ctx.Done():
		}
	}
	r.updateScheduler(func(time.Time) {
		r.isStopped = true
		for _, job := range r.jobs {
			r.forgetJob(job)
		}
	})
	r.jobGroup.Wait()
	return nil
}

// The remaining methods require the mutex.

func (r *Replicator) addJob(now time.Time, added *Job) {
	if now.Sub(r.advanceTime) > 2*flow.AdvanceInterval {
		r.advanceScheduler(now)
	}
	r.scheduler.AddJob(now, &added.state)
}

func (r *Replicator) advanceScheduler(now time.Time) {
	r.advanceTime, r.oldestDelay = now, 0
	for _, job := range r.jobs {
		r.examineJob(now, job)
	}
	self, _ := r.options.Peers.GetSelf()
	r.scheduler.Advance(now, flow.Conditions{
		LiveDepots: r.options.Peers.GetLiveDepots().Remove(max(0, self.DepotIndex)), Capacity: r.options.Pacer.GetCapacity(),
	})
	r.options.Pacer.SetWaitingUploads(len(r.jobs) > 0 && r.scheduler.CountWaitingJobs() > 0)
}

// examineJob ends job if its update is committed or its round closed, and aborts its dead streams.
func (r *Replicator) examineJob(now time.Time, job *Job) {
	state := job.incoming.state.Load()
	switch {
	case job.incoming.round.ctx.Err() != nil:
		r.forgetJob(job)
	case state.attestation != nil && r.options.Ledger.FindUpdate(job.incoming.round.Number, job.envelope.Envelope.Unit) != nil:
		r.forgetJob(job)
	case state.attestation != nil && isClosed(job.granted):
		r.oldestDelay = max(r.oldestDelay, now.Sub(job.getCompletionTime()))
	}
	for depotIndex, running := range job.streams {
		if running != nil && (job.state.IsStalled(now, depotIndex) || !r.options.Peers.IsLive(running.peer)) {
			running.abort()
		}
	}
}

func (r *Replicator) forgetJob(job *Job) {
	if job.cancel(); r.jobs[job.envelope.Envelope] == job {
		delete(r.jobs, job.envelope.Envelope)
	}
}

func (r *Replicator) startStream(job *Job, depotIndex int) {
	ctx, abort := context.WithCancel(job.streamContext)
	peer := r.options.Peers.RankStores(depotIndex, job.incoming.round.Number, job.envelope.Envelope.Unit)[0]
	started := job.addStream(peer, abort)
	job.streamGroup.Go(func() {
		defer abort()
		signature, outcome := started.sendOffer(ctx)
		r.updateScheduler(func(now time.Time) { r.endStream(now, job, depotIndex, outcome, signature) })
	})
}

func (r *Replicator) endStream(now time.Time, job *Job, depotIndex int, outcome flow.Outcome, signature protocol.Signature) {
	if job.streams[depotIndex] = nil; job.ctx.Err() != nil && outcome != flow.OutcomeInvalid {
		r.transferCount.WithLabelValues(strconv.Itoa(depotIndex), "cancelled").Inc()
		return
	}
	r.transferCount.WithLabelValues(strconv.Itoa(depotIndex), string(outcome)).Inc()
	if outcome == flow.OutcomeAttested {
		job.attestations = job.attestations.Add(depotIndex, signature)
	}
	if !r.scheduler.EndStream(now, &job.state, depotIndex, outcome) {
		return
	}
	job.cancel()
	r.replicationDuration.Observe(now.Sub(job.getCompletionTime()).Seconds())
	own := job.incoming.GetAttestation()
	certificate := &protocol.AvailabilityCertificate{
		Envelope: *job.envelope, SquaredNorms: own.SquaredNorms, Attestations: job.attestations.Add(job.incoming.round.depotIndex, own.Signature),
	}
	if err := r.options.Submitter.Submit(protocol.Entry{Update: certificate}); err != nil {
		r.options.Logger.Error("availability certificate was not submitted", "unit", job.envelope.Envelope.Unit, "error", err)
		r.forgetJob(job) // The unit's next request starts again.
	}
}
