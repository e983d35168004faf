package flow

import (
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Conditions is what an entry store measures about its network.
type Conditions struct {
	// LiveDepots excludes the own depot.
	LiveDepots protocol.DepotSet
	// Capacity is Link.GetCapacity.
	Capacity float64
}

// Replication decides, for an entry store, when an upload starts and which depots hold its blob.
//
// Each job streams to the depots with the lowest cost, which is their lag plus their debt. A stream
// that lags too far is hedged, and its bytes become debt of its depot. Debt expires at a fixed
// fraction of the link, and of the attested bytes, which thus bounds what a depot can waste.
type Replication struct {
	conditions  Conditions
	advanceTime time.Time
	depots      [protocol.DepotCount]depot

	// waitingJobs is in order of admission, with the resumed ones first.
	waitingJobs []*Job
	runningJobs []*Job
	// busyTime is when a job last ran.
	busyTime time.Time
	// uploadTime is when the latest new upload began.
	uploadTime time.Time
	// admittedSize is the size of the blobs that are admitted and wait for the link.
	admittedSize int
	// Jobs are admitted at the rate of the outgoing link, the next at admissionTime.
	admissionTime time.Time
	slots         transferSlots
}

// depot is what an entry store knows about a holder. It outlives rounds.
type depot struct {
	// lag is the maximum of its streamCount running streams.
	streamCount int
	lag         time.Duration
	// backlog and inFlightSize are the results of measureBacklogs.
	backlog, inFlightSize int
	// attestationTime is that of the last attestation.
	attestationTime time.Time
	// finalLag is a moving average of the lag at an attestation, and lagPerStream of that over streamCount.
	finalLag, lagPerStream time.Duration
	// debt is in bytes.
	debt float64
	// minDebt does not expire until the next attestation or a pause of the jobs, so the depot is tried
	// again by the first job of a round instead of the last.
	minDebt float64
}

// AddJob queues added, which the caller ends with RemoveJob.
func (r *Replication) AddJob(now time.Time, added *Job) {
	index := slices.IndexFunc(r.waitingJobs, func(other *Job) bool { return other.HeldCount == 0 })
	if index < 0 || added.HeldCount == 0 {
		index = len(r.waitingJobs)
	}
	r.waitingJobs = slices.Insert(r.waitingJobs, index, added)
	r.admitJobs(now)
}

// CountWaitingJobs returns the number of jobs that are not admitted yet.
func (r *Replication) CountWaitingJobs() int { return len(r.waitingJobs) }

// admitJobs passes jobs to the outgoing link at its rate, while enough holders keep up.
func (r *Replication) admitJobs(now time.Time) {
	for len(r.waitingJobs) > 0 && r.admittedSize < maxAdmittedSize && !now.Before(r.admissionTime) &&
		r.hasReadyHolders(r.waitingJobs[0]) && r.slots.acquireSlot(now, r.waitingJobs[0]) {
		admitted := r.waitingJobs[0]
		r.waitingJobs, r.admittedSize, admitted.stage = r.waitingJobs[1:], r.admittedSize+admitted.BlobSize, stageAdmitted
		admitted.admissionDuration = computeDuration(admitted.GetAdmissionSize(), r.getCapacity())
		r.admissionTime = now.Add(max(r.admissionTime.Sub(now), -2*AdvanceInterval) + admitted.admissionDuration)
		admitted.OnAdmit()
	}
}

func (r *Replication) getCapacity() float64 { return max(minCapacity, r.conditions.Capacity) }

// StartJob records that an admitted job has the link.
func (r *Replication) StartJob(now time.Time, started *Job) {
	r.admittedSize, started.stage = r.admittedSize-started.BlobSize, stageRunning
	r.runningJobs = append(r.runningJobs, started)
	r.admitJobs(now)
}

// RecordUpload records that the unit has accepted its turn, and that the store holds segmentCount
// segments. A job has no streams before its first segment.
func (r *Replication) RecordUpload(now time.Time, job *Job, segmentCount int) {
	if job.stage != stageRunning || segmentCount <= job.receivedCount {
		return
	}
	if job.receivedCount+job.HeldCount == 0 {
		r.uploadTime = now
	}
	if job.receivedCount = segmentCount; segmentCount == protocol.CountSegments(job.BlobSize) {
		job.completionTime = now
	}
	r.startStreams(now, job)
}

// RemoveJob ends a job at any stage. The caller ends its streams, whose results no longer count.
func (r *Replication) RemoveJob(now time.Time, removed *Job) {
	isRemoved := func(other *Job) bool { return other == removed }
	r.slots.releaseSlot(removed)
	switch removed.stage {
	case stageWaiting:
		r.waitingJobs = slices.DeleteFunc(r.waitingJobs, isRemoved)
	case stageAdmitted:
		r.admittedSize -= removed.BlobSize
	case stageRunning:
		r.runningJobs = slices.DeleteFunc(r.runningJobs, isRemoved)
	case stageEnded:
	}
	if removed.receivedCount == 0 { // The unit has used another depot.
		r.admissionTime = r.admissionTime.Add(-removed.admissionDuration)
	}
	removed.stage, removed.admissionDuration = stageEnded, 0
	r.admitJobs(now)
}

// Outcome is how a stream ended.
type Outcome string

// Outcomes of a stream.
const (
	// OutcomeAttested is a valid attestation.
	OutcomeAttested Outcome = "attested"
	// OutcomeRefused is a refusal that a unit or the cutoff can cause at an honest depot.
	OutcomeRefused Outcome = "refused"
	// OutcomeFailed is any other error, and OutcomeInvalid a wrong attestation.
	OutcomeFailed  Outcome = "failed"
	OutcomeInvalid Outcome = "invalid"
)

// EndStream records the outcome of a stream, and reports whether that certifies and so ends its job.
func (r *Replication) EndStream(now time.Time, job *Job, depotIndex int, outcome Outcome) (isCertified bool) {
	if job.stage != stageRunning {
		return false
	}
	ended, holder := &job.streams[depotIndex], &r.depots[depotIndex]
	if outcome == OutcomeAttested {
		job.attested, ended.ackedCount = job.attested.Add(depotIndex), protocol.CountSegments(job.BlobSize)-1
		job.recordAckTimes(now, ended.ackedCount+1)
		lag := job.getLag(now, ended)
		holder.debt, holder.minDebt = max(0, holder.debt-repaidFraction*float64(ended.sentSize)), 0
		holder.attestationTime = now
		holder.finalLag += (lag - holder.finalLag) / lagSampleCount
		holder.lagPerStream += (lag/time.Duration(max(1, holder.streamCount)) - holder.lagPerStream) / lagSampleCount
	} else if outcome != OutcomeRefused || ended.sentSize > 0 {
		r.chargeWaste(job, depotIndex)
	}
	*ended = stream{retryTime: now.Add(streamBackoff.GetDelay(ended.failureCount)), failureCount: ended.failureCount + 1}
	if job.attested.Len() < job.HolderCount {
		r.startStreams(now, job)
		return false
	}
	r.RemoveJob(now, job)
	return true
}

// chargeWaste adds a stream to the debt of its depot, once. A stream without bytes has wasted time.
func (r *Replication) chargeWaste(job *Job, depotIndex int) {
	if wasted := &job.streams[depotIndex]; !wasted.isHedged {
		wasted.isHedged = true
		debt := r.depots[depotIndex].debt + float64(max(wasted.sentSize, getDebtUnit(job)/2))
		r.depots[depotIndex].debt = min(debt, wasteFraction*r.getCapacity()*maxDebtDuration.Seconds())
		r.depots[depotIndex].minDebt = min(debt, float64(suspectBlobCount*getDebtUnit(job)))
	}
}

func getDebtUnit(job *Job) int { return max(job.BlobSize, minDebtUnit) }

// Advance applies the latest conditions, hedges and retries streams, and admits jobs. The caller
// calls it at least every AdvanceInterval while there are jobs.
func (r *Replication) Advance(now time.Time, conditions Conditions) {
	elapsed := now.Sub(r.advanceTime)
	r.conditions, r.advanceTime = conditions, now
	hasPaused := now.Sub(r.busyTime) > minJobPause
	if len(r.runningJobs) > 0 {
		r.busyTime = now
	}
	var finalLags [protocol.DepotCount]time.Duration
	for depotIndex := range r.depots {
		holder := &r.depots[depotIndex]
		r.measureStreams(now, depotIndex)
		if hasPaused {
			holder.minDebt = 0
		}
		holder.debt, finalLags[depotIndex] = max(holder.minDebt, holder.debt-wasteFraction*r.getCapacity()*elapsed.Seconds()), holder.finalLag
		holder.lagPerStream = time.Duration(float64(holder.lagPerStream) * math.Exp(-elapsed.Seconds()/lagDecayDuration.Seconds()))
	}
	r.measureBacklogs(now)
	// At least one honest depot has the third highest lag, so that much is normal on these links.
	slices.Sort(finalLags[:])
	for _, job := range r.runningJobs {
		r.hedgeStreams(now, job, finalLags[protocol.DepotCount-protocol.WeakQuorum])
		r.startStreams(now, job)
	}
	r.admitJobs(now)
}

func (r *Replication) measureStreams(now time.Time, depotIndex int) {
	holder := &r.depots[depotIndex]
	holder.streamCount, holder.lag = 0, 0
	for _, job := range r.runningJobs {
		if running := &job.streams[depotIndex]; running.isRunning {
			holder.streamCount, holder.lag = holder.streamCount+1, max(holder.lag, job.getLag(now, running))
		}
	}
}

// hedgeStreams starts a further stream for each that is later than a spare depot would be. After a
// burst, its lags and debts hardly delay the last attestations of a job, because the link is idle.
func (r *Replication) hedgeStreams(now time.Time, job *Job, normalLag time.Duration) {
	for depotIndex := range job.streams {
		late := &job.streams[depotIndex]
		excessLag := job.getLag(now, late) - minStreamHedgeDelay
		if !late.isRunning || late.isHedged || excessLag <= 0 {
			continue
		}
		spareIndex, spareCost := r.selectSpare(now, job)
		if spareIndex < 0 {
			return
		}
		spare := &r.depots[spareIndex]
		isAfterBurst := len(r.waitingJobs) == 0 && job.attested != 0 && now.Sub(r.uploadTime) > maxBurstGap
		if isAfterBurst && excessLag > min(spare.lag+r.getDebtCost(job, spareIndex), minStreamHedgeDelay) ||
			excessLag-2*normalLag > max(0, spareCost+2*spare.finalLag-r.getDebtCost(job, depotIndex)) {
			r.chargeWaste(job, depotIndex)
			r.startStreams(now, job)
		}
	}
}

// startStreams starts streams until job has enough, or no depot is left.
func (r *Replication) startStreams(now time.Time, job *Job) {
	if job.receivedCount == 0 {
		return
	}
	missingCount := job.HolderCount - job.attested.Len()
	for depotIndex := range job.streams {
		if running := &job.streams[depotIndex]; running.isRunning && !running.isHedged {
			missingCount--
		}
	}
	for range missingCount {
		if depotIndex, _ := r.selectSpare(now, job); depotIndex >= 0 {
			job.streams[depotIndex].isRunning, job.streams[depotIndex].startTime = true, now
			r.depots[depotIndex].streamCount++
			job.OnStream(depotIndex)
		}
	}
}

// selectSpare returns the cheapest depot to which job can start a stream, or -1.
func (r *Replication) selectSpare(now time.Time, job *Job) (selectedIndex int, lowestCost time.Duration) {
	selectedIndex = -1
	for depotIndex := range (r.conditions.LiveDepots &^ job.attested).All() {
		cost := r.getCost(job, depotIndex) + r.getBacklogCost(depotIndex)
		if spare := &job.streams[depotIndex]; !spare.isRunning && !now.Before(spare.retryTime) && (selectedIndex < 0 || cost < lowestCost) {
			selectedIndex, lowestCost = depotIndex, cost
		}
	}
	return selectedIndex, lowestCost
}

// getCost returns the lag to expect of a further stream to a depot, plus the penalties.
func (r *Replication) getCost(job *Job, depotIndex int) time.Duration {
	holder := &r.depots[depotIndex]
	cost := max(holder.lag, holder.lagPerStream*time.Duration(holder.streamCount+1)) + r.getDebtCost(job, depotIndex)
	if !job.PreferredDepots.Contains(depotIndex) {
		cost += diversionCost
	}
	return cost
}

func (r *Replication) getDebtCost(job *Job, depotIndex int) time.Duration {
	return time.Duration(r.depots[depotIndex].debt / float64(getDebtUnit(job)) * float64(wastedBlobCost))
}
