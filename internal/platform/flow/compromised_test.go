package flow

import (
	"testing"
	"time"
)

// addRefusedJob starts the job of a complete blob whose unit has sent another envelope to every other depot.
func (d *replicationDriver) addRefusedJob() {
	job := &Job{SegmentCount: testSegmentCount, HolderCount: 4}
	job.OnWork = func(depotIndex int) {
		if !job.replicas[depotIndex].needsAnswer {
			job.TakeSegments(depotIndex, testSegmentCount)
		}
		d.schedule(d.now.Add(testRoundTrip), func() { d.EndOffer(d.now, job, depotIndex, OutcomeRefused) })
	}
	d.RecordUpload(d.now, job, testSegmentCount)
}

// Such jobs repeat their offers until the cutoff.
func TestUnitsWithTwoEnvelopesTakeNoCreditFromHonestOnes(t *testing.T) {
	const refusedCount, jobCount = 600, 200
	d := newReplicationDriver()
	for range refusedCount {
		d.addRefusedJob()
		d.runFor(7 * time.Millisecond)
	}
	d.runFor(5 * time.Second)
	d.addUploads(jobCount, 4)
	d.runFor(computeDuration(4*jobCount*testBlobSize, testLinkRate) * 11 / 10)
	if d.certifiedCount != jobCount {
		t.Errorf("%d jobs are certified, expected %d", d.certifiedCount, jobCount)
	}
}
