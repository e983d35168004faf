package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

const testBlobSize = 2_000_000

// replicationDriver is the entry store of depot 0, whose holders end each stream after a fixed time.
type replicationDriver struct {
	Replication
	now        time.Time
	conditions Conditions
	durations  [protocol.DepotCount]time.Duration
	// A stream also occupies the incoming link of its depot for linkDurations, after idleTimes.
	linkDurations [protocol.DepotCount]time.Duration
	idleTimes     [protocol.DepotCount]time.Time
	outcomes      [protocol.DepotCount]Outcome
	// streamCounts holds the streams that have started, and pendingEnds those that run.
	streamCounts   [protocol.DepotCount]int
	pendingEnds    []func() bool
	certifiedCount int
}

func newReplicationDriver() *replicationDriver {
	d := &replicationDriver{now: time.Unix(1, 0), conditions: Conditions{LiveDepots: protocol.AllDepots.Remove(0), Capacity: 125e6}}
	for depotIndex := range protocol.DepotCount {
		d.durations[depotIndex], d.outcomes[depotIndex] = 100*time.Millisecond, OutcomeAttested
	}
	d.Advance(d.now, d.conditions)
	return d
}

func (d *replicationDriver) addJob(holderCount int) {
	job := &Job{BlobSize: testBlobSize, HolderCount: holderCount, PreferredDepots: SelectPreferredDepots(0, holderCount, 0)}
	job.OnAdmit = func() {
		d.pendingEnds = append(d.pendingEnds, func() bool {
			d.StartJob(d.now, job)
			d.RecordUpload(d.now, job, protocol.CountSegments(testBlobSize))
			return true
		})
	}
	job.OnStream = func(depotIndex int) {
		d.streamCounts[depotIndex]++
		job.streams[depotIndex].sentSize = testBlobSize
		if d.outcomes[depotIndex] == OutcomeRefused {
			job.streams[depotIndex].sentSize = 0
		}
		d.idleTimes[depotIndex] = addLinkTime(d.idleTimes[depotIndex], d.now, d.linkDurations[depotIndex])
		endTime := d.now.Add(max(d.durations[depotIndex], d.idleTimes[depotIndex].Sub(d.now)))
		d.pendingEnds = append(d.pendingEnds, func() bool {
			if !d.now.Before(endTime) && d.EndStream(d.now, job, depotIndex, d.outcomes[depotIndex]) {
				d.certifiedCount++
			}
			return !d.now.Before(endTime)
		})
	}
	d.AddJob(d.now, job)
}

func (d *replicationDriver) runFor(duration time.Duration) {
	for range duration / AdvanceInterval {
		pending := d.pendingEnds
		d.now, d.pendingEnds = d.now.Add(AdvanceInterval), nil
		pending = slices.DeleteFunc(pending, func(tryEnd func() bool) bool { return tryEnd() })
		d.pendingEnds = append(pending, d.pendingEnds...)
		d.Advance(d.now, d.conditions)
	}
}

func (d *replicationDriver) runJobs(jobCount int) {
	for range jobCount {
		d.addJob(4)
		d.runFor(100 * time.Millisecond)
	}
	d.runFor(10 * time.Second)
}

func TestHealthyNetworkUsesOnlyTheSuccessors(t *testing.T) {
	d := newReplicationDriver()
	if d.runJobs(100); d.certifiedCount != 100 || d.streamCounts != [...]int{0, 100, 100, 100, 100, 0, 0} {
		t.Errorf("%d jobs were certified with the streams %v", d.certifiedCount, d.streamCounts)
	}
	if actual, expected := SelectPreferredDepots(5, 4, 0b0111000), protocol.DepotSet(0b1011001); actual != expected {
		t.Errorf("preferred depots with witnesses are %07b, expected %07b", actual, expected)
	}
}

func TestFaultyHoldersWasteABoundedPartOfTheLink(t *testing.T) {
	for name, setFault := range map[string]func(*replicationDriver, int){
		"never attests": func(d *replicationDriver, depotIndex int) { d.durations[depotIndex] = time.Hour },
		"attests late":  func(d *replicationDriver, depotIndex int) { d.durations[depotIndex] = 3 * time.Second },
		"wrong norms":   func(d *replicationDriver, depotIndex int) { d.outcomes[depotIndex] = OutcomeInvalid },
		"down":          func(d *replicationDriver, depotIndex int) { d.conditions.LiveDepots &^= 1 << depotIndex },
	} {
		d := newReplicationDriver()
		setFault(d, 1)
		setFault(d, 2)
		// 100 s of the link are 6,250 blobs, of which 31 are wasteFraction.
		if d.runJobs(1000); d.certifiedCount != 1000 || max(d.streamCounts[1], d.streamCounts[2]) > 45 {
			t.Errorf("%s: %d jobs were certified with the streams %v", name, d.certifiedCount, d.streamCounts)
		}
	}
}

func TestHolderThatWastedAStreamIsTriedAgainOnlyAfterAPause(t *testing.T) {
	d := newReplicationDriver()
	d.durations[1] = time.Hour
	for range 60 {
		d.addJob(4)
		d.runFor(time.Second)
	}
	countBeforePause := d.streamCounts[1]
	d.runFor(10 * time.Second)
	if d.runJobs(1); countBeforePause != 1 || d.streamCounts[1] != 2 {
		t.Errorf("holder had %d streams before the pause and %d after it, expected 1 and 2", countBeforePause, d.streamCounts[1])
	}
}

func TestLagsAndDebtsOfAPastBurstDoNotDelayTheHedgeOfTheLastJob(t *testing.T) {
	d := newReplicationDriver()
	for depotIndex := range d.depots {
		d.depots[depotIndex].finalLag, d.depots[depotIndex].debt = time.Second, float64(depotIndex/5*10*testBlobSize)
	}
	d.durations[1] = time.Hour
	d.addJob(4)
	if d.runFor(2*minStreamHedgeDelay + 300*time.Millisecond); d.certifiedCount != 1 {
		t.Errorf("job is not certified, with the streams %v", d.streamCounts)
	}
}

func TestAttestationsRepayDebt(t *testing.T) {
	d := newReplicationDriver()
	d.conditions.LiveDepots, d.depots[1].debt = 0b11110, 15*testBlobSize // Time alone needs 48 s for it.
	if d.runJobs(100); d.depots[1].debt != 0 {
		t.Errorf("debt is %.0f after 20 s, expected 0", d.depots[1].debt)
	}
}

func TestSlowHoldersThatAreNeededFinish(t *testing.T) {
	for _, holderCount := range []int{2, 4} {
		d := newReplicationDriver()
		d.durations = [...]time.Duration{0, time.Hour, time.Hour, time.Second, 20 * time.Second, 20 * time.Second, 20 * time.Second}
		d.addJob(holderCount)
		if d.runFor(25 * time.Second); d.certifiedCount != 1 || slices.Max(d.streamCounts[:]) != 1 {
			t.Errorf("%d holders: %d jobs were certified with the streams %v", holderCount, d.certifiedCount, d.streamCounts)
		}
	}
}

func TestRefusalIsRetriedRarelyAndCausesNoDebt(t *testing.T) {
	d := newReplicationDriver()
	d.conditions.LiveDepots, d.outcomes[1] = 0b11110, OutcomeRefused
	if d.runJobs(1); d.certifiedCount != 0 || d.streamCounts[1] > 12 || d.depots[1].debt != 0 {
		t.Fatalf("%d jobs were certified with the streams %v and a debt of %.0f", d.certifiedCount, d.streamCounts, d.depots[1].debt)
	}
	d.outcomes[1] = OutcomeAttested // A sibling has become responsible.
	if d.runFor(3 * time.Second); d.certifiedCount != 1 {
		t.Error("job was not certified after the refusal ended")
	}
}

func TestAdmissionFollowsOnlyTheIncomingLinksThatAreNeeded(t *testing.T) {
	const fullCount = 10 * 125e6 / (4 * testBlobSize)
	// Each thin link receives two blobs a second.
	for thinCount, expectedCount := range []float64{fullCount, fullCount, fullCount, 3 * 20} {
		d := newReplicationDriver()
		for index := range thinCount {
			d.linkDurations[1+index] = 500 * time.Millisecond
		}
		for range 1000 {
			d.addJob(4)
		}
		d.runFor(10 * time.Second)
		d.certifiedCount = 0
		if d.runFor(10 * time.Second); float64(d.certifiedCount) < 0.9*expectedCount || float64(d.certifiedCount) > 1.1*expectedCount || len(d.runningJobs) > 10 {
			t.Errorf("%d thin links: %d jobs were certified in 10 s and %d run, expected %.0f and at most 10", thinCount, d.certifiedCount, len(d.runningJobs), expectedCount)
		}
	}
}

func TestRepeatedRequestsOfAUnitTakeNoTurnFromOthers(t *testing.T) {
	d := newReplicationDriver()
	for range 1000 {
		repeated := &Job{BlobSize: testBlobSize, HolderCount: 4, HeldCount: 1, IsRepeated: true, OnAdmit: func() {}}
		d.AddJob(d.now, repeated)
		d.RemoveJob(d.now, repeated)
	}
	if d.addJob(4); d.CountWaitingJobs() != 0 {
		t.Error("job of another unit waits")
	}
}
