package proposalcmd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// startJSONMirror returns the URL of an honest mirror that also serves value at path.
func startJSONMirror(t *testing.T, f *clitest.ReaderFixture, path string, value any) string {
	honest := f.NewHandler(nil)
	return clitest.Memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == path {
			testutil.RequireNoError(t, json.NewEncoder(writer).Encode(value))
		} else {
			honest.ServeHTTP(writer, request)
		}
	}))
}

func TestUpgradeThatStopsUnitsNeedsTheirCount(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version3)
		createProposal(t, fixture, "", "upgrade 4")
		const passedText = "proposal has 0 signatures" // The check that follows.
		for fleet, outdatedCount := range map[httpapi.Fleet]int{
			{NextVersion: 4, SeenCount: 12, ReadyCount: 12}: 0,
			{NextVersion: 4, SeenCount: 12, ReadyCount: 10}: 2,
			{NextVersion: 4, SeenCount: 9, ReadyCount: 9}:   3,
			{}: 12,
		} {
			url := startJSONMirror(t, fixture, httpapi.PathFleet, fleet)
			arguments := []string{"proposal", "submit", "proposal.json", "--store", url}
			if outdatedCount > 0 {
				expectedText := fmt.Sprint(outdatedCount, " of 12 units have not reported support for protocol version 4")
				fixture.RunReader(t, cmdutil.ExitFailure, expectedText, arguments...)
				fixture.RunReader(t, cmdutil.ExitFailure, expectedText, append(arguments, fmt.Sprint("--max-outdated-units=", outdatedCount-1))...)
				arguments = append(arguments, fmt.Sprint("--max-outdated-units=", outdatedCount))
			}
			fixture.RunReader(t, cmdutil.ExitFailure, passedText, arguments...)
		}
	})
}

func TestUpgradeCountsAUnitThatReplacesAReadyOne(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version3)
		fixture.AppendNext(fixture.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{fixture.UnitKeys[0].GetPublicKey()}}}))
		newUnit := protocol.Unit{Key: testchain.DeriveKey("new unit", 0).GetPublicKey(), Name: "new"}
		fixture.AppendNext(fixture.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{newUnit}}}))
		createProposal(t, fixture, "", "upgrade 4")
		url := startJSONMirror(t, fixture, httpapi.PathFleet, httpapi.Fleet{NextVersion: 4, SeenCount: 12, ReadyCount: 12})
		fixture.RunReader(t, cmdutil.ExitFailure, "1 of 13 units have not reported", "proposal", "submit", "proposal.json", "--store", url)
	})
}

func TestUpgradeCountsASwappedUnitThatIsStillWaiting(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture, delegateKey := clitest.ServeVersion(t, protocol.Version3), testchain.DeriveKey("delegate", 0)
		fixture.AddKeys(delegateKey)
		fixture.AppendNext(fixture.SignProposal(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 1}}))
		fixture.AppendRounds(1)
		fixture.AppendNext(fixture.SignProposal(protocol.Action{SwapUnit: &protocol.SwapUnit{
			Delegate: delegateKey.GetPublicKey(), OldKey: fixture.UnitKeys[0].GetPublicKey(), NewKey: testchain.DeriveKey("spare", 0).GetPublicKey(),
		}}))
		fixture.AppendRounds(1)
		createProposal(t, fixture, "", "upgrade 4")
		url := startJSONMirror(t, fixture, httpapi.PathFleet, httpapi.Fleet{NextVersion: 4, SeenCount: 11, ReadyCount: 11})
		fixture.RunReader(t, cmdutil.ExitFailure, "1 of 12 units have not reported", "proposal", "submit", "proposal.json", "--store", url)
	})
}

func TestUpgradeNamesOutdatedDepots(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version3)
		createProposal(t, fixture, "", "upgrade 4")
		for versions, isOutdated := range map[[2]uint64]bool{{4, 4}: false, {3, 4}: true, {4, 3}: true} {
			status := httpapi.Status{NetworkID: fixture.Network.ID, LatestVersion: versions[0], Validator: &protocol.Software{LatestVersion: versions[1]}}
			result := fixture.RunReader(t, cmdutil.ExitSuccess, "", "proposal", "show", "proposal.json", "--store", startJSONMirror(t, fixture, httpapi.PathStatus, status))
			testutil.RequireEqual(t, fmt.Sprint("warning for ", versions), strings.Contains(result.Stdout, "stops at its activation"), isOutdated)
		}
	})
}
