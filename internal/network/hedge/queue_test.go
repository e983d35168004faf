package hedge

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

const holderCount, workerCount = 5, 192

// simulatedDepot answers each request after the result of getDelay, which runs under mutex.
type simulatedDepot struct {
	getDelay func() (time.Duration, error)
	isSerial bool

	mutex                                       sync.Mutex
	requestCount, runningCount, maxRunningCount int
}

func (d *simulatedDepot) GetOwner() any { return d }

func fetchFromDepot(ctx context.Context, d *simulatedDepot) (_ []byte, responseDelay time.Duration, _ error) {
	d.mutex.Lock()
	d.requestCount++
	d.runningCount++
	d.maxRunningCount = max(d.maxRunningCount, d.runningCount)
	delay, err := d.getDelay()
	d.mutex.Unlock()
	err = errors.Join(notify.WaitForDuration(ctx, delay), err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.runningCount--
	if d.isSerial {
		responseDelay = delay
	}
	return nil, responseDelay, err
}

// newDelayedDepot is limited by the rate of each connection.
func newDelayedDepot(delay time.Duration, err error) *simulatedDepot {
	return &simulatedDepot{getDelay: func() (time.Duration, error) { return delay, err }}
}

// newSerialDepot is limited by its link, which sends one response in the result of getDuration.
func newSerialDepot(getDuration func() time.Duration) *simulatedDepot {
	var idleTime time.Time
	return &simulatedDepot{isSerial: true, getDelay: func() (time.Duration, error) {
		delay := max(0, time.Until(idleTime)) + getDuration()
		idleTime = time.Now().Add(delay)
		return delay, nil
	}}
}

// runJobs creates seven depots, of which the first holderCount are holders.
func runJobs(t *testing.T, jobCount int, newDepot func(index int) *simulatedDepot) (depots []*simulatedDepot, duration time.Duration, err error) {
	for index := range 7 {
		depots = append(depots, newDepot(index))
	}
	queue, startTime := Queue[*simulatedDepot]{MaxWindow: 64}, time.Now()
	workers, ctx := errgroup.WithContext(t.Context())
	workers.SetLimit(workerCount)
	for range jobCount {
		workers.Go(func() error {
			_, _, err := queue.AddJob(ctx, Job[*simulatedDepot]{
				Sources: depots, HolderCount: holderCount, InitialDuration: 500 * time.Millisecond,
				Fetch:     fetchFromDepot,
				OnFailure: func(*simulatedDepot, int, error) (time.Duration, bool) { return time.Second, false },
			}).WaitForValue()
			return err
		})
	}
	err = workers.Wait()
	return depots, time.Since(startTime), err
}

func requireMaxDuration(t *testing.T, actual, limit time.Duration) {
	t.Helper()
	if actual > limit {
		t.Errorf("jobs took %s, expected at most %s", actual, limit)
	}
}

func TestQueueOpensManySlowConnectionsBesideThrottlingHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots, duration, err := runJobs(t, 1400, func(index int) *simulatedDepot {
			if index < 2 {
				return newDelayedDepot(time.Minute, nil)
			}
			return newDelayedDepot(3*time.Second, nil)
		})
		testutil.RequireNoError(t, err)
		requireMaxDuration(t, duration, 36*time.Second) // Full windows from the start would take 24 s.
		testutil.RequireEqual(t, "concurrent requests to a throttling holder", depots[0].maxRunningCount, initialQueueWindow)
	})
}

func TestQueueDuplicatesLittleWhenAllLinksBecomeBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 1400
		busyTime := time.Now().Add(2 * time.Second)
		depots, _, err := runJobs(t, jobCount, func(int) *simulatedDepot {
			return newSerialDepot(func() time.Duration {
				if time.Now().Before(busyTime) {
					return 16 * time.Millisecond
				}
				return 500 * time.Millisecond
			})
		})
		testutil.RequireNoError(t, err)
		requestCount := 0
		for _, depot := range depots {
			requestCount += depot.requestCount
		}
		if requestCount > jobCount*105/100 {
			t.Errorf("%d jobs took %d requests, expected at most 5%% more", jobCount, requestCount)
		}
	})
}

func TestQueueUsesTheOnlyReachableDepot(t *testing.T) {
	for _, failureDelay := range []time.Duration{time.Millisecond, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			_, duration, err := runJobs(t, 1000, func(index int) *simulatedDepot {
				if index < 6 {
					return newDelayedDepot(failureDelay, io.EOF)
				}
				return newSerialDepot(func() time.Duration { return 50 * time.Millisecond })
			})
			testutil.RequireNoError(t, err)
			requireMaxDuration(t, duration, time.Minute)
		})
	}
}

func TestQueueFailsOnceEverySourceHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, duration, err := runJobs(t, 1000, func(int) *simulatedDepot { return newDelayedDepot(20*time.Millisecond, io.EOF) })
		if !errors.Is(err, ErrNoSource) {
			t.Errorf("error is %v, expected %v", err, ErrNoSource)
		}
		requireMaxDuration(t, duration, time.Second)
	})
}

func TestRetriesOfHostileHoldersDoNotPostponeADuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		depots := []*simulatedDepot{newDelayedDepot(25*time.Second, io.EOF), newDelayedDepot(25*time.Second, io.EOF), newDelayedDepot(time.Second, nil)}
		ctx, cancel := context.WithTimeout(t.Context(), 32*time.Second)
		defer cancel()
		_, _, err := (&Queue[*simulatedDepot]{MaxWindow: 64}).AddJob(ctx, Job[*simulatedDepot]{
			Sources: depots, HolderCount: len(depots), InitialDuration: 10 * time.Second,
			Fetch:     fetchFromDepot,
			OnFailure: func(*simulatedDepot, int, error) (time.Duration, bool) { return time.Millisecond, true },
		}).WaitForValue()
		testutil.RequireNoError(t, err)
	})
}

func TestQueueAtADepotStaysBelowItsQueueTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseDuration = 200 * time.Millisecond
		depots, duration, err := runJobs(t, 1000, func(int) *simulatedDepot {
			return newSerialDepot(func() time.Duration { return responseDuration })
		})
		testutil.RequireNoError(t, err)
		requireMaxDuration(t, duration, 41*time.Second)
		if delay := time.Duration(depots[0].maxRunningCount) * responseDuration; delay >= 3*time.Second {
			t.Errorf("longest queue took %s, expected less than 3s", delay)
		}
	})
}
