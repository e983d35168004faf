package transfersim

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// attempt is one request of a unit to a store.
type attempt struct {
	unit  *unit
	store *store
	// onSegment and onDisconnect run at the store.
	onSegment, onDisconnect func()
	hasEnded                bool
	// body carries an upload from firstIndex, and provenCount of its segments are proven.
	body                    *connection
	firstIndex, provenCount int
}

// sendRequest waits for the answer to a poll at the store, and then takes the round trips of TCP and TLS.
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
	if u.pollingDepots.Contains(a.store.depotIndex) {
		return
	}
	u.scheduleEvent(5*u.RoundTrip/2, func() {
		switch {
		case a.hasEnded:
		case u.submitTime.IsZero():
			a.store.serveDownload(a, u.downloadedCount)
		default:
			a.store.serveUpload(a, u.witnesses.ListDepots() != 0)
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

// receiveHeader repeats a request whose response starts far before the position of the download.
func (a *attempt) receiveHeader(segmentIndex int) {
	u := a.unit
	if a.hasEnded {
		return
	} else if (u.downloadedCount-segmentIndex)*protocol.SegmentSize <= flow.MaxRepeatedDownloadSize {
		if !u.now.Before(u.race.GetTakeoverTime()) {
			a.acceptGrant(segmentIndex)
		}
		return
	}
	a.disconnect()
	u.race.RecordRefusal()
	u.askDepot(len(u.idleDepots) - 1)
}

// acceptGrant reports whether the attempt, which would begin at segmentIndex, becomes active.
func (a *attempt) acceptGrant(segmentIndex int) bool {
	u := a.unit
	defer u.askDepots()
	if !u.race.RecordGrant(u.now, a.store.depotIndex, max(0, u.ContentSize-segmentIndex*protocol.SegmentSize)) {
		a.disconnect()
		u.idleDepots = append(u.idleDepots[len(u.idleDepots)-1:], u.idleDepots[:len(u.idleDepots)-1]...)
		return false
	}
	if u.active != nil {
		u.demotedDepots = u.demotedDepots.Add(u.active.store.depotIndex)
		u.active.disconnect()
	}
	u.active = a
	return true
}

func (a *attempt) recordProgress(size int) {
	if u := a.unit; u.race.RecordProgress(u.now, size) {
		activeIndex := slices.Index(u.attempts, a)
		for index, other := range slices.Clone(u.attempts) {
			if index < activeIndex {
				u.demotedDepots = u.demotedDepots.Add(other.store.depotIndex)
			}
			if other != a {
				u.race.RecordRefusal()
				other.disconnect()
			}
		}
	}
}

func (a *attempt) receiveRecord() {
	if a.unit.active == a {
		a.recordProgress(protocol.SegmentSize / 2)
	}
}

// receiveSegment activates a response whose header arrived beside a timely source.
func (a *attempt) receiveSegment(segmentIndex int) {
	u := a.unit
	switch {
	case a.hasEnded:
		return
	case u.active == a:
		a.receiveRecord()
	default:
		a.acceptGrant(segmentIndex)
	}
	u.downloadedCount = max(u.downloadedCount, segmentIndex+1)
	if u.downloadedCount == u.countSegments() {
		u.finishDownload(a.store.depotIndex)
	}
}

// sendBlob answers the grant of a store that holds heldCount segments.
func (a *attempt) sendBlob(heldCount int) {
	u := a.unit
	if a.hasEnded {
		return
	}
	if delay := u.race.GetTakeoverTime().Sub(u.now); delay > 0 {
		u.scheduleEvent(min(delay, timerResolution), func() { a.sendBlob(heldCount) })
		return
	}
	if heldCount+flow.MaxRepeatedSegments < u.safeCount {
		u.race.RecordRefusal()
		a.disconnect()
		u.askDepots()
		return
	}
	if !a.acceptGrant(heldCount) {
		return
	}
	a.firstIndex, a.provenCount = heldCount, heldCount
	a.body = &connection{
		simulation: u.simulation, sender: &u.host, receiver: &a.store.host, nextIndex: heldCount, endIndex: u.countSegments(),
		getLimit: func() int { return flow.GetSendLimit(a.firstIndex, a.provenCount) },
		victim:   u,
		tactic:   func() *Tactic { return a.store.getTactic(u, RoleEntry) },
		onSend:   func() { u.segmentCount++ },
		onArrival: func(segmentIndex int) {
			a.store.storeSegment(u, segmentIndex)
			if a.onSegment(); segmentIndex+1 == u.countSegments() {
				u.sendMessage(&a.store.host, &u.host, a.completeUpload)
			}
		},
	}
	if a.body.sendSegments(); heldCount == u.countSegments() {
		u.sendMessage(&u.host, &a.store.host, a.onSegment)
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
	if provenCount := u.witnesses.CountProven(protocol.DefaultCommittee, a.store.depotIndex); provenCount > a.provenCount {
		a.recordProgress((provenCount - a.provenCount) * protocol.SegmentSize)
		a.provenCount, u.safeCount = provenCount, max(u.safeCount, provenCount)
		a.body.sendSegments()
	}
}
