package client_test

import (
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestManifestIgnoresTheExcessBytesOfAnEarlierSource(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		commitUpdate(t, network, network.UnitKeys[0], 1)
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		network.Stores[0].SetFault(mockstore.RewriteBody(func(body []byte) []byte { return append(body, 0) }))
		manifest, err := c.GetManifest(t.Context(), 1)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "manifest hash", protocol.HashValue(manifest), c.GetView().LastSummary.Manifest)
	})
}
