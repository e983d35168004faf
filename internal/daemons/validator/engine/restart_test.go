package engine

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
)

// Depot 5 responds late, as a new key does, with a vote of depot 6 that is not in its vote log.
func TestUnrecordedVoteStopsVotingOnlyIfItCanPrecedeTheStart(t *testing.T) {
	for newBlockCount, expected := range []Mode{ModeAbstaining, ModeAbstaining, ModeVoting} {
		e := newTestEngine(t, SigningRecord{IsComplete: true})
		e.deliverBlocks()
		e.deliverResponses(e.buildResponse(), 0, 1, 2, 3, 4)
		for range newBlockCount {
			e.ledger.AppendNext()
			e.deliverBlocks()
		}
		e.requireMode(ModeVoting)
		response := e.buildResponse()
		response.Votes = []consensus.SignedVote{e.signTimeoutVote(6, e.getHeight()+1)}
		e.deliverResponses(response, 5)
		e.requireMode(expected)
	}
}
