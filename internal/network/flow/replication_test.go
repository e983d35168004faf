package flow

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	testSegmentCount = 61
	testBlobSize     = testSegmentCount * protocol.SegmentSize
	testRoundTrip    = 20 * time.Millisecond
	testLinkRate     = 125e6
	// testWriteSegmentCount limits the segments of one write and so of one acknowledgement, as in a store.
	testWriteSegmentCount = 7
)

// simulatedLink is a queue that drains at rate bytes per second.
type simulatedLink struct {
	rate     float64
	idleTime time.Time
}

func (l *simulatedLink) addBytes(arrivalTime time.Time, size int) (departureTime time.Time) {
	l.idleTime = arrivalTime.Add(max(0, l.idleTime.Sub(arrivalTime)) + computeDuration(size, l.rate))
	return l.idleTime
}

type simulatedHolder struct {
	// disk is unlimited while its rate is zero.
	link, disk            simulatedLink
	ackDelay, resultDelay time.Duration
	outcome               Outcome
	// offerCount counts the offers, and segmentCount the segments that it was sent.
	offerCount, segmentCount int
}

// replicationDriver is the entry store of depot 0 in a closed loop with its units and holders.
type replicationDriver struct {
	Replication
	now     time.Time
	events  map[int64][]func()
	link    simulatedLink
	depots  [testcommittee.DepotCount]simulatedHolder
	waiting []*simulatedUpload
	// heldCounts holds the segments that each depot has of the next upload.
	heldCounts     [testcommittee.DepotCount]int
	certifiedCount int
	// segmentCount is that of each blob.
	segmentCount int
}

type simulatedUpload struct {
	Job
	heldCounts   [testcommittee.DepotCount]int
	isOffered    [testcommittee.DepotCount]bool
	witnesses    Witnesses
	sentCount    int
	hasCompleted bool
}

func newReplicationDriver() *replicationDriver {
	d := &replicationDriver{now: time.Unix(1, 0), events: map[int64][]func(){}, link: simulatedLink{rate: testLinkRate}}
	d.segmentCount = testSegmentCount
	for depotIndex := range d.depots {
		d.depots[depotIndex] = simulatedHolder{link: simulatedLink{rate: testLinkRate}, resultDelay: 20 * time.Millisecond, outcome: OutcomeAttested}
	}
	d.SetDepots(protocol.DefaultCommittee, 0, testcommittee.AllDepots)
	return d
}

func (d *replicationDriver) schedule(dueTime time.Time, event func()) {
	step := max(d.now.UnixMilli()+1, dueTime.UnixMilli())
	d.events[step] = append(d.events[step], event)
}

func (d *replicationDriver) addUploads(uploadCount, holderCount int) {
	for range uploadCount {
		upload := &simulatedUpload{heldCounts: d.heldCounts, sentCount: d.heldCounts[0]}
		upload.Job = Job{SegmentCount: d.segmentCount, HolderCount: holderCount, IsResumed: upload.sentCount > 0, OnWork: func(depotIndex int) {
			d.schedule(d.now, func() { d.sendSegments(upload, depotIndex) })
		}}
		d.waiting = append(d.waiting, upload)
	}
}

// continueUpload sends what the proofs allow the unit to send.
func (d *replicationDriver) continueUpload(upload *simulatedUpload) {
	limit := min(d.segmentCount, GetSendLimit(upload.heldCounts[0], upload.witnesses.CountProven(protocol.DefaultCommittee, 0)))
	if limit > upload.sentCount || upload.startTime.IsZero() {
		upload.sentCount = limit
		d.schedule(d.now.Add(testRoundTrip), func() {
			if !upload.hasCompleted {
				d.RecordUpload(d.now, &upload.Job, limit)
			}
		})
	}
}

func (d *replicationDriver) sendSegments(upload *simulatedUpload, depotIndex int) {
	other := &d.depots[depotIndex]
	startIndex, endIndex := upload.TakeSegments(depotIndex, testWriteSegmentCount)
	if upload.hasCompleted || upload.isOffered[depotIndex] && startIndex == endIndex {
		return
	}
	isNew := !upload.isOffered[depotIndex]
	if isNew {
		other.offerCount++
	}
	upload.isOffered[depotIndex], other.segmentCount = true, other.segmentCount+endIndex-startIndex
	size := (endIndex - startIndex) * protocol.SegmentSize
	reportTime := other.link.addBytes(d.link.addBytes(d.now, size), size).Add(testRoundTrip + other.ackDelay)
	endOffer := func() {
		if !upload.hasCompleted && upload.isOffered[depotIndex] {
			upload.isOffered[depotIndex], upload.hasCompleted = false, d.EndOffer(d.now, &upload.Job, depotIndex, other.outcome)
			if upload.hasCompleted {
				d.certifiedCount++
			}
		}
	}
	if other.outcome == OutcomeRefused {
		if isNew {
			d.schedule(reportTime, endOffer)
		}
		return
	}
	heldCount := max(upload.heldCounts[depotIndex], endIndex)
	upload.heldCounts[depotIndex] = heldCount
	d.schedule(reportTime, func() {
		if !upload.hasCompleted && upload.isOffered[depotIndex] {
			d.RecordAck(d.now, &upload.Job, depotIndex, heldCount)
			upload.witnesses[depotIndex] = heldCount
			d.continueUpload(upload)
		}
	})
	if heldCount == d.segmentCount {
		if other.disk.rate > 0 {
			reportTime = other.disk.addBytes(reportTime, testBlobSize)
		}
		d.schedule(reportTime.Add(other.resultDelay), endOffer)
	}
	d.sendSegments(upload, depotIndex)
}

func (d *replicationDriver) runFor(duration time.Duration) {
	for range duration / time.Millisecond {
		d.now = d.now.Add(time.Millisecond)
		for _, event := range d.events[d.now.UnixMilli()] {
			event()
		}
		delete(d.events, d.now.UnixMilli())
		if d.now.UnixMilli()%AdvanceInterval.Milliseconds() == 0 {
			d.Advance(d.now)
		}
		for d.now.UnixMilli()%10 == 0 && len(d.waiting) > 0 && d.TryAdmit(d.now, &d.waiting[0].Job, d.segmentCount) {
			d.continueUpload(d.waiting[0])
			d.waiting = d.waiting[1:]
		}
	}
}

func (d *replicationDriver) runJobs(jobCount int) {
	for range jobCount {
		d.addUploads(1, 4)
		d.runFor(100 * time.Millisecond)
	}
	d.runFor(10 * time.Second)
}

func (d *replicationDriver) listOfferCounts() (counts [testcommittee.DepotCount]int) {
	for depotIndex, other := range d.depots {
		counts[depotIndex] = other.offerCount
	}
	return counts
}

func TestHealthyNetworkUsesOnlyTheSuccessors(t *testing.T) {
	d := newReplicationDriver()
	d.runJobs(100)
	if d.certifiedCount != 100 || d.listOfferCounts() != [...]int{0, 100, 100, 100, 100, 0, 0} {
		t.Errorf("%d jobs were certified with the offers %v", d.certifiedCount, d.listOfferCounts())
	}
}

var holderFaults = map[string]func(*simulatedHolder){
	"never answers":  func(other *simulatedHolder) { other.ackDelay = time.Hour },
	"never attests":  func(other *simulatedHolder) { other.resultDelay = time.Hour },
	"attests late":   func(other *simulatedHolder) { other.resultDelay = 3 * time.Second },
	"just too late":  func(other *simulatedHolder) { other.resultDelay = 2 * minOvertakingLag },
	"just in time":   func(other *simulatedHolder) { other.ackDelay = minOvertakingLag * 9 / 10 },
	"reads slowly":   func(other *simulatedHolder) { other.link.rate = 200e3 },
	"wrong norms":    func(other *simulatedHolder) { other.outcome = OutcomeInvalid },
	"refuses offers": func(other *simulatedHolder) { other.outcome = OutcomeRefused },
}

func TestFaultyHoldersWasteABoundedPartOfTheLink(t *testing.T) {
	for name, setFault := range holderFaults {
		d := newReplicationDriver()
		setFault(&d.depots[1])
		setFault(&d.depots[2])
		d.runJobs(1000)
		sentCount := 0
		for _, other := range d.depots {
			sentCount += other.segmentCount
		}
		if wastedCount := sentCount/testSegmentCount - 4*1000; d.certifiedCount != 1000 || wastedCount > 2*45 {
			t.Errorf("%s: %d jobs were certified with %d wasted blobs, expected 1000 and at most 90", name, d.certifiedCount, wastedCount)
		}
	}
}

// Such holders acknowledge at once and are never overtaken, so only their average lag shows them.
func TestHoldersThatAttestJustInTimeAreAvoided(t *testing.T) {
	const jobCount = 1000
	for _, extraDelay := range []time.Duration{100 * time.Millisecond, minOvertakingLag * 9 / 10} {
		d := newReplicationDriver()
		d.depots[1].resultDelay += extraDelay
		d.depots[2].resultDelay += extraDelay
		d.runJobs(jobCount)
		counts := d.listOfferCounts()
		maxMeanDelay := extraDelay * time.Duration(counts[1]+counts[2]) / jobCount
		if d.certifiedCount != jobCount || maxMeanDelay > maxExtraDelay {
			t.Errorf("extra delay %v: %d jobs were certified with the offers %v, expected %d and a mean delay below %v",
				extraDelay, d.certifiedCount, counts, jobCount, maxExtraDelay)
		}
	}
}

// Jobs avoid an honest depot after its restart, so the admission then depends on one of two hostile ones.
func TestHostileHoldersCannotCloseTheWindowBesideASuspectHonestOne(t *testing.T) {
	const jobCount = 200
	faults := maps.Clone(holderFaults)
	for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, time.Second, 2 * time.Second} {
		faults["attests after "+delay.String()] = func(other *simulatedHolder) { other.resultDelay = delay }
	}
	for name, setFault := range faults {
		d := newReplicationDriver()
		d.holders[3].wasteScore, d.holders[3].wasteTime = maxWasteScore, d.now
		setFault(&d.depots[1])
		setFault(&d.depots[2])
		d.addUploads(jobCount, 4)
		d.runFor(computeDuration(4*jobCount*testBlobSize, testLinkRate) * 11 / 10)
		if d.certifiedCount != jobCount {
			t.Errorf("%s: %d jobs are certified with the offers %v, expected %d", name, d.certifiedCount, d.listOfferCounts(), jobCount)
		}
	}
}

// One lost packet delays enough small replicas to give an honest holder the highest waste score.
func TestHolderThatStillAttestsIsSelectedBeforeSilentOnes(t *testing.T) {
	d := newReplicationDriver()
	d.runJobs(1)
	for range wasteScoreStep {
		d.holders[1].recordWaste(d.now, d.now, 0)
		d.holders[2].recordWaste(d.now, d.now, 0)
		d.holders[3].recordWaste(d.now, time.Unix(1, 0), 0)
	}
	d.addUploads(1, 4)
	d.runFor(minOvertakingLag)
	if actual, expected := d.listOfferCounts(), [...]int{0, 1, 1, 2, 2, 1, 1}; actual != expected {
		t.Errorf("offer counts are %v, expected %v", actual, expected)
	}
}

func TestHolderThatWastedAReplicaIsTriedAgainOnlyAfterAPause(t *testing.T) {
	d := newReplicationDriver()
	d.depots[1].resultDelay = time.Hour
	for range 60 {
		d.addUploads(1, 4)
		d.runFor(time.Second)
	}
	countBeforePause := d.depots[1].offerCount
	d.runFor(10 * time.Second)
	d.runJobs(1)
	if countBeforePause != 1 || d.depots[1].offerCount != 2 {
		t.Errorf("holder had %d offers before the pause and %d after it, expected 1 and 2", countBeforePause, d.depots[1].offerCount)
	}
}

func TestHolderThatAttestedRecentlyIsUsedAgainWithinSeconds(t *testing.T) {
	d := newReplicationDriver()
	d.runJobs(1)
	d.depots[1].resultDelay = time.Hour
	d.runJobs(1)
	d.depots[1].resultDelay = 0
	d.runJobs(10)
	if offerCount := d.depots[1].offerCount; offerCount <= 2 {
		t.Errorf("holder got %d offers, expected more than the 2 before its pause", offerCount)
	}
}

func TestDepotThatWastedReplicasIsUsedAgainOnceItAttests(t *testing.T) {
	d := newReplicationDriver()
	d.depots[1].resultDelay = time.Hour
	d.runJobs(600)
	if offerCount := d.depots[1].offerCount; offerCount > 20 {
		t.Errorf("holder that never attests got %d of 600 offers, expected at most 20", offerCount)
	}
	d.depots[1].resultDelay = 0
	d.runJobs(600)
	d.depots[1].offerCount = 0
	d.runJobs(100)
	if offerCount := d.depots[1].offerCount; offerCount != 100 {
		t.Errorf("recovered holder got %d of 100 offers", offerCount)
	}
}

func TestPastWasteDoesNotDelayTheDuplicateOfTheLastJob(t *testing.T) {
	d := newReplicationDriver()
	for _, depotIndex := range []int{5, 6} {
		d.holders[depotIndex].wasteScore, d.holders[depotIndex].wasteTime = maxWasteScore, d.now
	}
	d.heldCounts = [...]int{testSegmentCount, 0, 0, 0, 0, 0, 0}
	d.depots[1].resultDelay = time.Hour
	d.addUploads(1, 4)
	d.runFor(2*minOvertakingLag + 300*time.Millisecond)
	if d.certifiedCount != 1 {
		t.Errorf("job is not certified, with the offers %v", d.listOfferCounts())
	}
}

func TestSlowHoldersThatAreNeededFinish(t *testing.T) {
	for _, holderCount := range []int{2, 4} {
		d := newReplicationDriver()
		for depotIndex, delay := range []time.Duration{0, time.Hour, time.Hour, time.Second, 20 * time.Second, 20 * time.Second, 20 * time.Second} {
			d.depots[depotIndex].resultDelay = delay
		}
		d.addUploads(1, holderCount)
		d.runFor(25 * time.Second)
		if offerCounts := d.listOfferCounts(); d.certifiedCount != 1 || slices.Max(offerCounts[:]) != 1 {
			t.Errorf("%d holders: %d jobs were certified with the offers %v", holderCount, d.certifiedCount, offerCounts)
		}
	}
}

func TestRefusalIsRetriedRarelyAndCountsAsNoWaste(t *testing.T) {
	d := newReplicationDriver()
	d.SetDepots(protocol.DefaultCommittee, 0, 0b11110)
	d.depots[1].outcome = OutcomeRefused
	d.runJobs(1)
	if d.certifiedCount != 0 || d.depots[1].offerCount > 12 || d.depots[1].segmentCount > minUploadWindow || d.holders[1].wasteScore != 0 {
		t.Fatalf("%d jobs were certified, and the holder is %+v with waste score %d", d.certifiedCount, d.depots[1], d.holders[1].wasteScore)
	}
	d.depots[1].outcome = OutcomeAttested // A sibling has become responsible.
	d.runFor(3 * time.Second)
	if d.certifiedCount != 1 {
		t.Error("job was not certified after the refusal ended")
	}
}

func TestResumedJobSendsOnlyWhatItsHoldersLack(t *testing.T) {
	d := newReplicationDriver()
	d.heldCounts = [...]int{40, 0, 0, 40, 40, 40, 0}
	d.runJobs(1)
	var sentCounts [testcommittee.DepotCount]int
	for depotIndex, other := range d.depots {
		sentCounts[depotIndex] = other.segmentCount
	}
	if expected := [...]int{0, 61, 0, 21, 21, 21, 0}; d.certifiedCount != 1 || sentCounts != expected {
		t.Errorf("%d jobs were certified with the segments %v, expected %v", d.certifiedCount, sentCounts, expected)
	}
}

// countUnacknowledgedBlobs returns the received bytes, in blobs, that a selected holder has yet to acknowledge.
func (d *replicationDriver) countUnacknowledgedBlobs() (blobCount float64) {
	for _, job := range d.jobs {
		ackedCount := job.receivedCount
		for _, offered := range &job.replicas {
			if offered.isSelected && !offered.isOvertaken {
				ackedCount = min(ackedCount, offered.ackedCount)
			}
		}
		blobCount += float64(job.receivedCount-ackedCount) / testSegmentCount
	}
	return blobCount
}

func TestAdmissionFollowsOnlyTheIncomingLinksThatAreNeeded(t *testing.T) {
	const fullCount = 10 * testLinkRate / (4 * testBlobSize)
	// A unit that waits for proofs has at most maxUploadWindow segments under way, so more of its jobs run.
	for waitsForProofs, maxJobCount := range map[bool]int{false: 10, true: 42} {
		// Each thin link receives two blobs a second.
		for thinCount, expectedCount := range []float64{fullCount, fullCount, fullCount, 3 * 20} {
			d := newReplicationDriver()
			for index := range thinCount {
				d.depots[1+index].link.rate = 2 * testBlobSize
			}
			d.addUploads(1000, 4)
			for _, upload := range d.waiting {
				if !waitsForProofs {
					upload.heldCounts[0] = testSegmentCount
				}
			}
			d.runFor(10 * time.Second)
			d.certifiedCount = 0
			d.runFor(10 * time.Second)
			count, blobCount := float64(d.certifiedCount), d.countUnacknowledgedBlobs()
			if count < 0.9*expectedCount || count > 1.1*expectedCount || len(d.jobs) > maxJobCount || blobCount > 10 {
				t.Errorf("%d thin links, waitsForProofs %t: %.0f jobs were certified in 10 s and %d run with %.1f unacknowledged blobs, expected %.0f, at most %d and at most 10",
					thinCount, waitsForProofs, count, len(d.jobs), blobCount, expectedCount, maxJobCount)
			}
		}
	}
}

// The load is a hundred times the capacity of the own link, or of every holder.
func TestOverloadAddsNoWork(t *testing.T) {
	const slowRate = 2e6
	for _, areHoldersSlow := range []bool{false, true} {
		d, expectedCount := newReplicationDriver(), 100*slowRate/(4*testBlobSize)
		if areHoldersSlow {
			expectedCount *= 4
			for depotIndex := range d.depots {
				d.depots[depotIndex].link.rate = slowRate
			}
		} else {
			d.link.rate = slowRate
		}
		d.addUploads(100*int(expectedCount), 4)
		d.runFor(100 * time.Second)
		d.certifiedCount = 0
		d.runFor(100 * time.Second)
		if float64(d.certifiedCount) < 0.85*expectedCount {
			t.Errorf("%d jobs were certified with slow holders %t, expected 85%% of %.0f", d.certifiedCount, areHoldersSlow, expectedCount)
		}
	}
}

func TestUnitsThatSendNothingHoldCreditForOneLease(t *testing.T) {
	d := newReplicationDriver()
	for range 1000 {
		if !d.TryAdmit(d.now, &Job{HolderCount: 4}, 0) {
			t.Fatal("repeated request took credit")
		}
	}
	for d.TryAdmit(d.now, &Job{HolderCount: 4}, testSegmentCount) {
		d.now = d.now.Add(time.Microsecond)
	}
	if !d.TryAdmit(d.now.Add(leaseDuration), &Job{HolderCount: 4}, testSegmentCount) {
		t.Error("credit did not return after the lease")
	}
}

func TestLeaseLastsAsLongAsSlowDisksNeedForTheBlob(t *testing.T) {
	const writeDuration = time.Second
	d := newReplicationDriver()
	for depotIndex := range d.depots {
		d.holders[depotIndex].disk = diskWindow{Window: Window{size: testBlobSize, baseDelay: writeDuration}, isLimiting: true}
	}
	var admittedCount int
	for range 10 * writeDuration / AdvanceInterval {
		d.now = d.now.Add(AdvanceInterval)
		for d.TryAdmit(d.now, &Job{HolderCount: 4, SegmentCount: testSegmentCount}, testSegmentCount) {
			admittedCount++
		}
	}
	if admittedCount != 10 {
		t.Errorf("%d silent units were admitted in the time of 10 writes, expected 10", admittedCount)
	}
}

func TestSlowDisksStayBusyWithAShortQueue(t *testing.T) {
	const diskRate, duration = 10e6, 2 * time.Minute
	d := newReplicationDriver()
	for depotIndex := range d.depots {
		d.depots[depotIndex].disk.rate = diskRate
	}
	d.addUploads(2000, 4)
	d.runFor(duration)
	if minCount := 0.9 * diskRate * duration.Seconds() / testBlobSize; float64(d.certifiedCount) < minCount || len(d.jobs) > 10 {
		t.Errorf("%d jobs are certified and %d under way, expected at least %.0f and at most 10", d.certifiedCount, len(d.jobs), minCount)
	}
}

// The late attestations drain the backlog, and the disk window must not shrink with it.
func TestLinkStaysBusyAfterSlowFsyncs(t *testing.T) {
	const fsyncDuration, fsyncInterval, fsyncCount = 1500 * time.Millisecond, 4 * time.Second, 8
	d := newReplicationDriver()
	d.addUploads(2000, 4)
	for range fsyncCount {
		for depotIndex := range d.depots {
			d.depots[depotIndex].ackDelay = 4 * testRoundTrip
			d.depots[depotIndex].disk = simulatedLink{rate: testLinkRate, idleTime: d.now.Add(fsyncDuration)}
		}
		d.runFor(fsyncInterval)
	}
	if minCount := 0.85 * fsyncCount * fsyncInterval.Seconds() * testLinkRate / (4 * testBlobSize); float64(d.certifiedCount) < minCount {
		t.Errorf("%d jobs are certified, expected at least %.0f", d.certifiedCount, minCount)
	}
}

// Both successors are healthy until a burst of 300 blobs begins, which fills two thirds of the link.
func TestSilentHoldersDelayABurstOfSmallBlobsLittle(t *testing.T) {
	for _, name := range []string{"never answers", "never attests"} {
		d := newReplicationDriver()
		d.segmentCount = 2
		d.runJobs(20)
		holderFaults[name](&d.depots[1])
		holderFaults[name](&d.depots[2])
		maxPendingCount := 0
		for index := range 100 {
			d.addUploads(3, 4)
			d.runFor(10 * time.Millisecond)
			maxPendingCount = max(maxPendingCount, 20+3*(index+1)-d.certifiedCount)
		}
		d.runFor(time.Second)
		if d.certifiedCount != 320 || maxPendingCount > 90 {
			t.Errorf("%s: %d jobs were certified and up to %d pending, expected 320 and at most 90",
				name, d.certifiedCount, maxPendingCount)
		}
	}
}
