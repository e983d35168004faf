package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func openLargeLedger(version uint64, unitCount int) *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version, UnitCount: 2, ExtraUnitCount: unitCount - 2, Config: testchain.NewConfig(30_000)}))
	ledger.AppendNext()
	return ledger
}

func signEnrollment(ledger *testchain.Ledger, keyIndex int) protocol.Entry {
	unit := protocol.Unit{Key: testchain.DeriveKey("new", keyIndex).GetPublicKey(), Name: strings.Repeat("n", protocol.MaxNameSize)}
	return ledger.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{unit}}})
}

func signRevocation(ledger *testchain.Ledger, key protocol.PublicKey) protocol.Entry {
	return ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{key}}})
}

func isPaged(ledger *testchain.Ledger) bool {
	return protocol.IsUnitPageIndex(ledger.Objects[ledger.Chain.GetSnapshot().State.Units])
}

// finishRoundOnBothChains requires that a restored chain has the same units and sample, and accepts the blocks
// of entries and the cutoff. It returns the size of the cutoff's objects other than the manifest.
func finishRoundOnBothChains(t *testing.T, ledger *testchain.Ledger, entries ...protocol.Entry) (objectsSize int) {
	t.Helper()
	restored, snapshot := restoreChain(ledger), ledger.Chain.GetSnapshot()
	testutil.RequireEqual(t, "restored units and sample", protocol.HashValue([]any{restored.GetSnapshot().Units, restored.GetSnapshot().Sample}), protocol.HashValue([]any{snapshot.Units, snapshot.Sample}))
	results := []*chain.Result{ledger.AppendNext(entries...), ledger.AppendCutoff()}
	for _, result := range results {
		restored.Commit(testutil.RequireValue(restored.Verify(result.Block, chain.TrustEntrySignatures)))
	}
	for _, object := range results[1].Objects {
		objectsSize += len(object.Data)
	}
	return objectsSize - len(protocol.Encode(results[1].Manifest))
}

func TestRegistryIsPagedAboveItsThresholdFromVersion3(t *testing.T) {
	for _, version := range []uint64{protocol.Version2, protocol.Version3} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			ledger := openLargeLedger(version, protocol.MaxUnpagedUnitCount)
			testutil.RequireEqual(t, "paging at the threshold", isPaged(ledger), false)
			finishRoundOnBothChains(t, ledger, signEnrollment(ledger, 0))
			testutil.RequireEqual(t, "paging above the threshold", isPaged(ledger), version == protocol.Version3)
			upgradeToLatestVersion(ledger)
			testutil.RequireEqual(t, "paging in the latest version", isPaged(ledger), true)
			if size := finishRoundOnBothChains(t, ledger, signRevocation(ledger, ledger.Chain.GetSnapshot().Sample[0])); size > 30_000 {
				t.Errorf("a revocation added %d bytes of objects, expected one page and the index", size)
			}
			if size := finishRoundOnBothChains(t, ledger); size > 2000 {
				t.Errorf("a round without changes added %d bytes of objects, expected no page or index", size)
			}
		})
	}
}
