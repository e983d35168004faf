package peers

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// ServeProbe answers PathProbe with the local time in decimal microseconds.
func ServeProbe(writer http.ResponseWriter, _ *http.Request) error {
	_, _ = writer.Write(strconv.AppendInt(nil, time.Now().UnixMicro(), 10)) // The prober notices a failure.
	return nil
}

// parseProbeResponse returns the unverified time in a response of ServeProbe.
func parseProbeResponse(body []byte) (remoteTime time.Time, isValid bool) {
	microseconds, err := strconv.ParseInt(string(body), 10, 64)
	return time.UnixMicro(microseconds), err == nil
}

// delayEstimator derives the queueing delay towards one store from its probes.
type delayEstimator struct {
	// baseline is the lowest round trip, which drifts upward so that it follows a new route.
	baseline time.Duration
	// clockOffset is the remote minus the local time of the latest probe that met no queue.
	clockOffset time.Duration
	// latest is the outgoing part of the delay of the latest probe.
	latest time.Duration
	// sampleTime is the end of the latest successful probe.
	sampleTime time.Time
	// pendingTime is the start of the first of the latest probes that got no answer, or zero.
	pendingTime time.Time
}

// isProbeLost reports whether a probe is overdue. A full queue drops the probes that would show it.
func (e *delayEstimator) isProbeLost(now time.Time) bool {
	return !e.pendingTime.IsZero() && now.Sub(e.pendingTime) > e.baseline+lostProbeDelay
}

// recordProbe uses remoteTime only to divide the delay between the directions, so a wrong
// clock cannot add any.
func (e *delayEstimator) recordProbe(startTime, remoteTime, endTime time.Time) {
	roundTrip := endTime.Sub(startTime)
	if e.baseline += endTime.Sub(e.sampleTime) / baselineDriftRatio; e.sampleTime.IsZero() || roundTrip < e.baseline {
		e.baseline = roundTrip
	}
	delay := roundTrip - e.baseline
	if delay <= maxClockOffsetError {
		e.clockOffset = remoteTime.Sub(startTime)
	}
	e.latest, e.sampleTime = min(max(remoteTime.Sub(startTime)-e.clockOffset, 0), delay), endTime
}

// GetQueueingDelay returns the delay of this store's outgoing link, which all probes have in common.
// Frequent calls make the probes frequent.
func (p *Pool) GetQueueingDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var newest [protocol.MaxDepotCount]*peerState
	for peer, state := range p.states {
		other := newest[peer.DepotIndex]
		isMeasured := state.downTime.IsZero() && !state.delay.sampleTime.IsZero() || state.delay.isProbeLost(time.Now())
		if isMeasured && peer.Key != p.options.Key.GetPublicKey() &&
			(other == nil || state.delay.sampleTime.After(other.delay.sampleTime)) {
			newest[peer.DepotIndex] = state
		}
	}
	var delays []time.Duration
	for _, state := range newest {
		if state == nil {
			continue
		}
		if time.Since(state.triggerTime) > congestionProbeInterval {
			state.triggerTime = time.Now()
			state.triggerProbe()
		}
		delay := state.delay.latest
		if state.delay.isProbeLost(time.Now()) {
			delay = max(delay, 2*flow.UnknownDelay)
		}
		delays = append(delays, delay)
	}
	return selectCommonDelay(p.GetCommittee(), delays)
}

// selectCommonDelay returns the second lowest of the delays to other depots, because the lowest is
// often an old or lucky sample. Of three it returns the lowest. At least three are thus as high as the
// result, so hostile depots cannot invent a queue. They can hide one, which leaves it to TCP.
func selectCommonDelay(committee protocol.Committee, delays []time.Duration) time.Duration {
	if len(delays) < committee.GetWeakQuorum() {
		return flow.UnknownDelay
	}
	slices.Sort(delays)
	return delays[min(1, len(delays)-committee.GetWeakQuorum())]
}
