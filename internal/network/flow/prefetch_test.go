package flow

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// newEmptyQueueDriver returns a link whose measured queue never limits the classes outside the round. Its
// controller then sends about 13% above testCapacity.
func newEmptyQueueDriver() *linkDriver {
	link := newLinkDriver()
	link.getQueueingDelay = func() time.Duration {
		link.controller.capacity = testCapacity
		return 0
	}
	return link
}

func requireLinkFraction(t *testing.T, name string, size int, duration time.Duration, minimum, maximum float64) {
	t.Helper()
	if fraction := float64(size) / testCapacity / duration.Seconds(); fraction < minimum || fraction > maximum {
		t.Errorf("%s have %.3f of the link, expected %v to %v", name, fraction, minimum, maximum)
	}
}

func TestPrefetchesRankBelowTheRoundAndAboveReaders(t *testing.T) {
	const duration = 10 * time.Second
	link := newEmptyQueueDriver()
	prefetchSize := link.repeatTransfers(50, newPublicSpec(ClassPrefetch, 200_000))
	readerSize := link.repeatTransfers(50, newPublicSpec(ClassBackground, 200_000))
	link.runFor(duration)
	requireLinkFraction(t, "prefetches", *prefetchSize, duration, 0.75, 0.95)
	requireLinkFraction(t, "readers", *readerSize, duration, 0.18, 0.25)

	link.repeatTransfers(12, TransferSpec{Class: ClassReplica, Size: 2e6})
	link.runFor(controlInterval)
	*prefetchSize, *readerSize = 0, 0
	link.runFor(duration)
	testutil.RequireEqual(t, "prefetched bytes beside a round", *prefetchSize, 0)
	requireLinkFraction(t, "readers beside a round", *readerSize, duration, 0.025, 0.04)
}

func TestPrefetchWithinItsShareOvertakesWholeCopies(t *testing.T) {
	link := newEmptyQueueDriver()
	link.SetRoundParameters(RoundParameters{Period: time.Minute, SampleSize: 2000, StoreCount: 1})
	link.repeatTransfers(100, TransferSpec{Class: ClassPrefetch, DepotIndex: Public, Size: 2e6, UnitSize: 2e6})
	link.runFor(time.Second)
	patch := TransferSpec{Class: ClassPrefetch, DepotIndex: Public, Size: 200_000, UnitSize: 200_000}
	if duration := link.measureTransfer(patch); duration > 3*computeDuration(patch.Size, testCapacity) {
		t.Errorf("patch took %v, and takes %v on an idle link", duration, computeDuration(patch.Size, testCapacity))
	}
}

func TestPrefetchesOfAClosedRoundYieldLikeReaders(t *testing.T) {
	link := newEmptyQueueDriver()
	link.startTransfer(newPublicSpec(ClassPrefetch, 1e9), new(0), func() {})
	link.runFor(time.Second)
	link.CloseRound()
	link.StartRound(0)
	nextSize := link.repeatTransfers(4, newPublicSpec(ClassPrefetch, 200_000))
	link.runFor(time.Second)
	requireLinkFraction(t, "prefetches of the next round", *nextSize, time.Second, 0.75, 0.95)
}

func TestPrefetchStartsOnlyWhileNoStageOfTheRoundWaits(t *testing.T) {
	for work := WorkUpload + 1; work < WorkPrefetch; work++ {
		f := newAdmissionFixture()
		blocked := f.addRequests(1, AdmissionRequest{Work: work, TryStart: func() bool { return false }})
		f.addRequests(5, AdmissionRequest{Work: WorkPrefetch})
		testutil.RequireEqual(t, "starts beside a waiting "+work.String(), f.runTurns(5), [workCount]int{})
		f.CancelRequest(blocked)
		testutil.RequireEqual(t, "starts without it", f.runTurns(4), [workCount]int{WorkPrefetch: 4})
		f.CloseRound()
		testutil.RequireEqual(t, "expired prefetches", f.DecisionCounts[WorkPrefetch][DecisionExpired], 1)
	}
}

func TestOnlyABacklogOfUploadsStopsFurtherUnits(t *testing.T) {
	for _, work := range []Work{WorkOpening, WorkInvitation, WorkPrefetch} {
		var admission Admission
		admission.RecordCompletion(100)
		startTime, startedCount := time.Now(), 0
		countStarts := func(elapsed time.Duration) int {
			admission.AddRequest(startTime.Add(elapsed), &AdmissionRequest{Work: work, OnDecision: func(Decision) { startedCount++ }})
			admission.Advance(startTime.Add(elapsed))
			return startedCount
		}
		upload := &AdmissionRequest{Work: WorkUpload, TryStart: func() bool { return false }}
		admission.AddRequest(startTime, upload)
		actual := []int{countStarts(uploadBacklogDelay), countStarts(2 * uploadBacklogDelay)}
		admission.CancelRequest(upload)
		testutil.RequireEqual(t, "starts of "+work.String(), append(actual, countStarts(time.Second)), []int{1, 1, 3})
	}
}
