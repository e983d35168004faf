package validator

import (
	"bytes"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func buildLargeProposal(view uint64) *outgoingMessage {
	proposal := &consensus.Proposal{Signed: consensus.SignedVote{Vote: protocol.Vote{Type: protocol.VoteProposal, Height: 5, View: view}}}
	proposal.Block.Header.SeedProof = make([]byte, 10*engine.MaxSmallMessageSize)
	return newOutgoingMessage(&engine.Message{Consensus: &consensus.Message{Proposal: proposal}})
}

// queueReader is the peer of a sendQueue.
type queueReader struct {
	*sendQueue
	fragments reassembler
}

// readMessages returns the messages that at most writeCount writes complete.
func (r *queueReader) readMessages(writeCount int) (messages [][]byte) {
	for range writeCount {
		for frames := bytes.NewReader(r.takeFrames(nil)); frames.Len() > 0; {
			data := testutil.RequireValue(protocol.ReadFrame(frames, engine.MaxMessageSize))
			if data[0] == fragmentMarker {
				data = testutil.RequireValue(r.fragments.addFragment(data))
			}
			if data != nil {
				messages = append(messages, data)
			}
		}
	}
	return messages
}

func TestSmallMessagesOvertakeALargeOneAndCopiesAreDropped(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		queue := &queueReader{sendQueue: newSendQueue(nil)}
		proposal, heartbeat := buildLargeProposal(1), newOutgoingMessage(&engine.Message{Heartbeat: &engine.Heartbeat{}})
		queue.enqueueMessage(proposal)
		queue.readMessages(2)
		for range 3 {
			queue.enqueueMessage(proposal)
			queue.enqueueMessage(heartbeat)
		}
		testutil.RequireEqual(t, "messages", queue.readMessages(100), [][]byte{heartbeat.data, proposal.data})
		queue.enqueueMessage(proposal)
		testutil.RequireEqual(t, "copies in transit", len(queue.readMessages(100)), 0)
		time.Sleep(engine.ComputeTransferTime(len(proposal.data)))
		queue.enqueueMessage(proposal)
		testutil.RequireEqual(t, "later copies", len(queue.readMessages(100)), 1)
	})
}

func TestProposalPreemptsBlocksAndIsDroppedOnceObsolete(t *testing.T) {
	queue := &queueReader{sendQueue: newSendQueue(nil)}
	blocks, proposal := newOutgoingMessage(&engine.Message{Blocks: [][]byte{make([]byte, 100_000)}}), buildLargeProposal(1)
	queue.enqueueMessage(blocks)
	queue.readMessages(2)
	queue.enqueueMessage(proposal)
	testutil.RequireEqual(t, "messages", queue.readMessages(100), [][]byte{proposal.data, blocks.data})

	timeout := newOutgoingMessage(&engine.Message{Consensus: &consensus.Message{
		Certificate: &protocol.VoteCertificate{Vote: protocol.Vote{Type: protocol.VoteTimeout, Height: 5, View: 2}},
	}})
	queue.enqueueMessage(buildLargeProposal(2))
	queue.readMessages(2)
	queue.enqueueMessage(timeout)
	testutil.RequireEqual(t, "messages after the timeout", queue.readMessages(100), [][]byte{timeout.data})

	for height, expectedCount := range []int{4: 1, 5: 0} {
		if height >= 4 {
			queue.enqueueMessage(buildLargeProposal(uint64(height)))
			queue.discardBlocks(uint64(height))
			testutil.RequireEqual(t, "proposals of height 5", len(queue.readMessages(100)), expectedCount)
		}
	}
}

func FuzzReassembler(f *testing.F) {
	first, offset := appendFragment(nil, make([]byte, engine.MaxSmallMessageSize+1), 0)
	second, _ := appendFragment(nil, make([]byte, engine.MaxSmallMessageSize+1), offset)
	f.Add(first[4:], second[4:])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var fragments reassembler
		for _, payload := range [][]byte{first, second} {
			message, err := fragments.addFragment(payload)
			if err != nil && protocol.GetErrorCode(err) == "" || cap(message)+cap(fragments.buffer) > 64+4*(len(first)+len(second)) {
				t.Fatalf("fragment gave error %v and buffers of %d and %d bytes", err, cap(message), cap(fragments.buffer))
			}
		}
	})
}
