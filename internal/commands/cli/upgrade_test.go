package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUpgradeThatStopsUnitsNeedsTheirCount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fixture := serveVersion(t, protocol.Version3)
		fixture.createProposal(t, "", "upgrade 4")
		const passedText = "proposal has 0 signatures" // The check that follows.
		for fleet, outdatedCount := range map[httpapi.Fleet]int{
			{NextVersion: 4, SeenCount: 12, ReadyCount: 12}: 0,
			{NextVersion: 4, SeenCount: 12, ReadyCount: 10}: 2,
			{NextVersion: 4, SeenCount: 9, ReadyCount: 9}:   3,
			{}: 12,
		} {
			honest := fixture.NewHandler(nil)
			url := memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == httpapi.PathFleet {
					testutil.RequireNoError(t, json.NewEncoder(writer).Encode(fleet))
				} else {
					honest.ServeHTTP(writer, request)
				}
			}))
			arguments := []string{"proposal", "submit", "proposal.json", "--store", url}
			if outdatedCount > 0 {
				expectedText := fmt.Sprint(outdatedCount, " of 12 units have not reported support for protocol version 4")
				fixture.runReader(t, exitFailure, expectedText, arguments...)
				fixture.runReader(t, exitFailure, expectedText, append(arguments, fmt.Sprint("--max-outdated-units=", outdatedCount-1))...)
				arguments = append(arguments, fmt.Sprint("--max-outdated-units=", outdatedCount))
			}
			fixture.runReader(t, exitFailure, passedText, arguments...)
		}
	})
}
