package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const otherNetworkHint = "the genesis file probably belongs to another network"

func TestSyncNamesTheGenesisOfAnotherNetwork(t *testing.T) {
	network := mockstore.Start(t, mockstore.Options{})
	genesis := network.Network.Genesis
	genesis.Name = "other"
	other := testutil.RequireValue(protocol.NewNetwork(genesis))
	requireHint := func() {
		t.Helper()
		c := testutil.RequireValue(client.Open(other, client.Options{RetryDuration: time.Millisecond}))
		defer c.Close()
		_, err := c.Sync(newContext(t))
		requireClass(t, err, client.ErrVerification)
		if !strings.Contains(err.Error(), otherNetworkHint) || !strings.Contains(err.Error(), other.ID.String()) {
			t.Fatalf("error is %v, expected one with %q and fingerprint %s", err, otherNetworkHint, other.ID)
		}
	}
	requireHint()
	// After a validator change, the first invalid signature is that of the transition.
	network.ReplaceDepot(t, 0, "replacement", true)
	network.FinishRounds(1)
	requireHint()
}

func TestStaleHeadRulesOutAnotherNetwork(t *testing.T) {
	network := mockstore.Start(t, mockstore.Options{})
	network.FinishRounds(3)
	c := openSyncedClient(t, network, client.Options{RetryDuration: time.Millisecond})
	network.Stores[0].FreezeAt(3)
	setFaults(network.Stores[1:], listForgeries()["forged signature"])
	_, err := c.Sync(newContext(t))
	requireClass(t, err, client.ErrVerification)
	testutil.RequireEqual(t, "presence of the hint", strings.Contains(err.Error(), otherNetworkHint), false)
}
