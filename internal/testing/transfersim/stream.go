package transfersim

import (
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// These limits are those of package replication.
const (
	maxStreamsPerStore = 12
	maxWriteDuration   = 5 * time.Millisecond
	maxWriteCount      = 7
)

// stream is a persistent connection that carries the offers of an entry store to holder.
type stream struct {
	*store
	holder     *store
	connection connection
	offerCount int
	queue      []*offer
	// deliveries has a function for each segment that has been written and has not arrived.
	deliveries   []func()
	writtenCount int
	// isWriting is set until the link has granted a write.
	isWriting bool
}

// offer is the replica of a job at the holder of stream.
type offer struct {
	job                        *job
	stream                     *stream
	isSent, isQueued, hasEnded bool
	// A hostile holder takes the segments at once, and has reported the first reportedCount at reportTime.
	reportedCount int
	reportTime    time.Time
}

func (d *store) selectStream(holder *store) *stream {
	streams := &d.streams[holder.depotIndex]
	if len(*streams) > 0 {
		if selected := slices.MinFunc(*streams, func(a, b *stream) int { return a.offerCount - b.offerCount }); selected.offerCount == 0 || len(*streams) == maxStreamsPerStore {
			return selected
		}
	}
	s := &stream{store: d, holder: holder}
	s.connection = connection{
		simulation: d.simulation, sender: &d.host, receiver: &holder.host, endIndex: math.MaxInt,
		getLimit: func() int { return s.writtenCount }, tactic: func() *Tactic { return nil },
		onSend: func() { s.scheduleEvent(0, s.writeMessages) },
		onArrival: func(int) {
			s.deliveries[0]()
			s.deliveries = s.deliveries[1:]
		},
	}
	*streams = append(*streams, s)
	return s
}

func (s *stream) addOffer(offered *job) *offer {
	s.offerCount++
	return &offer{job: offered, stream: s}
}

func (o *offer) enqueue() {
	if s := o.stream; !o.isQueued {
		o.isQueued, s.queue = true, append(s.queue, o)
		s.scheduleEvent(0, s.writeMessages)
	}
}

func (o *offer) endOffer() {
	if !o.hasEnded {
		o.hasEnded = true
		o.stream.offerCount--
	}
}

// writeMessages starts the next write once the socket has at most one unsent segment.
func (s *stream) writeMessages() {
	for !s.isWriting && s.writtenCount <= s.connection.nextIndex+1 && len(s.queue) > 0 {
		next := s.queue[0]
		if s.queue, next.isQueued = s.queue[1:], false; next.hasEnded {
			continue
		}
		maxCount := min(max(1, int(s.link.GetCapacity()*maxWriteDuration.Seconds())/protocol.SegmentSize), maxWriteCount)
		startIndex, endIndex := next.job.state.TakeSegments(s.holder.depotIndex, maxCount)
		if next.job.state.HasUnsentSegments(s.holder.depotIndex) {
			next.enqueue()
		}
		if startIndex < endIndex {
			s.isWriting = true
			s.requestWrite(&flow.Write{Transfer: next.job.transfer, Size: (endIndex - startIndex) * protocol.SegmentSize}, func() { s.writeSegments(next, startIndex, endIndex) })
		} else if !next.isSent {
			s.sendMessage(&s.host, &s.holder.host, next.sendReport)
		}
		next.isSent = true
	}
}

func (s *stream) writeSegments(written *offer, startIndex, endIndex int) {
	for segmentIndex := startIndex; segmentIndex < endIndex; segmentIndex++ {
		s.deliveries = append(s.deliveries, func() {
			if s.holder.storeSegment(written.job.upload.unit, segmentIndex); segmentIndex+1 == endIndex {
				written.sendReport()
			}
		})
	}
	if !s.FaultyDepots.Contains(s.depotIndex) {
		s.replicaCount += endIndex - startIndex
	}
	s.isWriting, s.writtenCount = false, s.writtenCount+endIndex-startIndex
	s.connection.sendSegments()
	s.writeMessages()
}

// sendReport sends the segment count of the holder, and then its attestation if it has the blob.
func (o *offer) sendReport() {
	s, owner := o.stream, o.job.upload.unit
	heldCount, tactic := owner.heldCounts[s.holder.depotIndex], s.holder.getTactic(owner, RoleHolder)
	delay := s.getQueueingDelay(o.reportTime)
	if o.reportTime.IsZero() {
		delay = tactic.getGrantDelay()
	}
	for ; o.reportedCount < heldCount; o.reportedCount++ {
		delay += tactic.getSegmentDelay(o.reportedCount, s.countSegments())
	}
	o.reportTime = s.now.Add(delay)
	s.scheduleEvent(delay, func() {
		s.sendMessage(&s.holder.host, &s.host, func() { o.job.receiveAck(s.holder.depotIndex, heldCount) })
	})
	if heldCount == s.countSegments() {
		s.scheduleEvent(delay+tactic.getSegmentDelay(heldCount, heldCount), func() {
			s.sendMessage(&s.holder.host, &s.host, func() { o.job.receiveAttestation(s.holder.depotIndex) })
		})
	}
}
