package flow

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Anyone can request the current config, which is control traffic and may be as large as a proposal.
func TestFloodOfLargeControlResponsesDelaysNeitherRoundNorReceipts(t *testing.T) {
	link := newLinkDriver()
	roundSize := link.repeatTransfers(12, TransferSpec{Class: ClassReplica, Size: 2e6})
	for index := range 250 {
		spec := newPublicSpec(ClassControl, protocol.MaxProposalSize)
		spec.Address = netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 32)
		link.repeatTransfers(2, spec)
	}
	startTime := link.now
	for range 60 {
		if duration := link.measureTransfer(newPublicSpec(ClassControl, 2000)); duration > time.Second {
			t.Fatalf("receipt took %s, expected at most 1s", duration)
		}
		link.runFor(time.Second)
	}
	if fraction := float64(*roundSize) / link.now.Sub(startTime).Seconds() / testCapacity; fraction < 0.9 {
		t.Errorf("round has %.2f of the link, expected at least 0.9", fraction)
	}
}
