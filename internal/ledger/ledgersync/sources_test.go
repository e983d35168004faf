package ledgersync

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The replay waits for each request in turn, so every timeout stalls it.
func TestHostileDepotsGainNothingFromListingManyStores(t *testing.T) {
	const requestCount, roundTrip = 600, 100 * time.Millisecond
	for _, hostileStoreCount := range []int{1, protocol.MaxStoresPerDepot} {
		fixture := testchain.NewFixture(testchain.Options{Endpoints: func(depotIndex int) protocol.Endpoints {
			endpoints := protocol.Endpoints{ValidatorAddress: fmt.Sprintf("depot-%d.invalid:1", depotIndex)}
			for index := 0; index == 0 || depotIndex < testcommittee.MaxFaultyDepots && index < hostileStoreCount; index++ {
				endpoints.Stores = append(endpoints.Stores, protocol.Store{Name: fmt.Sprintf("store-%02d", index), Address: fmt.Sprintf("depot-%d.invalid:%d", depotIndex, 2+index)})
			}
			return endpoints
		}})
		ledger := testchain.NewLedger(fixture)
		ledger.AppendNext()
		db := testutil.RequireValue(ledgerdb.Open(vfs.Default, t.TempDir(), fixture.Network, nil))
		t.Cleanup(func() { _ = db.Close() })
		synctest.Test(t, func(t *testing.T) {
			var network memnet.Network
			stack := transport.Stack{Listen: network.OpenListener, Dial: network.OpenConnection}
			for depotIndex, depot := range db.GetRoster() {
				var handler http.Handler = serveBlocks(ledger.Blocks, roundTrip, 1)
				if depotIndex < testcommittee.MaxFaultyDepots {
					handler = serveBlocks(nil, time.Hour, 0)
				}
				for _, store := range depot.Endpoints.Stores {
					listener := testutil.RequireValue(stack.OpenListener(t.Context(), store.Address))
					testutil.RunUntilCleanup(t, func(ctx context.Context) error {
						return httpserver.Serve(ctx, stack, listener, httpserver.Options{Handler: handler, Key: fixture.StoreKeys[depotIndex]})
					})
				}
			}
			reader, startTime := newSources(&Options{Network: fixture.Network, DB: db, Stack: stack}), time.Now()
			defer reader.client.Close()
			for range requestCount {
				testutil.RequireNoError(t, reader.readBlocks(t.Context(), 1, 2, func([]*protocol.CommittedBlock) error { return nil }))
			}
			if duration, maxDuration := time.Since(startTime), requestCount*roundTrip*3/2; duration > maxDuration {
				t.Errorf("%d requests took %s beside %d stores per hostile depot, expected at most %s", requestCount, duration, hostileStoreCount, maxDuration)
			}
		})
	}
}
