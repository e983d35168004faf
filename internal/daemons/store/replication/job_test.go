package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestTakeoverWaitsOnlyWhileOwnJobsAreAsLate(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount, waitingCount int
		isComplete                 bool
		age, oldestDelay           time.Duration
		expected                   bool
	}{
		"new upload":                    {0, 3, false, time.Second, 2 * time.Second, false},
		"partial blob in a burst":       {2, 3, false, time.Second, 2 * time.Second, true},
		"partial blob after a burst":    {2, 0, false, time.Second, 2 * time.Second, false},
		"complete blob, slow commits":   {8, 0, true, time.Second, 2 * time.Second, true},
		"complete blob, prompt commits": {8, 3, true, time.Second, time.Second / 2, false},
		"complete blob, stalled ledger": {8, 0, true, maxTakeoverDelay, time.Hour, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			job := &Job{replicator: &Replicator{oldestDelay: test.oldestDelay}, incoming: new(IncomingBlob), openTime: time.Now().Add(-test.age)}
			state := &incomingState{segmentCount: test.segmentCount, attestationTime: job.openTime}
			if job.incoming.state.Store(state); test.isComplete {
				state.attestation = new(Attestation)
			}
			for range test.waitingCount {
				job.replicator.scheduler.AddJob(time.Now(), &flow.Job{BlobSize: 2e6, HolderCount: 4, OnAdmit: func() {}})
			}
			testutil.RequireEqual(t, name, job.isTakeoverEarly(maxTakeoverDelay), test.expected)
		})
	}
}
