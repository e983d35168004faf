package replication

import (
	"context"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Job is the replication of one blob from this entry store. It runs while the unit uploads, and
// from a complete upload until the update is committed or the round ends.
type Job struct {
	replicator *Replicator
	envelope   *protocol.SignedEnvelope
	incoming   *IncomingBlob
	openTime   time.Time
	// ctx ends with the job, and streamContext drainTimeout later.
	ctx, streamContext context.Context
	cancel             context.CancelFunc
	// granted is closed when the unit may send, and accepted when it does.
	granted, accepted chan struct{}
	acceptOnce        sync.Once
	transfer          *pacing.Transfer
	streamGroup       sync.WaitGroup
	proofAdded        notify.Signal

	// The mutex of the replicator guards the remaining fields.
	state   flow.Job
	streams [protocol.DepotCount]*stream
	// emptyDepots have probably received no segment, so a stream need not wait for their offset.
	emptyDepots protocol.DepotSet
	// newProofs holds the latest unverified proof of each holder, until the unit gets it.
	newProofs []protocol.ProgressProof
	// relayedCounts holds the segment count of the latest proof of each holder, over all its streams.
	relayedCounts [protocol.DepotCount]int
	attestations  protocol.MultiSignature
}

// run waits for the turn of the job, and then announces each segment to the scheduler.
func (j *Job) run(admitted <-chan struct{}, cancelStreams context.CancelFunc) {
	r, round := j.replicator, j.incoming.round
	j.transfer = r.options.Pacer.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica, Size: j.state.GetAdmissionSize()})
	defer func() {
		r.updateScheduler(func(now time.Time) { r.scheduler.RemoveJob(now, &j.state) })
		defer time.AfterFunc(drainTimeout, cancelStreams).Stop()
		j.streamGroup.Wait()
		cancelStreams()
		j.transfer.Close()
	}()
	maxDelay := min(maxTakeoverDelay, round.snapshot.Config.Parameters.RoundPeriod.ToDuration()/8)
	for j.ctx.Err() == nil && j.isTakeoverEarly(maxDelay) {
		_ = notify.WaitForDuration(j.ctx, flow.AdvanceInterval) // The next wait also ends with ctx.
	}
	r.updateScheduler(func(now time.Time) { r.addJob(now, j) })
	if notify.WaitForChannel(j.ctx, admitted) == nil && j.transfer.WaitForWrite(j.ctx, 0) == nil {
		r.updateScheduler(func(now time.Time) {
			if r.scheduler.StartJob(now, &j.state); j.incoming.CountSegments() > 0 {
				j.emptyDepots = 0
			}
		})
	}
	close(j.granted) // After a commit, this tells the unit that no segment is needed.
	for changed := (<-chan struct{})(j.accepted); notify.WaitForChannel(j.ctx, changed) == nil; {
		changed = j.incoming.changed.Watch()
		r.updateScheduler(func(now time.Time) { r.scheduler.RecordUpload(now, &j.state, j.incoming.CountSegments()) })
	}
}

// isTakeoverEarly reports whether another entry store has begun the blob, and is no later than the
// own jobs are. A unit cannot know that normal delay, and a second job would prolong it by sending
// what is under way again. For a partial blob, that matters only while other uploads wait.
func (j *Job) isTakeoverEarly(maxDelay time.Duration) bool {
	r, state := j.replicator, j.incoming.state.Load()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.attestation != nil {
		return time.Since(state.attestationTime) < min(r.oldestDelay, maxDelay)
	}
	return state.segmentCount > 0 && r.scheduler.CountWaitingJobs() > 0 && time.Since(j.openTime) < min(r.oldestDelay, maxDelay)
}

// AcceptTurn waits until the unit may send, and then lets the streams start.
func (j *Job) AcceptTurn(ctx context.Context) error {
	if notify.WaitForChannel(ctx, j.granted) != nil {
		return context.Cause(ctx)
	}
	j.AcceptInAdvance()
	return nil
}

// AcceptInAdvance lets the streams start as soon as it is the turn of the job.
func (j *Job) AcceptInAdvance() { j.acceptOnce.Do(func() { close(j.accepted) }) }

// getCompletionTime returns since when the job has had the whole blob.
func (j *Job) getCompletionTime() time.Time {
	return j.openTime.Add(max(0, j.incoming.state.Load().attestationTime.Sub(j.openTime)))
}

// RelayProofs tells unit when and where to begin, and then passes on the proofs of the holders.
func (j *Job) RelayProofs(ctx context.Context, unit Sender) {
	for changed := (<-chan struct{})(j.granted); notify.WaitForChannel(ctx, changed) == nil; {
		changed = j.proofAdded.Watch()
		progress := &httpapi.UploadProgress{SegmentCount: uint32(j.incoming.CountSegments())}
		j.replicator.updateScheduler(func(time.Time) { progress.Proofs, j.newProofs = j.newProofs, nil })
		if unit.ReportProgress(progress); notify.WaitForDuration(ctx, proofInterval) != nil {
			return
		}
	}
}

// Release records that the request of the unit has ended, and reports whether it had its turn. That
// ends the job unless it has the blob.
func (j *Job) Release() (wasGranted bool) {
	wasGranted = isClosed(j.granted)
	if !isClosed(j.accepted) || j.incoming.GetAttestation() == nil {
		j.replicator.updateScheduler(func(time.Time) { j.replicator.forgetJob(j) })
	}
	return wasGranted
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
