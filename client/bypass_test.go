package client_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The last store is the only mirror. The unit takes part in each round that samples it.
func TestUnitOutlastsItsOnlyMirror(t *testing.T) {
	for name, breakMirror := range map[string]func(*mockstore.Network, *mockstore.Store){
		"stopped": func(_ *mockstore.Network, mirror *mockstore.Store) { mirror.Stop() },
		"silent":  func(_ *mockstore.Network, mirror *mockstore.Store) { mirror.SetFault(mockstore.NeverRespond()) },
		"overloaded": func(_ *mockstore.Network, m *mockstore.Store) {
			m.SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		},
		"corrupt": func(_ *mockstore.Network, mirror *mockstore.Store) { mirror.SetFault(mockstore.CorruptBody()) },
		"behind":  func(n *mockstore.Network, m *mockstore.Store) { m.FreezeAt(n.GetHead().Checkpoint.Checkpoint.Size) },
		"without models": func(_ *mockstore.Network, mirror *mockstore.Store) {
			mirror.SetFault(mockstore.RefuseWith(protocol.CodeInternal).RestrictTo("/v1/models/"))
		},
	} {
		for _, sampleSize := range []int{2, 8} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				mockstore.RunInVirtualTime(t, mockstore.Options{SampleSize: sampleSize}, func(t *testing.T, network *mockstore.Network) {
					mirror := network.Stores[testcommittee.DepotCount-1]
					c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0], Mirrors: []string{mirror.GetURL()}})
					breakMirror(network, mirror)
					requireEveryRound(t, c, network, 20)
				})
			})
		}
	}
}

// requireEveryRound runs roundCount rounds in ledger time, in each of which c must download the model.
func requireEveryRound(t *testing.T, c *client.Client, network *mockstore.Network, roundCount int) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	defer func() { cancel(); <-stopped }()
	go func() {
		defer close(stopped)
		for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
			network.Modify(func(ledger *testchain.Ledger) { ledger.Append(ledger.Chain.GetSnapshot().Header.Time + 5000) })
		}
	}()
	for range roundCount {
		expected := c.GetView().GetRound().Number + 1
		result := testutil.RequireValue(c.WaitForCheckIn(ctx, expected-1))
		testutil.RequireNoError(t, client.RetryWhileUnavailable(ctx, func() error {
			_, err := c.GetModel(ctx, result.View.GetTrainingFile())
			return err
		}))
		testutil.RequireEqual(t, "rounds of the unit and of the network",
			[]uint64{result.View.GetRound().Number, network.GetHead().Last.State.Round.Number}, []uint64{expected, expected})
	}
}

func TestUnitReturnsToItsMirror(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		mirror := network.Stores[testcommittee.DepotCount-1]
		c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0], Mirrors: []string{mirror.GetURL()}})
		mirror.SetFault(mockstore.RefuseWith(protocol.CodeInternal))
		requireEveryRound(t, c, network, 1)
		mirror.SetFault(nil)
		requireEveryRound(t, c, network, 9)
		var depotRequestCount atomic.Int64
		setFaults(slices.Clip(network.Stores[:testcommittee.DepotCount-1]), func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			depotRequestCount.Add(1)
			honest.ServeHTTP(writer, request)
		})
		requireEveryRound(t, c, network, 3)
		testutil.RequireEqual(t, "requests to the depots", depotRequestCount.Load(), 0)
	})
}

func TestReaderAsksOnlyItsMirror(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{Mirrors: []string{network.Stores[0].GetURL()}})
		network.Stores[0].Stop()
		for range 2 {
			_, err := c.Sync(newContext(t))
			requireClass(t, err, client.ErrUnavailable)
		}
	})
}
