package peers

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// delayEstimator derives the queueing delay towards one store from its probes.
type delayEstimator struct {
	// baseline is the lowest round trip, which drifts upward so that it follows a new route.
	baseline, latest time.Duration
	// sampleTime is the end of the latest probe, and startTime the start of a running one.
	sampleTime, startTime time.Time
}

func (e *delayEstimator) finishProbe(now time.Time, isSuccess bool) {
	if isSuccess {
		e.latest = now.Sub(e.startTime)
		if e.baseline += now.Sub(e.sampleTime) / baselineDriftRatio; e.sampleTime.IsZero() || e.latest < e.baseline {
			e.baseline = e.latest
		}
		e.sampleTime = now
	}
	e.startTime = time.Time{}
}

func (e *delayEstimator) estimateDelay(now time.Time) time.Duration {
	if e.startTime.IsZero() {
		return e.latest - e.baseline
	}
	return max(e.latest, now.Sub(e.startTime)) - e.baseline
}

// IsLinkCongested reports whether the link of this store has a queue. Probes to more depots than
// can be faulty must be delayed, and at most that many may be prompt, so that neither hostile
// depots nor the congested links of others decide. Frequent calls make the probes frequent.
func (p *Pool) IsLinkCongested() bool {
	var delayed, prompt protocol.DepotSet
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for peer, state := range p.states {
		if state.delay.sampleTime.IsZero() {
			continue
		}
		if state.downTime.IsZero() && state.delay.startTime.IsZero() && now.Sub(state.delay.sampleTime) > congestionProbeInterval {
			state.triggerProbe()
		}
		if state.delay.estimateDelay(now) > congestionDelay {
			delayed = delayed.Add(peer.DepotIndex)
		} else if state.downTime.IsZero() {
			prompt = prompt.Add(peer.DepotIndex)
		}
	}
	return (delayed&^prompt).Len() > protocol.MaxFaultyDepots && prompt.Len() <= protocol.MaxFaultyDepots
}
