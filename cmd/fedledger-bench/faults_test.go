//go:build external

package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

type table = map[string]any

// requireNoViolation runs the scenario with text.
func requireNoViolation(t *testing.T, text []byte) *scenario.Report {
	t.Helper()
	report := runScenarioText(t, text)
	if report.ViolationCount > 0 {
		t.Fatalf("report has %d violations", report.ViolationCount)
	}
	return report
}

func runScenarioText(t *testing.T, text []byte) *scenario.Report {
	t.Helper()
	return runScenarioWith(t, os.Args[0], text)
}

// runScenarioWith starts the processes of the scenario with executable.
func runScenarioWith(t *testing.T, executable string, text []byte) *scenario.Report {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	testutil.RequireNoError(t, os.WriteFile(path, text, 0o600))
	settings, err := scenario.Load(path)
	testutil.RequireNoError(t, err)
	report, err := scenario.RunLocally(t.Context(), settings, scenario.LocalOptions{ScenarioPath: path, Executable: executable, Progress: t.Output()})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.WriteText(t.Output()))
	return report
}

// runScenarioFile runs a file in scenarios/ with all its checks. It reduces a large fleet to 100 units, and
// lifts the limits of recovery time, which TestScenariosAtTheirStatedLimits checks on free cores.
func runScenarioFile(t *testing.T, fileName string) *scenario.Report {
	t.Helper()
	const maxUnitCount, reducedUnitCount, reducedSampleSize, maxRecoverySeconds = 200, 100, 60, 120
	path := filepath.Join("..", "..", "scenarios", fileName)
	original := testutil.RequireValue(scenario.Load(path))
	var settings table
	testutil.RequireNoError(t, toml.Unmarshal(testutil.RequireValue(os.ReadFile(path)), &settings))
	if original.Fleet.UnitCount > maxUnitCount {
		minUpdateCount := reducedSampleSize * original.Rounds.MinUpdates / original.Rounds.SampleSize / 2 // Dropout varies more in a small sample.
		maps.Copy(settings["rounds"].(table), table{"sample_size": reducedSampleSize, "min_updates": minUpdateCount, "retention": 0})
		// Spread arrivals give a small fleet enough blocks for every validator to lead. A Byzantine one
		// leads only in the third quarter of a round, which ends at 9 s.
		lastArrivalSeconds := 2
		if fileName == "byzantine.toml" {
			lastArrivalSeconds = 8
		}
		maps.Copy(settings["fleet"].(table), table{"units": reducedUnitCount, "arrival_seconds": table{"kind": "uniform", "min": 0, "max": lastArrivalSeconds}})
	}
	for _, fault := range settings["faults"].([]any) {
		if fault := fault.(table); fault["max_recovery_seconds"] != nil {
			fault["max_recovery_seconds"] = maxRecoverySeconds
		}
	}
	return requireNoViolation(t, testutil.RequireValue(toml.Marshal(settings)))
}

func TestExternalFaultScenarios(t *testing.T) {
	for _, fileName := range []string{
		"byzantine.toml", "faults/stopped-pairs.toml", "faults/lost-disks.toml", "faults/deadline.toml", "faults/partition.toml",
		"faults/outages.toml", "faults/power-loss.toml", "faults/clock-steps.toml", "faults/stalls.toml", "faults/sliced.toml",
	} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			runScenarioFile(t, fileName)
		})
	}
	t.Run("faults/full-disks.toml", func(t *testing.T) {
		t.Parallel()
		rounds := runScenarioFile(t, "faults/full-disks.toml").Rounds
		if !slices.ContainsFunc(rounds[3:], func(round *scenario.RoundReport) bool { return round.CommittedCount == 0 }) {
			t.Error("every round after the third has updates, expected none while the disks are full")
		}
	})
}

// TestScenariosAtTheirStatedLimits runs the files unchanged. Each needs about six free cores, so CI runs only those with
// limits of recovery time, in a step of their own.
func TestScenariosAtTheirStatedLimits(t *testing.T) {
	paths := testutil.RequireValue(filepath.Glob("../../scenarios/faults/*.toml"))
	for _, path := range append(paths, "../../scenarios/byzantine.toml") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, testutil.RequireValue(os.ReadFile(path)))
		})
	}
}

// TestEachBehaviorAlone also requires 99% saved updates and no void round. That depends on
// speed, so its name keeps it out of CI.
func TestEachBehaviorAlone(t *testing.T) {
	const commonText = `
seed = 11
rounds = { count = 3, period_seconds = 8, sample_size = 150, min_updates = 100 }
model = { parameters = 100_000 }
fleet = { units = 200 }
`
	for _, behavior := range slices.Concat(byzantine.DepotBehaviors, byzantine.UnitBehaviors) {
		format := `faults = [{ action = "byzantine", round = 1, depots = [2, 3], behaviors = [%q] }]`
		if slices.Contains(byzantine.UnitBehaviors, behavior) {
			format = `compromised = { units = 4, behaviors = [%q] }`
		}
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, fmt.Appendf([]byte(commonText), format, behavior))
		})
	}
}
