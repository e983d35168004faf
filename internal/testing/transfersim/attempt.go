package transfersim

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// attempt is one request of a unit to a store.
type attempt struct {
	unit  *unit
	store *store
	// onAccept and onDisconnect run at the store.
	onAccept, onDisconnect func()
	isGranted, hasEnded    bool
	// body carries an upload from firstIndex, and provenCount of its segments are proven.
	body                    *connection
	firstIndex, provenCount int
}

// sendRequest takes the round trips of TCP and TLS first.
func (a *attempt) sendRequest() {
	u := a.unit
	if !u.getLiveDepots().Contains(a.store.depotIndex) {
		u.scheduleEvent(u.RoundTrip, func() {
			if !a.hasEnded {
				u.race.RecordRefusal()
				u.attempts = slices.DeleteFunc(u.attempts, func(other *attempt) bool { return other == a })
				u.askDepots()
			}
		})
		return
	}
	u.scheduleEvent(5*u.RoundTrip/2, func() {
		switch {
		case a.hasEnded:
		case u.submitTime.IsZero():
			a.store.serveDownload(a, u.downloadedCount)
		default:
			a.store.serveUpload(a, u.witnesses.ListDepots())
		}
	})
}

func (a *attempt) disconnect() {
	u := a.unit
	a.hasEnded, u.idleDepots = true, append(u.idleDepots, a.store.depotIndex)
	u.attempts = slices.DeleteFunc(u.attempts, func(other *attempt) bool { return other == a })
	if a.body != nil {
		a.body.closeConnection()
	}
	u.sendMessage(&u.host, &a.store.host, func() { a.onDisconnect() })
}

// acceptGrant reports whether the attempt, which would begin at segmentIndex, becomes active.
func (a *attempt) acceptGrant(segmentIndex int) bool {
	u := a.unit
	if a.hasEnded || a.isGranted {
		return false
	}
	defer u.askDepots()
	a.isGranted = true
	movedCount := u.witnesses.CountProven(a.store.depotIndex)
	if u.submitTime.IsZero() {
		movedCount = u.downloadedCount
	}
	if segmentIndex+flow.MaxRepeatedSegments < movedCount {
		u.race.RecordRefusal()
		a.disconnect()
		return false
	}
	if !u.race.RecordGrant(u.now, a.store.depotIndex, max(0, u.ContentSize-segmentIndex*protocol.SegmentSize)) {
		a.disconnect()
		return false
	}
	if u.active != nil {
		u.active.disconnect()
	}
	u.active = a
	return true
}

func (a *attempt) recordProgress(size int) {
	if u := a.unit; u.race.RecordProgress(u.now, size) {
		for _, other := range slices.Clone(u.attempts) {
			if other != a {
				u.race.RecordRefusal()
				other.disconnect()
			}
		}
	}
}

func (a *attempt) receiveSegment(segmentIndex int) {
	if u := a.unit; u.active == a {
		a.recordProgress(protocol.SegmentSize)
		if u.downloadedCount = max(u.downloadedCount, segmentIndex+1); u.downloadedCount == u.countSegments() {
			u.finishDownload(a.store.depotIndex)
		}
	}
}

// sendBlob answers the grant of a store that holds heldCount segments.
func (a *attempt) sendBlob(heldCount int) {
	u := a.unit
	if !a.acceptGrant(heldCount) {
		return
	}
	u.sendMessage(&u.host, &a.store.host, a.onAccept)
	a.firstIndex, a.provenCount = heldCount, heldCount
	a.body = &connection{
		simulation: u.simulation, sender: &u.host, receiver: &a.store.host, nextIndex: heldCount,
		getLimit: func() int { return flow.GetSendLimit(a.firstIndex, a.provenCount) },
		tactic:   func() *Tactic { return a.store.getTactic(u, RoleEntry) },
		onSend:   func() { u.segmentCount++ },
		onArrival: func(segmentIndex int) {
			if a.store.receiveSegment(u, segmentIndex); segmentIndex+1 == u.countSegments() {
				u.sendMessage(&a.store.host, &u.host, a.completeUpload)
			}
		},
	}
	if a.body.sendSegments(); heldCount == u.countSegments() {
		a.completeUpload()
	}
}

func (a *attempt) completeUpload() {
	if u := a.unit; u.active == a {
		u.race.RecordCompletion(u.now)
	}
}

func (a *attempt) receiveProof(depotIndex, segmentCount int) {
	u := a.unit
	if u.active != a {
		return
	}
	u.witnesses[depotIndex] = max(u.witnesses[depotIndex], segmentCount)
	if provenCount := u.witnesses.CountProven(a.store.depotIndex); provenCount > a.provenCount {
		a.recordProgress((provenCount - a.provenCount) * protocol.SegmentSize)
		a.provenCount = provenCount
		a.body.sendSegments()
	}
}
