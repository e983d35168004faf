package upload

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/store/replication"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// With this size and transfer limit, 4 uploads run and 12 wait.
const (
	testBlobSize      = 2 << 20
	testTransferLimit = 12
)

type admissionFixture struct {
	*admission
	t                *testing.T
	backlog          int
	isStoreCongested atomic.Bool
	blobInterval     time.Duration
	tickets          []*ticket
	results          []chan error
}

// runAdmissionTest runs test in virtual time.
func runAdmissionTest(t *testing.T, test func(*admissionFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &admissionFixture{t: t, blobInterval: time.Millisecond}
		f.admission = newAdmission(func() replication.Load {
			return replication.Load{Backlog: f.backlog, TransferLimit: testTransferLimit, BlobInterval: f.blobInterval}
		}, f.isStoreCongested.Load)
		test(f)
	})
}

// requestTickets starts count uploads, each of which would deliver a blob in uploadDuration.
func (f *admissionFixture) requestTickets(count int, uploadDuration time.Duration, isResumed bool) {
	for range count {
		requested, result := &ticket{isResumed: isResumed, blobSize: testBlobSize}, make(chan error, 1)
		requested.getProgress = func() float64 { return min(1, float64(time.Since(requested.admitTime))/float64(uploadDuration)) }
		f.tickets, f.results = append(f.tickets, requested), append(f.results, result)
		go func() { result <- f.acquireTicket(f.t.Context(), requested) }()
		synctest.Wait()
	}
}

func (f *admissionFixture) setBacklog(backlog int) {
	f.mutex.Lock()
	f.backlog = backlog
	f.mutex.Unlock()
	f.admitWaiters()
}

// requireAdmitted requires that exactly the first expectedCount tickets were admitted.
func (f *admissionFixture) requireAdmitted(expectedCount int) {
	f.t.Helper()
	synctest.Wait()
	isWaiting := func(requested *ticket) bool { return requested.admitTime.IsZero() }
	if slices.ContainsFunc(f.tickets[:expectedCount], isWaiting) || len(slices.DeleteFunc(slices.Clone(f.tickets), isWaiting)) != expectedCount {
		f.t.Fatalf("%d tickets run and %d wait, expected the first %d to be admitted", len(f.running), len(f.queue), expectedCount)
	}
}

func TestBurstIsAdmittedInOrderAndExcessRefusedAtOnce(t *testing.T) {
	runAdmissionTest(t, func(f *admissionFixture) {
		f.requestTickets(17, time.Second, false)
		f.requireAdmitted(4)
		testchain.RequireCode(f.t, <-f.results[16], protocol.CodeOverloaded)
		testchain.RequireCode(f.t, f.checkQueue(testBlobSize), protocol.CodeOverloaded)
		time.Sleep(queueTimeout / 2)
		f.requireAdmitted(4)
		f.setBacklog(1) // The first upload has become a replication job.
		f.releaseTicket(f.tickets[0])
		f.requireAdmitted(4)
		f.setBacklog(0)
		f.requireAdmitted(5)
	})
}

func TestSlowUploadsOccupySlotsOnlyOnCongestedStore(t *testing.T) {
	runAdmissionTest(t, func(f *admissionFixture) {
		f.isStoreCongested.Store(true)
		f.requestTickets(12, 100*time.Second, false)
		time.Sleep(minHorizon/2 + queuePollInterval)
		f.requireAdmitted(2)
		f.isStoreCongested.Store(false)
		time.Sleep(queuePollInterval)
		f.requireAdmitted(6)
	})
}

func TestUploadsAreAdmittedAtTheReplicationRate(t *testing.T) {
	runAdmissionTest(t, func(f *admissionFixture) {
		// Four uploads of 8 s each deliver one blob per interval.
		f.blobInterval = 2 * time.Second
		f.requestTickets(4, 7900*time.Millisecond, false)
		time.Sleep(4 * time.Second)
		f.requestTickets(1, time.Second, false)
		testchain.RequireCode(f.t, <-f.results[4], protocol.CodeOverloaded)
	})
}

func TestLongBacklogRefusesNewUploadsButNotResumedOnes(t *testing.T) {
	runAdmissionTest(t, func(f *admissionFixture) {
		f.setBacklog(4)
		f.requestTickets(20, time.Hour, true)
		f.requestTickets(1, time.Second, false)
		testchain.RequireCode(f.t, <-f.results[20], protocol.CodeOverloaded)
		f.requireAdmitted(20)
		f.setBacklog(0)
		f.requestTickets(1, time.Second, false)
		testutil.RequireNoError(f.t, <-f.results[21])
	})
}
