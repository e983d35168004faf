package client_test

import (
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestTrainingModelHasTheRoundThatSelectsIt(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.Version2} {
		mockstore.RunInVirtualTime(t, mockstore.Options{Version: version}, func(t *testing.T, network *mockstore.Network) {
			for marker := range byte(3) {
				commitUpdate(t, network, network.UnitKeys[0], marker+1)
				network.FinishRounds(1)
			}
			c, config := openSyncedClient(t, network, client.Options{}), network.Network.Genesis.Config
			finishRoundWith := func(action protocol.Action) {
				network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignProposal(action)) })
				network.FinishRounds(1)
			}
			requireRound := func(expected ...any) {
				t.Helper()
				view := requireLatestHead(t, c, network).View
				round, hasRound, err := c.FindModelRound(newContext(t), view, view.GetTrainingModel())
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "round and hasRound", []any{int(round), hasRound}, expected)
			}
			requireRound(3, true)

			target := testutil.RequireValue(c.GetRoundModel(newContext(t), 1))
			finishRoundWith(protocol.Action{RollBackModel: &protocol.RollBack{Round: 1, Model: target.Model, Schema: protocol.HashValue(&config.Schema)}})
			requireRound(1, true)

			finishRoundWith(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: testchain.DeriveModel(99)}})
			requireRound(0, false)
			network.FinishRounds(1)
			requireRound(6, true)
		})
	}
}
