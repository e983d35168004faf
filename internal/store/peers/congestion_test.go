package peers

import (
	"testing"
	"time"
)

func TestCongestionNeedsDelayTowardsHonestDepots(t *testing.T) {
	for _, test := range []struct {
		delayedCount, promptCount int
		expected                  bool
	}{{6, 0, true}, {4, 2, true}, {4, 0, true}, {3, 3, false}, {2, 4, false}, {2, 2, false}} {
		pool, now := &Pool{states: map[Peer]*peerState{}}, time.Now()
		for depotIndex := range test.delayedCount + test.promptCount {
			state := &peerState{delay: delayEstimator{baseline: time.Second, latest: time.Second, sampleTime: now}}
			if depotIndex < test.delayedCount {
				state.delay.latest += 2 * congestionDelay
			}
			pool.states[Peer{DepotIndex: depotIndex}] = state
		}
		if actual := pool.IsLinkCongested(); actual != test.expected {
			t.Errorf("%+v: congested is %t", test, actual)
		}
	}
}

func TestBaselineFollowsLongerRoute(t *testing.T) {
	var estimator delayEstimator
	now := time.Now()
	probe := func(roundTrip time.Duration) time.Duration {
		estimator.startTime = now
		estimator.finishProbe(now.Add(roundTrip), true)
		now = now.Add(time.Second)
		return estimator.estimateDelay(now)
	}
	probe(20 * time.Millisecond)
	if delay := probe(200 * time.Millisecond); delay < congestionDelay {
		t.Errorf("delay is %s after the round trip rose by 180 ms", delay)
	}
	for range 600 {
		probe(200 * time.Millisecond)
	}
	if delay := probe(200 * time.Millisecond); delay != 0 {
		t.Errorf("delay is %s after ten minutes on the new route, expected 0", delay)
	}
}
