package validator

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestVerifierCachesOnlyTheCurrentRound(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.AppendRound(5)
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "unused"})
	v := &Validator{verifier: newEntryVerifier(counter), metrics: &metrics{committedEntries: counter}}
	for _, result := range ledger.Results[1:] {
		for _, entry := range result.Block.Entries {
			testutil.RequireNoError(t, v.verifier.verifyEntry(ledger.Network.ID, result.Snapshot.StoreKeys, &entry))
		}
		v.reportEvents(&engine.Ready{Commits: []engine.Commit{{Result: result, Certificate: &ledger.Blocks[result.Block.Header.Height].Certificate}}})
		cachedCount := v.verifier.verifications.Len() + v.verifier.verifiedValues.Len() + v.verifier.knownUpdates.Len()
		testutil.RequireEqual(t, "emptiness of the caches", cachedCount == 0, result.HasOpenedRound)
	}
}

func TestVerifierChecksProposalOncePerSnapshot(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	snapshot := *ledger.AppendNext().Snapshot
	verifier := newEntryVerifier(prometheus.NewCounter(prometheus.CounterOpts{Name: "unused"}))
	getErrorCode := func(snapshot *chain.Snapshot, entry protocol.Entry) protocol.ErrorCode {
		return protocol.GetErrorCode(verifier.checkEntry(snapshot, &entry, snapshot.Header.Time))
	}
	entry := ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: snapshot.Sample[:1]}})
	testutil.RequireEqual(t, "code of the first copy", getErrorCode(&snapshot, entry), "")
	unsigned := protocol.Entry{Proposal: &protocol.SignedProposal{Proposal: entry.Proposal.Proposal}}
	testutil.RequireEqual(t, "code of an unsigned copy", getErrorCode(&snapshot, unsigned), protocol.CodeNoQuorum)

	snapshot.NetworkID = protocol.Hash{} // A second call of CheckProposal would fail.
	testutil.RequireEqual(t, "code of the second copy", getErrorCode(&snapshot, entry), "")
	testutil.RequireEqual(t, "code after the commit", getErrorCode(ledger.AppendNext(entry).Snapshot, entry), protocol.CodeProposalReplayed)
}

func TestVerifierCachesAnUpdateOnlyForTheKeysThatVerifyIt(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.AppendRound(5)
	result := ledger.Results[slices.IndexFunc(ledger.Results, func(result *chain.Result) bool { return len(result.Updates) > 0 })]
	entry, storeKeys := protocol.Entry{Update: result.Updates[0].Certificate}, result.Snapshot.StoreKeys
	verifier := newEntryVerifier(prometheus.NewCounter(prometheus.CounterOpts{Name: "unused"}))
	otherKeys := &result.Snapshot.Validators.Keys
	for _, keys := range []*protocol.DepotKeys{otherKeys, otherKeys, storeKeys, storeKeys, otherKeys} {
		testutil.RequireEqual(t, "acceptance", verifier.verifyEntry(ledger.Network.ID, keys, &entry) == nil, keys == storeKeys)
	}
}
