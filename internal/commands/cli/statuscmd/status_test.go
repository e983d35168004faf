package statuscmd

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestStatusCommand(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.NewReaderFixture(t)
		staleStatus := f.GetResponse(httpapi.PathStatus)
		f.AppendRounds(2)
		replaceStatus := func(replacement []byte) string {
			return f.StartMirror(t, func(path string, body []byte) []byte {
				if path == httpapi.PathStatus {
					return replacement
				}
				return body
			})
		}
		result := f.RunReader(t, cmdutil.ExitSuccess, "", "status", "--json", "--store", f.URL,
			"--store", replaceStatus(staleStatus), "--store", replaceStatus([]byte("\x1b[2J")), "--store", replaceStatus(nil))
		var actual struct {
			Height uint64               `json:"height"`
			Stores []storestatus.Output `json:"stores"`
		}
		if err := json.Unmarshal([]byte(result.Stdout), &actual); err != nil || actual.Height != 31 {
			t.Fatalf("output is %s with error %v, expected height 31", result.Stdout, err)
		}
		for index, expected := range []diagnosis.Health{diagnosis.HealthOK, diagnosis.HealthBehind, diagnosis.HealthInvalid, diagnosis.HealthUnreachable} {
			if actual.Stores[index].Health != expected {
				t.Errorf("store %d is %+v, expected health %s", index, actual.Stores[index], expected)
			}
		}
		for _, expectedText := range []string{"round 7: open, 0 of 8", "group weights is too_loose", "5.0 TB     8.5"} {
			f.RunReader(t, cmdutil.ExitSuccess, expectedText, "status")
		}
		f.RunReader(t, cmdutil.ExitUnavailable, "unreachable", "status", "--store", f.StartMirror(t, testhistory.OmitPaths("/")))
	})
}

func TestReaderReportsOnlyStoresOfCurrentRoster(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		genesis, err := network.Network.FormatFile()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", genesis))
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory .")
		for depotIndex, shouldKeepAddress := range []bool{true, false} {
			network.ReplaceDepot(t, depotIndex, "successor-"+strconv.Itoa(depotIndex), shouldKeepAddress)
			network.FinishRounds(1)
		}
		requireConnectivity := func(expectedText string, expectedWarningCount int) {
			t.Helper()
			actual := clitest.RunCommand(t, "unit", "check", "--config", "unit.toml")
			if !strings.Contains(actual.Stdout, expectedText) || strings.Count(actual.Stderr, "warning: depot") != expectedWarningCount {
				t.Fatalf("result is %+v, expected %q and %d warnings", actual, expectedText, expectedWarningCount)
			}
		}
		requireConnectivity("7 sources verified, 0 failed", 0)
		for _, store := range network.Stores[:3] {
			store.Stop()
		}
		requireConnectivity("4 sources verified, 3 failed", 3)
	})
}
