package flow

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Job is the replication of one blob from its entry store, which starts with the upload.
type Job struct {
	BlobSize int
	// HolderCount is the number of other depots that must attest the blob.
	HolderCount int
	// PreferredDepots get the blob unless another depot is clearly faster.
	PreferredDepots protocol.DepotSet
	// HeldCount segments were at the store before. A job with any is admitted before the others.
	HeldCount int
	// IsRepeated marks a unit that has had a turn at this store in this round. Its job costs the other
	// units nothing, so that repeated requests cannot take their turns.
	IsRepeated bool
	// OnAdmit tells the caller to obtain the link and then call StartJob.
	OnAdmit func()
	// OnStream tells the caller to send the blob to a depot and then call EndStream.
	OnStream func(depotIndex int)

	stage jobStage
	// admissionDuration is the time by which the job has delayed the next admission.
	admissionDuration time.Duration
	// The entry store holds receivedCount segments, and all of them since completionTime.
	receivedCount  int
	completionTime time.Time
	// ackTimes holds, for each segment, when the first holder acknowledged it. The attestation
	// acknowledges the last one.
	ackTimes []time.Time
	streams  [protocol.DepotCount]stream
	attested protocol.DepotSet
}

type jobStage int

const (
	stageWaiting jobStage = iota
	stageAdmitted
	stageRunning
	stageEnded
)

// stream is the state of a job at one depot.
type stream struct {
	isRunning bool
	// isHedged is set once another stream has started as its hedge. Both continue.
	isHedged  bool
	startTime time.Time
	// ackedCount segments are acknowledged, and sendTimes holds the times of those sent after them.
	ackedCount int
	sendTimes  []time.Time
	sentSize   int
	// answerTime is the last report of the depot, or zero.
	answerTime time.Time
	// No stream starts before retryTime.
	retryTime    time.Time
	failureCount int
}

// SelectPreferredDepots returns holderCount depots for the entry depot with entryIndex: the witnesses
// that hold a part of the blob, and then its successors. If every entry store prefers those, ingress
// is balanced and a round has 7 holder sets instead of 21.
func SelectPreferredDepots(entryIndex, holderCount int, witnesses protocol.DepotSet) (preferred protocol.DepotSet) {
	for _, candidates := range []protocol.DepotSet{witnesses, protocol.AllDepots} {
		for distance := 1; distance < protocol.DepotCount && preferred.Len() < holderCount; distance++ {
			if depotIndex := (entryIndex + distance) % protocol.DepotCount; candidates.Contains(depotIndex) {
				preferred = preferred.Add(depotIndex)
			}
		}
	}
	return preferred
}

// GetAdmissionSize returns the bytes that the job is expected to send. Other holders probably have
// what this store had.
func (j *Job) GetAdmissionSize() int {
	if j.IsRepeated {
		return 0
	}
	return j.HolderCount * max(0, j.BlobSize-j.HeldCount*protocol.SegmentSize)
}

// RecordSend records that the next segment has left for a depot.
func (j *Job) RecordSend(now time.Time, depotIndex int) {
	sent := &j.streams[depotIndex]
	sent.sendTimes, sent.sentSize = append(sent.sendTimes, now), min(j.BlobSize, sent.sentSize+protocol.SegmentSize)
}

// RecordAck records the claim of a depot that it holds segmentCount segments, from any sender. Only
// a segment that this job has sent it can make the other holders late.
func (j *Job) RecordAck(now time.Time, depotIndex, segmentCount int) {
	acked := &j.streams[depotIndex]
	newCount := max(0, min(segmentCount, protocol.CountSegments(j.BlobSize)-1)-acked.ackedCount)
	if acked.ackedCount, acked.answerTime = acked.ackedCount+newCount, now; newCount > 0 && newCount <= len(acked.sendTimes) {
		j.recordAckTimes(now, acked.ackedCount)
	}
	acked.sendTimes = acked.sendTimes[min(newCount, len(acked.sendTimes)):]
}

// IsStalled reports whether the running stream to a depot has had an answer pending for too long.
func (j *Job) IsStalled(now time.Time, depotIndex int) bool {
	running := &j.streams[depotIndex]
	if len(running.sendTimes) > 0 {
		return now.Sub(running.sendTimes[0]) > streamStallTimeout
	}
	isAnswerPending := running.answerTime.IsZero() || !j.completionTime.IsZero() && running.ackedCount == j.receivedCount-1
	return isAnswerPending && min(now.Sub(running.startTime), now.Sub(running.answerTime), now.Sub(j.completionTime)) > streamStallTimeout
}

func (j *Job) recordAckTimes(now time.Time, segmentCount int) {
	for len(j.ackTimes) < min(segmentCount, j.receivedCount) {
		j.ackTimes = append(j.ackTimes, now)
	}
}

// getLag returns how far a stream is behind the fastest of its job. That leaves out the upload and
// the own link, which delay all alike. A job with few holders may have no honest one to compare with.
func (j *Job) getLag(now time.Time, lagging *stream) time.Duration {
	switch {
	case lagging.ackedCount < len(j.ackTimes):
		return min(now.Sub(j.ackTimes[lagging.ackedCount]), now.Sub(lagging.startTime))
	case j.HolderCount <= protocol.MaxFaultyDepots && !j.completionTime.IsZero():
		return min(now.Sub(j.completionTime), now.Sub(lagging.startTime))
	default:
		return 0
	}
}
