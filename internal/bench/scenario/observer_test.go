package scenario

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSetupKeepsTheRetentionOfTheScenario(t *testing.T) {
	scenario := newScenario()
	scenario.Rounds.Period, scenario.Rounds.Retention = 10, 2
	scenario.Fleet.UnitCount, scenario.Rounds.SampleSize, scenario.Rounds.MinUpdates = 8, 8, 1
	config := scenario.buildConfig()
	config.Parameters = scenario.buildSetupParameters()
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Config: config, Retention: scenario.buildRetention()}))
	setupRound := ledger.AppendNext().Snapshot.State.Round.Number
	for _, proposal := range scenario.listSetupProposals(setupRound, protocol.ModelHashes{}) {
		ledger.AppendNext(ledger.SignProposal(proposal.Action))
	}
	state := ledger.AppendNext().Snapshot.State
	testutil.RequireEqual(t, "round", state.Round.Number, setupRound+1)
	testutil.RequireEqual(t, "retention", state.Retention, protocol.Retention{BlobRounds: 2, ModelRounds: 3})
}
