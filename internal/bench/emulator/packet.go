package emulator

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"time"
)

// Layout of a frame: a virtio_net_hdr followed by an IPv4 packet.
const (
	offloadTypeOffset = 1
	segmentSizeOffset = 4
	ipOffset          = 10
	totalLengthOffset = ipOffset + 2
	checksumOffset    = ipOffset + 10
	destinationOffset = ipOffset + 16
	tcpOffset         = ipOffset + 20
	tcpLengthOffset   = tcpOffset + 12
	// ipv4WithoutOptions is the first byte of an IP header of 20 bytes.
	ipv4WithoutOptions = 0x45
)

// packet is one IP packet, or consecutive TCP segments with one header.
type packet struct {
	frame []byte
	// arrivalTime is when the packet reaches the next queue or its destination.
	arrivalTime time.Time
}

// getSegments returns the number of packets on the wire and, for several, the header size and
// payload size of each.
func (p *packet) getSegments() (count, headerSize, payloadSize int) {
	if p.frame[offloadTypeOffset] == 0 {
		return 1, 0, 0
	}
	headerSize = tcpOffset - ipOffset + 4*int(p.frame[tcpLengthOffset]>>4)
	payloadSize = int(binary.NativeEndian.Uint16(p.frame[segmentSizeOffset:]))
	return (len(p.frame) - ipOffset - headerSize + payloadSize - 1) / payloadSize, headerSize, payloadSize
}

func (p *packet) getWireSize() int {
	count, headerSize, _ := p.getSegments()
	return len(p.frame) - ipOffset + (count-1)*headerSize + count*ethernetOverhead
}

// applyLoss drops the last segment with the probability that any is lost, and reports whether
// one remains. The kernel does not verify the TCP checksum of an offloaded frame.
func (p *packet) applyLoss(lossFraction float64) bool {
	count, headerSize, payloadSize := p.getSegments()
	if rand.Float64() >= lossFraction*float64(count) {
		return true
	}
	if count == 1 {
		return false
	}
	p.frame = p.frame[:ipOffset+headerSize+(count-1)*payloadSize]
	binary.BigEndian.PutUint16(p.frame[totalLengthOffset:], uint16(len(p.frame)-ipOffset))
	binary.BigEndian.PutUint16(p.frame[checksumOffset:], 0)
	sum := 0
	for offset := ipOffset; offset < tcpOffset; offset += 2 {
		sum += int(binary.BigEndian.Uint16(p.frame[offset:]))
	}
	binary.BigEndian.PutUint16(p.frame[checksumOffset:], ^uint16(1+(sum-1)%0xffff))
	return true
}

// readPackets passes what sender sends to its link, until its device is closed.
func (n *Network) readPackets(sender *host) {
	buffer := make([]byte, ipOffset+1<<16)
	for {
		size, err := sender.device.Read(buffer)
		if err != nil {
			return
		}
		sent := packet{frame: bytes.Clone(buffer[:size]), arrivalTime: time.Now()}
		if size > tcpOffset && buffer[ipOffset] == ipv4WithoutOptions && sent.applyLoss(n.settings.LossFraction) {
			sender.outgoing.addPacket(sent)
		}
	}
}

// switchPacket passes switched to the link of its destination, if that is a host.
func (n *Network) switchPacket(switched packet) {
	destination := [4]byte(switched.frame[destinationOffset:])
	if hostIndex := int(destination[3] - 1); hostIndex < len(n.hosts) && GetAddress(hostIndex) == netip.AddrFrom4(destination) {
		n.hosts[hostIndex].incoming.addPacket(switched)
	}
}
