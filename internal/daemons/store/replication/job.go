package replication

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// Sender is the request of a unit that uploads a blob. Reading it reads its body.
type Sender interface {
	io.Reader
	// Interrupt makes a blocked Read fail. It is called from another goroutine.
	Interrupt()
	// ReportProgress is httpserver.WriteProgress.
	ReportProgress(*httpapi.UploadProgress)
}

// Upload is one request of a unit.
type Upload struct {
	Envelope *protocol.SignedEnvelope
	Incoming *IncomingBlob
	Sender   Sender
	// IsResumed is set if the unit has sent segments to another depot.
	IsResumed bool
	// IsRepeated is set if the unit has been admitted in this round before. It then takes no credit, so
	// that repeated requests delay no other unit.
	IsRepeated bool
	// WasAdmitted and SegmentCount are results: the latter counts the segments that the unit sent.
	WasAdmitted  bool
	SegmentCount int
}

// Job is the replication of one blob from this entry store. It runs while the unit uploads, and
// from a complete upload until the update is committed or the round ends.
type Job struct {
	committee       protocol.Committee
	replicator      *Replicator
	envelope        *protocol.SignedEnvelope
	encodedEnvelope []byte
	incoming        *IncomingBlob
	proofAdded      notify.Signal
	// ctx ends with the replication.
	ctx    context.Context
	cancel context.CancelFunc

	// The mutex of the replicator guards the remaining fields.
	state flow.Job
	// transfer is set at the first segment, and completionTime at the last.
	transfer       *pacing.Transfer
	completionTime time.Time
	offers         [protocol.MaxDepotCount]*outboundOffer
	// newProofs holds the latest unverified proof of each holder, until the unit gets it.
	newProofs []protocol.ProgressProof
	// relayedCounts holds the segment count of the latest proof of each holder.
	relayedCounts [protocol.MaxDepotCount]int
	attestations  protocol.MultiSignature
}

// ReceiveUpload admits upload, forwards its segments as they arrive, and returns once the blob is
// durable here. The unit waits for its admission for as long as it stays connected, and may end its
// body at any time. ctx ends with the round.
func (r *Replicator) ReceiveUpload(ctx context.Context, upload *Upload) error {
	job, incoming, admitted := r.newJob(upload), upload.Incoming, make(chan struct{})
	stopReports := parallel.StartTask(ctx, func(reportContext context.Context) {
		tryStart := func() bool { return r.tryAdmit(job, upload.IsRepeated) }
		request := flow.AdmissionRequest{Work: flow.WorkUpload, TryStart: tryStart}
		if r.options.Admission.Wait(reportContext, request) == nil {
			upload.WasAdmitted = true
			close(admitted)
			job.relayProofs(reportContext, upload.Sender)
		}
	})
	defer stopReports()
	defer job.abortIfIncomplete()
	defer context.AfterFunc(ctx, upload.Sender.Interrupt)()
	err := httpserver.ReadSegments(upload.Sender, incoming.round.BlobSize, func(segmentIndex int, frame []byte) error {
		if err := notify.WaitForChannel(ctx, admitted); err != nil {
			return err
		}
		upload.SegmentCount++
		isLast, err := incoming.addFrame(segmentIndex, frame)
		if err == nil {
			job.recordUpload()
		}
		if isLast {
			incoming.holder.storeBlob(incoming)
		}
		return err
	})
	if err == nil && !incoming.IsComplete() {
		return protocol.Errorf(protocol.CodeTruncated, "store has %d of %d segments", incoming.CountSegments(), incoming.round.SegmentCount)
	}
	if err == nil {
		err = notify.WaitForChannel(ctx, admitted)
	}
	if err == nil {
		job.recordUpload()
		err = incoming.WaitUntilDurable(ctx)
	}
	if err != nil && protocol.GetErrorCode(context.Cause(ctx)) != "" {
		return context.Cause(ctx)
	}
	return err
}

func (r *Replicator) newJob(upload *Upload) *Job {
	round := upload.Incoming.round
	job := &Job{replicator: r, envelope: upload.Envelope, encodedEnvelope: protocol.Encode(upload.Envelope), incoming: upload.Incoming}
	job.ctx, job.cancel = context.WithCancel(context.Background())
	job.committee = round.snapshot.GetCommittee()
	job.state = flow.Job{SegmentCount: round.SegmentCount, HolderCount: round.Quorum - 1, IsResumed: upload.IsResumed, OnWork: job.enqueueOffer}
	return job
}

// relayProofs tells unit where to begin, and then passes on the proofs of the holders.
func (j *Job) relayProofs(ctx context.Context, unit Sender) {
	for ctx.Err() == nil {
		proofAdded := j.proofAdded.Watch()
		progress := &httpapi.UploadProgress{SegmentCount: uint32(j.incoming.CountSegments())}
		j.replicator.updateScheduler(func(time.Time) { progress.Proofs, j.newProofs = j.newProofs, nil })
		unit.ReportProgress(progress)
		_ = notify.WaitForChannel(ctx, proofAdded) // The loop checks ctx.
	}
}

// recordUpload passes the segments that have arrived to the scheduler. The first call starts the job,
// unless an earlier request of the unit has left one with the whole blob.
func (j *Job) recordUpload() {
	r := j.replicator
	r.updateScheduler(func(now time.Time) {
		if j.transfer == nil && !j.isEnded() {
			r.startJob(j)
		}
		if j.incoming.IsComplete() && j.completionTime.IsZero() {
			j.completionTime = now
		}
		if !j.isEnded() {
			r.scheduler.RecordUpload(now, &j.state, j.incoming.CountSegments())
		}
	})
}

func (j *Job) abortIfIncomplete() {
	j.replicator.updateScheduler(func(time.Time) {
		if j.completionTime.IsZero() {
			j.replicator.forgetJob(j)
		}
	})
}

func (j *Job) abort() { j.replicator.updateScheduler(func(time.Time) { j.replicator.forgetJob(j) }) }

// The remaining methods require the mutex of the replicator.

func (j *Job) enqueueOffer(depotIndex int) {
	if j.offers[depotIndex] == nil {
		peer := j.replicator.options.Peers.SelectHolder(depotIndex, j.incoming.round.Number, j.envelope.Envelope.Unit)
		j.offers[depotIndex] = j.replicator.selectStream(peer).addOffer(j)
	}
	j.offers[depotIndex].enqueue()
}

// addProof keeps a proof for the unit, which needs two. Replicator.advanceJobs relays a single one.
func (j *Job) addProof(proof protocol.ProgressProof) {
	segmentCount := int(min(proof.SegmentCount, uint32(j.incoming.CountSegments())))
	if segmentCount <= j.relayedCounts[proof.DepotIndex] { // A hostile holder must not fill the link of the unit.
		return
	}
	j.newProofs = slices.DeleteFunc(j.newProofs, func(older protocol.ProgressProof) bool { return older.DepotIndex == proof.DepotIndex })
	j.newProofs, j.relayedCounts[proof.DepotIndex] = append(j.newProofs, proof), segmentCount
	if len(j.newProofs) >= j.committee.GetMaxFaultyCount() {
		j.proofAdded.Broadcast()
	}
}

func (j *Job) isEnded() bool { return j.ctx.Err() != nil }

func (j *Job) endReplication() {
	if j.isEnded() {
		return
	}
	j.cancel()
	j.replicator.scheduler.EndJob(&j.state)
	for _, offer := range j.offers {
		if offer != nil {
			offer.withdraw()
			j.replicator.countOffer(offer, "cancelled")
		}
	}
	clear(j.offers[:])
	if j.transfer != nil {
		j.transfer.Close()
		j.replicator.tasks.Go(func() { j.incoming.addJobs(-1) }) // Its mutex may be held during a read of the disk.
	}
}
