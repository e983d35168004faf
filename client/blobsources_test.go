package client_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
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
