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

func TestSyncWithSomeHeadsRetriesAfterASlowFirstPass(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		const retryDuration = time.Second
		c := openSyncedClient(t, network, client.Options{RetryDuration: retryDuration})
		network.FinishRounds(3)
		for _, store := range network.Stores[2:] {
			store.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				store.SetFault(nil)
				time.Sleep(2 * retryDuration)
				mockstore.RefuseWith(protocol.CodeOverloaded)(writer, request, honest)
			})
		}
		result, err := c.Sync(newContext(t))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "compared heads", result.ComparedCount, protocol.WeakQuorum)
	})
}
