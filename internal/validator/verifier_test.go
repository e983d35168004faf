package validator

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/validator/engine"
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
		cachedCount := v.verifier.verifications.Len() + v.verifier.knownUpdates.Len()
		testutil.RequireEqual(t, "emptiness of the caches", cachedCount == 0, result.HasOpenedRound)
	}
}
