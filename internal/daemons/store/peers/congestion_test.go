package peers

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

func TestHostileDepotsCannotInventAQueue(t *testing.T) {
	for _, test := range []struct {
		delays   []time.Duration
		expected time.Duration
	}{{[]time.Duration{50, 40, 60, 900, 900, 45}, 45}, {[]time.Duration{900, 900, 0}, 0}, {[]time.Duration{900, 900}, flow.UnknownDelay}} {
		if actual := selectCommonDelay(protocol.DefaultCommittee, test.delays); actual != test.expected {
			t.Errorf("common delay of %v is %s, expected %s", test.delays, actual, test.expected)
		}
	}
}

// probedLink has a one-way delay of 10 ms and is probed once a second.
type probedLink struct {
	estimator   delayEstimator
	now         time.Time
	clockOffset time.Duration
}

func (l *probedLink) sendProbe(outgoing, incoming time.Duration) time.Duration {
	l.now = l.now.Add(time.Second)
	arrivalTime := l.now.Add(10*time.Millisecond + outgoing)
	l.estimator.recordProbe(l.now, arrivalTime.Add(l.clockOffset), arrivalTime.Add(10*time.Millisecond+incoming))
	return l.estimator.latest
}

func TestProbesSeparateTheDirectionsWithAnyRemoteClock(t *testing.T) {
	link := probedLink{now: time.Now()}
	link.sendProbe(0, 0)
	for _, link.clockOffset = range []time.Duration{0, time.Hour, -24 * time.Hour} {
		for _, expected := range []struct{ outgoing, incoming time.Duration }{{}, {80 * time.Millisecond, 0}, {20 * time.Millisecond, 90 * time.Millisecond}} {
			actual := link.sendProbe(expected.outgoing, expected.incoming)
			if (actual - expected.outgoing).Abs() > maxClockOffsetError {
				t.Errorf("delay is %v with clock offset %s, expected %v", actual, link.clockOffset, expected.outgoing)
			}
		}
	}
}

func TestBaselineFollowsLongerRoute(t *testing.T) {
	link, detour := probedLink{now: time.Now()}, 180*time.Millisecond
	link.sendProbe(0, 0)
	for range 600 {
		link.sendProbe(detour, 0)
	}
	if delay := link.sendProbe(detour, 0); delay != 0 {
		t.Errorf("delay is %v after ten minutes on the new route, expected 0", delay)
	}
}

func FuzzProbeResponseAddsNoDelay(f *testing.F) {
	f.Add([]byte("1700000000000000"), []byte("1700000001040000"))
	f.Add([]byte("-9223372036854775808"), []byte("9223372036854775807"))
	f.Fuzz(func(t *testing.T, idleResponse, delayedResponse []byte) {
		const roundTrip, queueingDelay = 20 * time.Millisecond, 50 * time.Millisecond
		var estimator delayEstimator
		for index, response := range [][]byte{idleResponse, delayedResponse} {
			startTime := time.Unix(1_700_000_000+int64(index), 0)
			if remoteTime, isValid := parseProbeResponse(response); isValid {
				estimator.recordProbe(startTime, remoteTime, startTime.Add(roundTrip+time.Duration(index)*queueingDelay))
			}
		}
		if delay := estimator.latest; delay < 0 || delay > queueingDelay {
			t.Fatalf("delay is %v, expected 0 to %s", delay, queueingDelay)
		}
	})
}

func TestLostProbeCountsAsAQueue(t *testing.T) {
	now := time.Now()
	estimator := delayEstimator{baseline: 100 * time.Millisecond, pendingTime: now}
	if estimator.isProbeLost(now.Add(250*time.Millisecond)) || !estimator.isProbeLost(now.Add(350*time.Millisecond)) {
		t.Errorf("probe is not lost exactly %s after its lowest round trip", lostProbeDelay)
	}
}
