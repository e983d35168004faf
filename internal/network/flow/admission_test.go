package flow

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// admissionFixture records the decisions of an Admission.
type admissionFixture struct {
	Admission
	now       time.Time
	started   []*AdmissionRequest
	decisions map[*AdmissionRequest][]Decision
}

func newAdmissionFixture() *admissionFixture {
	return &admissionFixture{now: time.Unix(1, 0), decisions: map[*AdmissionRequest][]Decision{}}
}

func (f *admissionFixture) addRequests(count int, template AdmissionRequest) (last *AdmissionRequest) {
	for range count {
		request := new(template)
		request.OnDecision = func(decision Decision) {
			if f.decisions[request] = append(f.decisions[request], decision); decision == DecisionStarted {
				f.started = append(f.started, request)
			}
		}
		f.AddRequest(f.now, request)
		last = request
	}
	return last
}

// runTurns grants one credit in each of count intervals, and returns the number of starts of each Work.
func (f *admissionFixture) runTurns(count int) (startedCounts [workCount]int) {
	f.started = nil
	for range count {
		f.now = f.now.Add(AdmissionInterval)
		f.RecordCompletion(1)
		f.Advance(f.now)
	}
	for _, request := range f.started {
		startedCounts[request.Work]++
	}
	return startedCounts
}

func TestNoRequestStartsBeforeStartedWorkCompletes(t *testing.T) {
	f := newAdmissionFixture()
	f.addRequests(10, AdmissionRequest{Work: WorkUpload})
	f.addRequests(10, AdmissionRequest{Work: WorkNotice})
	f.RecordCompletion(3)
	for range 5 {
		f.now = f.now.Add(time.Minute)
		_, needsCompletion := f.Advance(f.now)
		testutil.RequireEqual(t, "need of a completion", needsCompletion, true)
	}
	testutil.RequireEqual(t, "started requests", len(f.started), 3)
}

func TestDownloadsStartBesideAnUploadThatWaitsForAHolderButNotForTheProcessor(t *testing.T) {
	f, hasHolder := newAdmissionFixture(), false
	f.addRequests(10, AdmissionRequest{Work: WorkUpload, TryStart: func() bool { return hasHolder }})
	f.addRequests(20, AdmissionRequest{Work: WorkDownload})
	testutil.RequireEqual(t, "starts without a holder", f.runTurns(10), [workCount]int{WorkDownload: 10})
	hasHolder = true
	testutil.RequireEqual(t, "starts with a holder", f.runTurns(10), [workCount]int{WorkUpload: 10})
}

func TestEachShareGetsItsWeightAndSavesNoneWhileIdle(t *testing.T) {
	const turnCount = 10_000
	f, totalWeight := newAdmissionFixture(), 0.0
	f.addRequests(turnCount, AdmissionRequest{Work: WorkNotice})
	testutil.RequireEqual(t, "starts of a share that is alone", f.runTurns(turnCount)[WorkNotice], turnCount)
	for share := signedShare; share < workCount; share++ {
		f.addRequests(turnCount, AdmissionRequest{Work: share})
		totalWeight += admissionWeights[share]
	}
	for work, actual := range f.runTurns(turnCount) {
		if expected := turnCount * admissionWeights[work] / totalWeight; math.Abs(float64(actual)-expected) > 2 {
			t.Errorf("work %d had %d starts, expected %.0f", work, actual, expected)
		}
	}
}

func TestAddressAtItsRateLimitAndAbandonedRequestsDelayNoOther(t *testing.T) {
	f := newAdmissionFixture()
	f.addRequests(100, AdmissionRequest{Work: WorkHandshake, Address: 1, TryStart: func() bool { return false }})
	abandoned := f.addRequests(100, AdmissionRequest{Work: WorkHandshake, Address: 2, IsAbandoned: func() bool { return true }})
	expected := f.addRequests(1, AdmissionRequest{Work: WorkHandshake, Address: 2})
	f.runTurns(1)
	testutil.RequireEqual(t, "decisions of the live request", f.decisions[expected], []Decision{DecisionStarted})
	testutil.RequireEqual(t, "decisions of an abandoned request", f.decisions[abandoned], []Decision{DecisionAbandoned})
}

func TestOnlyABacklogRefusesConnectionsAndOnlyOldOnes(t *testing.T) {
	for _, test := range []struct {
		work      Work
		count     int
		delay     time.Duration
		isRefused bool
	}{
		{WorkPollHandshake, minRefusalQueueLength, RefusalDelay, true},
		{WorkPlainConnection, minRefusalQueueLength, RefusalDelay, true},
		{WorkPollHandshake, minRefusalQueueLength, RefusalDelay - 1, false},
		{WorkPollHandshake, minRefusalQueueLength - 1, time.Hour, false},
		{WorkPeerHandshake, minRefusalQueueLength, time.Hour, false},
		{WorkRead, minRefusalQueueLength, time.Hour, false},
	} {
		f := newAdmissionFixture()
		oldest := f.addRequests(1, AdmissionRequest{Work: test.work})
		f.addRequests(test.count-1, AdmissionRequest{Work: test.work})
		f.now = f.now.Add(test.delay)
		newest := f.addRequests(1, AdmissionRequest{Work: test.work})
		if slices.Contains(f.decisions[oldest], DecisionRefused) != test.isRefused || f.decisions[newest] != nil {
			t.Errorf("case %+v decided %v for the oldest and %v for the newest", test, f.decisions[oldest], f.decisions[newest])
		}
	}
}

func TestOnlyAStandingQueueOfConnectionsStartsTheNewestFirst(t *testing.T) {
	for _, test := range []struct {
		work          Work
		delay         time.Duration
		isNewestFirst bool
	}{{WorkHandshake, 0, false}, {WorkHandshake, standingQueueDelay, true}, {WorkRead, time.Hour, false}} {
		f := newAdmissionFixture()
		newest := f.addRequests(2, AdmissionRequest{Work: test.work})
		f.now = f.now.Add(test.delay)
		f.runTurns(1)
		testutil.RequireEqual(t, fmt.Sprintf("start of the newest in case %+v", test), f.started[0] == newest, test.isNewestFirst)
	}
}

func TestEveryRequestEndsExactlyOnce(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		f, hasRoom := newAdmissionFixture(), false
		var requests []*AdmissionRequest
		cancelled := map[*AdmissionRequest]bool{}
		for range rapid.IntRange(1, 200).Draw(t, "step count") {
			switch step := rapid.IntRange(0, 9).Draw(t, "step"); {
			case step == 0:
				f.CloseRound()
				if count := f.CountRequests(WorkDownload) + f.CountRequests(WorkOpening); count > 0 {
					t.Fatalf("%d requests have outlasted their round", count)
				}
			case step == 1 && len(requests) > 0:
				request := rapid.SampledFrom(requests).Draw(t, "cancelled request")
				cancelled[request] = f.CancelRequest(request) || cancelled[request]
			case step <= 3:
				hasRoom = rapid.Bool().Draw(t, "room")
				f.runTurns(step)
			default:
				work := Work(rapid.IntRange(0, int(workCount)-1).Filter(func(work int) bool {
					return Work(work) != workExcessDownload
				}).Draw(t, "work"))
				template := AdmissionRequest{Work: work, Address: step % 3, TryStart: func() bool { return hasRoom }}
				requests = append(requests, f.addRequests(1, template))
			}
		}
		hasRoom = true
		f.runTurns(len(requests))
		for _, request := range requests {
			if actual := f.decisions[request]; len(actual) > 1 || cancelled[request] == (len(actual) == 1) {
				t.Fatalf("request has decisions %v, and its cancellation is %t", actual, cancelled[request])
			}
		}
	})
}

// simulateSaturatedRound returns the updates that one core saves in 10 s, in which it runs for runFraction of each
// 70 ms. Each of unitCount units has an opening, a download and an upload. floodRate is that of each kind of connection.
func simulateSaturatedRound(seed uint64, unitCount int, runFraction, floodRate float64) (savedCount int) {
	const period, cycle, roundTrip, creditCount = 10 * time.Second, 70 * time.Millisecond, 20 * time.Millisecond, 8
	const anonymousCost = 200 * time.Microsecond
	costs := map[Work]time.Duration{WorkOpening: anonymousCost, WorkDownload: time.Millisecond, WorkUpload: 3 * time.Millisecond}
	nextStages := map[Work]Work{WorkOpening: WorkDownload, WorkDownload: WorkUpload}
	type arrival struct {
		time time.Time
		work Work
	}
	f, random := newAdmissionFixture(), rand.New(rand.NewPCG(seed, 0))
	startTime, floodTime := f.now, f.now
	var arrivals []arrival
	f.addRequests(unitCount, AdmissionRequest{Work: WorkOpening})
	for f.now.Sub(startTime) < period {
		for ; len(arrivals) > 0 && !arrivals[0].time.After(f.now); arrivals = arrivals[1:] {
			f.addRequests(1, AdmissionRequest{Work: arrivals[0].work})
		}
		for ; floodRate > 0 && floodTime.Before(f.now); floodTime = floodTime.Add(time.Duration(random.ExpFloat64() / floodRate * 1e9)) {
			for work := WorkHandshake; work < workCount; work++ {
				f.addRequests(1, AdmissionRequest{Work: work, Address: random.IntN(256)})
			}
		}
		f.started = nil
		f.RecordCompletion(creditCount)
		f.Advance(f.now)
		f.now = f.now.Add(10 * time.Microsecond)
		for _, request := range f.started {
			f.now = f.now.Add(max(anonymousCost, costs[request.Work]))
			if phase := f.now.Sub(startTime) % cycle; float64(phase) > runFraction*float64(cycle) {
				f.now = f.now.Add(time.Duration((1 - runFraction) * float64(cycle)))
			}
			if next, hasNext := nextStages[request.Work]; hasNext {
				arrivals = append(arrivals, arrival{f.now.Add(roundTrip), next})
			} else if request.Work == WorkUpload {
				savedCount++
			}
		}
	}
	return savedCount
}

func TestGoodputSurvivesOverloadFloodsAndPauses(t *testing.T) {
	const capacity = 2380 // A unit costs 4.2 ms. The weights of the floods give them 14% of the core.
	for seed, test := range []struct {
		unitCount                        int
		runFraction, floodRate, minShare float64
	}{{10 * capacity, 1, 0, 0.95}, {10 * capacity, 1, 2000, 0.82}, {10 * capacity, 4.0 / 7, 0, 0.95 * 4 / 7}} {
		actual := simulateSaturatedRound(uint64(seed), test.unitCount, test.runFraction, test.floodRate)
		if expected := test.minShare * capacity; float64(actual) < expected {
			t.Errorf("round %+v saved %d updates, expected at least %.0f", test, actual, expected)
		}
	}
}
