package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newLedgerWithDepots(depotCount int) *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{DepotCount: depotCount}))
	ledger.AppendNext()
	return ledger
}

func TestOnlyVersion5AcceptsOtherDepotCounts(t *testing.T) {
	full := testchain.NewFixture(testchain.Options{DepotCount: protocol.MaxDepotCount}).Network.Genesis.Depots
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		genesis := testchain.NewFixture(testchain.Options{Version: version}).Network.Genesis
		for depotCount := range protocol.MaxDepotCount + 1 {
			genesis.Depots = full
			clear(genesis.Depots[depotCount:])
			genesis.Config.Parameters.WriteQuorum = uint8(protocol.NewCommittee(depotCount).GetWriteQuorum())
			if err := genesis.Validate(); (err == nil) != (depotCount == 7 || version >= 5 && depotCount >= 4) {
				t.Errorf("genesis of version %d with %d depots has error %v", version, depotCount, err)
			}
		}
	}
}

func TestReplacementCannotChangeTheDepotCount(t *testing.T) {
	added := testchain.NewDepot("added", testchain.DeriveKey("a", 0), testchain.DeriveKey("b", 0), testchain.DeriveKey("c", 0))
	for _, depotCount := range []uint8{5, 7} {
		for action, expectedCount := range map[*protocol.ReplaceDepot]int{
			{DepotIndex: depotCount - 1}: 0, {DepotIndex: depotCount, Depot: added}: 0,
			{DepotIndex: depotCount - 1, Depot: added}: 1,
		} {
			ledger := newLedgerWithDepots(int(depotCount))
			entry := ledger.SignProposal(protocol.Action{ReplaceDepot: action})
			result := ledger.BuildNext(ledger.Chain.GetSnapshot().Header.Time+1, entry)
			testutil.RequireEqual(t, "valid entries", len(result.Block.Entries), expectedCount)
		}
	}
}

// At 5 and 6 depots, two certificates of one unit may share no honest attester, so only the ledger orders them.
func TestSecondEnvelopeOfAUnitIsInvalidWithOtherAttesters(t *testing.T) {
	for depotCount, otherHolders := range map[int]protocol.DepotSet{5: 0b11100, 6: 0b111000} {
		ledger := newLedgerWithDepots(depotCount)
		unitKey, norms := ledger.UnitKeys[0], []uint64{0}
		first := ledger.CertifyUpdate(unitKey, protocol.Hash{1}, norms, 0b111)
		second := ledger.CertifyUpdate(unitKey, protocol.Hash{2}, norms, otherHolders)
		countValid := func(entries ...protocol.Entry) int {
			return len(ledger.BuildNext(ledger.Chain.GetSnapshot().Header.Time+1, entries...).Block.Entries)
		}
		testutil.RequireEqual(t, "valid entries of the second alone", countValid(second), 1)
		testutil.RequireEqual(t, "valid entries of both", countValid(first, second), 1)
		ledger.AppendNext(first)
		testutil.RequireEqual(t, "valid entries after the first", countValid(second), 0)
	}
}
