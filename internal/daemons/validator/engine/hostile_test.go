package engine

import (
	"runtime"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func measureAllocation(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestOldBlocksAreSkippedUndecoded(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	block := protocol.CommittedBlock{Block: protocol.Block{Entries: make([]protocol.Entry, protocol.MaxArrayLength)}}
	message := &Message{Blocks: slices.Repeat([][]byte{protocol.Encode(&block)}, 79)}
	if allocation := measureAllocation(func() { e.deliverMessage(0, message) }); allocation > 4<<20 {
		t.Errorf("blocks of height 0 allocated %d bytes, expected at most 4 MiB", allocation)
	}
}

func TestOversizedControlMessageIsRefusedUndecoded(t *testing.T) {
	data := protocol.Encode(&Message{RestartResponse: &RestartResponse{Votes: make([]consensus.SignedVote, 20_000)}})
	var err error
	if allocation := measureAllocation(func() { _, err = DecodeMessage(data) }); allocation > uint64(len(data)) {
		t.Errorf("message of %d bytes allocated %d bytes, expected fewer", len(data), allocation)
	}
	testchain.RequireCode(t, err, protocol.CodeTooLarge)
}

func TestEntriesThatDifferFromTheirHeaderNeverReachTheEngine(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	block := e.ledger.Blocks[1].Block
	block.Entries = e.ledger.CertifyUpdates(1)
	for _, message := range []*consensus.Message{{Block: &block}, {Proposal: &consensus.Proposal{Block: block}}} {
		_, err := DecodeMessage(protocol.Encode(&Message{Consensus: message}))
		testchain.RequireCode(t, err, protocol.CodeInvalidBlock)
	}
}
