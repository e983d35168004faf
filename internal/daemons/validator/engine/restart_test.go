package engine

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
)

// Depot 5 responds late, as a new key does, with a vote of depot 6 that is not in its vote log.
func TestUnrecordedVoteStopsVotingOnlyIfItCanPrecedeTheStart(t *testing.T) {
	for _, test := range []struct {
		newBlockCount  int
		hasSecondRound bool
		expected       Mode
	}{
		{0, true, ModeAbstaining}, {1, true, ModeAbstaining}, {2, true, ModeVoting},
		{2, false, ModeRecovering}, // One of the first responses may be that of a retired key which has leaked.
	} {
		e := newTestEngine(t, SigningRecord{IsComplete: true})
		e.deliverBlocks()
		e.deliverResponses(e.buildResponse(), 0, 1, 2, 3, 4)
		for range test.newBlockCount {
			e.ledger.AppendNext()
			e.deliverBlocks()
		}
		if test.hasSecondRound {
			e.deliverResponses(e.buildResponse(), 0, 1, 2, 3, 4)
		}
		e.requireMode(ModeVoting)
		response := e.buildResponse()
		response.Votes = []consensus.SignedVote{e.signTimeoutVote(6, e.getHeight()+1)}
		e.deliverResponses(response, 5)
		e.requireMode(test.expected)
	}
}
