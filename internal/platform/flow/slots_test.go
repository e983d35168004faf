package flow

import (
	"testing"
	"time"
)

func TestSlotsLimitUploadsOnlyAboveTheRateOfTheLeases(t *testing.T) {
	const holderCount, duration = 4, 20 * time.Second
	leaseRate := minSlotRate / (holderCount * testBlobSize)
	for jobDuration, expectedRate := range map[time.Duration]float64{500 * time.Millisecond: slotCount / 0.5, time.Minute: leaseRate} {
		d := newReplicationDriver()
		d.conditions.Capacity = 100e9
		for depotIndex := range d.durations {
			d.durations[depotIndex] = jobDuration
		}
		const jobCount = 2000
		for range jobCount {
			d.addJob(holderCount)
		}
		d.runFor(duration)
		if rate := float64(jobCount-d.CountWaitingJobs()) / duration.Seconds(); rate < 0.9*expectedRate || rate > 1.1*expectedRate {
			t.Errorf("jobs of %s start at %.1f per second, expected %.1f", jobDuration, rate, expectedRate)
		}
	}
}

func TestUnreadDownloadsStartAtTheRateOfTheLeases(t *testing.T) {
	d, startedCount := newLinkDriver(), 0
	d.controller.capacity = 100e9
	const downloadCount = 10 * slotCount
	for range downloadCount {
		write := &Write{Transfer: d.OpenTransfer(TransferSpec{Class: ClassDownload, DepotIndex: Public, Size: testBlobSize}), OnGrant: func() { startedCount++ }}
		if d.RequestWrite(d.now, write) {
			startedCount++
		}
	}
	startTime := d.now
	for wakeTime := d.Advance(d.now); startedCount < downloadCount; wakeTime = d.Advance(d.now) {
		d.now = wakeTime
	}
	if ratio := (downloadCount - slotCount) * testBlobSize / d.now.Sub(startTime).Seconds() / minSlotRate; ratio < 0.99 || ratio > 1.01 {
		t.Errorf("downloads start at %.2f times minSlotRate, expected 1", ratio)
	}
}
