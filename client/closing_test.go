package client_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func appendCutoff(ledger *testchain.Ledger) { ledger.AppendCutoff() }

func TestLateUnitNeedsOnlyThreeDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		late, _ := newUpdate(network, network.UnitKeys[0], 1)
		network.Modify(appendCutoff)
		setFaults(network.Stores[:4], mockstore.NeverRespond())
		setFaults(network.Stores[4:], mockstore.NeverRespond().RestrictTo("/v1/objects/"))
		_, err := c.Submit(newContext(t), network.UnitKeys[0], late)
		requireClass(t, err, client.ErrRoundClosed)
	})
}

// During a stall, a unit opens a poll at every depot, and all of them end at the cutoff.
func TestClosingAfterAStallNeedsNoManifest(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		refuse := mockstore.RefuseWith(protocol.CodeOverloaded)
		setFaults(network.Stores[:], refuse.RestrictTo("/v1/uploads/"))
		time.AfterFunc(3*period, func() {
			setFaults(network.Stores[:], refuse.RestrictTo("/v1/objects/"))
			network.Modify(appendCutoff)
		})
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		_, err := c.Submit(t.Context(), network.UnitKeys[0], update)
		requireClass(t, err, client.ErrRoundClosed)
	})
}

// delayReceipts applies fault to the requests for a receipt, from startTime.
func delayReceipts(startTime time.Time, fault mockstore.Fault) mockstore.Fault {
	return mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if notify.WaitForDuration(request.Context(), time.Until(startTime)) == nil {
			fault(writer, request, honest)
		}
	}).RestrictTo("/v1/receipts/")
}

// Two hostile depots deny a saved update, and so does the retired store of a third.
func TestDenialUnderARetiredKeyDoesNotCount(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		saved := commitUpdate(t, network, network.UnitKeys[0], 1)
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		setFaults(network.Stores[:], delayReceipts(time.Now().Add(20*time.Second), mockstore.RewriteBody(func(body []byte) []byte { return body })))
		deny := mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) { response.Receipt, response.Closed = nil, network.GetHead() })
		setFaults(network.Stores[:1], delayReceipts(time.Now(), deny))
		setFaults(network.Stores[1:3], delayReceipts(time.Now().Add(10*time.Second), deny))
		network.Modify(appendCutoff)
		result := make(chan error, 1)
		go func() {
			_, err := c.Submit(t.Context(), network.UnitKeys[0], saved)
			result <- err
		}()
		time.Sleep(5 * time.Second)
		network.ReplaceDepot(t, 0, "successor", false)
		network.Stores[0].SetFault(mockstore.RefuseWith(protocol.CodeOverloaded))
		network.FinishRounds(1)
		requireLatestHead(t, c, network)
		testutil.RequireNoError(t, <-result)
		testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), protocol.DepotSet(0b111))
	})
}

func TestThreeHostileDepotsCannotDenyASavedUpdate(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		saved := commitUpdate(t, network, network.UnitKeys[0], 1)
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		deny := mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) { response.Receipt, response.Closed = nil, network.GetHead() })
		setFaults(network.Stores[:protocol.WeakQuorum], delayReceipts(time.Now(), deny))
		setFaults(network.Stores[protocol.WeakQuorum:], delayReceipts(time.Now().Add(time.Second), mockstore.RewriteBody(func(body []byte) []byte { return body })))
		_, err := c.Submit(t.Context(), network.UnitKeys[0], saved)
		if !errors.Is(err, client.ErrRoundClosed) {
			testutil.RequireNoError(t, err)
		}
		knownissue.ExpectFailure(t, "three hostile depots make a unit report a saved update as late", func() error { return err })
	})
}

// The connections to machines that have lost power stay open and silent.
func TestSilentReceiptPollsAreRenewed(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		const outageDuration, maxDelay = 90 * time.Second, 26 * time.Second
		c := openSyncedClient(t, network, client.Options{})
		setFaults(network.Stores[:], mockstore.NeverRespond().RestrictTo("/v1/receipts/"))
		time.AfterFunc(outageDuration, func() { setFaults(network.Stores[protocol.MaxFaultyDepots:], nil) })
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		startTime := time.Now()
		if _, err := c.Submit(t.Context(), network.UnitKeys[0], update); err != nil || time.Since(startTime) > outageDuration+maxDelay {
			t.Fatalf("Submit ended %v after the outage with error %v, expected at most %v", time.Since(startTime)-outageDuration, err, maxDelay)
		}
	})
}
