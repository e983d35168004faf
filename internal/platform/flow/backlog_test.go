package flow

import (
	"slices"
	"testing"
	"time"
)

func TestBacklogDelaysUploadsOnlyIfItsHolderIsNeeded(t *testing.T) {
	for slowCount, expectedWaitingCount := range []int{0, 0, 0, 1} {
		store := newReplicationDriver()
		for index := range slowCount {
			store.durations[1+index] = 600 * time.Millisecond
		}
		store.addJob(4)
		store.runFor(400 * time.Millisecond)
		if store.addJob(4); store.CountWaitingJobs() != expectedWaitingCount {
			t.Errorf("%d jobs wait for %d slow holders, expected %d", store.CountWaitingJobs(), slowCount, expectedWaitingCount)
		}
		if store.runFor(2 * time.Second); store.certifiedCount != 2 {
			t.Errorf("%d jobs are certified beside %d slow holders, expected 2", store.certifiedCount, slowCount)
		}
	}
}

func TestSuspectDepotsDoNotHideTheBacklogOfAHolder(t *testing.T) {
	store := newReplicationDriver()
	store.outcomes[1], store.outcomes[2] = OutcomeInvalid, OutcomeInvalid
	for range 3 {
		store.addJob(6)
	}
	store.runFor(time.Second)
	for _, job := range slices.Clone(store.runningJobs) {
		store.RemoveJob(store.now, job)
	}
	store.durations[3] = time.Second
	store.addJob(4)
	store.runFor(500 * time.Millisecond)
	if store.addJob(4); store.CountWaitingJobs() != 1 {
		t.Errorf("%d jobs wait, expected 1", store.CountWaitingJobs())
	}
	if store.runFor(2 * time.Second); store.certifiedCount != 2 {
		t.Errorf("%d jobs are certified, expected 2", store.certifiedCount)
	}
}

func TestUploadsWaitWhileAllHoldersAreEquallyLate(t *testing.T) {
	store := newReplicationDriver()
	store.conditions.Capacity = 4e6 // Half a second of it is 15 segments for each of four holders.
	for depotIndex := range store.durations {
		store.durations[depotIndex] = time.Hour
	}
	store.addJob(4)
	store.runFor(time.Second)
	job := store.runningJobs[0]
	for depotIndex := range job.PreferredDepots.All() {
		for range 16 {
			job.RecordSend(store.now, depotIndex)
		}
	}
	store.runFor(AdvanceInterval)
	store.addJob(4)
	for ackedCount, expectedWaitingCount := range []int{1, 0} {
		for depotIndex := range job.PreferredDepots.All() {
			job.RecordAck(store.now, depotIndex, ackedCount)
		}
		if store.runFor(AdvanceInterval); store.CountWaitingJobs() != expectedWaitingCount {
			t.Errorf("%d jobs wait after %d acknowledged segments, expected %d", store.CountWaitingJobs(), ackedCount, expectedWaitingCount)
		}
	}
}

func TestBacklogNeedsAMajorityOfLateStreams(t *testing.T) {
	for lateCount, expectedWaitingCount := range []int{0, 0, 1, 1} {
		store := newReplicationDriver()
		store.conditions.LiveDepots = SelectPreferredDepots(0, 4, 0)
		for depotIndex := range store.durations {
			store.durations[depotIndex] = time.Hour
		}
		for range 3 {
			store.addJob(4)
		}
		store.runFor(time.Second)
		for _, job := range store.runningJobs[:lateCount] {
			for range 20 {
				job.RecordSend(store.now, 1)
			}
			job.RecordAck(store.now, 1, 20)
		}
		store.runFor(2 * maxBacklogLag)
		if store.addJob(4); store.CountWaitingJobs() != expectedWaitingCount {
			t.Errorf("%d jobs wait for %d late streams of 3, expected %d", store.CountWaitingJobs(), lateCount, expectedWaitingCount)
		}
	}
}
