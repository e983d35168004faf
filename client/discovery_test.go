package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// replaceCurrentDepots freezes the last staleCount stores, and then replaces the keys of all others,
// and the addresses of movedDepots.
func replaceCurrentDepots(t *testing.T, network *mockstore.Network, staleCount int, movedDepots protocol.DepotSet) {
	for _, store := range network.Stores[testcommittee.DepotCount-staleCount:] {
		store.FreezeAt(network.GetHead().Checkpoint.Checkpoint.Size)
	}
	for depotIndex := range testcommittee.DepotCount - staleCount {
		network.ReplaceDepot(t, depotIndex, fmt.Sprint("successor-", network.GetHead().Last.Header.Height), !movedDepots.Contains(depotIndex))
		network.FinishRounds(1)
	}
}

func TestStaleDepotsDoNotHideReplacedOnesFromANewClient(t *testing.T) {
	for name, movedDepots := range map[string]protocol.DepotSet{"same addresses": 0, "one known address": 0b111110} {
		for staleCount := range testcommittee.MaxFaultyDepots + 1 {
			for _, acceptSingleHead := range []bool{false, true} {
				t.Run(fmt.Sprint(name, staleCount, acceptSingleHead), func(t *testing.T) {
					mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
						replaceCurrentDepots(t, network, staleCount, movedDepots)
						openSyncedClient(t, network, client.Options{AcceptSingleHead: acceptSingleHead})
					})
				})
			}
		}
	}
}

func TestNewClientRefusesTheHeadsOfTwoDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		replaceCurrentDepots(t, network, testcommittee.MaxFaultyDepots, 0b11111)
		_, err := openClient(t, network, client.Options{}).Sync(newContext(t))
		requireClass(t, err, client.ErrUnavailable)
		testutil.RequireEqual(t, "mention of the head count", strings.Contains(err.Error(), "2 of 3 heads"), true)
		testutil.RequireValue(openClient(t, network, client.Options{AcceptSingleHead: true}).Sync(newContext(t)))
	})
}

func TestNewClientWaitsForOverloadedDepotsBesideAStaleOne(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.Stores[0].FreezeAt(network.GetHead().Checkpoint.Checkpoint.Size)
		network.FinishRounds(1)
		setFaults(network.Stores[1:], mockstore.RefuseWith(protocol.CodeOverloaded))
		time.AfterFunc(time.Second, func() { setFaults(network.Stores[1:], nil) })
		openSyncedClient(t, network, client.Options{})
	})
}

func TestStaleDepotsDoNotHoldARunningClientAcrossKeyRotations(t *testing.T) {
	for staleCount := 1; staleCount <= testcommittee.MaxFaultyDepots; staleCount++ {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{UnitKey: network.UnitKeys[0]})
			replaceCurrentDepots(t, network, staleCount, 0)
			ctx, cancel := context.WithTimeout(t.Context(), 2*mockstore.RoundPeriod)
			defer cancel()
			result := testutil.RequireValue(c.WaitForRound(ctx, 1))
			testutil.RequireEqual(t, "round", result.View.GetRound().Number, network.GetHead().Last.State.Round.Number)
		})
	}
}

func TestSubmitFromAStoredViewFollowsKeyRotations(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		replaceCurrentDepots(t, network, 0, 0)
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		_, err := c.Submit(newContext(t), network.UnitKeys[0], update)
		testutil.RequireNoError(t, err)
	})
}

// A store with a full disk, or without a connection to the validators, serves its last head.
func TestFrozenStoresDoNotHideCurrentOnesFromAReader(t *testing.T) {
	for frozenCount, addedCount := range map[int]int{3: 0, 6: 0, 7: 1, 5: 5} {
		for name, sync := range map[string]func(*client.Client, context.Context) (*client.SyncResult, error){
			"Sync": (*client.Client).Sync, "SyncAll": (*client.Client).SyncAll,
		} {
			t.Run(fmt.Sprint(name, frozenCount), func(t *testing.T) {
				mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
					for depotIndex := range addedCount {
						network.AddStore(t, depotIndex, "store-1")
					}
					for _, store := range network.Stores[:frozenCount] {
						store.FreezeAt(network.GetHead().Checkpoint.Checkpoint.Size)
					}
					network.FinishRounds(1)
					time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()))
					reader := openClient(t, network, client.Options{PreferredDepots: []int{0, 1, 2, 3, 4, 5, 6}})
					result := testutil.RequireValue(sync(reader, newContext(t)))
					testutil.RequireEqual(t, "height", result.View.GetHeight(), network.GetHead().Last.Header.Height)
				})
			})
		}
	}
}

func TestViewsAreComparedAfterAllKeysAndAddressesHaveChanged(t *testing.T) {
	for _, movedDepots := range []protocol.DepotSet{0, 0b1111111} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			reader := openSyncedClient(t, network, client.Options{})
			older := reader.GetView()
			replaceCurrentDepots(t, network, 0, movedDepots)
			newer := openSyncedClient(t, network, client.Options{Mirrors: []string{network.Stores[0].GetURL()}}).GetView()
			replaceCurrentDepots(t, network, 0, 0)
			testutil.RequireNoError(t, reader.CompareViews(newContext(t), older, newer))
		})
	}
}

func TestFaultyCurrentStoreDoesNotHideTheOthersBesideFrozenOnes(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		for _, store := range network.Stores[:3] {
			store.FreezeAt(network.GetHead().Checkpoint.Checkpoint.Size)
		}
		network.FinishRounds(1)
		setFaults(network.Stores[:4], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if strings.HasPrefix(request.URL.Path, "/v1/consistency/") || strings.HasPrefix(request.URL.Path, "/v1/headers/") {
				honest = http.NotFoundHandler()
			}
			honest.ServeHTTP(writer, request)
		})
		setFaults(network.Stores[4:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(time.Second)
			honest.ServeHTTP(writer, request)
		})
		time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()))
		openSyncedClient(t, network, client.Options{PreferredDepots: []int{0, 1, 2, 3, 4, 5, 6}})
	})
}

func TestFrozenHeadsFromTheFutureDoNotHideCurrentStores(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()) - 10*time.Minute)
		for _, store := range network.Stores[:3] {
			store.FreezeAt(network.GetHead().Checkpoint.Checkpoint.Size)
		}
		network.FinishRounds(1)
		openSyncedClient(t, network, client.Options{PreferredDepots: []int{0, 1, 2}})
	})
}

func TestStallThatEndsDuringTheWaitForASilentStoreLeavesNoOldView(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()) + time.Minute)
		network.Stores[6].SetFault(mockstore.NeverRespond())
		time.AfterFunc(2*time.Second, func() { network.FinishRounds(1) })
		openSyncedClient(t, network, client.Options{PreferredDepots: []int{0, 1, 2}})
	})
}

func TestInvalidHeadBesideTooFewValidOnesIsNoVerificationFailure(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		for _, store := range network.Stores[:4] {
			store.Stop()
		}
		network.Stores[4].SetFault(mockstore.CorruptBody())
		_, err := openClient(t, network, client.Options{}).Sync(newContext(t))
		requireClass(t, err, client.ErrUnavailable)
		testutil.RequireEqual(t, "verification failure", errors.Is(err, client.ErrVerification), false)
		testutil.RequireEqual(t, "mention of the invalid head", strings.Contains(err.Error(), network.Stores[4].GetURL()), true)
	})
}
