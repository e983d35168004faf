package engine

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// runLedgerWrite runs a step and its ledger write, but not its write to the vote log.
func (e *testEngine) runLedgerWrite() *Ready {
	ready := testutil.RequireValue(e.Step(e.now))
	batch := e.db.NewBatch()
	for _, commit := range ready.Commits {
		batch.AppendBlock(commit.Result, commit.Certificate)
	}
	testutil.RequireNoError(e.t, batch.Commit())
	e.MarkStored(ready.Commits)
	return ready
}

// receiveVotes passes vote from each of depotIndexes to the engine, without a step.
func (e *testEngine) receiveVotes(vote protocol.Vote, depotIndexes ...int) {
	for _, depotIndex := range depotIndexes {
		key := e.ledger.ValidatorKeys[depotIndex]
		signed := &consensus.SignedVote{Vote: vote, Signature: key.Sign(vote.BuildMessage(e.ledger.Network.ID))}
		e.Receive(e.now, key.GetPublicKey(), &Message{Consensus: &consensus.Message{Vote: signed}})
	}
}

func hasCheckpointSignature(ready *Ready, height uint64) bool {
	return slices.ContainsFunc(ready.Sends, func(send Send) bool {
		return send.Message.Checkpoint != nil && send.Message.Checkpoint.Checkpoint.Size == height+1
	})
}

// The commit certificate holds four votes of peers and the validator's own. If the validator lost power and its
// ledger before that vote was in the vote log, it could time out in that view, and another block could commit.
func TestCheckpointWaitsForTheOwnCommitVoteOnly(t *testing.T) {
	for _, voteStage := range []string{"in the step of the commit", "in an unreleased step", "in a released step"} {
		t.Run(voteStage, func(t *testing.T) {
			e := newTestEngine(t, SigningRecord{IsComplete: true})
			e.deliverBlocks()
			e.deliverResponses(e.buildResponse(), 0, 1, 2, 3)
			e.ledger.AppendNext()
			committed := e.ledger.Blocks[4]
			commitVote, prepareVote := committed.Certificate.Vote, committed.Certificate.Vote
			prepareVote.Type = protocol.VotePrepare
			e.receiveVotes(prepareVote, 0, 1, 2, 3, 4)
			block := &Message{Consensus: &consensus.Message{Block: &committed.Block}}
			e.Receive(e.now, e.ledger.ValidatorKeys[0].GetPublicKey(), block)
			var voteStep *Ready
			if voteStage != "in the step of the commit" {
				voteStep = e.runLedgerWrite()
			}
			if voteStage == "in a released step" {
				e.MarkDurable(voteStep)
			}
			e.receiveVotes(commitVote, 0, 1, 2, 3)
			commitStep := e.runLedgerWrite()
			testutil.RequireEqual(t, "commits", len(commitStep.Commits), 1)
			e.Receive(e.now, e.ledger.ValidatorKeys[0].GetPublicKey(), &Message{CheckpointRequest: 5})
			isSigned := hasCheckpointSignature(e.runLedgerWrite(), 4)
			testutil.RequireEqual(t, "signed after the ledger write", isSigned, voteStage == "in a released step")
			if !isSigned {
				if voteStep == nil {
					voteStep = commitStep
				}
				e.MarkDurable(voteStep)
				testutil.RequireEqual(t, "signed after the vote", hasCheckpointSignature(e.runLedgerWrite(), 4), true)
			}
		})
	}
}
