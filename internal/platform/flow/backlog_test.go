package flow

import (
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
