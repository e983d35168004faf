package client_test

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEndlessProgressReportsCostALimitedNumberOfBytes(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		network.Stores[0].SetFault(mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			for range 20_000 {
				transport.WriteProgress(writer, &httpapi.UploadProgress{})
			}
		}).RestrictTo("/v1/uploads/"))
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
		if actual := c.GetTraffic().ReceivedBytes; actual > 64<<10 {
			t.Errorf("unit received %d bytes, expected at most 64 KiB", actual)
		}
	})
}

func TestWithdrawnUploadKeepsItsConnection(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(5 * largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent, FailoverTimeout: 5 * time.Second})
		// The first depot admits the upload late, and the second never.
		network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(700 * time.Millisecond)
			honest.ServeHTTP(writer, request)
		})
		var remoteAddresses []string
		network.Stores[1].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			remoteAddresses = append(remoteAddresses, request.RemoteAddr)
			if len(remoteAddresses) > 1 {
				honest.ServeHTTP(writer, request)
				return
			}
			transport.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
				_, err := io.Copy(io.Discard, request.Body)
				return cmp.Or[error](err, protocol.Errorf(protocol.CodeTruncated, "store has no segment"))
			}).ServeHTTP(writer, request)
		})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "failures", len(events.listEvents(client.EventFailure)), 0)
		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "connections to the second depot", len(slices.Compact(remoteAddresses)), 1)
	})
}
