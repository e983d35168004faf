package unitcmd

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitCheckCountsTheRemainingRoundsOfASwapAcrossTheEndOfATenure(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		commitAction := func(action protocol.Action) {
			network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignProposal(action)) })
		}
		setTenure := func(tenure uint32) {
			parameters := network.Network.Genesis.Config.Parameters
			parameters.Tenure = tenure
			commitAction(protocol.Action{ChangeParameters: &parameters})
		}
		oldKey, newKey, delegateKey := network.UnitKeys[0], testchain.DeriveKey("spare", 0), testchain.DeriveKey("delegate", 0)
		network.Modify(func(ledger *testchain.Ledger) { ledger.AddKeys(delegateKey) })
		clitest.SetUpUnit(t, network)
		testutil.RequireNoError(t, errors.Join(os.Remove("unit.key"), keyfile.Write("unit.key", newKey)))
		commitAction(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 1}})
		setTenure(2)
		network.FinishRounds(2)
		commitAction(protocol.Action{SwapUnit: &protocol.SwapUnit{
			Delegate: delegateKey.GetPublicKey(), OldKey: oldKey.GetPublicKey(), NewKey: newKey.GetPublicKey(),
		}})
		setTenure(0)
		for _, step := range []struct{ finishedCount, remainingCount int }{{2, 17}, {15, 2}} {
			network.FinishRounds(step.finishedCount)
			expected := fmt.Sprintf("active within %d rounds", step.remainingCount)
			clitest.RequireOutput(t, cmdutil.ExitSuccess, expected, "unit check --config unit.toml")
		}
		network.FinishRounds(2)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "; sampled in round", "unit check --config unit.toml")
	})
}
