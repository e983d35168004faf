package proposalcmd

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/setupcmd"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func requireCommandOutput(t *testing.T, expectedCode int, expectedText, commandLine string) {
	t.Helper()
	result := clitest.RunCommand(t, strings.Fields(commandLine)...)
	if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		t.Errorf("%s has the result %+v, expected code %d and %q", commandLine, result, expectedCode, expectedText)
	}
}

func TestDepotChangeIsRefusedWithItsCause(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var depot protocol.Depot
		network.Modify(func(ledger *testchain.Ledger) { depot = ledger.DeriveDepot("added") })
		editStatus := func(*httpapi.Status) {}
		clitest.ServeStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
			if depotIndex >= 5 {
				editStatus(status)
			}
		})
		descriptor := cmdutil.FormatJSONFile(setupcmd.DepotDescriptor{Version: setupcmd.DescriptorVersion, Depot: depot})
		testutil.RequireNoError(t, os.WriteFile("depot.json", descriptor, 0o600))
		const removal = "proposal create remove-depot depot-0 --lower-fault-tolerance --output removal.json"
		requireCommandOutput(t, cmdutil.ExitUsage, "expected one of", "proposal create remove-depot other --output a.json")
		requireCommandOutput(t, cmdutil.ExitFailure, "from 2 to 1; create the proposal with --lower-fault-tolerance",
			"proposal create remove-depot depot-0 --output a.json")

		editStatus = func(status *httpapi.Status) { status.ValidatorFault = "mode recovering" }
		requireCommandOutput(t, cmdutil.ExitUnavailable, `4 of 6 depots would have a voting validator`, removal)
		requireCommandOutput(t, cmdutil.ExitSuccess, "from 7 to 6",
			"proposal create remove-depot depot-6 --lower-fault-tolerance --output faulty.json")
		requireCommandOutput(t, cmdutil.ExitSuccess, "the quorum from 5 to 6", "proposal create add-depot depot.json --output b.json")

		editStatus = func(status *httpapi.Status) { status.Handover = &httpapi.Handover{} }
		requireCommandOutput(t, cmdutil.ExitUnavailable, `4 of 6 depots would hold all their replicas, and 5 are needed; `+
			"see `fedledger status` for [\"depot-5\" \"depot-6\"]", removal)
		editStatus = func(*httpapi.Status) {}
		requireCommandOutput(t, cmdutil.ExitSuccess, "tolerated faulty depots from 2 to 1; sets write_quorum to 3", removal)

		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignDepotAddition("added")) })
		requireCommandOutput(t, cmdutil.ExitSuccess, "cancels the pending", "proposal create remove-depot added --output c.json")
		requireCommandOutput(t, cmdutil.ExitUnavailable, "depot added joins once 6 of the 8", "status --wait 1s")
	})
}

func TestRemovedDepotIsReleasedOnceItsContentIsAttested(t *testing.T) {
	for _, test := range []struct {
		name string
		// The handover of the depots from firstIncomplete is incomplete, and the others report lostDepots.
		firstIncomplete int
		lostDepots      protocol.DepotSet
		expected        string
	}{
		{"complete", 7, 0, "is released"},
		{"one incomplete", 6, 0, "is not released"},
		{"one substituted", 6, 1 << 6, "is released"},
		{"another substituted", 6, 1 << 5, "is not released"},
		{"fewer than 2f + 1", 3, 0b1111000, "is not released"},
	} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			network.RemoveDepot("depot-0")
			network.Modify(func(ledger *testchain.Ledger) { ledger.AppendRound(3) })
			rosterHash := network.GetHead().Last.State.Roster
			clitest.ServeStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
				status.Handover = &httpapi.Handover{
					Roster: rosterHash, IsComplete: depotIndex < test.firstIncomplete, LostDepots: test.lostDepots,
				}
			})
			requireCommandOutput(t, cmdutil.ExitSuccess, "removed depot depot-0 "+test.expected, "status")
			requireCommandOutput(t, cmdutil.ExitSuccess, "removed depot depot-0 may still be needed: no depot was asked",
				"status --store "+network.Stores[1].GetURL())
			if isComplete := clitest.RunCommand(t, "status", "--wait", "1s").ExitCode == cmdutil.ExitSuccess; isComplete != (test.name == "complete") {
				t.Errorf("%s: success of status --wait is %t", test.name, isComplete)
			}
		})
	}
}

// The other depots have long stopped reporting the handover of the change.
func TestHandoverOfOneDepotDoesNotReviveAnOldChange(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.RemoveDepot("depot-0")
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendRound(3)
			ledger.Append(ledger.Chain.GetSnapshot().Header.Time.Add(httpapi.HandoverReportDuration))
			ledger.AppendRound(3)
		})
		time.Sleep(time.Until(network.GetHead().Last.Header.Time.ToTime()))
		handover := &httpapi.Handover{Roster: network.GetHead().Last.State.Roster, IsComplete: true}
		clitest.ServeStatuses(t, network, func(depotIndex int, status *httpapi.Status) {
			if depotIndex == 3 {
				status.Handover = handover
			}
		})
		requireCommandOutput(t, cmdutil.ExitSuccess, "handover at depot 3 depot-3 is complete", "status --wait 1s")
	})
}

func TestHigherToleranceHoldsAfterRotationAndRepair(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		finishRound := func() { network.Modify(func(ledger *testchain.Ledger) { ledger.AppendRound(3) }) }
		network.RemoveDepot("depot-0")
		finishRound()
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendDepotChange(ledger.SignProposal(protocol.Action{AddDepot: &network.Network.Genesis.Depots[0]}))
		})
		finishRound()
		requireStatus := func(isComplete bool, expected string) {
			t.Helper()
			handover := &httpapi.Handover{Roster: network.GetHead().Last.State.Roster, IsComplete: isComplete}
			clitest.ServeStatuses(t, network, func(_ int, status *httpapi.Status) { status.Handover = handover })
			requireCommandOutput(t, cmdutil.ExitSuccess, "the tolerance of 2 faulty depots holds"+expected, "status")
		}
		for depotIndex := 1; depotIndex < 7; depotIndex++ {
			requireStatus(true, fmt.Sprint(" only once these depots have rotated their validator and store keys, ",
				"and destroyed the old ones: depot-", depotIndex))
			network.ReplaceDepot(t, depotIndex, fmt.Sprint("rotated-", depotIndex), true)
			finishRound()
		}
		requireStatus(false, " only once all depots have their replicas")
		requireStatus(true, ", if the old keys are destroyed")
	})
}

func TestRemovalWarnsOnceReturningUnitsWouldKnowTooFewDepots(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		for index := range 5 {
			// ServeStatuses covers the array, and the quorum of the remaining depots does not need the leaving one.
			network.Stores[index] = network.AddDepot(t, fmt.Sprint("added-", index))
			network.Modify(func(ledger *testchain.Ledger) { ledger.AppendRound(3) })
			clitest.ServeStatuses(t, network, func(int, *httpapi.Status) {})
			name := fmt.Sprint("depot-", index)
			result := clitest.RunCommand(t, "proposal", "create", "remove-depot", name, "--output", "removal.json")
			hasWarning := strings.Contains(result.Stdout+result.Stderr, "it then needs mirror_urls")
			if result.ExitCode != cmdutil.ExitSuccess || hasWarning != (index == 4) {
				t.Errorf("removal of %s has the result %+v", name, result)
			}
			network.RemoveDepot(name)
			network.Modify(func(ledger *testchain.Ledger) { ledger.AppendRound(3) })
		}
	})
}
