package memnet

import (
	"bytes"
	"sync"
	"time"
)

// stream is one direction of a connection. It has no goroutine: the reader retransmits lost segments.
type stream struct {
	source, destination *Host

	// changed.L guards the other fields.
	changed *sync.Cond
	// buffer holds receivedSize readable bytes, followed by those of segments, which are in flight.
	buffer                         bytes.Buffer
	receivedSize                   int
	segments                       []segment
	readDeadline, writeDeadline    time.Time
	isReaderClosed, isWriterClosed bool
}

// segment is one write in flight. One of size 0 carries the end of file.
type segment struct {
	size int
	// eventTime is the time of the arrival or, if isLost, of the next transmission.
	eventTime time.Time
	isLost    bool
	// timeout is the current retransmission timeout.
	timeout time.Duration
}

func newStream(source, destination *Host) *stream {
	return &stream{source: source, destination: destination, changed: sync.NewCond(new(sync.Mutex))}
}

func (s *stream) sendSegment(size int) {
	s.segments = append(s.segments, s.transmitSegment(segment{size: size}, size/packetSize+1))
}

func (s *stream) transmitSegment(sent segment, packetCount int) segment {
	delay, isLost := s.source.network.drawTransmission(s.source, s.destination, packetCount)
	if sent.isLost = isLost; isLost {
		sent.timeout = min(max(2*sent.timeout, minRetransmissionTimeout), maxRetransmissionTimeout)
		delay = sent.timeout
	}
	sent.eventTime = time.Now().Add(delay)
	return sent
}

// receiveSegments makes the segments readable that have arrived. It returns when to call it again, or
// zero if only a signal on changed can make more readable.
func (s *stream) receiveSegments() (nextEventTime time.Time) {
	if s.source.isSilent.Load() || s.source.isPaused.Load() || s.destination.isPaused.Load() {
		return time.Time{}
	}
	for len(s.segments) > 0 {
		switch first := s.segments[0]; {
		case time.Until(first.eventTime) > 0:
			return first.eventTime
		case first.isLost:
			// A retransmission repeats only the lost packet. The lost segments behind it follow at once.
			if s.segments[0] = s.transmitSegment(first, 1); !s.segments[0].isLost {
				for index, later := range s.segments {
					if later.isLost {
						s.segments[index] = s.transmitSegment(segment{size: later.size}, 1)
					}
				}
			}
		default:
			s.receivedSize, s.segments = s.receivedSize+first.size, s.segments[1:]
		}
	}
	return time.Time{}
}

func applyChange(changed *sync.Cond, change func()) {
	changed.L.Lock()
	defer changed.L.Unlock()
	change()
	changed.Broadcast()
}

// waitForChange also returns at deadline, unless that is zero. The caller holds changed.L.
func waitForChange(changed *sync.Cond, deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { applyChange(changed, func() {}) }).Stop()
	}
	changed.Wait()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }
