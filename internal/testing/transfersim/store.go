package transfersim

import (
	"math"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	holderCount = 4
	// probeInterval is the age of the queueing delay that a store knows.
	probeInterval = 50 * time.Millisecond
)

type store struct {
	*simulation
	host
	depotIndex  int
	link        *flow.Link
	replication flow.Replication
	streams     [testcommittee.DepotCount][]*stream
	admission   flow.Admission
	// wakeTime is when the link is next advanced.
	wakeTime      time.Time
	outgoingDelay time.Duration
}

func newStore(s *simulation, depotIndex int) *store {
	d := &store{simulation: s, host: host{bytesPerSecond: s.DepotRates[depotIndex]}, depotIndex: depotIndex}
	d.link = flow.NewLink(func() time.Duration { return d.outgoingDelay })
	d.replication.SetDepots(protocol.DefaultCommittee, depotIndex, s.getLiveDepots())
	s.scheduleEvent(0, d.advanceReplication)
	d.admission.RecordCompletion(math.MaxInt) // The processor is no limit here.
	s.scheduleEvent(0, d.advanceAdmission)
	return d
}

func (s *simulation) getLiveDepots() protocol.DepotSet {
	if s.Strategy == nil {
		return testcommittee.AllDepots &^ s.FaultyDepots
	}
	return testcommittee.AllDepots
}

func (d *store) advanceReplication() {
	outgoingDelay := d.getQueueingDelay(d.outgoingIdleTime)
	d.scheduleEvent(probeInterval, func() { d.outgoingDelay = outgoingDelay })
	d.replication.Advance(d.now)
	d.advanceLink()
	d.scheduleEvent(flow.AdvanceInterval, d.advanceReplication)
}

func (d *store) advanceAdmission() {
	d.admission.Advance(d.now)
	d.scheduleEvent(flow.AdmissionInterval, d.advanceAdmission)
}

// waitForAdmission calls start once request is admitted, unless it is cancelled before.
func (d *store) waitForAdmission(request *flow.AdmissionRequest, start func()) {
	request.OnDecision = func(flow.Decision) { start() }
	d.admission.AddRequest(d.now, request)
	d.admission.Advance(d.now)
}

func (d *store) requestWrite(write *flow.Write, onGrant func()) {
	write.OnGrant = func() { d.scheduleEvent(0, onGrant) }
	if d.link.RequestWrite(d.now, write) {
		write.OnGrant()
	}
	d.advanceLink()
}

func (d *store) advanceLink() {
	if wakeTime := d.link.Advance(d.now); !wakeTime.IsZero() && (wakeTime.Before(d.wakeTime) || !d.wakeTime.After(d.now)) {
		d.wakeTime = wakeTime
		d.scheduleEvent(wakeTime.Sub(d.now), d.advanceLink)
	}
}

// getTactic returns tactic if this store now uses it against victim, and otherwise nil.
func (d *store) getTactic(victim *unit, role Role) *Tactic {
	if !d.FaultyDepots.Contains(d.depotIndex) || d.now.Sub(d.startTime) < d.Strategy.StartTime || victim.victimRank >= d.Strategy.VictimFraction {
		return nil
	}
	return d.Strategy.Tactics[role]
}

// servePoll calls onOpening at the unit once the store has room for its transfers.
func (d *store) servePoll(receiver *unit, onOpening func()) {
	answer := func() { d.sendMessage(&d.host, &receiver.host, onOpening) }
	if d.getTactic(receiver, RoleSource) != nil {
		answer()
	} else {
		d.waitForAdmission(&flow.AdmissionRequest{Work: flow.WorkOpening}, func() { d.scheduleEvent(0, answer) })
	}
}

// serveDownload queues the download of a unit, which continues at segmentIndex.
func (d *store) serveDownload(download *attempt, segmentIndex int) {
	receiver, size := download.unit, d.ContentSize-segmentIndex*protocol.SegmentSize
	response := &connection{
		simulation: d.simulation, sender: &d.host, receiver: &receiver.host, link: d, nextIndex: segmentIndex, endIndex: d.countSegments(),
		victim: receiver, getLimit: d.countSegments, tactic: func() *Tactic { return d.getTactic(receiver, RoleSource) },
		onRecord: download.receiveRecord, onArrival: download.receiveSegment,
	}
	sendHeader := func() { d.sendMessage(&d.host, &receiver.host, func() { download.receiveHeader(segmentIndex) }) }
	response.onSend = func() {
		if receiver.segmentCount++; response.link != nil && response.nextIndex == segmentIndex+1 {
			sendHeader()
		}
	}
	spec := flow.TransferSpec{Class: flow.ClassDownload, Size: size}
	request := &flow.AdmissionRequest{Work: flow.WorkDownload, Link: d.link, Spec: spec}
	download.onDisconnect = func() {
		d.admission.CancelRequest(request)
		if response.closeConnection(); response.transfer != nil {
			d.link.CloseTransfer(response.transfer)
		}
	}
	if tactic := response.tactic(); tactic != nil {
		response.link = nil
		d.scheduleEvent(tactic.GrantDelay, sendHeader)
		d.scheduleEvent(tactic.GrantDelay, response.sendSegments)
		return
	}
	if segmentIndex > 0 {
		request.Work = flow.WorkResumedDownload
	}
	d.waitForAdmission(request, func() {
		response.transfer = d.link.OpenTransfer(spec)
		d.scheduleEvent(0, response.sendSegments)
	})
}

// storeSegment stores the next segment of the blob of owner, from any sender.
func (d *store) storeSegment(owner *unit, segmentIndex int) {
	owner.heldCounts[d.depotIndex] = max(owner.heldCounts[d.depotIndex], segmentIndex+1)
}
