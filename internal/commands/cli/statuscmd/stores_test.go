package statuscmd

import (
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEndpointsProposalKeepsAStoreThatFullStoresDoNotServe(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + time.Hour)
		depot := network.Network.Genesis.Depots[0]
		depot.Endpoints.Stores = []protocol.Store{depot.Endpoints.Stores[0], {Name: "first", Address: "first.invalid:1"}}
		clitest.ServeStatuses(t, network, func(_ int, status *httpapi.Status) {
			status.Unstored = &httpapi.UnstoredLedger{Depots: protocol.SlotArray[*httpapi.UnstoredDepot]{{Sequence: 1, Endpoints: depot.Endpoints}}}
		})
		result := clitest.RunCommand(t, "proposal", "create", "endpoints", depot.Name, "--set-store", "second=second.invalid:1", "--output", "second.json")
		if result.ExitCode != cmdutil.ExitSuccess || !strings.Contains(result.Stdout, "first.invalid:1") || !strings.Contains(result.Stdout, "second.invalid:1") {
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
			clitest.ServeStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
				if depotIndex == 3 {
					editStatus(status)
				}
			})
			result := clitest.RunCommand(t, "status", "--wait", "3s")
			if isHealthy := strings.HasPrefix(expected, "all"); (result.ExitCode == cmdutil.ExitSuccess) != isHealthy || !strings.Contains(result.Stdout+result.Stderr, expected) {
				t.Errorf("result is %+v, expected one with %q", result, expected)
			}
			if strings.HasPrefix(expected, "is ") && !strings.Contains(result.Stderr, "waiting: store at ") {
				t.Errorf("stderr is %q, expected the store directly after \"waiting: \"", result.Stderr)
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
		clitest.ServeStatuses(t, network, func(int, *httpapi.Status) {})
		if result := clitest.RunCommand(t, "status", "--wait", "3s"); result.ExitCode != cmdutil.ExitSuccess {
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
			clitest.ServeStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
				if depotIndex == 3 {
					editStatus(status)
				}
			})
			result := clitest.RunCommand(t, "status", "--wait", "3s", "--store", network.Stores[0].GetURL())
			if isHealthy := strings.HasPrefix(expected, "all"); (result.ExitCode == cmdutil.ExitSuccess) != isHealthy || !strings.Contains(result.Stdout+result.Stderr, expected) {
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
		clitest.ServeStatuses(t, network, func(_ int, status *httpapi.Status) {
			status.Time = status.Time.Add(-protocol.NewMilliseconds(30 * 24 * time.Hour))
			status.Unstored = &httpapi.UnstoredLedger{Depots: protocol.SlotArray[*httpapi.UnstoredDepot]{{Sequence: 1, Endpoints: depot.Endpoints}}}
		})
		for expected, arguments := range map[string][]string{
			"first.invalid:1":        {"endpoints", depot.Name, "--set-store", "second=second.invalid:1"},
			"raises the time offset": {"time-offset"},
		} {
			result := clitest.RunCommand(t, append([]string{"proposal", "create", "--store", network.Stores[0].GetURL(), "--output", arguments[0]}, arguments...)...)
			if result.ExitCode != cmdutil.ExitSuccess || !strings.Contains(result.Stdout, expected) {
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
			clitest.ServeStatuses(t, network, func(int, *httpapi.Status) {})
			result := clitest.RunCommand(t, "status", "--wait", "3s")
			if (result.ExitCode == cmdutil.ExitSuccess) == isReplacement || !strings.Contains(result.Stdout+result.Stderr, expected) {
				t.Errorf("result is %+v, expected one with %q", result, expected)
			}
		})
	}
}

func TestStallBehindNamedStoresIsNotBlamedOnTheLink(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + time.Hour)
		clitest.ServeStatuses(t, network, func(int, *httpapi.Status) {})
		if result := clitest.RunCommand(t, "status", "--store", network.Stores[0].GetURL()); !strings.Contains(result.Stdout, "no depot was asked") || strings.Contains(result.Stdout, "link of this machine") {
			t.Errorf("result is %+v, expected a verdict that no depot was asked", result)
		}
	})
}
