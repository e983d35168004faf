package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRestartedStoreInvitesTheUnitsOfTheOpenRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var datagrams memnet.Network
		c := newTestCluster(t, teststores.Options{})
		synctest.Wait() // The validators read the stack at their start.
		c.Stack.ListenPacket = datagrams.OpenPacketListener
		node := c.startDepots(testcommittee.AllDepots).getNode(0)
		node.Stop()
		node.Start()
		time.Sleep(time.Second)
		secret := notice.ComputeSecret(c.ListSampledKeys()[0], c.getTarget(node).Key)
		tokens := secret.DeriveTokens(c.Ledger.Network.ID, c.Chain.GetSnapshot().State.Round.Seed)
		socket := testutil.RequireValue(datagrams.OpenConnection(t.Context(), "udp", node.Store.Address))
		defer socket.Close()
		testutil.RequireValue(socket.Write(tokens.NewRequest(notice.KindRenewedInvitation, 1).FormatDatagram()))
		testutil.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(time.Second)))
		buffer := make([]byte, notice.MaxDatagramSize)
		status := notice.StatusQueued
		for status == notice.StatusQueued { // The invitation may overtake the confirmation.
			response := buffer[:testutil.RequireValue(socket.Read(buffer))]
			status = testutil.RequireValue(protocol.Decode[notice.Invitation](response)).Status
		}
		testutil.RequireEqual(t, "status", status, notice.StatusOpened)
	})
}
