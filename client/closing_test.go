package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func appendCutoff(ledger *testchain.Ledger) { ledger.AppendCutoff() }

func runWithAndWithoutAbsenceProofs(t *testing.T, test func(*testing.T, *mockstore.Network)) {
	for _, version := range []uint64{protocol.Version3, protocol.LatestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { mockstore.RunInVirtualTime(t, mockstore.Options{Version: version}, test) })
	}
}

func TestLateUnitNeedsOnlyThreeDepots(t *testing.T) {
	runWithAndWithoutAbsenceProofs(t, func(t *testing.T, network *mockstore.Network) {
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
	runWithAndWithoutAbsenceProofs(t, func(t *testing.T, network *mockstore.Network) {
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
	runWithAndWithoutAbsenceProofs(t, func(t *testing.T, network *mockstore.Network) {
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
	for _, version := range []uint64{protocol.Version3, protocol.LatestVersion} {
		mockstore.RunInVirtualTime(t, mockstore.Options{Version: version}, func(t *testing.T, network *mockstore.Network) {
			saved := commitUpdate(t, network, network.UnitKeys[0], 1)
			network.FinishRounds(1)
			c := openSyncedClient(t, network, client.Options{})
			deny := mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) { response.Receipt, response.Closed = nil, network.GetHead() })
			setFaults(network.Stores[:testcommittee.WeakQuorum], delayReceipts(time.Now(), deny))
			setFaults(network.Stores[testcommittee.WeakQuorum:], delayReceipts(time.Now().Add(time.Second), mockstore.RewriteBody(func(body []byte) []byte { return body })))
			_, err := c.Submit(t.Context(), network.UnitKeys[0], saved)
			if version >= protocol.Version4 || !errors.Is(err, client.ErrRoundClosed) {
				testutil.RequireNoError(t, err)
			}
			if version < protocol.Version4 {
				knownissue.ExpectFailure(t, "before version 4, three hostile depots make a unit report a saved update as late", func() error { return err })
			}
		})
	}
}

// The proofs are valid for another unit or another round.
func TestSixHostileDepotsCannotReuseAProofOfAbsence(t *testing.T) {
	for _, isOtherRound := range []bool{false, true} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			saved := commitUpdate(t, network, network.UnitKeys[0], 1)
			network.Modify(appendCutoff)
			network.FinishRounds(2)
			round, unit, head := uint64(1), network.UnitKeys[1].GetPublicKey(), network.GetHead()
			if isOtherRound {
				round, unit = 2, protocol.PublicKey{}
			}
			denial := httpapi.ReceiptResponse{Closed: head}
			network.Modify(func(ledger *testchain.Ledger) {
				denial.Absence = ledger.GetAbsenceProof(round, unit, head.Checkpoint.Checkpoint.Size)
			})
			setFaults(network.Stores[:6], mockstore.RewriteValue(func(response *httpapi.ReceiptResponse) { *response = denial }).RestrictTo("/v1/receipts/"))
			_, err := openSyncedClient(t, network, client.Options{}).Submit(t.Context(), network.UnitKeys[0], saved)
			testutil.RequireNoError(t, err)
		})
	}
}

func TestLateUnitNeedsOnlyOneDepotFromVersion4(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		c := openSyncedClient(t, network, client.Options{})
		late, _ := newUpdate(network, network.UnitKeys[0], 1)
		network.Modify(appendCutoff)
		requireLatestHead(t, c, network)
		setFaults(network.Stores[1:], mockstore.NeverRespond())
		before := c.GetTraffic()
		_, err := c.Submit(newContext(t), network.UnitKeys[0], late)
		requireClass(t, err, client.ErrRoundClosed)
		testutil.RequireEqual(t, "request count", c.GetTraffic().Subtract(before).RequestCount, 1)
	})
}

// The view has closed the round, and the head of the proof has validators that the view lacks.
func TestProofOfAbsenceAfterAChangeOfValidators(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		late, _ := newUpdate(network, network.UnitKeys[0], 1)
		network.Modify(appendCutoff)
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		for depotIndex := 4; depotIndex < testcommittee.DepotCount; depotIndex++ {
			network.ReplaceDepot(t, depotIndex, fmt.Sprint("successor-", depotIndex), false)
			network.FinishRounds(1)
		}
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext() })
		_, err := c.Submit(newContext(t), network.UnitKeys[0], late)
		requireClass(t, err, client.ErrRoundClosed)
		testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), 0)
	})
}

func TestRoundBeforeTheUpgradeClosesWithThreeDenials(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Version: protocol.Version3}, func(t *testing.T, network *mockstore.Network) {
		var events eventLog
		late, _ := newUpdate(network, network.UnitKeys[0], 1)
		network.Modify(appendCutoff)
		network.Modify((*testchain.Ledger).AppendUpgrade)
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		testutil.RequireEqual(t, "version", c.GetView().Head.Last.State.Version, protocol.Version4)
		before := c.GetTraffic()
		_, err := c.Submit(newContext(t), network.UnitKeys[0], late)
		requireClass(t, err, client.ErrRoundClosed)
		testutil.RequireEqual(t, "request count", c.GetTraffic().Subtract(before).RequestCount, testcommittee.WeakQuorum)
		testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), 0)
	})
}

// The connections to machines that have lost power stay open and silent.
func TestSilentReceiptPollsAreRenewed(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		const outageDuration, maxDelay = 90 * time.Second, 26 * time.Second
		c := openSyncedClient(t, network, client.Options{})
		setFaults(network.Stores[:], mockstore.NeverRespond().RestrictTo("/v1/receipts/"))
		time.AfterFunc(outageDuration, func() { setFaults(network.Stores[testcommittee.MaxFaultyDepots:], nil) })
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		startTime := time.Now()
		if _, err := c.Submit(t.Context(), network.UnitKeys[0], update); err != nil || time.Since(startTime) > outageDuration+maxDelay {
			t.Fatalf("Submit ended %v after the outage with error %v, expected at most %v", time.Since(startTime)-outageDuration, err, maxDelay)
		}
	})
}
