package transfersim

import (
	"math/rand/v2"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxWindow is the receive window of a connection, in segments.
	maxWindow = 10
	// queueDuration is the queueing delay of a path above which TCP reduces its window.
	queueDuration = 80 * time.Millisecond
	// A held segment, and the proof of an uploaded one, take up to adaptiveRoundTrips.
	adaptiveRoundTrips = 4
	// minStallDuration and maxStallDuration bound a stall of Config.StallFraction.
	minStallDuration, maxStallDuration = 100 * time.Millisecond, 2 * time.Second
)

// host has a link whose two directions are first-in, first-out queues.
type host struct {
	bytesPerSecond float64
	// outgoingIdleTime and incomingIdleTime are when the queues will be empty.
	outgoingIdleTime, incomingIdleTime time.Time
}

// enqueueBytes returns the time after which size bytes have passed the queue of idleTime.
func (s *simulation) enqueueBytes(idleTime *time.Time, bytesPerSecond float64, size int) time.Duration {
	delay := s.getQueueingDelay(*idleTime) + computeDuration(size, bytesPerSecond)
	*idleTime = s.now.Add(delay)
	return delay
}

// scheduleStall repeatedly blocks both directions of the link of stalled.
func (s *simulation) scheduleStall(random *rand.Rand, stalled *host) {
	duration := drawLogUniform(random, float64(minStallDuration), float64(maxStallDuration))
	s.scheduleEvent(time.Duration(random.ExpFloat64()*duration/s.StallFraction), func() {
		s.enqueueBytes(&stalled.outgoingIdleTime, float64(time.Second), int(duration))
		s.enqueueBytes(&stalled.incomingIdleTime, float64(time.Second), int(duration))
		s.scheduleStall(random, stalled)
	})
}

func (s *simulation) getQueueingDelay(idleTime time.Time) time.Duration {
	return max(0, idleTime.Sub(s.now))
}

func computeDuration(size int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

func (s *simulation) sendBytes(sender, receiver *host, size int, onArrival func()) {
	s.scheduleEvent(s.enqueueBytes(&sender.outgoingIdleTime, sender.bytesPerSecond, size)+s.RoundTrip/2, func() {
		s.scheduleEvent(s.enqueueBytes(&receiver.incomingIdleTime, receiver.bytesPerSecond, size), onArrival)
	})
}

// sendMessage delivers a small message. It shares a link with the packets of a segment, so it does
// not wait for the whole of one.
func (s *simulation) sendMessage(sender, receiver *host, onArrival func()) {
	outgoing := s.getQueueingDelay(sender.outgoingIdleTime) - computeDuration(protocol.SegmentSize, sender.bytesPerSecond)
	incoming := s.getQueueingDelay(receiver.incomingIdleTime) - computeDuration(protocol.SegmentSize, receiver.bytesPerSecond)
	s.scheduleEvent(max(0, outgoing)+s.RoundTrip/2+max(0, incoming), onArrival)
}

// connection carries consecutive segments, with the slow start and the window of TCP.
type connection struct {
	*simulation
	sender, receiver *host
	// link and transfer are nil unless each segment waits for the link of a store.
	link     *store
	transfer *flow.Transfer
	// getLimit returns the number of segments that the sender may have sent.
	getLimit func() int
	// tactic delays the segments of victim, and may be nil.
	victim *unit
	tactic func() *Tactic
	onSend func()
	// onRecord, unless nil, follows the first of the two TLS records of a segment.
	onRecord  func()
	onArrival func(segmentIndex int)

	// It carries the segments from nextIndex to before endIndex.
	nextIndex, endIndex, inFlightCount int
	// window is the congestion window less one segment. It has been reduced if hasMetQueue.
	window              float64
	hasMetQueue         bool
	write               flow.Write
	isWaiting, isClosed bool
}

// sendSegments sends what the limit and the window allow. It is called when either has grown.
func (c *connection) sendSegments() {
	if c.isWaiting || c.isClosed || c.nextIndex >= min(c.getLimit(), c.endIndex) || c.inFlightCount > int(c.window) {
		return
	}
	c.isWaiting = true
	if delay := c.tactic().getSegmentDelay(c.nextIndex, c.countSegments()); delay > 0 {
		c.scheduleEvent(delay, c.holdSegment)
	} else {
		c.requestLink()
	}
}

// holdSegment lets an adaptive store stay just inside the limits of its victim.
func (c *connection) holdSegment() {
	if c.isClosed || !c.tactic().IsAdaptive || c.victim.race == nil {
		c.requestLink()
	} else if delay := c.victim.race.GetAskTime().Sub(c.now.Add(adaptiveRoundTrips * c.RoundTrip)); delay > 0 {
		c.scheduleEvent(delay, c.holdSegment)
	} else {
		c.requestLink()
	}
}

func (c *connection) requestLink() {
	c.write = flow.Write{Transfer: c.transfer, Size: protocol.SegmentSize}
	if c.link == nil || c.isClosed {
		c.sendSegment()
	} else {
		c.link.requestWrite(&c.write, c.sendSegment)
	}
}

func (c *connection) sendSegment() {
	if c.isClosed {
		return
	}
	segmentIndex := c.nextIndex
	c.nextIndex, c.inFlightCount, c.isWaiting = c.nextIndex+1, c.inFlightCount+1, false
	c.onSend()
	lossTime := c.now.Add(c.RoundTrip + queueDuration + computeDuration(protocol.SegmentSize, min(c.sender.bytesPerSecond, c.receiver.bytesPerSecond)))
	size := protocol.SegmentSize
	if c.onRecord != nil {
		size /= 2
		c.sendBytes(c.sender, c.receiver, size, c.onRecord)
	}
	c.sendBytes(c.sender, c.receiver, size, func() {
		isDropped := c.now.Add(c.RoundTrip / 2).After(lossTime)
		c.onArrival(segmentIndex)
		c.sendMessage(c.receiver, c.sender, func() {
			c.inFlightCount--
			c.adjustWindow(isDropped)
			c.sendSegments()
		})
	})
	c.sendSegments()
}

// adjustWindow reacts to a segment that a real queue would have dropped, but does not repeat it.
func (c *connection) adjustWindow(isDropped bool) {
	switch {
	case isDropped:
		c.window, c.hasMetQueue = max(1, c.window-0.3), true
	case c.hasMetQueue:
		c.window = min(c.window+0.1, maxWindow)
	default:
		c.window = min(c.window+1, maxWindow)
	}
}

func (c *connection) closeConnection() {
	if c.isClosed = true; c.link != nil {
		c.link.link.CancelWrite(&c.write)
	}
}
