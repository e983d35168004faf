package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// exchangeDepots adds three depots, and then removes and stops the first removedCount of the genesis.
func exchangeDepots(t *testing.T, network *mockstore.Network, removedCount int) (added []*mockstore.Store) {
	for index := range 3 {
		added = append(added, network.AddDepot(t, fmt.Sprint("added-", index)))
		network.FinishRounds(1)
	}
	for depotIndex, store := range network.Stores[:removedCount] {
		network.RemoveDepot(fmt.Sprint("depot-", depotIndex))
		network.FinishRounds(1)
		store.Stop()
	}
	return added
}

func TestNewClientFindsTheDepotsThroughOneOfTheGenesis(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		added := exchangeDepots(t, network, 6)
		added[0].Stop()
		added[1].Stop() // The heads of f + 1 current depots suffice, although the genesis has a higher f.
		c := openSyncedClient(t, network, client.Options{PreferredDepots: []int{0, 9}})
		testutil.RequireEqual(t, "committee", c.GetCommittee(), protocol.Committee(0b1111<<6))
	})
}

// The retired keys sign a roster of six depots, for which the heads of the hostile depots 0 and 1 would suffice.
func TestReturningUnitRefusesRosterOfRetiredKeysDuringALongOutage(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		options := client.Options{StateDirectory: t.TempDir(), UnitKey: network.UnitKeys[0]}
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
		fork := retireQuorum(t, network)
		fork.Modify(func(ledger *testchain.Ledger) { ledger.AppendDepotChange(ledger.SignDepotRemoval("depot-6")) })
		fork.FinishRounds(1)
		for _, store := range network.Stores[2:] {
			store.Stop()
		}
		network.Stores[1].SetHistory(fork)
		c := openClient(t, network, options)
		requireRefusalForPeriods(t, c, 50)
		testutil.RequireEqual(t, "height", c.GetView().GetHeight(), 1)
	})
}

func requireRefusalForPeriods(t *testing.T, c *client.Client, periodCount time.Duration) {
	t.Helper()
	for startTime := time.Now(); time.Since(startTime) < periodCount*mockstore.RoundPeriod; {
		_, err := c.Sync(t.Context())
		requireClass(t, err, client.ErrUnavailable)
		if !strings.Contains(err.Error(), "mirror_urls") {
			t.Fatalf("error %q does not name mirror_urls", err)
		}
		time.Sleep(mockstore.RoundPeriod / 2)
	}
}

func TestReturningUnitNeedsAMirrorOnceTooFewKnownDepotsRemain(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		options := client.Options{StateDirectory: t.TempDir(), UnitKey: network.UnitKeys[0]}
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
		added := exchangeDepots(t, network, 6)
		c := openClient(t, network, options)
		requireRefusalForPeriods(t, c, 20)
		testutil.RequireNoError(t, c.Close())

		mirrorOptions := options
		mirrorOptions.Mirrors = []string{added[0].GetURL()}
		testutil.RequireNoError(t, openSyncedClient(t, network, mirrorOptions).Close())
		network.FinishRounds(3)
		c = openSyncedClient(t, network, options) // It has stored the current roster.
		testutil.RequireEqual(t, "height", c.GetView().GetHeight(), network.GetHead().Last.Header.Height)
	})
}

func TestReturningUnitFindsTheDepotsThroughThreeKnownOnes(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		options := client.Options{StateDirectory: t.TempDir(), UnitKey: network.UnitKeys[0]}
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
		exchangeDepots(t, network, 4)
		testutil.RequireEqual(t, "committee", openSyncedClient(t, network, options).GetCommittee(),
			protocol.Committee(0b111111<<4))
	})
}
