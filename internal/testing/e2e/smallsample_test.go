//go:build external

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalPythonAuditorFollowsTheDecisionsOfASmallSample(t *testing.T) {
	usePythonAuditor(t)
	for isPretrained, expectedEffects := range map[bool][]protocol.Effect{
		false: {"none", "released", "none", "returned"},
		true:  {"returned", "none", "none", "none"}, // The last candidate is under 40 rounds after the return.
	} {
		config := testchain.NewConfig(10)
		config.Parameters.ReleaseInterval, config.Parameters.IsPretrained = 2, isPretrained
		ledger := testhistory.New(testchain.Options{UnitCount: 20, Config: config})
		testutil.RequireEqual(t, "effects", ledger.DecideInVoidRounds(2, 1.01, 1.01, 2), expectedEffects)
		testutil.RequireEqual(t, "sampled units of the first tally", ledger.Summaries[17].Decision.Tally.SampledCount, 150)
		path := filepath.Join(t.TempDir(), "genesis.json")
		testutil.RequireNoError(t, os.WriteFile(path, testutil.RequireValue(ledger.Network.FormatFile()), 0o600))
		runProgram(t, "python3", "-m", "fedledger_audit", "--genesis", path, "--store", ledger.StartServer(t, nil))
	}
}
