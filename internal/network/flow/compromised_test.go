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

func TestDownloadsThatSendNothingDelayOthersOnlyBriefly(t *testing.T) {
	const downloadCount, size = 300, 2_000_000
	for isAbandoned, maxDuration := range map[bool]time.Duration{true: 0, false: downloadCount * maxPrepaidDuration} {
		link := newLinkDriver()
		startTime := link.now
		for range downloadCount + 1 {
			for !link.TryStartDownload(link.now, size, false) {
				link.now = link.now.Add(time.Millisecond)
			}
			if transfer := link.OpenTransfer(TransferSpec{Class: ClassDownload, Size: size}); isAbandoned {
				link.CloseTransfer(transfer)
			}
		}
		if duration := link.now.Sub(startTime); duration > maxDuration {
			t.Errorf("%d downloads without a byte (abandoned: %t) delayed the next by %s, expected at most %s", downloadCount, isAbandoned, duration, maxDuration)
		}
	}
}

// A hostile store has sent the whole blobs to the holders, and their units send this store one segment.
func TestAttestationsOfIncompleteUploadsTakeNoCreditFromHonestOnes(t *testing.T) {
	const stalledCount, jobCount = 40, 200
	d := newReplicationDriver()
	for index := range stalledCount {
		job := &Job{SegmentCount: testSegmentCount, HolderCount: 4, OnWork: func(int) {}}
		d.RecordUpload(d.now, job, 1)
		d.runFor(2 * maxBatchDelay)
		for depotIndex := range job.replicas {
			if job.replicas[depotIndex].isSelected {
				job.TakeSegments(depotIndex, 1)
				if index%2 == 0 {
					d.RecordAck(d.now, job, depotIndex, testSegmentCount)
				}
				d.RecordUnverifiedAttestation(d.now, job, depotIndex)
			}
		}
		if index < 2 { // These finish late, which is no delay of the holders' disks.
			d.runFor(2 * time.Second)
			d.RecordUpload(d.now, job, testSegmentCount)
			for depotIndex := range job.replicas {
				if job.replicas[depotIndex].hasAnswered {
					d.EndOffer(d.now, job, depotIndex, OutcomeAttested)
				}
			}
		}
	}
	d.addUploads(jobCount, 4)
	d.runFor(computeDuration(4*jobCount*testBlobSize, testLinkRate) * 11 / 10)
	if d.certifiedCount != jobCount {
		t.Errorf("%d jobs are certified, expected %d", d.certifiedCount, jobCount)
	}
}
