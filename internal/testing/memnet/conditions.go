package memnet

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// packetSize is the number of stream bytes to which Conditions.LossRate applies.
	packetSize = 1460
	// A lost segment is sent again after a timeout that doubles within the limits of Linux.
	minRetransmissionTimeout, maxRetransmissionTimeout = 200 * time.Millisecond, 2 * time.Minute
	// handshakeTimeout is the first retransmission timeout of a dial.
	handshakeTimeout = time.Second
)

// Conditions describes the path from one host to another. The zero value delivers everything at once.
type Conditions struct {
	// Each packet takes Delay and a uniform part of Jitter. Jitter reorders datagrams, but no stream.
	Delay, Jitter time.Duration
	// LossRate is the probability that a packet is lost, so 1 is a partition. A lost datagram is gone. A
	// lost segment of a stream holds up all later ones until a retransmission arrives.
	LossRate float64
}

// SetConditions makes getConditions decide about every packet from now on. It must be safe for concurrent
// use, and must not call the network.
func (n *Network) SetConditions(getConditions func(source, destination *Host) Conditions) {
	n.getConditions.Store(&getConditions)
}

// drawTransmission decides about one attempt to send packetCount packets, which fails if any is lost.
func (n *Network) drawTransmission(source, destination *Host, packetCount int) (delay time.Duration, isLost bool) {
	getConditions := n.getConditions.Load()
	if getConditions == nil {
		return 0, false
	}
	conditions := (*getConditions)(source, destination)
	n.randomMutex.Lock()
	defer n.randomMutex.Unlock()
	random := rand.New(&n.randomSource)
	delay = conditions.Delay + time.Duration(random.Float64()*float64(conditions.Jitter))
	return delay, random.Float64() >= math.Pow(1-conditions.LossRate, float64(packetCount))
}
