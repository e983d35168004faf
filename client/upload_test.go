package client_test

import (
	"net/http"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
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
