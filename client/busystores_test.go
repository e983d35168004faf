package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestSampledUnitKeepsItsPollsInTheBacklogOfFullListeners(t *testing.T) {
	const shortPeriod, backlogDuration = 5 * time.Second, 2 * time.Second
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var isBusy atomic.Bool
		var dialCount atomic.Int64
		unitKey := network.UnitKeys[0]
		c := openSyncedClient(t, network, client.Options{UnitKey: unitKey, DialContext: func(ctx context.Context, networkName, address string) (net.Conn, error) {
			connection, err := network.DialContext(ctx, networkName, address)
			if err == nil && isBusy.Load() {
				dialCount.Add(1)
				ready := make(chan struct{})
				time.AfterFunc(backlogDuration, func() { close(ready) })
				connection = &delayedConnection{connection, ready}
			}
			return connection, err
		}})
		testutil.RequireEqual(t, "the unit is in the next sample", c.GetView().GetState().IsSampledNext(unitKey.GetPublicKey()), true)
		c.SetRoundPeriod(shortPeriod)
		time.Sleep(c.GetTimeLeft() - 2*backlogDuration)
		c.CloseIdleConnections()
		isBusy.Store(true)
		time.AfterFunc(2*backlogDuration, func() { network.FinishRounds(1) })
		testutil.RequireValue(c.WaitForRound(t.Context(), c.GetView().GetRound().Number))
		time.Sleep(shortPeriod)
		if dialCount.Load() > testcommittee.WeakQuorum {
			t.Errorf("the unit started %d handshakes, expected %d", dialCount.Load(), testcommittee.WeakQuorum)
		}
	})
}
