package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var clearlyWorseScore, betterScore = protocol.NewScore(2, 1), protocol.NewScore(0.9, 1)

// countRoundsUntilEffect appends aggregated rounds with score until one has effect. It returns
// their number, or 0 if none of 70 has.
func countRoundsUntilEffect(ledger *testchain.Ledger, score protocol.Score, effect protocol.Effect) int {
	for count := 1; count <= 70; count++ {
		if ledger.AppendScoredRound(score); ledger.Results[len(ledger.Results)-1].Summaries[0].Decision.Effect == effect {
			return count
		}
	}
	return 0
}

func upgradeToLatestVersion(ledger *testchain.Ledger) {
	for ledger.Chain.GetSnapshot().State.Version < protocol.LatestVersion {
		ledger.AppendUpgrade()
		ledger.AppendCutoff()
	}
}

func TestReturnsAreFortyRoundsOfTrainingApart(t *testing.T) {
	for name, interruptTraining := range map[string]func(*testchain.Ledger) (trainedCount int){
		"no interruption": func(*testchain.Ledger) int { return 0 },
		"skipped numbers": func(ledger *testchain.Ledger) int {
			ledger.Append(getRound(ledger).Deadline.Add(40 * ledger.Chain.GetSnapshot().Config.Parameters.RoundPeriod))
			return 0
		},
		"void rounds": func(ledger *testchain.Ledger) int {
			for range 40 {
				ledger.AppendCutoff()
			}
			return 0
		},
		"release": func(ledger *testchain.Ledger) int {
			return countRoundsUntilEffect(ledger, betterScore, protocol.EffectReleased)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, version := range []uint64{protocol.Version2, protocol.Version3} {
				config := testchain.NewConfig(2)
				config.Parameters.IsPretrained = true
				ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version, UnitCount: 2, Config: config}))
				ledger.AppendNext()
				testutil.RequireEqual(t, "rounds until the first return", countRoundsUntilEffect(ledger, clearlyWorseScore, protocol.EffectReturned), 12)
				upgradeToLatestVersion(ledger)
				count := interruptTraining(ledger)
				count += countRoundsUntilEffect(ledger, clearlyWorseScore, protocol.EffectReturned)
				// The first candidate after 40 rounds is that of the 44th, and its verdict takes 4 more.
				testutil.RequireEqual(t, "aggregated rounds until the second return", count, 48)
			}
		})
	}
}

func TestTrainingReturnsToTheInitialModelOnlyIfItIsPretrained(t *testing.T) {
	initialModel := testchain.DeriveModel(0)
	for name, testCase := range map[string]struct {
		version uint64
		// releaseModel releases the initial model under a later round number.
		releaseModel func(*testchain.Ledger)
	}{
		"upgrade after a void round": {protocol.Version1, upgradeToLatestVersion},
		"rollback to a void round": {protocol.Version3, func(ledger *testchain.Ledger) {
			countRoundsUntilEffect(ledger, betterScore, protocol.EffectReleased)
			schema := ledger.Chain.GetSnapshot().Config.Schema.HashWithoutEncodings()
			ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: 1, Model: initialModel, Schema: schema}}))
		}},
		"forced release of a void round": {protocol.Version3, func(ledger *testchain.Ledger) {
			target := protocol.RoundModel{Round: 1, Model: initialModel, Config: ledger.Chain.GetSnapshot().State.Config}
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ForceRelease: &target}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: testCase.version, UnitCount: 2, Model: initialModel}))
			ledger.AppendNext()
			ledger.AppendCutoff()
			testCase.releaseModel(ledger)
			released := ledger.AppendCutoff().Snapshot.State.Release.Released
			testutil.RequireEqual(t, "release of the initial model after round 0", released.Round > 0 && released.Model == initialModel, true)
			ledger.Chain = restoreChain(ledger)
			testutil.RequireEqual(t, "rounds until a return", countRoundsUntilEffect(ledger, clearlyWorseScore, protocol.EffectReturned), 0)

			parameters := ledger.Chain.GetSnapshot().Config.Parameters
			parameters.IsPretrained = true
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
			countRoundsUntilEffect(ledger, clearlyWorseScore, protocol.EffectReturned)
			testutil.RequireEqual(t, "base model after the return", getRound(ledger).BaseModel, initialModel)
		})
	}
}
