package audit

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestForcedReleaseOfAnotherModelIsDetected(t *testing.T) {
	for targetRound := range uint64(3) {
		history := newHistory(2)
		forced := &protocol.RoundModel{Round: targetRound, Model: history.Summaries[0].Model, Config: history.Summaries[0].Config}
		last := history.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ForceRelease: forced}}})
		result := runAudit(t, history, Options{IsLedgerOnly: true, FirstRound: 3, LastRound: 3}, history.StartServer(t, nil))
		if targetRound == 1 {
			result.requireRounds(t, 3)
		} else {
			result.requireFailure(t, location{3, last.OpenHeight + 1}, "release of round")
		}
	}
}
