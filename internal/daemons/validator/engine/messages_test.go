package engine

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// buildCostlyMessages returns, for each kind, a message of depot 4 that costs an engine at height 3
// as much as possible, and changes nothing, so that it can be repeated.
func (e *testEngine) buildCostlyMessages() map[Kind]*Message {
	forgeCertificate := func(vote protocol.Vote) protocol.VoteCertificate {
		signatures := testchain.SignMessage(e.ledger.ValidatorKeys, testchain.FirstQuorum, vote.BuildMessage(e.ledger.Network.ID))
		signatures.Signatures[testcommittee.Quorum-1][0] ^= 1
		return protocol.VoteCertificate{Vote: vote, Signatures: signatures}
	}
	next := e.chain.Build(nil, e.snapshot.Header.Time+1, 4, e.ledger.ValidatorKeys[4]).Block
	commit := forgeCertificate(protocol.Vote{Type: protocol.VoteCommit, Height: 4, View: 1, Block: next.Header.ComputeHash()})
	forgedVote := consensus.SignedVote{Vote: protocol.Vote{Type: protocol.VoteTimeout, Height: 4, View: 1}}
	proposal := &consensus.Proposal{Block: *next, Signed: consensus.SignedVote{Vote: commit.Vote}}
	proposal.Signed.Vote.Type, proposal.Signed.Vote.View = protocol.VoteProposal, uint64(testcommittee.DepotCount+4-e.snapshot.Header.Proposer)
	forgedCheckpoint := e.ledger.SignCheckpoint(4)
	forgedCheckpoint.Signatures.Signatures[0][0] ^= 1
	response := e.buildResponse()
	response.Votes = slices.Repeat([]consensus.SignedVote{forgedVote}, maxEvidenceVotes)
	return map[Kind]*Message{
		KindProposal:          {Consensus: &consensus.Message{Proposal: proposal}},
		KindBlock:             {Consensus: &consensus.Message{Block: next}},
		KindVote:              {Consensus: &consensus.Message{Vote: &forgedVote}},
		KindCertificate:       {Consensus: &consensus.Message{Certificate: &commit}},
		KindBlockRequest:      {Consensus: &consensus.Message{BlockRequest: &consensus.BlockRequest{Height: 2}}},
		KindBlocks:            {Blocks: [][]byte{protocol.Encode(&protocol.CommittedBlock{Block: *next, Certificate: commit})}},
		KindEntries:           {Entries: e.ledger.CertifyUpdates(1)},
		KindHeartbeat:         {Heartbeat: &Heartbeat{Height: 1000}},
		KindSyncRequest:       {SyncRequest: 1},
		KindCheckpointRequest: {CheckpointRequest: 1000},
		KindCheckpoint:        {Checkpoint: forgedCheckpoint},
		KindRestartRequest:    {RestartRequest: &Nonce{}},
		KindRestartResponse:   {RestartResponse: &response},
	}
}

type verificationCounter struct {
	consensus.Ed25519
	count int
}

func (c *verificationCounter) Verify(key protocol.PublicKey, message []byte, signature protocol.Signature) bool {
	c.count++
	return c.Ed25519.Verify(key, message, signature)
}

// This test fails for a new field of either union until buildCostlyMessages covers it.
func TestEveryKindOfMessageHasBoundedCost(t *testing.T) {
	const repeatCount, maxVerificationCount, maxResponseSize = 1000, 3 * maxEvidenceVotes, 1 << 20
	fieldCount := 0
	for _, union := range []reflect.Type{reflect.TypeFor[Message](), reflect.TypeFor[consensus.Message]()} {
		for _, field := range reflect.VisibleFields(union) {
			if field.IsExported() && field.Name != "Consensus" {
				fieldCount++
			}
		}
	}
	testutil.RequireEqual(t, "number of kinds", int(kindCount), fieldCount)
	for kind := range kindCount {
		e := newTestEngine(t, SigningRecord{IsComplete: true})
		e.deliverBlocks()
		counter := &verificationCounter{}
		e.verifier.Scheme = countingScheme{counter, &e.invalidSignatureCount}
		e.startHeight(e.lastBlock, &e.lastCommit)
		data := protocol.Encode(e.buildCostlyMessages()[kind])
		message := testutil.RequireValue(DecodeMessage(data))
		testutil.RequireEqual(t, "kind", message.GetKind(), kind)
		testutil.RequireEqual(t, "may be large", getMaxSize(data) > maxControlMessageSize, kind < BulkKindCount)
		responseSize := 0
		for range repeatCount {
			for _, send := range e.deliverMessage(4, message).Sends {
				responseSize += len(protocol.Encode(send.Message))
			}
		}
		if counter.count > maxVerificationCount || responseSize > maxResponseSize {
			t.Errorf("%d messages of kind %d caused %d verifications and %d bytes of responses, expected at most %d and %d",
				repeatCount, kind, counter.count, responseSize, maxVerificationCount, maxResponseSize)
		}
	}
}

func FuzzDecodeMessageAllocatesInProportion(f *testing.F) {
	const baseAllocation, allocationPerByte = 1 << 20, 1024
	e := newTestEngine(f, SigningRecord{IsComplete: true})
	e.deliverBlocks()
	for _, message := range e.buildCostlyMessages() {
		f.Add(protocol.Encode(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation := measureAllocation(func() {
			if message, err := DecodeMessage(data); err == nil {
				_ = message.DecodeBlocks(0) // Only the allocation matters.
			}
		})
		if maxAllocation := uint64(baseAllocation + allocationPerByte*len(data)); allocation > maxAllocation {
			t.Fatalf("%d bytes allocated %d bytes, expected at most %d", len(data), allocation, maxAllocation)
		}
	})
}
