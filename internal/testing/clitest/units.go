package clitest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
)

// RunUnitUntilFileExists runs the daemon of unit.toml in the working directory.
func RunUnitUntilFileExists(t *testing.T, path string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		for cmdutil.CheckAbsent(path) == nil && ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		cancel()
	}()
	var output LockedBuilder
	if exitCode := Run(ctx, []string{"unit", "--config", "unit.toml"}, &output, &output); exitCode != cmdutil.ExitSuccess || cmdutil.CheckAbsent(path) == nil {
		t.Fatalf("unit ended with exit code %d and without %s: %v", exitCode, path, &output)
	}
}

// SetUpUnit writes the files of the first unit of network to the working directory.
func SetUpUnit(t *testing.T, network *mockstore.Network, mirrorURLs ...string) {
	t.Setenv(privacy.DeviceDirectoryVariable, t.TempDir()) // Each test has a new device.
	SetDialContext(t, network.DialContext)
	settings := config.NewUnit()
	settings.DataFile, settings.DataDirectory, settings.MirrorURLs = "stop.csv", ".", mirrorURLs
	genesis, err := network.Network.FormatFile()
	if err := errors.Join(err, cmdutil.ReplaceFile("genesis.json", genesis), config.Write("unit.toml", settings), keyfile.Write("unit.key", network.UnitKeys[0]),
		cmdutil.ReplaceFile("stop.csv", series.GenerateRecentSeries(1, 0, testchain.StartTime.ToTime().UTC()).FormatCSV())); err != nil {
		t.Fatal(err)
	}
}
