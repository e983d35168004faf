package flow

import (
	"container/heap"
	"net/netip"
	"time"
)

// Link schedules every byte that a store sends. It measures the capacity of the link and releases
// writes at that rate, so the queue is in the process, where it has an order.
//
// The open round, the three public classes and each depot have shares, which start-time fair
// queueing serves by weight. A share that is alone gets the whole link.
type Link struct {
	getQueueingDelay func() time.Duration
	controller       controller
	traffic          interval
	intervalStart    time.Time

	shares [shareCount]share
	// publications holds the open transfers of publicationShare.
	publications  map[*Transfer]bool
	virtualTime   float64
	transferCount uint64
	// idleTime is when the link will have sent all granted bytes.
	idleTime time.Time
	// emptyTime is when the link last had no queue.
	emptyTime time.Time
	// admissionTime is when the next transfer of the open round may start. A new connection takes
	// only its socket buffer, so a short pause would otherwise start seconds of work.
	admissionTime time.Time
}

// NewLink returns an idle link whose outgoing queue getQueueingDelay measures.
func NewLink(getQueueingDelay func() time.Duration) *Link {
	l := &Link{getQueueingDelay: getQueueingDelay, controller: controller{capacity: initialCapacity}, publications: map[*Transfer]bool{}}
	for index := range l.shares {
		l.shares[index] = share{weight: getShareWeight(index), addressCounts: map[netip.Prefix]int{}}
	}
	return l
}

// GetCapacity returns the estimated capacity in bytes per second.
func (l *Link) GetCapacity() float64 { return l.controller.getUsableCapacity() }

// StartRound lets the heads and the model of a new round go before its transfers, and turns the
// reads of the previous model into ClassBackground. A model has modelSize bytes.
func (l *Link) StartRound(modelSize int) {
	publication, background := &l.shares[publicationShare], &l.shares[backgroundShare]
	for outdated := range l.publications {
		publication.removeTransfer(outdated)
		outdated.spec.Class = ClassBackground
		background.addTransfer(outdated)
	}
	for clear(l.publications); len(publication.writes) > 0; {
		heap.Push(&background.writes, publication.writes.Pop())
	}
	l.shares[controlShare].allowance = max(minControlAllowance, int(l.GetCapacity()*controlAllowanceDuration.Seconds()))
	publication.allowance = publicModelAllowance * modelSize
	for index := firstDepotBulkShare; index < shareCount; index++ {
		l.shares[index].allowance = depotModelAllowance * modelSize
	}
}

// OpenTransfer adds a transfer, which the caller ends with CloseTransfer.
func (l *Link) OpenTransfer(spec TransferSpec) *Transfer {
	l.transferCount++
	opened, shareIndex := &Transfer{spec: spec, sequence: l.transferCount}, getShareIndex(spec.Class, spec.DepotIndex)
	if l.shares[shareIndex].addTransfer(opened); shareIndex == publicationShare {
		l.publications[opened] = true
	}
	return opened
}

// CloseTransfer ends closed, and returns what it has not sent to the admission of other transfers.
func (l *Link) CloseTransfer(closed *Transfer) {
	closed.share.removeTransfer(closed)
	delete(l.publications, closed)
	l.admissionTime = l.admissionTime.Add(-l.computeLinkTime(max(0, closed.reservedSize)) / admissionGain)
}

// RequestWrite reports whether requested is granted at once. Otherwise it waits for Advance.
func (l *Link) RequestWrite(now time.Time, requested *Write) (isGranted bool) {
	transfer := requested.Transfer
	// A probe must not measure the queue of the process.
	isSparse := transfer.spec.Class == ClassControl && requested.Size <= maxSparseWriteSize && transfer.share.finishTag <= l.virtualTime
	if isSparse || !l.idleTime.After(now) && l.isAdmitted(now, transfer) && l.selectShare(now) == nil {
		l.grantWrite(now, requested)
		return true
	}
	heap.Push(&transfer.share.writes, requested)
	return false
}

// CancelWrite removes cancelled if it still waits.
func (l *Link) CancelWrite(cancelled *Write) {
	if cancelled.queue != nil {
		heap.Remove(cancelled.queue, cancelled.index)
	}
}

// Advance grants the writes that are due, and returns when to call it again, or zero if none waits.
func (l *Link) Advance(now time.Time) (wakeTime time.Time) {
	for next := l.selectShare(now); next != nil; next = l.selectShare(now) {
		if l.idleTime.After(now) {
			l.traffic.hasWaited = true
			return l.idleTime
		}
		granted := heap.Pop(&next.writes).(*Write)
		if next.allowance > 0 {
			next.allowance -= granted.Size
			l.chargeBytes(now, granted)
		} else {
			l.grantWrite(now, granted)
		}
		granted.OnGrant()
	}
	if len(l.shares[roundShare].writes) > 0 {
		return l.admissionTime
	}
	return time.Time{}
}

func (l *Link) isAdmitted(now time.Time, transfer *Transfer) bool {
	return !transfer.needsAdmission() || !l.admissionTime.After(now)
}

// selectShare returns the share whose first write goes next, or nil.
func (l *Link) selectShare(now time.Time) (selected *share) {
	for index := range l.shares {
		candidate := &l.shares[index]
		switch {
		case len(candidate.writes) == 0 || !l.isAdmitted(now, candidate.writes[0].Transfer):
		case candidate.allowance > 0:
			return candidate
		case selected == nil || candidate.finishTag < selected.finishTag:
			selected = candidate
		}
	}
	return selected
}

// grantWrite charges granted to the weight of its share.
func (l *Link) grantWrite(now time.Time, granted *Write) {
	transfer, share := granted.Transfer, granted.Transfer.share
	if transfer.needsAdmission() {
		l.transferCount++
		transfer.tier, transfer.sequence, transfer.reservedSize = startedTier, l.transferCount, transfer.spec.Size
		l.admissionTime = addLinkTime(l.admissionTime, now, l.computeLinkTime(transfer.spec.Size)/admissionGain)
	}
	transfer.reservedSize -= granted.Size
	l.virtualTime = max(l.virtualTime, share.finishTag)
	share.finishTag = l.virtualTime + float64(granted.Size)/share.weight
	l.chargeBytes(now, granted)
}

func (l *Link) chargeBytes(now time.Time, granted *Write) {
	if l.traffic.duration = now.Sub(l.intervalStart); l.traffic.duration >= controlInterval {
		l.controller.recordInterval(l.traffic, l.getQueueingDelay())
		l.traffic, l.intervalStart = interval{}, now
		if l.controller.delay < minQueueDelay/4 {
			l.emptyTime = now
		} else if now.Sub(l.emptyTime) > flushInterval {
			l.emptyTime, l.idleTime = now, now.Add(flushDuration)
		}
	}
	share := granted.Transfer.share
	share.addressSize += float64(granted.Size) / float64(max(1, len(share.addressCounts)))
	l.traffic.size += granted.Size
	l.idleTime = addLinkTime(l.idleTime, now, l.computeLinkTime(granted.Size))
}

// addLinkTime extends endTime by duration. Idle time before now counts for at most burstDuration.
func addLinkTime(endTime, now time.Time, duration time.Duration) time.Time {
	return now.Add(max(endTime.Sub(now), -burstDuration) + duration)
}

func (l *Link) computeLinkTime(size int) time.Duration {
	return time.Duration(float64(size) / l.controller.getRate() * float64(time.Second))
}
