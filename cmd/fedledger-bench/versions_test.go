//go:build external

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// These files name version 3, in which package wholesystem runs them. Here their kills, pauses and power losses
// are real signals, and their limits of recovery time include processor time.
func TestExternalOutagesAndPowerLossInTheLatestVersion(t *testing.T) {
	for _, fileName := range []string{"outages.toml", "power-loss.toml"} {
		t.Run(fileName, func(t *testing.T) {
			var settings table
			text := testutil.RequireValue(os.ReadFile(filepath.Join("..", "..", "scenarios", "faults", fileName)))
			testutil.RequireNoError(t, toml.Unmarshal(text, &settings))
			settings["protocol_version"] = protocol.LatestVersion
			requireNoViolation(t, testutil.RequireValue(toml.Marshal(settings)))
		})
	}
}
