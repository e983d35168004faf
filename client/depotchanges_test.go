package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// exchangeDepots adds three depots, and then removes and stops all of the genesis but the last.
func exchangeDepots(t *testing.T, network *mockstore.Network) (added []*mockstore.Store) {
	for index := range 3 {
		added = append(added, network.AddDepot(t, fmt.Sprint("added-", index)))
		network.FinishRounds(1)
	}
	for depotIndex, store := range network.Stores[:6] {
		network.RemoveDepot(fmt.Sprint("depot-", depotIndex))
		network.FinishRounds(1)
		store.Stop()
	}
	return added
}

func TestNewClientFindsTheDepotsThroughOneOfTheGenesis(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		added := exchangeDepots(t, network)
		added[0].Stop()
		added[1].Stop() // The heads of f + 1 current depots suffice, although the genesis has a higher f.
		c := openSyncedClient(t, network, client.Options{PreferredDepots: []int{0, 9}})
		testutil.RequireEqual(t, "committee", c.GetCommittee(), protocol.Committee(0b1111<<6))
	})
}

func TestReturningUnitFindsTheDepotsAfterItsOwnStayOff(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		options := client.Options{StateDirectory: t.TempDir(), UnitKey: network.UnitKeys[0]}
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
		exchangeDepots(t, network)
		c, startTime := openClient(t, network, options), time.Now()
		_, err := c.Sync(t.Context())
		for ; err != nil && time.Since(startTime) < 20*mockstore.RoundPeriod; _, err = c.Sync(t.Context()) {
			requireClass(t, err, client.ErrUnavailable)
			time.Sleep(mockstore.RoundPeriod / 2)
		}
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "periods until the sync", int(time.Since(startTime)/mockstore.RoundPeriod), 12)
		testutil.RequireEqual(t, "height", c.GetView().GetHeight(), network.GetHead().Last.Header.Height)
		testutil.RequireNoError(t, c.Close())
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
	})
}
