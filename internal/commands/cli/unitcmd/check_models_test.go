package unitcmd

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitCheckFailsIfTheStopCannotInstallAModel(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory .")
		network.FinishRounds(3)
		settings := testutil.RequireValue(os.ReadFile("unit.toml"))
		requireFailure := func(setting, expected string) {
			t.Helper()
			key, _, _ := strings.Cut(setting, " ")
			others := regexp.MustCompile("(?m)^"+key+" =.*").ReplaceAll(settings, nil)
			testutil.RequireNoError(t, os.WriteFile("unit.toml", append([]byte(setting+"\n"), others...), 0o600))
			actual := clitest.RunCommand(t, "unit", "check", "--config", "unit.toml")
			failure := regexp.MustCompile(`models +FAILED.*`).FindString(actual.Stdout)
			if !strings.Contains(actual.Stdout, "last receipt") || !strings.Contains(failure, expected) || expected == "" && failure != "" {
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

func TestUnitCheckGivesATrainerCommandNoUnrecordedCounts(t *testing.T) {
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir())
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetUpUnit(t, network)
		settings := config.NewUnit()
		settings.DataFile, settings.DataDirectory = "stop.csv", "."
		settings.TrainerCommand = []string{"sh", "-c", `cp "$(dirname "$FEDLEDGER_REQUEST")/trainer-log-counts.csv" seen.csv; exit 1`}
		testutil.RequireNoError(t, config.Write("command.toml", settings))
		generated := privacy.NoiseKey{}.AddNoise(series.GenerateSeries(1, 0)).FormatLogCSV()
		clitest.RequireOutput(t, cmdutil.ExitFailure, "exit status 1", "unit check --config command.toml")
		testutil.RequireEqual(t, "the first input is generated", slices.Equal(testutil.RequireValue(os.ReadFile("seen.csv")), generated), true)
		clitest.RunUnitUntilFileExists(t, "receipts/1.json")
		clitest.RequireOutput(t, cmdutil.ExitFailure, "exit status 1", "unit check --config command.toml")
		testutil.RequireEqual(t, "the input after a training is generated", slices.Equal(testutil.RequireValue(os.ReadFile("seen.csv")), generated), false)
	})
}

func TestUnitCheckTellsWhetherTrainerEvaluates(t *testing.T) {
	builtIn := crowding.NewSyntheticTrainer(1, 0)
	for expected, unitTrainer := range map[string]trainer.Trainer{"held-out loss ": builtIn, "it cannot evaluate": struct{ trainer.Trainer }{builtIn}} {
		actual, err := checkEvaluation(t.Context(), unitTrainer, &trainer.Request{Model: crowding.NewInitialModel(1)})
		if err != nil || !strings.HasPrefix(actual, expected) {
			t.Errorf("description is %q with error %v, expected %q", actual, err, expected)
		}
	}
}
