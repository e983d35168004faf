package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// busyStoreDelay exceeds the failover timeout.
const busyStoreDelay = 7 * time.Second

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
		knownissue.ExpectFailure(t, "a connection flood costs updates in short rounds", func() error {
			if dialCount.Load() > protocol.WeakQuorum {
				return fmt.Errorf("the unit started %d handshakes, expected %d", dialCount.Load(), protocol.WeakQuorum)
			}
			return nil
		})
	})
}

// The unit has missed a round, and is in neither of the latest samples.
func TestIdleUnitPostponesItsComparisonAfterASlowCheckIn(t *testing.T) {
	for skippedKeyCount, isIdle := 0, false; !isIdle; skippedKeyCount++ {
		runUnitAfter(t, protocol.Version2, false, skippedKeyCount, 0, func(t *testing.T, u *runningUnit) {
			u.network.FinishRounds(2)
			state := u.network.GetHead().Last.State
			if isIdle = !state.Round.IsSampled(u.key) && !state.IsSampledNext(u.key); !isIdle {
				return
			}
			var pinnedCount atomic.Int64
			setFaults(u.network.Stores[:], delayResponses(busyStoreDelay, &pinnedCount))
			u.advanceTime(period * 2)
			u.requireRound(t, 0)
			testutil.RequireEqual(t, "requests with TLS", pinnedCount.Load(), 0)
			setFaults(u.network.Stores[:], nil)
			u.advanceUntilResult(t)
		})
	}
}

// A sixteenth of the trials is 10 and a quarter 40. Chance exceeds maxRepeatCount less than once in ten million runs.
func TestFewIdleUnitsRepeatAFailedComparisonInTheNextPeriod(t *testing.T) {
	t.Parallel()
	const trialCount, maxRepeatCount = 160, 30
	repeatCount := 0
	for idleCount, skippedKeyCount := 0, 0; idleCount < trialCount; {
		runUnitAfter(t, protocol.Version2, false, skippedKeyCount, 0, func(t *testing.T, u *runningUnit) {
			var pinnedCount atomic.Int64
			setFaults(u.network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.TLS == nil {
					honest.ServeHTTP(writer, request)
					return
				}
				delayResponses(busyStoreDelay, &pinnedCount)(writer, request, honest)
			})
			u.network.FinishRounds(2)
			if state := u.network.GetHead().Last.State; state.Round.IsSampled(u.key) || state.IsSampledNext(u.key) {
				skippedKeyCount++
				return
			}
			time.Sleep(period * 19 / 10)
			testutil.RequireEqual(t, "requests with TLS of the first comparison", pinnedCount.Load(), protocol.WeakQuorum)
			time.Sleep(period)
			if idleCount++; pinnedCount.Load() > protocol.WeakQuorum {
				repeatCount++
			}
		})
	}
	if repeatCount > maxRepeatCount {
		t.Errorf("%d of %d units repeated the comparison, expected at most %d", repeatCount, trialCount, maxRepeatCount)
	}
}

func TestIdleUnitWhoseCheckInsStaySlowComparesDepots(t *testing.T) {
	var pinnedCount atomic.Int64
	for trialCount, skippedKeyCount := 0, 0; pinnedCount.Load() == 0; trialCount++ {
		if trialCount > 100 {
			t.Fatalf("none of %d units compared depots in its second period, expected a quarter", trialCount)
		}
		runUnitAfter(t, protocol.Version2, false, skippedKeyCount, 0, func(t *testing.T, u *runningUnit) {
			u.network.FinishRounds(2)
			if state := u.network.GetHead().Last.State; state.Round.IsSampled(u.key) || state.IsSampledNext(u.key) {
				skippedKeyCount++
				return
			}
			setFaults(u.network.Stores[:], delayResponses(busyStoreDelay, &pinnedCount))
			time.Sleep(period * 29 / 10)
		})
	}
}
