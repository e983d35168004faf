package peers

import (
	"maps"
	"slices"
	"time"
)

// formerStoreRetryDelay is the time for which an unreachable former store is not asked again.
const formerStoreRetryDelay = 30 * time.Second

// ListFormerStores returns the removed or replaced stores that are worth asking for content that
// the current ones lack: all except those that were unreachable within formerStoreRetryDelay.
func (p *Pool) ListFormerStores() []Peer {
	if p.options.ListFormerStores == nil {
		return nil
	}
	return slices.DeleteFunc(p.options.ListFormerStores(), func(peer Peer) bool {
		return !p.IsLive(peer) && p.GetDowntime(peer) < formerStoreRetryDelay
	})
}

// recordUnreachableStore handles a request that got no response. A former store has no probes.
func (p *Pool) recordUnreachableStore(peer Peer) {
	if peer.Name != "" {
		p.triggerProbe(peer, 0)
		return
	}
	p.accessState(peer, func(state *peerState) { state.downTime = time.Now() })
}

// forgetFormerStores deletes the states that no longer delay a request. A depot can retire any number of addresses.
func (p *Pool) forgetFormerStores() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.states, func(peer Peer, state *peerState) bool {
		return peer.Name == "" && time.Since(state.downTime) >= formerStoreRetryDelay
	})
}
