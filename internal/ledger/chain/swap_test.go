package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var delegateKey = testchain.DeriveKey("delegate", 0)

// restoreChain returns the chain of a depot that starts at the last block, which opens a round.
func restoreChain(ledger *testchain.Ledger) *chain.Chain {
	return testutil.RequireValue(chain.Restore(ledger.Network, &ledger.Chain.GetSnapshot().Header, ledger.GetObject))
}

func openDelegatedLedger(version uint64) *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version, UnitCount: 400, Config: testchain.NewConfig(20)}))
	ledger.AddKeys(delegateKey)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 100}}))
	return ledger
}

func signSwap(ledger *testchain.Ledger, oldKey, newKey protocol.PublicKey) protocol.Entry {
	return ledger.SignProposal(protocol.Action{SwapUnit: &protocol.SwapUnit{Delegate: delegateKey.GetPublicKey(), OldKey: oldKey, NewKey: newKey}})
}

// finishRoundWithFinalSeed lets the first depot of the round's order reveal its seed, and returns that.
func finishRoundWithFinalSeed(ledger *testchain.Ledger) protocol.Hash {
	for ledger.Chain.GetSnapshot().State.RevealedSeedPriority < testcommittee.DepotCount {
		ledger.AppendNext()
	}
	return ledger.AppendCutoff().Snapshot.State.NextSeed
}

// The delegate sees the seed of the current round, and two faulty depots compute those of the next two.
func TestDelegateCannotChooseASampledKey(t *testing.T) {
	const keysPerSeed = 10
	preview, ledger := openDelegatedLedger(protocol.Version3), openDelegatedLedger(protocol.Version3)
	chosenKeys, keyIndex := map[protocol.Hash][]protocol.PublicKey{}, 0
	for seedIndex := range 1 + testcommittee.MaxFaultyDepots {
		for seed := finishRoundWithFinalSeed(preview); len(chosenKeys[seed]) < keysPerSeed; keyIndex++ {
			if key := testchain.DeriveKey("chosen", keyIndex).GetPublicKey(); protocol.ComputeSampleScore(seed, key)[0] < 4 {
				ledger.AppendNext(signSwap(ledger, ledger.UnitKeys[seedIndex*keysPerSeed+len(chosenKeys[seed])].GetPublicKey(), key))
				chosenKeys[seed] = append(chosenKeys[seed], key)
			}
		}
	}
	checkedCount := 0
	for range 5 {
		finishRoundWithFinalSeed(ledger)
		snapshot := ledger.Chain.GetSnapshot()
		for _, key := range chosenKeys[snapshot.State.Round.Seed] {
			checkedCount++
			testutil.RequireEqual(t, "sampling of a chosen key", snapshot.IsSampled(key), false)
		}
	}
	testutil.RequireEqual(t, "checked keys and active units", []int{checkedCount, len(ledger.Chain.GetSnapshot().Units.Active)}, []int{3 * keysPerSeed, 400})
}

func TestSwappedUnitWaitsForOpenedRoundsFromVersion3(t *testing.T) {
	for version, expectedCount := range map[uint64]int{protocol.Version2: 1, protocol.Version3: 1 + testcommittee.SwapWaitingRounds} {
		ledger, newKey := openDelegatedLedger(version), testchain.DeriveKey("spare", 0).GetPublicKey()
		ledger.AppendNext(signSwap(ledger, ledger.UnitKeys[3].GetPublicKey(), newKey))
		for openedCount := 1; openedCount <= 5; openedCount++ {
			units := ledger.Append(getRound(ledger).Deadline + 3_600_000).Snapshot.Units // Skipped numbers do not count.
			ledger.Chain = restoreChain(ledger)
			unit, _ := units.FindUnit(newKey)
			testutil.RequireEqual(t, "activity of the new unit", unit.Name == "stop-3", openedCount >= expectedCount)
			testutil.RequireEqual(t, "revoked count", len(units.Revoked), 1)
		}
		testutil.RequireEqual(t, "waiting count", len(ledger.Chain.GetSnapshot().Governance.WaitingUnits), 0)
	}
}

func TestWaitingUnitCanBeEnrolledRevokedAndSwapped(t *testing.T) {
	ledger := openDelegatedLedger(protocol.Version3)
	var keys [4]protocol.PublicKey
	for index := range keys {
		keys[index] = testchain.DeriveKey("spare", index).GetPublicKey()
	}
	for index, key := range keys[:3] {
		ledger.AppendNext(signSwap(ledger, ledger.UnitKeys[index].GetPublicKey(), key))
	}
	requireEntryCode(t, ledger, signSwap(ledger, ledger.UnitKeys[9].GetPublicKey(), keys[0]), protocol.CodeInvalidValue)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: keys[0], Name: "renamed"}}}}))
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: keys[1:2]}}))
	ledger.AppendNext(signSwap(ledger, keys[2], keys[3]))
	describeUnits := func() (states []string) {
		for _, key := range keys {
			unit, err := ledger.Chain.GetSnapshot().Units.FindUnit(key)
			states = append(states, unit.Name+"/"+string(protocol.GetErrorCode(err)))
		}
		return states
	}
	ledger.AppendCutoff()
	testutil.RequireEqual(t, "units", describeUnits(), []string{"renamed/", "stop-1/revoked_unit", "stop-2/revoked_unit", "/unknown_unit"})
	for range testcommittee.SwapWaitingRounds {
		ledger.AppendCutoff()
	}
	testutil.RequireEqual(t, "units", describeUnits(), []string{"renamed/", "stop-1/revoked_unit", "stop-2/revoked_unit", "stop-2/"})
}
