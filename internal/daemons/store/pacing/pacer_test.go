package pacing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyExcessDownloadsBesideStarvedReadersWaitForAnUploadBacklog(t *testing.T) {
	const period, admissionTime, excessSize = 20 * time.Second, 6 * time.Second, 2 << 20
	for name, test := range map[string]struct {
		hasExpiry   bool
		size        int
		uploadDelay time.Duration
		mustWait    bool
	}{
		"backlog":          {true, excessSize, 3 * time.Second, true},
		"short delay":      {true, excessSize, time.Second, false},
		"within the share": {true, 1000, 3 * time.Second, false},
		"no expiry":        {false, excessSize, 3 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, pacer := admission.NewScheduler(nil), NewPacer(func() time.Duration { return flow.UnknownDelay }, nil)
			pacer.SetRoundParameters(flow.RoundParameters{Period: period, SampleSize: 2300, StoreCount: 7, HasExpiry: test.hasExpiry})
			replica := pacer.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica})
			for startTime := time.Now(); time.Since(startTime) < period; {
				testutil.RequireNoError(t, replica.WaitForWrite(t.Context(), flow.MaxWriteSize))
			}
			startTime := time.Now()
			var requests sync.WaitGroup
			defer requests.Wait()
			requests.Go(func() {
				tryStart := func() bool { return time.Since(startTime) >= admissionTime }
				_ = scheduler.Wait(t.Context(), flow.AdmissionRequest{Work: flow.WorkUpload, TryStart: tryStart})
			})
			time.Sleep(test.uploadDelay)
			spec := flow.TransferSpec{Class: flow.ClassDownload, Size: test.size, UnitSize: test.size}
			download := flow.AdmissionRequest{Work: flow.WorkDownload, Link: pacer, Spec: spec}
			testutil.RequireNoError(t, scheduler.Wait(t.Context(), download))
			expected := test.uploadDelay
			if test.mustWait {
				expected = admissionTime
			}
			testutil.RequireEqual(t, name+": start of the download", time.Since(startTime), expected)
		})
	}
}
