package peers

import (
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// activity holds, for each depot, until when it counts as running although this store cannot reach it.
type activity struct {
	mutex                              sync.Mutex
	requestExpiries, signatureExpiries [protocol.MaxDepotCount]time.Time
}

func (a *activity) setExpiry(expiry *time.Time, lifetime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	*expiry = time.Now().Add(lifetime)
}

// RecordAttesters takes the signers of an update that has just committed. They count as running for lifetime,
// unless they may have signed before they became unreachable.
func (p *Pool) RecordAttesters(signers protocol.DepotSet, lifetime time.Duration) {
	for depotIndex := range (signers &^ p.GetLiveDepots()).All() {
		if !slices.ContainsFunc(p.ListStores(depotIndex), func(store Peer) bool { return p.GetDowntime(store) < maxCommitDelay }) {
			p.activity.setExpiry(&p.activity.signatureExpiries[depotIndex], lifetime)
		}
	}
}

// GetActiveDepots returns the live depots, and those that a request or an attestation has recently shown to
// be running. The difference points to a fault of the connections, and not of those stores.
func (p *Pool) GetActiveDepots() protocol.DepotSet {
	depots, now := p.GetLiveDepots(), time.Now()
	p.activity.mutex.Lock()
	defer p.activity.mutex.Unlock()
	for depotIndex := range p.GetCommittee().All() {
		if now.Before(p.activity.requestExpiries[depotIndex]) || now.Before(p.activity.signatureExpiries[depotIndex]) {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}
