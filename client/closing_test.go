package client_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLateUnitDownloadsTheManifestOnce(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		late, _ := newUpdate(network, network.UnitKeys[0], 1)
		commitUpdate(t, network, network.UnitKeys[1], 1)
		commitUpdate(t, network, network.UnitKeys[2], 2)
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendCutoff() })
		requireLatestHead(t, c, network)
		var wholeCount atomic.Int32
		setFaults(network.Stores[:], mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			whole := httptest.NewRecorder()
			honest.ServeHTTP(whole, request)
			if request.Header.Get("Range") != "" {
				_ = notify.WaitForDuration(request.Context(), 3*time.Second)
				http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(whole.Body.Bytes()))
				return
			}
			wholeCount.Add(1)
			_, _ = writer.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}).RestrictTo("/v1/objects/"))
		_, err := c.Submit(newContext(t), network.UnitKeys[0], late)
		requireClass(t, err, client.ErrRoundClosed)
		testutil.RequireEqual(t, "requests for the whole manifest", wholeCount.Load(), 1)
	})
}
