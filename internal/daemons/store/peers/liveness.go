package peers

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// PathProbe is the path of ServeProbe.
const PathProbe = httpapi.PathPeerPrefix + "probe"

// HeaderDiskFull is present in a response of PathProbe while the store refuses blobs for lack of space.
const HeaderDiskFull = "Fedledger-Disk-Full"

// peerState is what the pool knows about one store. The mutex of the pool guards it.
type peerState struct {
	// downTime is zero while the store is live.
	downTime time.Time
	// isDiskFull is what the last response to a probe stated.
	isDiskFull bool
	// probeTrigger wakes the probe loop. It is nil until Run has started one.
	probeTrigger chan struct{}
	// triggerTime is when GetQueueingDelay last asked for a probe, and probeTime the end of the last one. That is zero
	// while the store is only assumed to be live.
	triggerTime, probeTime time.Time
	delay                  delayEstimator
}

func (s *peerState) triggerProbe() { notify.Wake(s.probeTrigger) }

// accessState calls access with the mutex held.
func (p *Pool) accessState(peer Peer, access func(*peerState)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.states[peer]
	if state == nil {
		state = &peerState{}
		p.states[peer] = state
	}
	access(state)
}

// IsLive is true unless the last probe of peer failed. This store is always live.
func (p *Pool) IsLive(peer Peer) (isLive bool) {
	p.accessState(peer, func(state *peerState) { isLive = state.downTime.IsZero() })
	return isLive
}

// BindToLiveness returns a child of ctx that also ends while peer is down.
func (p *Pool) BindToLiveness(ctx context.Context, peer Peer) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if !p.IsLive(peer) {
		cancel()
	}
	go func() {
		defer cancel()
		_ = p.livenessChanges.WaitUntil(ctx, func() bool { return !p.IsLive(peer) }) // Fails only with ctx.
	}()
	return ctx, cancel
}

// IsDiskFull reports whether another store has stated that it refuses blobs for lack of space.
func (p *Pool) IsDiskFull(peer Peer) (isDiskFull bool) {
	p.accessState(peer, func(state *peerState) { isDiskFull = state.isDiskFull })
	return isDiskFull
}

// ConfirmLiveness is IsLive, except that it probes a store that has not been probed yet.
func (p *Pool) ConfirmLiveness(ctx context.Context, peer Peer) bool {
	var isLive, wasProbed bool
	p.accessState(peer, func(state *peerState) {
		isLive, wasProbed = state.downTime.IsZero(), !state.probeTime.IsZero()
	})
	if wasProbed {
		return isLive
	}
	return p.probeStore(ctx, peer) == nil
}

// GetDowntime returns for how long all probes of peer have failed, or zero if it is live.
func (p *Pool) GetDowntime(peer Peer) (downtime time.Duration) {
	p.accessState(peer, func(state *peerState) {
		if !state.downTime.IsZero() {
			downtime = time.Since(state.downTime)
		}
	})
	return downtime
}

// triggerProbe probes peer if it is live, and its last probe is at least minAge old.
func (p *Pool) triggerProbe(peer Peer, minAge time.Duration) {
	p.accessState(peer, func(state *peerState) {
		if state.downTime.IsZero() && time.Since(state.probeTime) >= minAge {
			state.triggerProbe()
		}
	})
}

// Run probes the other stores of the roster until ctx is done.
func (p *Pool) Run(ctx context.Context) error {
	var probeLoops sync.WaitGroup
	defer probeLoops.Wait()
	ticker := time.NewTicker(liveProbeInterval)
	defer ticker.Stop()
	for {
		for peer, trigger := range p.registerNewPeers() {
			probeLoops.Go(func() { p.runProbeLoop(ctx, peer, trigger) })
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			p.forgetFormerStores()
		}
	}
}

// Close closes the idle connections. Call it after the last request.
func (p *Pool) Close() {
	p.probeClient.Close()
	for _, client := range p.clients {
		client.Close()
	}
}

// registerNewPeers returns the probe trigger of each store that has no probe loop.
func (p *Pool) registerNewPeers() map[Peer]chan struct{} {
	triggers := map[Peer]chan struct{}{}
	for depotIndex := range p.GetCommittee().All() {
		for _, peer := range p.ListStores(depotIndex) {
			p.accessState(peer, func(state *peerState) {
				if state.probeTrigger == nil && !p.IsSelf(peer) {
					state.probeTrigger = make(chan struct{}, 1)
					triggers[peer] = state.probeTrigger
				}
			})
		}
	}
	return triggers
}

// runProbeLoop probes peer until ctx is done or the roster no longer lists it.
func (p *Pool) runProbeLoop(ctx context.Context, peer Peer, trigger <-chan struct{}) {
	defer p.forgetPeer(peer)
	for slices.Contains(p.ListStores(peer.DepotIndex), peer) {
		err := p.probeStore(ctx, peer)
		if ctx.Err() != nil {
			return
		}
		p.recordProbe(peer, err)
		interval := liveProbeInterval
		if err != nil {
			interval = downProbeInterval
		}
		// The stores of another depot share its probes, so their total grows with the depots and not with the stores.
		if peer.Key != p.options.Key.GetPublicKey() {
			interval *= time.Duration(1 + rand.IntN(max(1, len(p.ListStores(peer.DepotIndex)))))
		}
		select {
		case <-ctx.Done():
			return
		case <-trigger:
		case <-time.After(interval):
		}
	}
}

// probeStore does not attribute a suspension of this process to peer or to the link.
func (p *Pool) probeStore(ctx context.Context, peer Peer) error {
	ctx, cancel := notify.WithActiveTimeout(ctx, probeTimeout)
	defer cancel()
	startTime := time.Now()
	p.accessState(peer, func(state *peerState) { state.delay.pendingTime = cmp.Or(state.delay.pendingTime, startTime) })
	var body []byte
	response, err := p.probeClient.Send(ctx, peer.GetTarget(), httpclient.Request{Path: PathProbe})
	if err == nil {
		defer response.Body.Close()
		body, err = httpclient.ReadLimited(response.Body, maxProbeSize)
	}
	p.accessState(peer, func(state *peerState) {
		if err == nil {
			state.isDiskFull = response.Header.Get(HeaderDiskFull) != ""
		}
		isWithinTimeout := time.Since(startTime) < probeTimeout
		if remoteTime, isValid := parseProbeResponse(body); isValid && isWithinTimeout {
			state.delay.recordProbe(startTime, remoteTime, time.Now())
		}
		if isWithinTimeout || err == nil {
			state.delay.pendingTime = time.Time{}
		}
	})
	return err
}

func (p *Pool) recordProbe(peer Peer, err error) {
	isLive, hasChanged := err == nil, false
	p.accessState(peer, func(state *peerState) {
		state.probeTime = time.Now()
		if hasChanged = isLive != state.downTime.IsZero(); !hasChanged {
			return
		}
		if state.downTime = (time.Time{}); !isLive {
			state.downTime = time.Now()
		}
	})
	gaugeValue := 0.0
	if isLive {
		gaugeValue = 1
	}
	p.isLiveGauge.WithLabelValues(strconv.Itoa(peer.DepotIndex), peer.Name).Set(gaugeValue)
	if hasChanged && isLive {
		p.activity.setExpiry(&p.activity.signatureExpiries[peer.DepotIndex], 0)
		p.options.Logger.Info("store is reachable", "depot", peer.DepotIndex, "store", peer.Name)
	} else if hasChanged {
		p.livenessChanges.Broadcast()
		p.options.Logger.Warn("store is unreachable", "depot", peer.DepotIndex, "store", peer.Name, "error", err)
	}
}

func (p *Pool) forgetPeer(peer Peer) {
	p.isLiveGauge.DeleteLabelValues(strconv.Itoa(peer.DepotIndex), peer.Name)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.states, peer)
}
