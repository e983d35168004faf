package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// countObjectRequests gives objects a round trip, and applies fault to all other requests.
func countObjectRequests(count *atomic.Int64, fault mockstore.Fault) mockstore.Fault {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		fault(writer, request, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			mockstore.RewriteBody(func(body []byte) []byte {
				count.Add(1)
				time.Sleep(50 * time.Millisecond)
				return body
			}).RestrictTo("/v1/objects/")(writer, request, honest)
		}))
	}
}

// During a stall, a unit opens a poll at every depot, and all of them end at the cutoff.
func TestClosingAfterAStallDownloadsOneManifest(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		var objectCount atomic.Int64
		setFaults(network.Stores[:], countObjectRequests(&objectCount, mockstore.RefuseWith(protocol.CodeOverloaded).RestrictTo("/v1/uploads/")))
		time.AfterFunc(2*period, func() { network.Modify(func(ledger *testchain.Ledger) { ledger.AppendCutoff() }) })
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		_, err := c.Submit(t.Context(), network.UnitKeys[0], update)
		requireClass(t, err, client.ErrRoundClosed)
		testutil.RequireEqual(t, "object count", objectCount.Load(), 1)
	})
}

func TestDenialsOfASavedUpdateDownloadOneManifest(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		saved := commitUpdate(t, network, network.UnitKeys[0], 1)
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendCutoff() })
		c := openSyncedClient(t, network, client.Options{})
		var objectCount atomic.Int64
		setFaults(network.Stores[:], countObjectRequests(&objectCount, mockstore.RewriteBody(func(body []byte) []byte { return body })))
		setFaults(network.Stores[:2], countObjectRequests(&objectCount, mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) {
			response.Receipt, response.Closed = nil, network.GetHead()
		}).RestrictTo("/v1/receipts/")))
		requireSaved(t, c, network.UnitKeys[0], saved)
		testutil.RequireEqual(t, "object count", objectCount.Load(), 1)
	})
}
