package cli

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveStatuses lets commands reach network, whose stores are healthy and current apart from editStatus.
func serveStatuses(t *testing.T, network *mockstore.Network, editStatus func(depotIndex int, status *httpapi.Status)) {
	setDialContext(t, network.DialContext)
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("genesis.json", testutil.RequireValue(network.Network.FormatFile()), 0o600))
	var header protocol.Header
	network.Modify(func(ledger *testchain.Ledger) { header = ledger.Chain.GetSnapshot().Header })
	for depotIndex, store := range network.Stores {
		store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			status := httpapi.Status{NetworkID: network.Network.ID, Height: header.Height, BlockTime: header.Time, Time: header.Time, IsValidatorReachable: true}
			editStatus(depotIndex, &status)
			_ = json.NewEncoder(writer).Encode(status) // The command notices a failure.
		}).RestrictTo(httpapi.PathStatus))
	}
}

func TestEndpointsProposalKeepsAStoreThatFullStoresDoNotServe(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + time.Hour)
		depot := network.Network.Genesis.Depots[0]
		depot.Endpoints.Stores = []protocol.Store{depot.Endpoints.Stores[0], {Name: "first", Address: "first.invalid:1"}}
		serveStatuses(t, network, func(_ int, status *httpapi.Status) {
			status.Unstored = &httpapi.UnstoredLedger{Depots: protocol.SlotArray[*httpapi.UnstoredDepot]{{Sequence: 1, Endpoints: depot.Endpoints}}}
		})
		result := runCommand(t, "proposal", "create", "endpoints", depot.Name, "--set-store", "second=second.invalid:1", "--output", "second.json")
		if result.exitCode != exitSuccess || !strings.Contains(result.stdout, "first.invalid:1") || !strings.Contains(result.stdout, "second.invalid:1") {
			t.Errorf("result is %+v, expected a proposal with both added stores", result)
		}
	})
}

func TestStatusWaitsForEachStoreAndItsValidator(t *testing.T) {
	for expected, editStatus := range map[string]func(*httpapi.Status){
		"all 7 depots are up":    func(*httpapi.Status) {},
		"has not reached height": func(status *httpapi.Status) { status.Height-- },
		"is validator_not_ready": func(status *httpapi.Status) { status.ValidatorFault = "mode recovering" },
	} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			network.Modify(func(ledger *testchain.Ledger) { ledger.AppendRound(3) })
			serveStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
				if depotIndex == 3 {
					editStatus(status)
				}
			})
			result := runCommand(t, "status", "--wait", "3s")
			if isHealthy := strings.HasPrefix(expected, "all"); (result.exitCode == exitSuccess) != isHealthy || !strings.Contains(result.stdout+result.stderr, expected) {
				t.Errorf("result is %+v, expected one with %q", result, expected)
			}
		})
	}
}

func TestStatusWaitsForTheLastRoundThatOpened(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.CertifyUpdates(3)...)
			cutoff := ledger.AppendCutoff().Snapshot
			result := ledger.Append(cutoff.Header.Time.Add(3*cutoff.Config.Parameters.RoundPeriod), ledger.CertifyModel(testchain.DeriveModel(1)))
			testutil.RequireEqual(t, "reason of the last summary", result.Summaries[len(result.Summaries)-1].Reason, protocol.ReasonSkipped)
		})
		serveStatuses(t, network, func(int, *httpapi.Status) {})
		if result := runCommand(t, "status", "--wait", "3s"); result.exitCode != exitSuccess {
			t.Errorf("result is %+v, expected success", result)
		}
	})
}

func TestWaitAsksEveryStoreOfTheRosterBesideANamedOne(t *testing.T) {
	for expected, editStatus := range map[string]func(*httpapi.Status){
		"all 7 depots are up":    func(*httpapi.Status) {},
		"handover at depot 3":    func(status *httpapi.Status) { status.Handover = &httpapi.Handover{} },
		"is validator_not_ready": func(status *httpapi.Status) { status.ValidatorFault = "mode recovering" },
	} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			network.Modify(func(ledger *testchain.Ledger) { ledger.AppendRound(3) })
			serveStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
				if depotIndex == 3 {
					editStatus(status)
				}
			})
			result := runCommand(t, "status", "--wait", "3s", "--store", network.Stores[0].GetURL())
			if isHealthy := strings.HasPrefix(expected, "all"); (result.exitCode == exitSuccess) != isHealthy || !strings.Contains(result.stdout+result.stderr, expected) {
				t.Errorf("result is %+v, expected one with %q", result, expected)
			}
		})
	}
}

func TestProposalsAskTheRosterBesideANamedStore(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + time.Hour)
		depot := network.Network.Genesis.Depots[0]
		depot.Endpoints.Stores = []protocol.Store{depot.Endpoints.Stores[0], {Name: "first", Address: "first.invalid:1"}}
		serveStatuses(t, network, func(_ int, status *httpapi.Status) {
			status.Time = status.Time.Add(-protocol.NewMilliseconds(30 * 24 * time.Hour))
			status.Unstored = &httpapi.UnstoredLedger{Depots: protocol.SlotArray[*httpapi.UnstoredDepot]{{Sequence: 1, Endpoints: depot.Endpoints}}}
		})
		for expected, arguments := range map[string][]string{
			"first.invalid:1":        {"endpoints", depot.Name, "--set-store", "second=second.invalid:1"},
			"raises the time offset": {"time-offset"},
		} {
			result := runCommand(t, append([]string{"proposal", "create", "--store", network.Stores[0].GetURL(), "--output", arguments[0]}, arguments...)...)
			if result.exitCode != exitSuccess || !strings.Contains(result.stdout, expected) {
				t.Errorf("result is %+v, expected a proposal with %q", result, expected)
			}
		}
	})
}

func TestWaitAwaitsAReplacementThatTheOpenRoundHasCommitted(t *testing.T) {
	for expected, isReplacement := range map[string]bool{"all 7 depots are up": false, "is replaced when round 2 ends": true} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			depot := testchain.NewDepot("successor", testchain.DeriveKey("successor", 0), testchain.DeriveKey("successor", 1), testchain.DeriveKey("successor", 2))
			action := protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{network.Network.Genesis.Units[0].Key}}}
			if isReplacement {
				action = protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: 3, Depot: depot}}
			}
			network.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendRound(3)
				ledger.AppendNext(ledger.SignProposal(action))
			})
			serveStatuses(t, network, func(int, *httpapi.Status) {})
			result := runCommand(t, "status", "--wait", "3s")
			if (result.exitCode == exitSuccess) == isReplacement || !strings.Contains(result.stdout+result.stderr, expected) {
				t.Errorf("result is %+v, expected one with %q", result, expected)
			}
		})
	}
}

func TestStallBehindNamedStoresIsNotBlamedOnTheLink(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + time.Hour)
		serveStatuses(t, network, func(int, *httpapi.Status) {})
		if result := runCommand(t, "status", "--store", network.Stores[0].GetURL()); !strings.Contains(result.stdout, "no depot was asked") || strings.Contains(result.stdout, "link of this machine") {
			t.Errorf("result is %+v, expected a verdict that no depot was asked", result)
		}
	})
}
