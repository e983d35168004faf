package flow

import (
	"container/list"
	"time"
)

// Work is the kind of a request that waits for its admission.
type Work int

// Kinds of work. The stages of a sampled unit's round are signed, and start in this order, so that the
// work which a store has begun ends in a saved update. Each later kind has its own share of the processor.
const (
	WorkUpload Work = iota
	// WorkUnitHandshake is a TLS handshake with one of the few tokens of a sampled unit. It may precede an upload.
	WorkUnitHandshake
	// WorkResumedDownload starts the newest request first. A slow source meanwhile moves the unit
	// beyond the offset of an old one, so the unit would decline its response and queue again.
	WorkResumedDownload
	WorkDownload
	// workExcessDownload takes over the downloads that exceed the share of their unit, and starts that of
	// the unit with the fewest bytes first.
	workExcessDownload
	// WorkOpening is the long poll that tells a unit of its round. The unit waits there for a
	// quarter of the memory of a download, and sends this store no other request.
	WorkOpening
	// WorkInvitation is a batch of datagrams that invite sampled units to connect. The units wait without a
	// connection, and most need none, because another depot serves them.
	WorkInvitation
	// WorkPrefetch is the download of a unit of the next sample. It starts only while no earlier stage waits.
	WorkPrefetch
	// WorkNotice is a batch of check-ins that arrive as datagrams.
	WorkNotice
	// WorkKeyExchange is a batch of those for the tokens of the next sample. A unit without a token costs three
	// handshakes, so an overload that excluded this work would cause the next one.
	WorkKeyExchange
	// WorkRead is an anonymous request on an admitted connection.
	WorkRead
	// WorkPeerHandshake is a TLS handshake from an address of a depot.
	WorkPeerHandshake
	// WorkHandshake is any other that does not yield. It and the later kinds are new connections of the public,
	// which are the only ones that DecisionRefused ends.
	WorkHandshake
	// WorkPlainConnection carries one check-in or one page of summaries without TLS.
	WorkPlainConnection
	// WorkPollHandshake is the TLS handshake for a WorkOpening without an invitation.
	// While those wait, a further one adds no update.
	WorkPollHandshake
	// WorkDeferrableHandshake is the TLS handshake of a unit that is in no sample.
	WorkDeferrableHandshake
	workCount

	// signedShare indexes the share of all signed stages. Each other share has the index of its Work.
	signedShare = WorkPrefetch
)

func (w Work) String() string {
	return [workCount]string{
		"upload", "unit_handshake", "resumed_download", "download", "excess_download", "opening", "invitation",
		"prefetch", "notice", "key_exchange", "read", "peer_handshake", "handshake", "plain_connection",
		"poll_handshake", "deferrable_handshake",
	}[w]
}

// Decision is how the wait of an AdmissionRequest ended.
type Decision int

// Decisions.
const (
	DecisionStarted Decision = iota
	// DecisionExpired ends a download, an opening, an invitation or a prefetch whose round has closed.
	DecisionExpired
	// DecisionAbandoned ends a request whose IsAbandoned has returned true.
	DecisionAbandoned
	// DecisionRefused ends a new connection that has waited for RefusalDelay.
	DecisionRefused
	decisionCount
)

func (d Decision) String() string {
	return [decisionCount]string{"started", "expired", "abandoned", "refused"}[d]
}

// DecisionCounts holds a number of requests for each Work and Decision. A cancelled request is an abandoned one.
type DecisionCounts [workCount][decisionCount]uint64

// AdmissionRequest is one piece of work. Its functions do not block, and do not call the Admission.
type AdmissionRequest struct {
	Work Work
	// Address is comparable. The addresses of an anonymous Work take turns. Signed work ignores it.
	Address any
	// TryStart, unless nil, reports whether it has taken the resources other than the processor.
	TryStart func() bool
	// IsAbandoned, unless nil, reports whether the client has left. The request then takes no turn.
	IsAbandoned func() bool
	// Link and Spec are set for a download, in place of TryStart.
	Link DownloadLink
	Spec TransferSpec
	// OnDecision is called once, unless the request is cancelled before.
	OnDecision func(Decision)

	arrivalTime time.Time
	// element is in queue, and nil while the request does not wait.
	queue   *addressQueue
	element *list.Element
}

// DownloadLink is the part of a Link that decides about the start of downloads.
type DownloadLink interface {
	IsExcessDownload(unitSize int) bool
	CountRecentPatches() int
	TryAdmitDownload(now time.Time, spec TransferSpec, isExcess bool, uploadArrivalTime time.Time) bool
}

// Admission decides when a store starts each piece of public work. journal/admission-scheduler.md explains it.
//
// Each start takes a credit, and only the completion of started work returns credits, so the queue for the
// processor is here, where it has an order. A pause of the process therefore costs only its own duration.
// Start-time fair queueing divides the credits among the shares with waiting requests: each is guaranteed its
// weight and capped by those of the others, and a share that is alone gets all. The zero value has no credit.
type Admission struct {
	// DecisionCounts covers all requests that have ended their wait.
	DecisionCounts DecisionCounts

	queues      [workCount]workQueue
	creditCount int
	finishTags  [workCount]float64
	virtualTime float64
	// startedCounts holds the signed starts of the AdmissionInterval that ends at intervalEndTime.
	startedCounts   [signedShare + 1]int
	intervalEndTime time.Time
	// At trialOpeningTime, one opening passes the waiting excess downloads, because its unit may show that
	// the fleet takes patches. The start of an excess download makes that time due.
	trialOpeningTime time.Time
}

// AddRequest queues added for Advance. It refuses the connections of its address that have waited too long, and never
// added itself: that client would at once cost the other depots a connection each, and waiting costs nothing.
func (a *Admission) AddRequest(now time.Time, added *AdmissionRequest) {
	if added.arrivalTime = now; added.Work <= signedShare {
		added.Address = nil
	}
	queue := &a.queues[added.Work]
	queue.insertRequest(added, func(*AdmissionRequest) bool { return added.Work == WorkResumedDownload })
	// The few requests that wait during a pause of the process are old, but no backlog.
	for added.Work >= WorkHandshake && queue.requestCount > minRefusalQueueLength &&
		now.Sub(queue.getFirst(added.Address).arrivalTime) >= RefusalDelay {
		a.decideRequest(queue.getFirst(added.Address), DecisionRefused)
	}
}

// CancelRequest removes cancelled, and reports whether it was still waiting.
func (a *Admission) CancelRequest(cancelled *AdmissionRequest) bool {
	if cancelled.element == nil {
		return false
	}
	a.queues[cancelled.Work].removeRequest(cancelled)
	a.DecisionCounts[cancelled.Work][DecisionAbandoned]++
	return true
}

// CloseRound ends the waiting signed work from the downloads on, which would otherwise go before that of later
// rounds. An upload ends with the context of its round.
func (a *Admission) CloseRound() {
	for work := WorkResumedDownload; work <= WorkPrefetch; work++ {
		for next := a.queues[work].getFirst(nil); next != nil; next = a.queues[work].getFirst(nil) {
			a.decideRequest(next, DecisionExpired)
		}
	}
}

// CountRequests returns the number of waiting requests of work. WorkDownload includes the excess downloads.
func (a *Admission) CountRequests(work Work) int {
	if work == WorkDownload {
		return a.queues[work].requestCount + a.queues[workExcessDownload].requestCount
	}
	return a.queues[work].requestCount
}

// HasExcessBacklog reports whether so many excess downloads wait that openings and invitations start only as trials.
func (a *Admission) HasExcessBacklog() bool {
	excess := &a.queues[workExcessDownload]
	return excess.requestCount > 0 &&
		excess.requestCount > excessDownloadsPerPatch*excess.getFirst(nil).Link.CountRecentPatches()
}

// RecordCompletion records that the started work has had the processor, which has room for creditCount requests.
func (a *Admission) RecordCompletion(creditCount int) { a.creditCount = creditCount }

// Advance starts the requests that are due. With needsCompletion, the caller calls RecordCompletion and then
// Advance. Otherwise it calls Advance at wakeTime, which is zero if no request waits.
func (a *Admission) Advance(now time.Time) (wakeTime time.Time, needsCompletion bool) {
	if !now.Before(a.intervalEndTime) {
		a.startedCounts, a.intervalEndTime = [signedShare + 1]int{}, now.Add(AdmissionInterval)
	}
	var isBlocked [workCount]bool
	for a.creditCount > 0 {
		share := a.selectShare(&isBlocked)
		if share < 0 {
			return wakeTime, false
		}
		if share == signedShare && a.startSignedRequest(now) ||
			share != signedShare && a.startAnonymousRequest(now, share) {
			a.creditCount--
			a.virtualTime = max(a.virtualTime, a.finishTags[share])
			a.finishTags[share] = a.virtualTime + 1/admissionWeights[share]
		} else if isBlocked[share] = true; share != signedShare && a.hasRequests(share) {
			wakeTime = now.Add(addressRetryInterval)
		} else if a.hasRequests(share) && wakeTime.IsZero() {
			wakeTime = a.intervalEndTime
		}
	}
	return time.Time{}, true
}

func (a *Admission) hasRequests(share Work) bool {
	for work := WorkUpload; share == signedShare && work < signedShare; work++ {
		if a.queues[work].requestCount > 0 {
			return true
		}
	}
	return a.queues[share].requestCount > 0
}

// selectShare returns the share whose request goes next, or -1.
func (a *Admission) selectShare(isBlocked *[workCount]bool) Work {
	selected := Work(-1)
	for share := signedShare; share < workCount; share++ {
		if !isBlocked[share] && a.hasRequests(share) && (selected < 0 || a.finishTags[share] < a.finishTags[selected]) {
			selected = share
		}
	}
	return selected
}

// startAnonymousRequest starts a request of the next address that has not exceeded its rate.
func (a *Admission) startAnonymousRequest(now time.Time, work Work) bool {
	for range a.queues[work].turns.Len() {
		if next := a.findAnonymousRequest(now, work, a.queues[work].takeTurn()); next != nil &&
			(next.TryStart == nil || next.TryStart()) {
			a.decideRequest(next, DecisionStarted)
			return true
		}
	}
	return false
}

// findAnonymousRequest returns the next request of address whose client has not left, or nil. A standing queue of
// connections starts the newest first. In order of arrival, each would use up the timeout of its client.
func (a *Admission) findAnonymousRequest(now time.Time, work Work, address any) *AdmissionRequest {
	for {
		next := a.queues[work].getFirst(address)
		if next != nil && work >= WorkHandshake && now.Sub(next.arrivalTime) > standingQueueDelay {
			next = next.queue.requests.Back().Value.(*AdmissionRequest)
		}
		if next == nil || next.IsAbandoned == nil || !next.IsAbandoned() {
			return next
		}
		a.decideRequest(next, DecisionAbandoned)
	}
}

// startSignedRequest starts a request of the latest stage that has room, unless a later stage is behind.
func (a *Admission) startSignedRequest(now time.Time) bool {
	for work := WorkUpload; work <= signedShare; work++ {
		next := a.findSignedRequest(work)
		if next == nil {
			continue
		}
		hasRate := a.startedCounts[work] < maxStartsPerInterval || work == WorkUnitHandshake
		if hasRate && a.takeResources(now, next) {
			a.startedCounts[work]++
			a.decideRequest(next, DecisionStarted)
			return true
		}
		// Downloads get a part of the link beside uploads that wait for a holder. Beside excess downloads that
		// wait for the link, takeResources decides about the openings.
		if work != WorkUpload && (work != workExcessDownload || !hasRate) {
			return false
		}
	}
	return false
}

// findSignedRequest returns the first request of work whose client has not left, or nil. It moves the excess downloads
// before that to their own queue. They are not recognized at their arrival, when the capacity may be unmeasured.
func (a *Admission) findSignedRequest(work Work) *AdmissionRequest {
	for {
		next := a.queues[work].getFirst(nil)
		if next != nil && next.IsAbandoned != nil && next.IsAbandoned() {
			a.decideRequest(next, DecisionAbandoned)
			continue
		}
		if next == nil || work == workExcessDownload || next.Link == nil ||
			!next.Link.IsExcessDownload(next.Spec.UnitSize) {
			return next
		}
		a.queues[work].removeRequest(next)
		next.Work = workExcessDownload
		a.queues[next.Work].insertRequest(next, func(other *AdmissionRequest) bool {
			return other.Spec.UnitSize > next.Spec.UnitSize
		})
	}
}

func (a *Admission) takeResources(now time.Time, next *AdmissionRequest) bool {
	excess := &a.queues[workExcessDownload]
	var uploadArrivalTime time.Time
	if oldest := a.queues[WorkUpload].getFirst(nil); oldest != nil {
		uploadArrivalTime = oldest.arrivalTime
	}
	// A whole copy takes so long that the uploads would run out before its unit is ready.
	startsUnit := next.Work >= WorkOpening || next.Work == WorkDownload && next.Spec.IsPatch
	switch {
	case startsUnit && !uploadArrivalTime.IsZero() && now.Sub(uploadArrivalTime) > uploadBacklogDelay:
		return false
	case next.Link != nil:
		isStarted := next.Link.TryAdmitDownload(now, next.Spec, next.Work == workExcessDownload, uploadArrivalTime)
		if isStarted && next.Work == workExcessDownload {
			a.trialOpeningTime = time.Time{}
		}
		return isStarted
	case next.Work == WorkPrefetch:
		return excess.requestCount == 0
	case next.Work == WorkOpening || next.Work == WorkInvitation:
		if now.Before(a.trialOpeningTime) && a.HasExcessBacklog() {
			return false
		}
		a.trialOpeningTime = now.Add(maxTrialOpeningInterval)
	}
	return next.TryStart == nil || next.TryStart()
}

func (a *Admission) decideRequest(decided *AdmissionRequest, decision Decision) {
	a.queues[decided.Work].removeRequest(decided)
	a.DecisionCounts[decided.Work][decision]++
	decided.OnDecision(decision)
}
