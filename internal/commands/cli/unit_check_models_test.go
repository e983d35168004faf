package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitCheckFailsIfTheStopCannotInstallAModel(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		setDialContext(t, network.DialContext)
		testutil.RequireNoError(t, replaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		requireOutput(t, exitSuccess, "", "unit init --directory .")
		network.FinishRounds(3)
		settings := testutil.RequireValue(os.ReadFile("unit.toml"))
		requireFailure := func(setting, expected string) {
			t.Helper()
			key, _, _ := strings.Cut(setting, " ")
			others := regexp.MustCompile("(?m)^"+key+" =.*").ReplaceAll(settings, nil)
			testutil.RequireNoError(t, os.WriteFile("unit.toml", append([]byte(setting+"\n"), others...), 0o600))
			actual := runCommand(t, "unit", "check", "--config", "unit.toml")
			failure := regexp.MustCompile(`models +FAILED.*`).FindString(actual.stdout)
			if !strings.Contains(actual.stdout, "last receipt") || !strings.Contains(failure, expected) || expected == "" && failure != "" {
				t.Errorf("result for %s is %+v, expected the failure %q", setting, actual, expected)
			}
		}
		requireFailure(`model_file = "new/directory/model.safetensors"`, "")
		requireFailure(`forecast_file = "genesis.json/forecast.json"`, "the unit cannot write")
		testutil.RequireNoError(t, os.Mkdir("application", 0o700))
		requireFailure(`model_file = "application"`, "it is a directory")
		testutil.RequireNoError(t, os.Symlink("../genesis.json/model.safetensors", "application/link"))
		requireFailure(`model_file = "application/link"`, "the unit cannot write")
		testutil.RequireNoError(t, os.Symlink("../unmounted/volume", "application/dangling"))
		requireFailure(`model_file = "application/dangling"`, "missing directory")
		requireFailure(`model_file = "application/dangling/models/model.safetensors"`, "missing directory")
		requireFailure("pinned_round = 1", "")
		for _, store := range network.Stores {
			store.SetFault(mockstore.RefuseWith(protocol.CodeExpired).RestrictTo("/v1/models/"))
		}
		requireFailure("pinned_round = 1", "cannot install the model of pinned_round 1")
		requireFailure("pinned_round = 100", "")
	})
}
