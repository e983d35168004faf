package emulator

import (
	"sync"
	"time"
)

// Link describes each direction between a host and the switch.
type Link struct {
	// Megabits is the line rate in Mbit/s, including all headers. Zero is unlimited.
	Megabits float64
	// Delay is the propagation time. The round trip between two hosts is twice the sum of theirs.
	Delay time.Duration
	// QueueDuration is the length of the drop-tail queue.
	QueueDuration time.Duration
}

// Traffic counts the bytes, with all headers, that one direction of a link has accepted and dropped.
type Traffic struct{ AcceptedBytes, DroppedBytes int64 }

// queue is one direction of a link.
type queue struct {
	link Link
	// packets is in order of arrivalTime.
	packets chan packet

	mutex sync.Mutex
	// idleTime is when the link will have sent all accepted packets.
	idleTime time.Time
	traffic  Traffic
}

func newQueue(link Link) *queue {
	return &queue{link: link, packets: make(chan packet, maxQueuedPackets)}
}

// addPacket schedules added, which enters the link at its arrivalTime, or drops it.
func (q *queue) addPacket(added packet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size, waitDuration := added.getWireSize(), max(0, q.idleTime.Sub(added.arrivalTime))
	if q.link.Megabits > 0 && waitDuration > q.link.QueueDuration || len(q.packets) == cap(q.packets) {
		q.traffic.DroppedBytes += int64(size)
		return
	}
	if q.link.Megabits > 0 {
		waitDuration += time.Duration(float64(8*size) / q.link.Megabits * float64(time.Microsecond))
	}
	q.idleTime = added.arrivalTime.Add(waitDuration)
	added.arrivalTime = q.idleTime.Add(q.link.Delay)
	q.traffic.AcceptedBytes += int64(size)
	q.packets <- added
}

// deliverPackets passes each packet to deliver at its arrivalTime, until closed is closed.
func (q *queue) deliverPackets(closed <-chan struct{}, deliver func(packet)) {
	for {
		select {
		case <-closed:
			return
		case next := <-q.packets:
			if remaining := time.Until(next.arrivalTime); remaining > minSleepDuration {
				time.Sleep(remaining)
			}
			deliver(next)
		}
	}
}

func (q *queue) getTraffic() Traffic {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.traffic
}
