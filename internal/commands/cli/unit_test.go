package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// runUnitUntilFileExists runs the daemon of unit.toml in the working directory.
func runUnitUntilFileExists(t *testing.T, path string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		for checkAbsent(path) == nil && ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		cancel()
	}()
	var output lockedBuilder
	if exitCode := Run(ctx, []string{"unit", "--config", "unit.toml"}, &output, &output); exitCode != exitSuccess || checkAbsent(path) == nil {
		t.Fatalf("unit ended with exit code %d and without %s: %v", exitCode, path, &output)
	}
}

func TestUnitAndReceiptCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		setDialContext(t, network.DialContext)
		settings, now := config.NewUnit(), testchain.StartTime.ToTime().UTC()
		settings.DataFile, settings.DataDirectory = "stop.csv", "."
		genesis, err := network.Network.FormatFile()
		if err := errors.Join(err, replaceFile("genesis.json", genesis), config.Write("unit.toml", settings)); err != nil {
			t.Fatal(err)
		}
		requireOutput(t, exitUsage, "generates on its first start", "unit check --config unit.toml")

		if err := keyfile.Write("unit.key", network.OperatorKeys[0]); err != nil {
			t.Fatal(err)
		}
		if output := requireOutput(t, exitFailure, "is not enrolled", "unit check --config unit.toml"); !strings.Contains(output, "stop.csv") {
			t.Fatalf("output does not name the missing data file: %s", output)
		}

		if err := errors.Join(os.Remove("unit.key"), keyfile.Write("unit.key", network.UnitKeys[0]),
			replaceFile("stop.csv", series.GenerateRecentSeries(1, 0, now.AddDate(0, 0, -5)).FormatCSV())); err != nil {
			t.Fatal(err)
		}
		requireOutput(t, exitFailure, "sensor is stale: its latest reading is 120 hours old", "unit check --config unit.toml")
		if err := replaceFile("stop.csv", append(series.GenerateRecentSeries(1, 0, now).FormatCSV(), "\x00\x00\n"...)); err != nil {
			t.Fatal(err)
		}
		requireOutput(t, exitSuccess, "mean of count per hour, times as written; skipped 1 line", "unit check --config unit.toml")
		runUnitUntilFileExists(t, "receipts/1.json")
		requireOutput(t, exitSuccess, "round 1, saved at", "unit check --config unit.toml")
		requireOutput(t, exitUnavailable, "no round has ended", "unit explain --config unit.toml")
		network.FinishRounds(1)
		requireOutput(t, exitSuccess, "round 1: counted", "unit explain --config unit.toml")
		requireOutput(t, exitSuccess, `"not_committed"`, "unit explain --json --round 1 --key "+network.UnitKeys[1].GetPublicKey().String())
		requireOutput(t, exitUsage, "--key", "unit explain --key 12")

		for _, store := range network.Stores {
			store.Stop()
		}
		requireOutput(t, exitUnavailable, "connectivity", "unit check --config unit.toml")
		requireOutput(t, exitSuccess, "is saved in round 1", "receipt verify receipts/1.json")
		receipt, err := os.ReadFile("receipts/1.json")
		if err := errors.Join(err, replaceFile("changed.json", []byte(strings.Replace(string(receipt), `"round":1`, `"round":2`, 1))),
			replaceFile("truncated.json", receipt[:100])); err != nil {
			t.Fatal(err)
		}
		requireOutput(t, exitFailure, "verification failed", "receipt verify changed.json")
		requireOutput(t, exitFailure, "receipt file", "receipt verify truncated.json")
	})
}

// setUpUnit writes the files of the first unit of network to the working directory.
func setUpUnit(t *testing.T, network *mockstore.Network, mirrorURLs ...string) {
	setDialContext(t, network.DialContext)
	settings := config.NewUnit()
	settings.DataFile, settings.DataDirectory, settings.MirrorURLs = "stop.csv", ".", mirrorURLs
	genesis, err := network.Network.FormatFile()
	if err := errors.Join(err, replaceFile("genesis.json", genesis), config.Write("unit.toml", settings), keyfile.Write("unit.key", network.UnitKeys[0]),
		replaceFile("stop.csv", series.GenerateRecentSeries(1, 0, testchain.StartTime.ToTime().UTC()).FormatCSV())); err != nil {
		t.Fatal(err)
	}
}

func TestUnitCheckNeedsTheSourcesThatTheDaemonNeeds(t *testing.T) {
	for _, hasMirrors := range []bool{false, true} {
		t.Chdir(t.TempDir())
		mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
			var mirrorURLs []string
			if hasMirrors {
				mirrorURLs = []string{network.Stores[0].GetURL(), network.Stores[2].GetURL()}
			}
			setUpUnit(t, network, mirrorURLs...)
			for _, store := range network.Stores[3:] {
				store.Stop()
			}
			requireOutput(t, exitSuccess, "verified", "unit check --config unit.toml")
			network.Stores[2].Stop()
			requireOutput(t, exitUnavailable, "connectivity", "unit check --config unit.toml")
		})
	}
}

func TestUnitCommandsUseTheAddressesThatTheDaemonKnows(t *testing.T) {
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(1)}, func(t *testing.T, network *mockstore.Network) {
		setUpUnit(t, network)
		runUnitUntilFileExists(t, "receipts/1.json")
		for depotIndex := range network.Stores {
			network.ReplaceDepot(t, depotIndex, fmt.Sprint("successor-", depotIndex), false)
			network.FinishRounds(1)
			runUnitUntilFileExists(t, fmt.Sprintf("receipts/%d.json", depotIndex+2))
		}
		network.FinishRounds(1)
		checkpoint := testutil.RequireValue(os.ReadFile("checkpoint.cbor"))
		requireOutput(t, exitSuccess, "7 sources verified", "unit check --config unit.toml")
		requireOutput(t, exitSuccess, "round 8: counted", "unit explain --config unit.toml")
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
		setUpUnit(t, network)
		runUnitUntilFileExists(t, "receipts/1.json")
	})
	for process, expected := range map[*exec.Cmd]string{orphan: "signal: killed", other: "signal: terminated"} {
		testutil.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
		testutil.RequireEqual(t, "result of the process", fmt.Sprint(process.Wait()), expected)
	}
}
