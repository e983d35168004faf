package flow

import (
	"cmp"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Replication decides, for an entry store, whether a further upload may start and which depots hold
// each blob. journal/self-clocked-transfers.md explains the design.
//
// Each holder has a Window for the links and processors up to its acknowledgements, and one for the disk
// from there to its attestation. An upload starts while enough windows have room. A replica that the
// others have overtaken gets a duplicate at a depot with room, so overload never adds work.
type Replication struct {
	committee  protocol.Committee
	ownIndex   int
	liveDepots protocol.DepotSet
	holders    [protocol.MaxDepotCount]holder
	leases     []*Job
	jobs       []*Job
}

// SetDepots sets the committee, the own depot, and the other depots that answer probes.
func (r *Replication) SetDepots(committee protocol.Committee, ownIndex int, liveDepots protocol.DepotSet) {
	r.committee, r.ownIndex, r.liveDepots = committee, ownIndex, liveDepots.Remove(ownIndex)
}

// StartRound forgets what held for the previous round only.
func (r *Replication) StartRound() {
	for depotIndex := range r.holders {
		other := &r.holders[depotIndex]
		other.window.ForgetBaseDelay()
		other.disk.ForgetBaseDelay()
		other.needsAnswer, other.attestedSize, other.disk.peakBacklog = false, 0, 0
	}
}

// TryAdmit reports whether the upload of job may start, and if so expects its missingCount
// segments. Bytes that a unit has yet to send hold no credit beyond a round trip, so slow and compromised units cannot
// exhaust it. Slow disks extend that to their time for the blob, or late units would complete faster than those write.
func (r *Replication) TryAdmit(now time.Time, job *Job, missingCount int) bool {
	r.leases = slices.DeleteFunc(r.leases, func(leased *Job) bool { return !now.Before(leased.leaseEndTime) })
	leasedSize, readyCount := 0, 0
	var writeDurations [protocol.MaxDepotCount]time.Duration
	for _, leased := range r.leases {
		leasedSize += leased.leaseSize
	}
	for depotIndex := range r.liveDepots.All() {
		if r.isTrusted(now, job, depotIndex) && r.holders[depotIndex].getLoad(leasedSize) < 1 {
			readyCount++
		}
		writeDurations[depotIndex] = r.holders[depotIndex].disk.estimateWriteDuration(job.getSize())
	}
	if readyCount < min(job.HolderCount, r.liveDepots.Len()) {
		return false
	}
	job.leaseSize = missingCount * protocol.SegmentSize
	job.leaseEndTime = now.Add(max(leaseDuration, r.getHonestBound(writeDurations)))
	r.leases = append(r.leases, job)
	return true
}

// RecordUpload records that the store holds segmentCount segments of a job that has not ended. The
// first call starts the job.
func (r *Replication) RecordUpload(now time.Time, job *Job, segmentCount int) {
	if job.startTime.IsZero() {
		job.startTime, r.jobs = now, append(r.jobs, job)
		for depotIndex := range r.liveDepots.All() {
			if job.IsResumed {
				job.replicas[depotIndex], job.selectionDelay = replica{isOffered: true, needsAnswer: true}, minOvertakingLag
				job.OnWork(depotIndex)
			}
		}
	}
	if job.receivedCount == len(job.batchTimes) {
		job.receiveTime = now
	}
	job.receivedCount = max(job.receivedCount, segmentCount)
	r.changeJob(now, job, func() {})
}

// RecordAck records the claim of a depot that it holds segmentCount segments, from any sender.
func (r *Replication) RecordAck(now time.Time, job *Job, depotIndex, segmentCount int) {
	acked := &job.replicas[depotIndex]
	segmentCount = min(max(segmentCount, acked.ackedCount), job.SegmentCount)
	if deliveredCount := min(segmentCount, acked.sentCount); deliveredCount > acked.ackedCount {
		delay := min(now.Sub(job.batchTimes[deliveredCount-1]), now.Sub(acked.startTime))
		// The segments under way stand for the whole backlog of the job.
		size := (deliveredCount - acked.ackedCount) * job.getBacklog(depotIndex) / (len(job.batchTimes) - acked.ackedCount)
		r.holders[depotIndex].window.RecordCompletion(size, delay)
		r.holders[depotIndex].delay += (delay - r.holders[depotIndex].delay) / lagSampleCount
		job.leaseEndTime, acked.ackTime = now.Add(leaseDuration), now
	}
	r.changeJob(now, job, func() {
		acked.ackedCount, acked.sentCount, acked.hasAnswered = segmentCount, max(acked.sentCount, segmentCount), true
	})
}

// RecordUnverifiedAttestation records an attestation whose verification needs the whole blob. If the
// unit has yet to send that, the depot got it from another store. It then waits for the unit, so the
// replica counts toward none of its windows. The caller calls EndOffer after the verification.
func (r *Replication) RecordUnverifiedAttestation(now time.Time, job *Job, depotIndex int) {
	if attesting := &job.replicas[depotIndex]; job.receivedCount < job.SegmentCount {
		r.changeJob(now, job, func() {
			attesting.ackedCount, attesting.sentCount = job.SegmentCount, job.SegmentCount
			attesting.hasAnswered, attesting.hasEarlyAttestation = true, true
		})
	}
}

// Outcome is how the offer of a replica ended.
type Outcome string

// Outcomes of an offer.
const (
	// OutcomeAttested is a valid attestation.
	OutcomeAttested Outcome = "attested"
	// OutcomeRefused is an error that the depot reported, and OutcomeFailed a lost connection.
	OutcomeRefused Outcome = "refused"
	OutcomeFailed  Outcome = "failed"
	// OutcomeInvalid is a wrong attestation.
	OutcomeInvalid Outcome = "invalid"
)

// EndOffer records the outcome of an offer, and reports whether that certifies and so ends its job.
func (r *Replication) EndOffer(now time.Time, job *Job, depotIndex int, outcome Outcome) (isCertified bool) {
	ended, other, attested := &job.replicas[depotIndex], &r.holders[depotIndex], job.attested
	switch {
	case outcome == OutcomeAttested:
		attested, other.attestationTime, job.attestationTime = attested.Add(depotIndex), now, cmp.Or(job.attestationTime, now)
		if ended.ackedCount == job.SegmentCount && !ended.ackTime.IsZero() && !ended.hasEarlyAttestation {
			other.disk.recordAttestation(job.getSize(), now.Sub(ended.ackTime))
		}
		if ended.isSelected && !ended.isOvertaken {
			other.wasteScore, other.attestedSize = max(0, other.wasteScore-1), other.attestedSize+job.getSize()
			other.timelyAttestationTime = now
		}
	case outcome == OutcomeRefused && !ended.hasAnswered: // A unit with two envelopes causes that at an honest depot.
		other.needsAnswer = true
	case ended.isSelected && !ended.isOvertaken:
		other.recordWaste(now, ended.startTime, 0)
	}
	isCertified = attested.Len() == job.HolderCount
	for index := range r.holders {
		if job.replicas[index].isSelected && (isCertified || index == depotIndex) {
			r.holders[index].lag += (job.getLag(now, index) - r.holders[index].lag) / lagSampleCount
		}
	}
	if isCertified {
		r.EndJob(job)
		return true
	}
	r.changeJob(now, job, func() {
		job.attested = attested
		*ended = replica{retryTime: now.Add(offerBackoff.GetDelay(ended.failureCount)), failureCount: ended.failureCount + 1}
	})
	return false
}

// EndJob ends a job at any stage. The caller ends its offers, whose results no longer count.
func (r *Replication) EndJob(ended *Job) {
	r.countReplicas(ended, -1)
	ended.replicas, ended.startTime, ended.leaseSize = [protocol.MaxDepotCount]replica{}, time.Time{}, 0
	r.jobs = slices.DeleteFunc(r.jobs, func(other *Job) bool { return other == ended })
}

// countReplicas adds the replicas of job to the totals of their holders, or with sign -1 subtracts them.
func (r *Replication) countReplicas(job *Job, sign int) {
	for depotIndex := range job.replicas {
		if job.replicas[depotIndex].isSelected {
			r.holders[depotIndex].selectedCount += sign
			r.holders[depotIndex].window.Backlog += sign * job.getBacklog(depotIndex)
			r.holders[depotIndex].disk.Backlog += sign * job.getDiskBacklog(depotIndex)
		}
	}
}

// changeJob applies change, and then starts the batch and the replicas that are due.
func (r *Replication) changeJob(now time.Time, job *Job, change func()) {
	r.countReplicas(job, -1)
	change()
	if job.isBatchDue(now) {
		job.batchTimes = append(job.batchTimes, slices.Repeat([]time.Time{now}, job.receivedCount-len(job.batchTimes))...)
		job.leaseSize = 0
	}
	job.isLeased = now.Before(job.leaseEndTime)
	job.updateProgress(r.committee, now)
	r.selectHolders(now, job)
	r.countReplicas(job, 1)
	for depotIndex := range job.replicas {
		if job.HasUnsentSegments(depotIndex) {
			job.OnWork(depotIndex)
		}
	}
}

// selectHolders selects depots until job has enough, or none is left.
func (r *Replication) selectHolders(now time.Time, job *Job) {
	missingCount, answerCount := job.HolderCount-job.attested.Len(), job.attested.Len()
	for _, offered := range &job.replicas {
		if offered.isSelected && !offered.isOvertaken {
			missingCount--
		}
		if offered.hasAnswered {
			answerCount++
		}
	}
	// Two depots may never answer, so the others get twice the time of the first that suffice.
	if answerCount >= job.HolderCount {
		job.selectionDelay = min(job.selectionDelay, 2*now.Sub(job.startTime))
	}
	if len(job.batchTimes) == 0 || answerCount < r.liveDepots.Len() && now.Sub(job.startTime) < job.selectionDelay {
		return
	}
	for range missingCount {
		depotIndex, _ := r.findSpare(now, job)
		if depotIndex < 0 {
			return
		}
		selected := &job.replicas[depotIndex]
		selected.isSelected, selected.startTime = true, now
		if !selected.isOffered {
			selected.isOffered, selected.needsAnswer = true, selected.failureCount > 0 || r.holders[depotIndex].needsAnswer
			job.OnWork(depotIndex)
		}
	}
}

// Advance forwards late batches, repeats failed offers and duplicates overtaken replicas. The caller
// calls it every AdvanceInterval while there are jobs.
func (r *Replication) Advance(now time.Time) {
	var lags, delays [protocol.MaxDepotCount]time.Duration
	lowestDelay := time.Hour
	for depotIndex := range r.liveDepots.All() {
		if other := &r.holders[depotIndex]; other.wasteScore == 0 {
			lowestDelay = min(lowestDelay, cmp.Or(other.delay, lowestDelay))
		}
	}
	for depotIndex := range r.holders {
		other := &r.holders[depotIndex]
		other.lag, other.delay = other.lag-other.lag/decayStepCount, other.delay-other.delay/decayStepCount
		lags[depotIndex], delays[depotIndex] = other.lag, other.delay
	}
	normalLag := r.getHonestBound(lags)
	for _, job := range r.jobs { // A silent holder adds nothing to its averages.
		for depotIndex := range r.liveDepots.All() {
			if job.replicas[depotIndex].isSelected && job.isSmall() {
				lags[depotIndex] = max(lags[depotIndex], job.getLag(now, depotIndex))
			}
		}
	}
	for depotIndex := range r.holders {
		other := &r.holders[depotIndex]
		other.isSlow = other.delay > lowestDelay+maxExtraDelay || lags[depotIndex] > normalLag+maxExtraDelay
	}
	maxDelay := r.getHonestBound(delays)
	for _, job := range r.jobs {
		maxLag := minOvertakingLag + 2*normalLag
		if job.isSmall() {
			maxLag = maxExtraDelay + 2*normalLag
		}
		r.changeJob(now, job, func() { r.markOvertakenReplica(now, job, maxLag, maxDelay) })
	}
}

// getHonestBound returns the greatest of durations that f + 1 depots reach. At least one honest depot has that much, so it
// is normal on these links.
func (r *Replication) getHonestBound(durations [protocol.MaxDepotCount]time.Duration) time.Duration {
	return protocol.SelectGreatest(r.committee, durations, r.committee.GetWeakQuorum())
}

// markOvertakenReplica marks the first replica of job that lags by more than maxLag, if a spare depot
// has room for its duplicate. A spare that has wasted more than the late depot needs twice that lag.
func (r *Replication) markOvertakenReplica(now time.Time, job *Job, maxLag, maxDelay time.Duration) {
	for depotIndex := range job.replicas {
		late, lag := &job.replicas[depotIndex], job.getLag(now, depotIndex)
		if !late.isSelected || late.isOvertaken || lag <= maxLag {
			continue
		}
		spareIndex, rank := r.findSpare(now, job)
		if spareIndex < 0 || rank.load > maxHolderLoad {
			continue
		}
		// While the depot makes progress, it also has the time in which the duplicate would catch up.
		spareDelay := r.holders[spareIndex].delay
		lag = max(lag-min(spareDelay, maxDelay)*time.Duration(late.ackedCount)/maxUploadWindow, min(lag, now.Sub(late.ackTime)))
		if lag > maxLag+spareDelay && (rank.wasteScore <= r.holders[depotIndex].wasteScore || lag > 2*maxLag) {
			late.isOvertaken = true
			if late.ackedCount == job.SegmentCount {
				r.holders[depotIndex].withholdingTime = now
			}
			r.holders[depotIndex].recordWaste(now, late.startTime, rank.wasteScore)
			return
		}
	}
}
