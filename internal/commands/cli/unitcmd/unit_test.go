package unitcmd

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestUnitAndReceiptCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetDialContext(t, network.DialContext)
		settings, now := config.NewUnit(), testchain.StartTime.ToTime().UTC()
		settings.DataFile, settings.DataDirectory = "stop.csv", "."
		genesis, err := network.Network.FormatFile()
		if err := errors.Join(err, cmdutil.ReplaceFile("genesis.json", genesis), config.Write("unit.toml", settings)); err != nil {
			t.Fatal(err)
		}
		clitest.RequireOutput(t, cmdutil.ExitUsage, "generates on its first start", "unit check --config unit.toml")

		if err := keyfile.Write("unit.key", network.OperatorKeys[0]); err != nil {
			t.Fatal(err)
		}
		if output := clitest.RequireOutput(t, cmdutil.ExitFailure, "is not enrolled", "unit check --config unit.toml"); !strings.Contains(output, "stop.csv") {
			t.Fatalf("output does not name the missing data file: %s", output)
		}

		if err := errors.Join(os.Remove("unit.key"), keyfile.Write("unit.key", network.UnitKeys[0]),
			cmdutil.ReplaceFile("stop.csv", series.GenerateRecentSeries(1, 0, now.AddDate(0, 0, -5)).FormatCSV())); err != nil {
			t.Fatal(err)
		}
		clitest.RequireOutput(t, cmdutil.ExitFailure, "sensor is stale: its latest reading is 120 hours old", "unit check --config unit.toml")
		if err := cmdutil.ReplaceFile("stop.csv", append(series.GenerateRecentSeries(1, 0, now).FormatCSV(), "\x00\x00\n"...)); err != nil {
			t.Fatal(err)
		}
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "mean of count per hour, times as written; skipped 1 line", "unit check --config unit.toml")
		clitest.RunUnitUntilFileExists(t, "receipts/1.json")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "round 1, saved at", "unit check --config unit.toml")
		clitest.RequireOutput(t, cmdutil.ExitUnavailable, "no round has ended", "unit explain --config unit.toml")
		network.FinishRounds(1)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "round 1: counted", "unit explain --config unit.toml")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, `"not_committed"`, "unit explain --json --round 1 --key "+network.UnitKeys[1].GetPublicKey().String())
		clitest.RequireOutput(t, cmdutil.ExitUsage, "--key", "unit explain --key 12")

		for _, store := range network.Stores {
			store.Stop()
		}
		clitest.RequireOutput(t, cmdutil.ExitUnavailable, "connectivity", "unit check --config unit.toml")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "is saved in round 1", "receipt verify receipts/1.json")
		receipt, err := os.ReadFile("receipts/1.json")
		if err := errors.Join(err, cmdutil.ReplaceFile("changed.json", []byte(strings.Replace(string(receipt), `"round":1`, `"round":2`, 1))),
			cmdutil.ReplaceFile("truncated.json", receipt[:100])); err != nil {
			t.Fatal(err)
		}
		clitest.RequireOutput(t, cmdutil.ExitFailure, "verification failed", "receipt verify changed.json")
		clitest.RequireOutput(t, cmdutil.ExitFailure, "receipt file", "receipt verify truncated.json")
	})
}

func TestUnitCheckNeedsTheSourcesThatTheDaemonNeeds(t *testing.T) {
	for _, hasMirrors := range []bool{false, true} {
		t.Chdir(t.TempDir())
		mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
			var mirrorURLs []string
			if hasMirrors {
				mirrorURLs = []string{network.Stores[0].GetURL(), network.Stores[2].GetURL()}
			}
			clitest.SetUpUnit(t, network, mirrorURLs...)
			for _, store := range network.Stores[3:] {
				store.Stop()
			}
			clitest.RequireOutput(t, cmdutil.ExitSuccess, "verified", "unit check --config unit.toml")
			network.Stores[2].Stop()
			clitest.RequireOutput(t, cmdutil.ExitUnavailable, "connectivity", "unit check --config unit.toml")
		})
	}
}

func TestUnitCommandsUseTheAddressesThatTheDaemonKnows(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetUpUnit(t, network)
		clitest.RunUnitUntilFileExists(t, "receipts/1.json")
		for depotIndex := range network.Stores {
			network.ReplaceDepot(t, depotIndex, fmt.Sprint("successor-", depotIndex), false)
			network.FinishRounds(1)
			clitest.RunUnitUntilFileExists(t, fmt.Sprintf("receipts/%d.json", depotIndex+2))
		}
		network.FinishRounds(1)
		checkpoint := testutil.RequireValue(os.ReadFile("checkpoint.cbor"))
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "7 sources verified", "unit check --config unit.toml")
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "round 8: counted", "unit explain --config unit.toml")
		testutil.RequireEqual(t, "checkpoint of the daemon", testutil.RequireValue(os.ReadFile("checkpoint.cbor")), checkpoint)
	})
}

func TestUnitEndsTheTrainerThatAKilledUnitLeft(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	startOrphan := func(dataDirectory string) *exec.Cmd {
		orphan := exec.CommandContext(t.Context(), "sleep", "60")
		orphan.Env = []string{"FEDLEDGER_REQUEST=" + dataDirectory + "/trainer/trainer-request.json"}
		testutil.RequireNoError(t, orphan.Start())
		return orphan
	}
	orphan, other := startOrphan(directory), startOrphan(directory+"-other")
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetUpUnit(t, network)
		clitest.RunUnitUntilFileExists(t, "receipts/1.json")
	})
	for process, expected := range map[*exec.Cmd]string{orphan: "signal: killed", other: "signal: terminated"} {
		testutil.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
		testutil.RequireEqual(t, "result of the process", fmt.Sprint(process.Wait()), expected)
	}
}

func TestUnitInitWritesSensorSettings(t *testing.T) {
	t.Chdir(t.TempDir())
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory . --time-zone Asia/Tokyo --count-column pax --aggregation sum")
	settings := config.NewUnit()
	testutil.RequireNoError(t, config.Load(unitConfigFileName, settings))
	expected := sensorfile.Declaration{TimeZone: "Asia/Tokyo", CountColumn: "pax", Aggregation: "sum"}
	testutil.RequireEqual(t, "declaration", fmt.Sprintf("%+v", settings.GetDeclaration()), fmt.Sprintf("%+v", expected))
}
