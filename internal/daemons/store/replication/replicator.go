package replication

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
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
	Admission *admission.Scheduler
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
	tasks               sync.WaitGroup
	jobAdded            notify.Signal

	mutex     sync.Mutex
	scheduler flow.Replication
	// round is that of the latest job, and refreshTime when the scheduler last got the live depots.
	round       *Round
	refreshTime time.Time
	// jobs holds each job from its first segment until its update is committed.
	jobs      map[*IncomingBlob]*Job
	streams   map[peers.Peer][]*outboundStream
	isStopped bool
}

// NewReplicator returns a Replicator. It needs Run for its timeouts.
func NewReplicator(options ReplicatorOptions) *Replicator {
	factory := promauto.With(options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_store_replication_backlog", Help: "Uploads that wait for their admission.",
	}, func() float64 { return float64(options.Admission.CountRequests(flow.WorkUpload)) })
	return &Replicator{
		options: options, jobs: map[*IncomingBlob]*Job{}, streams: map[peers.Peer][]*outboundStream{},
		transferCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_store_replica_transfers_total", Help: "Offers to other depots, by outcome.",
		}, []string{"depot", "outcome"}),
		replicationDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_store_replication_seconds", Help: "Time from a complete upload to its availability certificate.",
		}),
	}
}

// EstimateDelay returns the current time from a complete upload to its commit, or zero if none is pending.
func (r *Replicator) EstimateDelay() (delay time.Duration) {
	r.updateScheduler(func(now time.Time) {
		for _, job := range r.jobs {
			if !job.completionTime.IsZero() {
				delay = max(delay, now.Sub(job.completionTime))
			}
		}
	})
	return delay
}

// CheckQuorum fails with protocol.CodeOverloaded while too few depots are reachable for a
// certificate, so that units try a depot with better connectivity.
func (r *Replicator) CheckQuorum(round *Round) error {
	if liveCount := r.options.Peers.GetLiveDepots().Add(round.depotIndex).Len(); liveCount < round.Quorum {
		return protocol.Errorf(protocol.CodeOverloaded, "store reaches %d depots, but write_quorum is %d", liveCount, round.Quorum)
	}
	return nil
}

// tryAdmit reports whether the own disk and enough holders have room for job.
func (r *Replicator) tryAdmit(job *Job, isRepeated bool) (isAdmitted bool) {
	incoming := job.incoming
	missingCount := incoming.round.SegmentCount - incoming.CountSegments()
	if isRepeated {
		missingCount = 0
	}
	r.updateScheduler(func(now time.Time) {
		job.state.IsResumed = job.state.IsResumed || incoming.CountSegments() > 0
		r.refreshDepots(now, incoming.round)
		isAdmitted = incoming.holder.hasDiskRoom() && r.scheduler.TryAdmit(now, &job.state, missingCount)
	})
	return isAdmitted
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
			if len(r.jobs) > 0 {
				r.advanceJobs(now)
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
		r.closeStreams(nil)
	})
	r.tasks.Wait()
	return nil
}

// The remaining methods require the mutex.

func (r *Replicator) refreshDepots(now time.Time, round *Round) {
	if r.round == nil || r.round.Number < round.Number {
		r.round, r.refreshTime = round, time.Time{}
		r.scheduler.StartRound()
		r.closeStreams(r.options.Peers.ListAllStores())
	}
	if now.Sub(r.refreshTime) >= flow.AdvanceInterval {
		r.refreshTime = now
		r.scheduler.SetDepots(r.options.Peers.GetCommittee(), r.round.depotIndex, r.options.Peers.GetLiveDepots())
	}
}

// closeStreams closes the streams to all stores but keptStores.
func (r *Replicator) closeStreams(keptStores []peers.Peer) {
	for peer, streams := range r.streams {
		if !slices.Contains(keptStores, peer) {
			for _, stream := range streams {
				stream.close()
			}
		}
	}
}

func (r *Replicator) startJob(started *Job) {
	if r.isStopped || r.jobs[started.incoming] != nil {
		started.endReplication()
		return
	}
	started.incoming.addJobs(1)
	started.transfer = r.options.Pacer.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica})
	r.jobs[started.incoming] = started
	r.jobAdded.Broadcast()
}

func (r *Replicator) forgetJob(job *Job) {
	job.endReplication()
	if r.jobs[job.incoming] == job {
		delete(r.jobs, job.incoming)
	}
}

func (r *Replicator) advanceJobs(now time.Time) {
	for incoming, job := range r.jobs {
		if incoming.hasFailed() || incoming.round.ctx.Err() != nil || r.options.Ledger.FindUpdate(incoming.round.Number, incoming.envelope.Unit) != nil {
			r.forgetJob(job)
		} else if len(job.newProofs) > 0 {
			job.proofAdded.Broadcast()
		}
	}
	r.refreshDepots(now, r.round)
	r.scheduler.Advance(now)
	for _, streams := range r.streams {
		for _, stream := range streams {
			stream.closeIfStalled(now)
		}
	}
}

func (r *Replicator) handleReport(now time.Time, offer *outboundOffer, report *Report) {
	job, depotIndex := offer.job, offer.stream.peer.DepotIndex
	switch {
	case report.Refusal != "":
		r.endOffer(now, offer, flow.OutcomeRefused, nil)
	case report.Attestation != nil:
		delete(offer.stream.offers, offer.id)
		r.scheduler.RecordUnverifiedAttestation(now, &job.state, depotIndex)
		r.tasks.Go(func() { r.verifyAttestation(offer, report.Attestation) })
	default:
		if report.Proof != nil {
			job.addProof(protocol.ProgressProof{DepotIndex: uint8(depotIndex), SegmentCount: report.SegmentCount, Signature: *report.Proof})
		}
		r.scheduler.RecordAck(now, &job.state, depotIndex, int(min(report.SegmentCount, uint32(job.state.SegmentCount))))
	}
}

// verifyAttestation runs without the mutex. It waits for the own norms, because a holder can be faster
// than the own disk.
func (r *Replicator) verifyAttestation(offer *outboundOffer, signature *protocol.Signature) {
	incoming, depotIndex, outcome := offer.job.incoming, offer.stream.peer.DepotIndex, flow.OutcomeAttested
	if incoming.WaitUntilDurable(offer.job.ctx) != nil {
		return
	}
	snapshot, squaredNorms := incoming.round.snapshot, incoming.result.squaredNorms
	if !snapshot.StoreKeys[depotIndex].VerifyWithTable(protocol.BuildAttestationMessage(snapshot.NetworkID, &incoming.envelope, squaredNorms), *signature) {
		r.options.Logger.Warn("depot sent an invalid attestation", "depot", depotIndex, "unit", incoming.envelope.Unit, "expected_squared_norms", squaredNorms)
		outcome = flow.OutcomeInvalid
	}
	r.updateScheduler(func(now time.Time) { r.endOffer(now, offer, outcome, signature) })
}

func (r *Replicator) countOffer(offer *outboundOffer, outcome flow.Outcome) {
	r.transferCount.WithLabelValues(strconv.Itoa(offer.stream.peer.DepotIndex), string(outcome)).Inc()
}

// endOffer submits the certificate if the attestation of offer completes it.
func (r *Replicator) endOffer(now time.Time, offer *outboundOffer, outcome flow.Outcome, signature *protocol.Signature) {
	job, depotIndex := offer.job, offer.stream.peer.DepotIndex
	if job.isEnded() {
		return
	}
	delete(offer.stream.offers, offer.id)
	job.offers[depotIndex] = nil
	r.countOffer(offer, outcome)
	if outcome == flow.OutcomeAttested {
		job.attestations = job.attestations.Add(depotIndex, *signature)
	}
	if !r.scheduler.EndOffer(now, &job.state, depotIndex, outcome) {
		return
	}
	job.endReplication()
	if job.completionTime.IsZero() { // Another entry store has completed the blob.
		job.completionTime = now
	}
	r.replicationDuration.Observe(now.Sub(job.completionTime).Seconds())
	own := &job.incoming.result
	certificate := &protocol.AvailabilityCertificate{
		Envelope: *job.envelope, SquaredNorms: own.squaredNorms, Attestations: job.attestations.Add(job.incoming.round.depotIndex, own.signature),
	}
	if err := r.options.Submitter.Submit(protocol.Entry{Update: certificate}); err != nil {
		r.options.Logger.Error("availability certificate was not submitted", "unit", job.envelope.Envelope.Unit, "error", err)
		r.forgetJob(job) // The unit's next request starts again.
	}
}
