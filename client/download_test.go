package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestResponseJustAfterThatOfASlowDepotCompletesTheDownload(t *testing.T) {
	const hedgeDelay, honestDelay = time.Second, 300 * time.Millisecond
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{FailoverTimeout: 10 * hedgeDelay})
		network.Stores[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(hedgeDelay + honestDelay/2)
			mockstore.SendSlowly()(writer, request, honest)
		})
		network.Stores[1].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(honestDelay)
			honest.ServeHTTP(writer, request)
		})
		startTime, file := time.Now(), c.GetView().GetTrainingFile()
		content, err := c.GetModel(newContext(t), file)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "hash", protocol.HashBytes(content), file.Hash)
		testutil.RequireEqual(t, "virtual duration", time.Since(startTime), hedgeDelay+honestDelay)
	})
}

func TestUploadStartsAtTheDepotThatCompletedTheDownload(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded).RestrictTo("/v1/models/"))
		_, err := c.GetModel(newContext(t), c.GetView().GetTrainingFile())
		testutil.RequireNoError(t, err)
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		requireSaved(t, c, network.UnitKeys[0], update)
		testutil.RequireEqual(t, "uploaded bytes of depot 1", network.Stores[1].UploadedBytes.Load(), update.Size)
	})
}
