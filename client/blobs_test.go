package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// measureLostBlobRead returns the time in which a read fails if six depots lack the blob, and the
// storeCount stores of depot 0 have fault.
func measureLostBlobRead(t *testing.T, network *mockstore.Network, storeCount int, fault mockstore.Fault) time.Duration {
	blobSize := commitUpdate(t, network, network.UnitKeys[0], 1).Size
	network.FinishRounds(1)
	endpoints := network.Network.Genesis.Depots[0].Endpoints
	address := endpoints.Stores[0].Address
	endpoints.Stores = nil
	for index := range storeCount {
		endpoints.Stores = append(endpoints.Stores, protocol.Store{Name: fmt.Sprintf("store-%02d", index), Address: fmt.Sprintf("sibling-%d.invalid:7500", index)})
	}
	network.Modify(func(ledger *testchain.Ledger) {
		ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
	})
	c := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: func(ctx context.Context, kind, target string) (net.Conn, error) {
		if strings.HasPrefix(target, "sibling-") {
			target = address
		}
		return network.DialContext(ctx, kind, target)
	}}))
	defer c.Close()
	update := &testutil.RequireValue(c.GetManifest(t.Context(), 1)).Updates[0]
	setFaults(network.Stores[1:], mockstore.RefuseWith(protocol.CodeNotFound))
	network.Stores[0].SetFault(fault)
	startTime := time.Now()
	if err := c.GetBlob(t.Context(), 1, update, make([]byte, blobSize)); err == nil {
		t.Fatal("the read of a lost blob succeeded")
	}
	return time.Since(startTime)
}

func TestSilentStoresOfOneDepotDoNotProlongTheReadOfALostBlob(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		duration := measureLostBlobRead(t, network, protocol.MaxStoresPerDepot, func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })
		if duration > 2*time.Minute {
			t.Errorf("the read failed after %s, expected at most 2m", duration)
		}
	})
}

func TestReadOfALostBlobEndsBesideASlowDepot(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(1 << 20)}, func(t *testing.T, network *mockstore.Network) {
		duration := measureLostBlobRead(t, network, 1, mockstore.SendEndlessBody(http.StatusOK, protocol.SegmentSize, 25*time.Second))
		knownissue.ExpectFailure(t, "a slow depot prolongs the read of lost content", func() error {
			if duration > 2*time.Minute {
				return fmt.Errorf("the read failed after %s, expected at most 2m", duration)
			}
			return nil
		})
	})
}

func TestSilentDepotsDoNotDelayTheReadOfAnExpiredBlob(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Retention: protocol.Retention{BlobRounds: 1}}, func(t *testing.T, network *mockstore.Network) {
		blobSize := commitUpdate(t, network, network.UnitKeys[0], 1).Size
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		update := &testutil.RequireValue(c.GetManifest(t.Context(), 1)).Updates[0]
		commitUpdate(t, network, network.UnitKeys[0], 2)
		network.FinishRounds(1)
		setFaults(network.Stores[:2], mockstore.NeverRespond())
		setFaults(network.Stores[2:], mockstore.RefuseWith(protocol.CodeExpired).RestrictTo("/v1/blobs/"))
		startTime := time.Now()
		requireClass(t, c.GetBlob(t.Context(), 1, update, make([]byte, blobSize)), client.ErrExpired)
		if duration := time.Since(startTime); duration > 15*time.Second {
			t.Errorf("the read failed after %s, expected at most 15s", duration)
		}
	})
}
