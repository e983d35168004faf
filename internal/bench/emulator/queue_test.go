package emulator

import (
	"encoding/binary"
	"testing"
	"time"
)

// newOffloadedPacket returns segmentCount TCP segments of 1,448 bytes with a header of 52.
func newOffloadedPacket(segmentCount int, arrivalTime time.Time) packet {
	frame := make([]byte, ipOffset+52+1448*segmentCount)
	frame[offloadTypeOffset], frame[ipOffset], frame[tcpLengthOffset] = 1, ipv4WithoutOptions, 8<<4
	binary.NativeEndian.PutUint16(frame[segmentSizeOffset:], 1448)
	return packet{frame: frame, arrivalTime: arrivalTime}
}

func TestQueueAppliesRateDelayAndTailDrop(t *testing.T) {
	const wireSize = 2 * 1538
	startTime := time.Unix(1, 0)
	link := newQueue(Link{Megabits: 8 * wireSize / 1000.0, Delay: 5 * time.Millisecond, QueueDuration: 2500 * time.Microsecond})
	for range 5 {
		link.addPacket(newOffloadedPacket(2, startTime))
	}
	if actual, expected := link.getTraffic(), (Traffic{AcceptedBytes: 3 * wireSize, DroppedBytes: 2 * wireSize}); actual != expected {
		t.Fatalf("traffic is %+v, expected %+v", actual, expected)
	}
	for _, expected := range []time.Duration{6 * time.Millisecond, 7 * time.Millisecond, 8 * time.Millisecond} {
		if actual := (<-link.packets).arrivalTime.Sub(startTime).Round(time.Microsecond); actual != expected {
			t.Errorf("packet arrives after %s, expected %s", actual, expected)
		}
	}
}

func TestLossRemovesOneSegment(t *testing.T) {
	lossy := newOffloadedPacket(2, time.Time{})
	if !lossy.applyLoss(0) || !lossy.applyLoss(1) || lossy.getWireSize() != 1538 {
		t.Fatalf("packet has %d bytes after one loss, expected 1538", lossy.getWireSize())
	}
	if actual, expected := binary.BigEndian.Uint16(lossy.frame[checksumOffset:]), ^uint16(0x4500+1500); actual != expected {
		t.Errorf("header checksum is %#x, expected %#x", actual, expected)
	}
	if lossy.applyLoss(1) {
		t.Error("packet remains after the loss of its only segment")
	}
}
