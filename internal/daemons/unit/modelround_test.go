package unit

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestVersion1UnitNumbersRestoredModelByItsRound(t *testing.T) {
	key := testchain.DeriveKey("unit", 0)
	runInVirtualTime(t, mockstore.Options{Version: protocol.Version1, Units: []protocol.Unit{{Key: key.GetPublicKey(), Name: "stop"}}}, func(t *testing.T, u *testUnit) {
		u.config.Key = key
		u.startDaemon()
		u.runUntil(1)
		rollback := &protocol.RollBack{Round: 1, Model: u.network.GetHead().Last.State.Round.BaseModel, Schema: protocol.HashValue(&u.network.Network.Genesis.Config.Schema)}
		u.runUntil(3)
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: rollback}))
		})
		u.runUntil(4)
		testutil.RequireEqual(t, "round of the installed model", u.readStatus().Model.Round, 1)
	})
}
