package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// Each denial is a response without an outcome, and must not lengthen the wait for the later depots.
func TestOutcomeArrivesInTimeBesideAnyTwoAdjacentHostileDepots(t *testing.T) {
	const outcomeTimeout = 20 * time.Second // The unit daemon may wait no longer.
	for _, version := range []uint64{protocol.Version1, protocol.Version2, protocol.Version4} {
		mockstore.RunInVirtualTime(t, mockstore.Options{Version: version}, func(t *testing.T, network *mockstore.Network) {
			saved := commitUpdate(t, network, network.UnitKeys[0], 1)
			late, _ := newUpdate(network, network.UnitKeys[1], 1)
			network.Modify(appendCutoff)
			deny := mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) { response.Receipt, response.Closed = nil, network.GetHead() })
			for name, fault := range map[string]mockstore.Fault{"silent": mockstore.NeverRespond(), "denying": deny} {
				for firstIndex := range testcommittee.DepotCount - 1 {
					setFaults(network.Stores[:], nil)
					setFaults(network.Stores[firstIndex:][:2], fault.RestrictTo("/v1/receipts/"))
					for unitIndex, expected := range []error{nil, client.ErrRoundClosed} {
						ctx, cancel := context.WithTimeout(t.Context(), outcomeTimeout)
						_, err := openSyncedClient(t, network, client.Options{}).Submit(ctx, network.UnitKeys[unitIndex], []*client.Update{saved, late}[unitIndex])
						if cancel(); !errors.Is(err, expected) {
							t.Errorf("version %d with %s depots from index %d: error is %v, expected %v", version, name, firstIndex, err, expected)
						}
					}
				}
			}
		})
	}
}
