package client_test

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// retireQuorum replaces depots 2 to 6, and returns the continuation that the retired keys sign,
// which depot 0 serves.
func retireQuorum(t *testing.T, network *mockstore.Network) *mockstore.History {
	fork := startFork(network, 3)
	for depotIndex := testcommittee.MaxFaultyDepots; depotIndex < testcommittee.DepotCount; depotIndex++ {
		network.ReplaceDepot(t, depotIndex, fmt.Sprint("successor-", depotIndex), true)
		network.FinishRounds(1)
	}
	network.Stores[0].SetHistory(fork)
	return fork
}

func TestReturningClientRefusesHeadOfRetiredKeys(t *testing.T) {
	for _, absence := range []string{"offline", "restart", "restart with one source", "skipped rounds"} {
		t.Run(absence, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				options := client.Options{StateDirectory: t.TempDir()}
				c := openSyncedClient(t, network, options)
				fork := retireQuorum(t, network)
				switch absence {
				case "offline":
					c.AdvanceClock(testcommittee.Quorum * mockstore.RoundPeriod)
					fork.FinishRounds(1)
				case "skipped rounds":
					fork.Modify(func(ledger *testchain.Ledger) {
						ledger.Append(testchain.StartTime.Add(protocol.NewMilliseconds(9 * mockstore.RoundPeriod)))
					})
				default:
					testutil.RequireNoError(t, c.Close())
					c = openClient(t, network, options)
					fork.FinishRounds(1)
				}
				if absence == "restart with one source" {
					for _, store := range network.Stores[1:] {
						store.Stop()
					}
					_, err := c.Sync(newContext(t))
					requireClass(t, err, client.ErrUnavailable)
				} else {
					_, err := c.WaitForRound(newContext(t), 1)
					requireEvidence(t, network, err)
				}
				testutil.RequireEqual(t, "height", c.GetView().GetHeight(), 1)
				testutil.RequireNoError(t, c.Close())
			})
		})
	}
}

func TestReturningClientRefusesReceiptOfRetiredKeys(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{StateDirectory: t.TempDir()})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		retireQuorum(t, network)
		c.AdvanceClock(testcommittee.Quorum * mockstore.RoundPeriod)
		_, err := c.Submit(newContext(t), network.UnitKeys[0], update)
		requireEvidence(t, network, err)
		testutil.RequireNoError(t, c.Close())
	})
}
