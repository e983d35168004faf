package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const otherNetworkHint = "the genesis file probably belongs to another network"

func TestSyncNamesTheGenesisOfAnotherNetwork(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		genesis := network.Network.Genesis
		genesis.Name = "other"
		other := testutil.RequireValue(protocol.NewNetwork(genesis))
		requireHint := func() {
			t.Helper()
			c := testutil.RequireValue(client.Open(other, client.Options{DialContext: network.DialContext, RetryDuration: time.Millisecond}))
			defer c.Close()
			_, err := c.Sync(newContext(t))
			requireClass(t, err, client.ErrVerification)
			if !strings.Contains(err.Error(), otherNetworkHint) || !strings.Contains(err.Error(), other.ID.String()) {
				t.Fatalf("error is %v, expected one with %q and fingerprint %s", err, otherNetworkHint, other.ID)
			}
		}
		requireHint()
		// After a validator change, the first invalid signature is that of the transition.
		network.ReplaceDepot(t, 0, "replacement", true)
		network.FinishRounds(1)
		requireHint()
	})
}

func TestStaleHeadRulesOutAnotherNetwork(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.FinishRounds(3)
		c := openSyncedClient(t, network, client.Options{RetryDuration: time.Millisecond})
		network.Stores[0].FreezeAt(3)
		setFaults(network.Stores[1:], listForgeries()["forged signature"])
		_, err := c.Sync(newContext(t))
		requireClass(t, err, client.ErrVerification)
		testutil.RequireEqual(t, "presence of the hint", strings.Contains(err.Error(), otherNetworkHint), false)
	})
}

func TestHostileDepotsDoNotEndTheWaitForAnOutage(t *testing.T) {
	for name, operation := range map[string]func(context.Context, *client.Client) error{
		"download": func(ctx context.Context, c *client.Client) error {
			return client.RetryWhileUnavailable(ctx, func() error {
				_, err := c.GetModel(ctx, c.GetView().GetTrainingFile())
				return err
			})
		},
		"next round": func(ctx context.Context, c *client.Client) error {
			_, err := c.WaitForRound(ctx, c.GetView().GetRound().Number)
			return err
		},
	} {
		for hostileCount, expected := range map[int]error{2: nil, 3: client.ErrVerification} {
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				var failureCount atomic.Int64
				c := openSyncedClient(t, network, client.Options{})
				network.FinishRounds(1)
				setFaults(network.Stores[:hostileCount], mockstore.RewriteBody(func([]byte) []byte { return []byte("invalid") }))
				setFaults(network.Stores[hostileCount:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if failureCount.Add(1) <= 3*testcommittee.DepotCount {
						panic(http.ErrAbortHandler)
					}
					honest.ServeHTTP(writer, request)
				})
				if err := operation(newContext(t), c); !errors.Is(err, expected) {
					t.Errorf("%s with %d hostile depots has error %v, expected %v", name, hostileCount, err, expected)
				}
			})
		}
	}
}

func TestDepotWithInvalidDataRanksAfterDepotsThatWereDown(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		var invalidCount atomic.Int64
		readObjects := func() {
			for range 10 {
				_, _ = c.GetObject(newContext(t), c.GetView().GetState().Config) // It fails during the outage.
			}
		}
		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeNotFound))
		setFaults(network.Stores[1:], func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
		readObjects()
		network.Stores[0].SetFault(mockstore.RewriteBody(func([]byte) []byte { return []byte{byte(invalidCount.Add(1))} }))
		setFaults(network.Stores[1:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			honest.ServeHTTP(writer, request)
		})
		if readObjects(); invalidCount.Load() != 1 {
			t.Fatalf("hostile depot got %d requests, expected 1", invalidCount.Load())
		}
	})
}
