package unit

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitThatWasOfflineDropsTheModelThatOperatorsWithdrew(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		scoring := u.installScoringTrainer(-10)
		u.startDaemon()
		initial, state := u.runUntil(0).Released, u.runUntil(8)
		testutil.RequireEqual(t, "installed round", u.readStatus().Model.Round, 4)
		u.cutPower()
		for _, model := range []protocol.RoundModel{initial, state.Candidate.Model} {
			u.network.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendNext(ledger.SignProposal(protocol.Action{ForceRelease: &model}))
			})
			u.network.FinishRounds(1)
		}
		scoring.slope.Store(1000) // The stop now prefers round 4 to round 8.
		u.startDaemon()
		u.runUntil(10)
		testutil.RequireEqual(t, "installed round", u.readStatus().Model.Round, 8)
	})
}
