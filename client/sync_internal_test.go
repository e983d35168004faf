package client

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestKnownHeadsOfOneDepotCountOnce(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := testutil.RequireValue(Open(network.Network, Options{DialContext: network.DialContext}))
		defer c.Close()
		head := testutil.RequireValue(c.fetchHead(t.Context(), c.sources.listForRead()[0], c.newTimeouts(), transport.Request{Path: httpapi.PathHead}))
		result := testutil.RequireValue(c.synchronize(t.Context(), 1, head, head, head))
		testutil.RequireEqual(t, "compared depots", result.ComparedCount, 1)
	})
}
