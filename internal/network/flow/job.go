package flow

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Job is the replication of one blob from its entry store, which starts during the upload.
type Job struct {
	SegmentCount int
	// HolderCount is the number of other depots that must attest the blob.
	HolderCount int
	// IsResumed is set if other depots may hold segments already. The job then asks all of them before
	// it selects its holders.
	IsResumed bool
	// OnWork tells the caller that TakeSegments has an offer or segments for a depot.
	OnWork func(depotIndex int)

	// The unit isLeased until leaseEndTime, in which a fast one answers its admission or a proof. Until
	// the first batch, leaseSize bytes then count against every window.
	isLeased     bool
	leaseSize    int
	leaseEndTime time.Time
	// startTime is zero until the first segment, and again after the end of the job.
	startTime time.Time
	// selectionDelay is the time for which a resumed job waits for answers.
	selectionDelay time.Duration
	// Of the receivedCount segments, those that are in no batch have waited since receiveTime.
	receivedCount int
	receiveTime   time.Time
	// batchTimes holds, for each segment of a batch, when the batch began.
	batchTimes []time.Time
	// progressTimes holds, for each segment and then for the attestation, when all but f
	// of the required holders had acknowledged it, or when the attestation became due.
	progressTimes []time.Time
	replicas      [protocol.MaxDepotCount]replica
	// attested has been nonempty since attestationTime.
	attested        protocol.DepotSet
	attestationTime time.Time
}

// replica is the state of a job at one depot.
type replica struct {
	// isOffered is set from the offer until the attestation or a failure, and isSelected while the
	// depot also gets segments, since startTime.
	isOffered, isSelected bool
	startTime             time.Time
	// ackTime is when ackedCount last rose.
	ackTime time.Time
	// needsAnswer delays the segments until the depot has said how many it holds.
	needsAnswer, hasAnswered bool
	// hasEarlyAttestation is set if the depot has attested a blob that the entry store still receives.
	hasEarlyAttestation bool
	// isOvertaken is set once another depot has been selected in addition.
	isOvertaken           bool
	sentCount, ackedCount int
	// No offer starts before retryTime.
	retryTime    time.Time
	failureCount int
}

func (j *Job) getSize() int { return j.SegmentCount * protocol.SegmentSize }

// isSmall reports whether a unit sends the whole blob at once. Its duplicate costs a link less time than a round trip.
func (j *Job) isSmall() bool { return j.SegmentCount <= minUploadWindow }

// TakeSegments returns the range of at most maxCount segments that the caller now sends to a depot.
func (j *Job) TakeSegments(depotIndex, maxCount int) (startIndex, endIndex int) {
	sent := &j.replicas[depotIndex]
	if !j.HasUnsentSegments(depotIndex) {
		return 0, 0
	}
	startIndex, sent.sentCount = sent.sentCount, min(j.getSendLimit(sent), sent.sentCount+maxCount)
	return startIndex, sent.sentCount
}

// HasUnsentSegments reports whether TakeSegments would return any.
func (j *Job) HasUnsentSegments(depotIndex int) bool {
	sent := &j.replicas[depotIndex]
	return sent.isSelected && (sent.hasAnswered || !sent.needsAnswer) && sent.sentCount < j.getSendLimit(sent)
}

// getSendLimit returns the number of segments that a depot may have been sent. It earns them with
// acknowledgements, so a silent or throttled depot wastes only a part of the blob.
func (j *Job) getSendLimit(sent *replica) int {
	return min(len(j.batchTimes), 2*maxUploadWindow+maxUploadWindow/2*sent.ackedCount)
}

// IsReportDue reports whether an honest depot is about to report on the job.
func (j *Job) IsReportDue(depotIndex int) bool {
	sent := &j.replicas[depotIndex]
	return sent.isOffered && (!sent.hasAnswered || sent.ackedCount < sent.sentCount || sent.ackedCount == j.SegmentCount)
}

// getBacklog returns the bytes that a selected depot lacks, unless it waits for a slow unit. A repeated
// offer has none before its answer, because that of a unit with two envelopes is refused until the cutoff.
func (j *Job) getBacklog(depotIndex int) int {
	if sent := &j.replicas[depotIndex]; sent.isSelected && (sent.hasAnswered || sent.failureCount == 0) && (j.isLeased || sent.ackedCount < len(j.batchTimes)) {
		return (j.SegmentCount - sent.ackedCount) * protocol.SegmentSize
	}
	return 0
}

// getDiskBacklog returns the size of the blob, unless a selected depot waits for a slow unit.
func (j *Job) getDiskBacklog(depotIndex int) int {
	if sent := &j.replicas[depotIndex]; j.getBacklog(depotIndex) > 0 || sent.ackedCount == j.SegmentCount && !sent.hasEarlyAttestation {
		return j.getSize()
	}
	return 0
}

// isBatchDue reports whether to forward the waiting segments. A batch costs each holder a signature
// and each side a system call, so it waits for the segments that the unit may send without a proof.
func (j *Job) isBatchDue(now time.Time) bool {
	waitingCount := j.receivedCount - len(j.batchTimes)
	return waitingCount > 0 && (j.receivedCount == j.SegmentCount || now.Sub(j.receiveTime) >= maxBatchDelay ||
		len(j.batchTimes) == 0 && waitingCount >= minUploadWindow ||
		waitingCount >= maxUploadWindow/2 && j.receivedCount < j.SegmentCount-1)
}

// getPosition returns the number of segments that a depot has acknowledged, plus one for its attestation.
func (j *Job) getPosition(depotIndex int) int {
	if j.attested.Contains(depotIndex) {
		return j.SegmentCount + 1
	}
	return j.replicas[depotIndex].ackedCount
}

// updateProgress extends progressTimes. A delay that all holders share is that of the own link or
// processor, and so makes none of them late.
func (j *Job) updateProgress(committee protocol.Committee, now time.Time) {
	position := len(j.batchTimes)
	if position == j.SegmentCount {
		position++
	}
	if honestCount := j.HolderCount - committee.GetMaxFaultyCount(); honestCount > 0 {
		var positions [protocol.MaxDepotCount]int
		for depotIndex := range committee.All() {
			positions[depotIndex] = j.getPosition(depotIndex)
		}
		position = min(position, protocol.SelectGreatest(committee, positions, honestCount))
	}
	// Attestations are also due after twice the time of the first, so a slow second one does not delay the duplicates.
	if position == j.SegmentCount && j.attested != 0 && now.Sub(j.attestationTime) >= j.attestationTime.Sub(j.batchTimes[position-1]) {
		position++
	}
	for len(j.progressTimes) < position {
		j.progressTimes = append(j.progressTimes, now)
	}
}

// getLag returns for how long a selected depot has been behind the other holders.
func (j *Job) getLag(now time.Time, depotIndex int) time.Duration {
	if position := j.getPosition(depotIndex); position < len(j.progressTimes) {
		return min(now.Sub(j.progressTimes[position]), now.Sub(j.replicas[depotIndex].startTime))
	}
	return 0
}
