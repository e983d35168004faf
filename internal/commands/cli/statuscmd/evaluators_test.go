package statuscmd

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
)

func TestStatusNamesVerdictsAndMissingEvaluators(t *testing.T) {
	clitest.RunWithBuiltInModel(t, func(t *testing.T, network *mockstore.Network) {
		finishRounds := func(count int) {
			for range count {
				network.FinishRoundWithModel(crowding.NewInitialModel(2))
			}
		}
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignEvaluators(ledger.ListEvaluators(5))) })
		finishRounds(4)
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(append(ledger.SignEvaluations(true, 0, 3), ledger.SignEvaluations(false, 1)...)...)
		})
		const verdicts = "approved by depot-0, depot-3; rejected by depot-1; no verdict from depot-2, depot-4\n"
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "a release needs 3 approvals of 5\nthe candidate so far: "+verdicts, "status")
		finishRounds(2)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "warning: the last candidate had too few approvals: "+verdicts, "status")
		network.ReplaceDepot(t, 4, "successor", true)
		finishRounds(1)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "warning: fewer than 5 depots have an evaluator", "status")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "warning: the last candidate had too few approvals: "+verdicts, "status")
	})
}
