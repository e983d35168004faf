package client_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// limitResponseRate models a link that sends one response after another, each in duration.
func limitResponseRate(duration time.Duration) mockstore.Fault {
	var mutex sync.Mutex
	idleTime := time.Now()
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		mutex.Lock()
		delay := max(0, time.Until(idleTime)) + duration
		idleTime = time.Now().Add(delay)
		mutex.Unlock()
		if notify.WaitForDuration(request.Context(), delay) == nil {
			honest.ServeHTTP(writer, request)
		}
	}
}

func TestBlobReadsUseTheLinksOfAllHonestHolders(t *testing.T) {
	const blobCount, workerCount, blobDuration = 600, 12, 100 * time.Millisecond
	for name, test := range map[string]struct{ busyCount, hostileCount int }{
		"four holders were busy": {busyCount: 4},
		"two holders stall":      {busyCount: 4, hostileCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				blobSize := commitUpdate(t, network, network.UnitKeys[0], 1).Size
				network.FinishRounds(1)
				c := openSyncedClient(t, network, client.Options{})
				update := &testutil.RequireValue(c.GetManifest(t.Context(), 1)).Updates[0]
				readBlob := func() error { return c.GetBlob(t.Context(), 1, update, make([]byte, blobSize)) }
				setFaults(network.Stores[:test.busyCount], mockstore.NeverRespond())
				testutil.RequireNoError(t, readBlob())
				for _, store := range network.Stores[test.hostileCount:] {
					store.SetFault(limitResponseRate(blobDuration))
				}
				time.Sleep(mockstore.RoundPeriod / 2)

				var workers errgroup.Group
				workers.SetLimit(workerCount)
				startTime := time.Now()
				for range blobCount {
					workers.Go(readBlob)
				}
				testutil.RequireNoError(t, workers.Wait())
				minDuration := blobCount * blobDuration / time.Duration(update.Holders.Len()-test.hostileCount)
				if duration := time.Since(startTime); duration > minDuration*5/4 {
					t.Errorf("%d blobs took %s, expected at most 25%% above %s", blobCount, duration, minDuration)
				}
			})
		})
	}
}

func TestHostileHoldersGainNothingFromListingManyStores(t *testing.T) {
	const blobCount, blobDuration = 300, 50 * time.Millisecond
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		blobSize, addresses := commitUpdate(t, network, network.UnitKeys[0], 1).Size, map[string]string{}
		for index, key := range network.UnitKeys[1:] {
			commitUpdate(t, network, key, byte(2+index))
		}
		for depotIndex := range testcommittee.MaxFaultyDepots {
			endpoints := network.Network.Genesis.Depots[depotIndex].Endpoints
			for index := 1; index < protocol.MaxStoresPerDepot; index++ {
				sibling := protocol.Store{Name: fmt.Sprintf("store-%x", index), Address: fmt.Sprintf("sibling-%d.invalid:%d", depotIndex, index)}
				endpoints.Stores, addresses[sibling.Address] = append(endpoints.Stores, sibling), endpoints.Stores[0].Address
			}
			network.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(depotIndex), Endpoints: endpoints}}))
			})
		}
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{DialContext: func(ctx context.Context, networkName, address string) (net.Conn, error) {
			return network.DialContext(ctx, networkName, cmp.Or(addresses[address], address))
		}})
		updates := testutil.RequireValue(c.GetManifest(t.Context(), 1)).Updates
		setFaults(network.Stores[:], limitResponseRate(blobDuration))
		setFaults(network.Stores[:testcommittee.MaxFaultyDepots], mockstore.NeverRespond())
		startTime := time.Now()
		for index := range blobCount {
			testutil.RequireNoError(t, c.GetBlob(t.Context(), 1, &updates[index%len(updates)], make([]byte, blobSize)))
		}
		if duration, minDuration := time.Since(startTime), blobCount*blobDuration; duration > minDuration*5/4 {
			t.Errorf("%d blobs took %s, expected at most 25%% above %s", blobCount, duration, minDuration)
		}
	})
}

func TestWaitInTheBlobQueueDoesNotUseUpTheRetryDuration(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		blobSize := commitUpdate(t, network, network.UnitKeys[0], 1).Size
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{RetryDuration: 10 * time.Second})
		update := &testutil.RequireValue(c.GetManifest(t.Context(), 1)).Updates[0]
		var reads errgroup.Group
		setFaults(network.Stores[:], limitResponseRate(300*time.Millisecond))
		for range 200 {
			reads.Go(func() error { return c.GetBlob(t.Context(), 1, update, make([]byte, blobSize)) })
		}
		time.Sleep(40 * time.Second)
		setFaults(network.Stores[:], func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			httpserver.WriteError(writer, protocol.Errorf(protocol.CodeNotYetAvailable, "store is catching up"))
		})
		time.Sleep(5 * time.Second)
		setFaults(network.Stores[:], nil)
		testutil.RequireNoError(t, reads.Wait())
	})
}

func TestReaderWaitsForItsOnlyStoreWhileThatIsOverloaded(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{Mirrors: []string{"https://" + network.Network.Genesis.Depots[0].Endpoints.Stores[0].Address}})
		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		time.AfterFunc(time.Minute, func() { network.Stores[0].SetFault(nil) })
		_, err := c.GetManifest(t.Context(), 1)
		testutil.RequireNoError(t, err)

		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
		defer cancel()
		_, err = c.GetManifest(ctx, 1)
		requireClass(t, err, client.ErrUnavailable)
		testutil.RequireNoError(t, ctx.Err())
	})
}

func TestReaderOutlastsPausesInTheBodyFromItsOnlyStore(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.FinishRounds(1)
		address := network.Network.Genesis.Depots[0].Endpoints.Stores[0].Address
		c := openSyncedClient(t, network, client.Options{Mirrors: []string{"https://" + address}, FailoverTimeout: 5 * time.Second})
		network.Stores[0].SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			_ = http.NewResponseController(writer).Flush()
			if notify.WaitForDuration(request.Context(), 25*time.Second) == nil {
				honest.ServeHTTP(writer, request)
			}
		}).RestrictTo("/v1/models/"))
		_, err := c.GetModel(t.Context(), c.GetView().GetTrainingFile())
		testutil.RequireNoError(t, err)
	})
}
