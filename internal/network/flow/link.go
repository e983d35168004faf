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
	// These hold the open transfers of publicationShare, downloadShare and prefetchShare.
	publications, downloads, prefetches map[*Transfer]bool
	virtualTime                         float64
	transferCount                       uint64
	// idleTime is when the link will have sent all granted bytes.
	idleTime time.Time
	// emptyTime is when the link last had no queue.
	emptyTime time.Time
	// downloadTime is when the next download may start. A new connection takes only its socket buffer,
	// so a short pause of the others would otherwise start seconds of work. Only excessDownloadTime, that
	// of the next excess download, is also postponed by the bytes of excess downloads.
	downloadTime, excessDownloadTime time.Time
	// unitDuration is the link time of a round that is the share of one sampled unit, or zero without a limit.
	unitDuration time.Duration
	// patchCounts holds the patches within the share of their unit, of the previous and the current round.
	patchCounts [2]int
	// busyDurations holds the time for which the previous and the current round have throttled the readers.
	// Beyond maxBusyDuration, unless that is zero, they get a larger share.
	busyDurations   [2]time.Duration
	maxBusyDuration time.Duration
	// maxUploadDelay is maxUploadDelayFraction of the period.
	maxUploadDelay time.Duration
	// downloadRate, in bytes per second, is that at which the latest download was admitted.
	downloadRate float64
	// spareTime is when the next write outside the open round may go, at spareFraction of the link.
	// While the capacity is overestimated, the transfers of the round wait for TCP and not here, so
	// weights alone would leave the link to whoever has the most connections.
	spareTime          time.Time
	spareFraction      float64
	roundTransferCount int
	// isPublishing is set from a cutoff to the next round.
	isPublishing bool
}

// NewLink returns an idle link whose outgoing queue getQueueingDelay measures.
func NewLink(getQueueingDelay func() time.Duration) *Link {
	l := &Link{getQueueingDelay: getQueueingDelay, controller: controller{capacity: initialCapacity}, spareFraction: 1, publications: map[*Transfer]bool{}, downloads: map[*Transfer]bool{}}
	l.prefetches = map[*Transfer]bool{}
	for index := range l.shares {
		l.shares[index] = share{weight: getShareWeight(index), addressLoads: map[netip.Prefix]addressLoad{}}
	}
	return l
}

// GetCapacity returns the estimated capacity in bytes per second.
func (l *Link) GetCapacity() float64 { return l.controller.getUsableCapacity() }

// StartRound lets the heads and the model of a new round go before its transfers, and turns the
// reads of the previous model into ClassBackground. A model has modelSize bytes.
func (l *Link) StartRound(modelSize int) {
	l.isPublishing = false
	l.busyDurations, l.patchCounts = [2]time.Duration{l.busyDurations[1], 0}, [2]int{l.patchCounts[1], 0}
	publication := &l.shares[publicationShare]
	l.moveToBackground(publication, l.publications)
	l.shares[controlShare].allowance = max(minControlAllowance, int(l.GetCapacity()*controlAllowanceDuration.Seconds()))
	publication.allowance = publicModelAllowance * modelSize
	for index := firstDepotBulkShare; index < shareCount; index++ {
		l.shares[index].allowance = depotModelAllowance * modelSize
	}
}

// CloseRound makes the public yield to the exchange of sums, until StartRound. The running downloads can no
// longer end in an update, and become ClassBackground, as do the prefetches.
func (l *Link) CloseRound() {
	l.isPublishing, l.roundTransferCount = true, l.roundTransferCount-len(l.downloads)
	l.moveToBackground(&l.shares[downloadShare], l.downloads)
	l.moveToBackground(&l.shares[prefetchShare], l.prefetches)
}

// moveToBackground empties outdated and transfers, which are all that it has.
func (l *Link) moveToBackground(outdated *share, transfers map[*Transfer]bool) {
	background := &l.shares[backgroundShare]
	for moved := range transfers {
		outdated.removeTransfer(moved)
		moved.spec.Class, moved.prepaidSize = ClassBackground, 0
		background.addTransfer(moved)
	}
	for clear(transfers); len(outdated.writes) > 0; {
		heap.Push(&background.writes, outdated.writes.Pop())
	}
}

// RoundParameters holds what the shares of units and readers depend on.
type RoundParameters struct {
	Period time.Duration
	// SampleSize units download from StoreCount stores.
	SampleSize, StoreCount int
	// HasExpiry is set unless all content is retained forever.
	HasExpiry bool
}

// SetRoundParameters applies the parameters of the open round.
func (l *Link) SetRoundParameters(round RoundParameters) {
	l.unitDuration = time.Duration(float64(round.Period) * unitDownloadFraction * float64(round.StoreCount) / float64(max(1, round.SampleSize)))
	l.maxUploadDelay = time.Duration(float64(round.Period) * maxUploadDelayFraction)
	if l.maxBusyDuration = 0; round.HasExpiry {
		l.maxBusyDuration = time.Duration(float64(round.Period) * maxBusyFraction)
	}
}

// areReadersStarved reports whether the rounds leave too little idle time to read their content before it expires.
func (l *Link) areReadersStarved() bool {
	return l.maxBusyDuration > 0 && max(l.busyDurations[0], l.busyDurations[1]) > l.maxBusyDuration
}

// HasUploadBacklog reports whether excess downloads must wait, because the oldest waiting upload has waited for
// uploadDelay. Beside starved readers, they would take the link from the replicas of the units that are ready.
func (l *Link) HasUploadBacklog(uploadDelay time.Duration) bool {
	return l.areReadersStarved() && uploadDelay > l.maxUploadDelay
}

// IsExcessDownload reports whether a download exceeds the share of its unit. See TransferSpec.UnitSize.
func (l *Link) IsExcessDownload(unitSize int) bool {
	return l.unitDuration > 0 && computeDuration(unitSize, l.GetCapacity()) > l.unitDuration
}

// CountRecentPatches returns the number of patches, other than excess ones, of the previous or the current round.
func (l *Link) CountRecentPatches() int { return max(l.patchCounts[0], l.patchCounts[1]) }

// TryStartDownload reports whether the running downloads, other than excess ones, leave room for one of size
// bytes. The caller tries again within AdvanceInterval. Only the start of a download is charged here, and the
// rest as it is sent, so a unit that stalls delays the others by at most maxPrepaidDuration.
func (l *Link) TryStartDownload(now time.Time, size int, hasWaitingUploads bool) bool {
	if l.downloadTime.After(now) || l.countWaitingDownloads(0) >= maxWaitingDownloads {
		return false
	}
	gain := downloadGain
	if hasWaitingUploads {
		gain = downloadFraction
		if l.areReadersStarved() { // The replicas of these downloads must fit into what the readers leave.
			gain *= 1 - starvedSpareFraction
		}
	}
	l.downloadRate = gain * l.GetCapacity()
	l.chargeDownload(now, l.getPrepaidSize(size), false)
	return true
}

// TryAdmitDownload is TryStartDownload or TryStartExcessDownload. uploadArrivalTime is that of the oldest waiting
// upload, or zero without one.
func (l *Link) TryAdmitDownload(now time.Time, spec TransferSpec, isExcess bool, uploadArrivalTime time.Time) bool {
	hasWaitingUploads := !uploadArrivalTime.IsZero()
	if !isExcess {
		return l.TryStartDownload(now, spec.Size, hasWaitingUploads)
	}
	hasUploadBacklog := hasWaitingUploads && l.HasUploadBacklog(now.Sub(uploadArrivalTime))
	return !hasUploadBacklog && l.TryStartExcessDownload(now, spec, hasWaitingUploads)
}

// TryStartExcessDownload is TryStartDownload for an excess download, which also waits for the running
// excess downloads of the units with no more bytes.
func (l *Link) TryStartExcessDownload(now time.Time, spec TransferSpec, hasWaitingUploads bool) bool {
	return !l.excessDownloadTime.After(now) && l.countWaitingDownloads(float64(spec.UnitSize)) < maxWaitingDownloads &&
		l.TryStartDownload(now, spec.Size, hasWaitingUploads)
}

func (l *Link) countWaitingDownloads(maxRank float64) (count int) {
	for _, waiting := range l.shares[downloadShare].writes {
		if waiting.Transfer.rank <= maxRank {
			count++
		}
	}
	return count
}

func (l *Link) getPrepaidSize(size int) int {
	return min(size, int(l.GetCapacity()*maxPrepaidDuration.Seconds()))
}

// chargeDownload postpones the next download for size bytes.
func (l *Link) chargeDownload(now time.Time, size int, isExcess bool) {
	if l.downloadRate == 0 {
		return
	}
	postpone := func(startTime time.Time) time.Time {
		return now.Add(max(startTime.Sub(now), -AdvanceInterval) + computeDuration(size, l.downloadRate))
	}
	if l.excessDownloadTime = postpone(l.excessDownloadTime); !isExcess {
		l.downloadTime = postpone(l.downloadTime)
	}
}

// CountRoundBacklog returns the number of writes of the open round that wait for the link.
func (l *Link) CountRoundBacklog() int {
	return len(l.shares[replicaShare].writes) + len(l.shares[downloadShare].writes)
}

// OpenTransfer adds a transfer, which the caller ends with CloseTransfer.
func (l *Link) OpenTransfer(spec TransferSpec) *Transfer {
	l.transferCount++
	opened, shareIndex := &Transfer{spec: spec, sequence: l.transferCount}, getShareIndex(spec.Class, spec.DepotIndex)
	l.shares[shareIndex].addTransfer(opened)
	if spec.Class == ClassDownload {
		opened.prepaidSize, l.downloads[opened] = l.getPrepaidSize(spec.Size), true
		if spec.IsPatch && !l.IsExcessDownload(spec.UnitSize) {
			l.patchCounts[1]++
		}
	}
	if shareIndex == publicationShare {
		l.publications[opened] = true
	} else if shareIndex == prefetchShare {
		l.prefetches[opened] = true
	} else if spec.Class.isOpenRound() {
		l.roundTransferCount++
	}
	return opened
}

// CloseTransfer ends closed, and refunds what a download was charged but has not sent.
func (l *Link) CloseTransfer(closed *Transfer) {
	closed.share.removeTransfer(closed)
	delete(l.publications, closed)
	delete(l.downloads, closed)
	delete(l.prefetches, closed)
	if closed.prepaidSize > 0 && l.downloadRate > 0 {
		refund := computeDuration(closed.prepaidSize, l.downloadRate)
		l.downloadTime, l.excessDownloadTime = l.downloadTime.Add(-refund), l.excessDownloadTime.Add(-refund)
	}
	if closed.spec.Class.isOpenRound() {
		l.roundTransferCount--
	}
}

// RequestWrite reports whether requested is granted at once. Otherwise it waits for Advance.
func (l *Link) RequestWrite(now time.Time, requested *Write) (isGranted bool) {
	transfer := requested.Transfer
	// The capacity may have been overestimated at the admission.
	hasUnitShare := transfer.spec.Class == ClassDownload || transfer.spec.Class == ClassPrefetch
	if hasUnitShare && l.IsExcessDownload(transfer.spec.UnitSize) {
		transfer.rank = float64(transfer.spec.UnitSize)
	}
	// A probe must not measure the queue of the process.
	isSparse := transfer.spec.Class == ClassControl && requested.Size <= maxSparseWriteSize && transfer.share.finishTag <= l.virtualTime
	// Advance charges such a write to its allowance. Here it would postpone spareTime without waiting for it.
	skipsSpareTime := l.usesSpareCapacity(transfer) && transfer.hasAllowance()
	if isSparse || !skipsSpareTime && !l.idleTime.After(now) && !l.getReadyTime(transfer).After(now) && l.selectShare(now) == nil {
		l.grantWrite(now, requested)
		return true
	}
	requested.sequence = transfer.sequence
	if transfer.spec.Class == ClassReplica { // In order of arrival, so that the delay of each shows the whole queue.
		l.transferCount++
		requested.sequence = l.transferCount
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
		if granted.Transfer.hasAllowance() {
			next.allowance -= granted.Size
			l.chargeBytes(now, granted)
		} else {
			l.grantWrite(now, granted)
		}
		granted.OnGrant()
	}
	for index := range l.shares {
		if writes := l.shares[index].writes; len(writes) > 0 && (wakeTime.IsZero() || l.getReadyTime(writes[0].Transfer).Before(wakeTime)) {
			wakeTime = l.getReadyTime(writes[0].Transfer)
		}
	}
	return wakeTime
}

// getReadyTime returns when the next write of transfer may use an idle link.
func (l *Link) getReadyTime(transfer *Transfer) time.Time {
	if l.usesSpareCapacity(transfer) && !transfer.hasAllowance() {
		return l.spareTime
	}
	return time.Time{}
}

func (l *Link) usesSpareCapacity(transfer *Transfer) bool {
	isBulk := transfer.spec.Class != ClassControl && !transfer.spec.Class.isOpenRound()
	return isBulk && (transfer.spec.DepotIndex == Public || l.roundTransferCount > 0)
}

// selectShare returns the share whose first write goes next, or nil.
func (l *Link) selectShare(now time.Time) (selected *share) {
	for index := range l.shares {
		current := &l.shares[index]
		switch {
		case len(current.writes) == 0 || l.getReadyTime(current.writes[0].Transfer).After(now):
		case index == prefetchShare && l.CountRoundBacklog() > 0:
		case current.writes[0].Transfer.hasAllowance():
			return current
		case selected == nil || current.finishTag < selected.finishTag:
			selected = current
		}
	}
	return selected
}

// grantWrite charges granted to the weight of its share.
func (l *Link) grantWrite(now time.Time, granted *Write) {
	transfer, share := granted.Transfer, granted.Transfer.share
	if l.usesSpareCapacity(transfer) && l.spareFraction < 1 {
		l.spareTime = addLinkTime(l.spareTime, now, computeDuration(granted.Size, l.spareFraction*l.GetCapacity()))
	}
	l.virtualTime = max(l.virtualTime, share.finishTag)
	weight := share.weight
	if transfer.spec.Class == ClassDownload && len(l.shares[replicaShare].writes) > 0 {
		weight *= downloadFraction
	} else if transfer.spec.Class == ClassReplica && len(l.shares[downloadShare].writes) > 0 {
		weight *= 1 - downloadFraction
	} else if share == &l.shares[backgroundShare] && l.areReadersStarved() {
		weight = starvedReaderWeight
	}
	share.finishTag = l.virtualTime + float64(granted.Size)/weight
	l.chargeBytes(now, granted)
}

func (l *Link) chargeBytes(now time.Time, granted *Write) {
	l.traffic.duration = now.Sub(l.intervalStart)
	if l.traffic.duration >= controlInterval {
		l.endInterval(now)
	}
	transfer, share := granted.Transfer, granted.Transfer.share
	// A long read forfeits the unused link time. Others would start within it, and then stall behind this one.
	if !transfer.hasStarted && l.usesSpareCapacity(transfer) && l.idleTime.Before(now) && computeDuration(transfer.spec.Size, l.GetCapacity()) > controlInterval {
		l.idleTime = now
	}
	transfer.hasStarted = true
	if transfer.spec.Class == ClassDownload {
		l.chargeDownload(now, max(0, granted.Size-transfer.prepaidSize), transfer.isExcess())
		transfer.prepaidSize = max(0, transfer.prepaidSize-granted.Size)
	}
	share.addressSize += float64(granted.Size) / float64(max(1, len(share.addressLoads)))
	l.traffic.size += granted.Size
	l.traffic.isSpare = l.traffic.isSpare && !granted.Transfer.spec.Class.isOpenRound()
	l.idleTime = addLinkTime(l.idleTime, now, computeDuration(granted.Size, l.controller.getRate()))
}

func (l *Link) endInterval(now time.Time) {
	// So little traffic causes no queue. A measurement would only add probes and the noise of a busy CPU.
	delay, duration := time.Duration(0), l.traffic.duration
	if l.traffic.hasWaited || float64(l.traffic.size) > minMeasuredRate*l.traffic.duration.Seconds() {
		delay = l.getQueueingDelay()
	}
	l.controller.recordInterval(l.traffic, delay)
	l.traffic, l.intervalStart = interval{isSpare: true}, now
	switch {
	case l.CountRoundBacklog() > 0, delay > minQueueDelay && (l.roundTransferCount > 0 || l.isPublishing):
		l.spareFraction = max(minSpareFraction, l.spareFraction/2)
		if l.areReadersStarved() {
			l.spareFraction = max(starvedSpareFraction, l.spareFraction)
		}
	case delay > longQueueDelay:
		l.spareFraction = idleSpareFraction
	default:
		l.spareFraction = min(1, l.spareFraction+spareStep*duration.Seconds()/controlInterval.Seconds())
	}
	if l.spareFraction < idleSpareFraction {
		l.busyDurations[1] += min(duration, idleInterval)
	}
	if delay < minQueueDelay/4 {
		l.emptyTime = now
	} else if now.Sub(l.emptyTime) > flushInterval {
		l.emptyTime, l.idleTime = now, now.Add(flushDuration)
	}
}

// addLinkTime extends endTime by duration. Idle time before now counts for at most burstDuration.
func addLinkTime(endTime, now time.Time, duration time.Duration) time.Time {
	return now.Add(max(endTime.Sub(now), -burstDuration) + duration)
}

func computeDuration(size int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}
