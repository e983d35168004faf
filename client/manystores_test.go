package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const manyStoresTimeout = time.Second

// addSiblings fills the store lists of two depots, and returns the options of a client. The added stores of a depot
// are silent, except the last aliasCount, which reach its first store.
func addSiblings(network *mockstore.Network, aliasCount int) client.Options {
	aliases := map[string]string{}
	for depotIndex := range testcommittee.MaxFaultyDepots {
		endpoints := network.Network.Genesis.Depots[depotIndex].Endpoints
		for index := 1; index < protocol.MaxStoresPerDepot; index++ {
			sibling := protocol.Store{Name: fmt.Sprintf("store-%x", index), Address: fmt.Sprintf("sibling-%d.invalid:%d", depotIndex, index)}
			endpoints.Stores = append(endpoints.Stores, sibling)
			if index >= protocol.MaxStoresPerDepot-aliasCount {
				aliases[sibling.Address] = endpoints.Stores[0].Address
			}
		}
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(depotIndex), Endpoints: endpoints}}))
		})
	}
	network.FinishRounds(1)
	time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()))
	return client.Options{FailoverTimeout: manyStoresTimeout, DialContext: func(ctx context.Context, networkName, address string) (net.Conn, error) {
		if alias, isFound := aliases[address]; isFound {
			address = alias
		} else if strings.HasPrefix(address, "sibling-") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return network.DialContext(ctx, networkName, address)
	}}
}

func TestSilentStoresOfTwoDepotsCostAFewTimeouts(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		reader := testutil.RequireValue(client.Open(network.Network, addSiblings(network, 0)))
		defer reader.Close()
		setFaults(network.Stores[:testcommittee.MaxFaultyDepots], mockstore.NeverRespond())
		for _, name := range []string{"new client", "client with a view"} {
			startTime := time.Now()
			result := testutil.RequireValue(reader.SyncAll(t.Context()))
			testutil.RequireEqual(t, "compared count", result.ComparedCount, testcommittee.Quorum)
			if duration, limit := time.Since(startTime), 5*manyStoresTimeout; duration > limit {
				t.Errorf("%s: SyncAll took %s, expected at most %s", name, duration, limit)
			}
		}
	})
}

func TestDepotCountsOnceIfSeveralSiblingsOfSilentStoresAnswer(t *testing.T) {
	for range 20 { // Each client has another order of the stores.
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			reader := openSyncedClient(t, network, addSiblings(network, 3))
			startTime := time.Now()
			testutil.RequireEqual(t, "compared count", testutil.RequireValue(reader.SyncAll(t.Context())).ComparedCount, testcommittee.DepotCount)
			if duration, limit := time.Since(startTime), 3*manyStoresTimeout; duration >= limit {
				t.Errorf("SyncAll took %s, expected less than %s", duration, limit)
			}
			network.FinishRounds(3)
			time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()))
			for _, store := range network.Stores[testcommittee.MaxFaultyDepots:] {
				store.Stop()
			}
			if _, err := reader.Sync(t.Context()); err == nil {
				t.Error("Sync after missed rounds succeeded with two depots, expected an error")
			}
		})
	}
}
