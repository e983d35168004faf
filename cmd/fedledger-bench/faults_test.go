//go:build external

package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

type table = map[string]any

// scenarioSlots gives each running scenario three cores. With one, hardly an update meets its deadline.
var scenarioSlots = make(chan struct{}, (runtime.GOMAXPROCS(0)+2)/3)

// requireNoViolation runs the scenario with text.
func requireNoViolation(t *testing.T, text []byte) *scenario.Report {
	t.Helper()
	scenarioSlots <- struct{}{}
	defer func() { <-scenarioSlots }()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	testutil.RequireNoError(t, os.WriteFile(path, text, 0o600))
	settings, err := scenario.Load(path)
	testutil.RequireNoError(t, err)
	report, err := scenario.RunLocally(t.Context(), settings, scenario.LocalOptions{ScenarioPath: path, Executable: os.Args[0], Progress: t.Output()})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.WriteText(t.Output()))
	if report.ViolationCount > 0 {
		t.Fatalf("report has %d violations", report.ViolationCount)
	}
	return report
}

// runWithoutSpeedChecks runs the faults of a file in scenarios/ on a small fleet. It keeps every
// check of correctness, and drops those of speed. A round that must aggregate is repeated until it does.
func runWithoutSpeedChecks(t *testing.T, fileName string, minUpdateCount int) *scenario.Report {
	t.Helper()
	const unitCount, maxRecoverySeconds = 100, 120
	data, err := os.ReadFile(filepath.Join("..", "..", "scenarios", fileName))
	testutil.RequireNoError(t, err)
	var settings table
	testutil.RequireNoError(t, toml.Unmarshal(data, &settings))
	maps.Copy(settings["rounds"].(table), table{"sample_size": 60, "min_updates": minUpdateCount, "retention": 0})
	// Arrivals over 2 s give a small fleet enough blocks for every validator to lead. A Byzantine one
	// leads only in the third quarter of a round, which ends at 9 s.
	lastArrivalSeconds := 2
	if fileName == "byzantine.toml" {
		lastArrivalSeconds = 8
	}
	maps.Copy(settings["fleet"].(table), table{"units": unitCount, "arrival_seconds": table{"kind": "uniform", "min": 0, "max": lastArrivalSeconds}})
	checks, _ := settings["checks"].(table)
	outcomes, _ := checks["expected_outcomes"].([]any)
	for index, outcome := range outcomes {
		if outcome == "void" { // Enough updates may commit before the fault starts.
			outcomes[index] = "any"
		}
	}
	settings["checks"] = table{
		"repeat_void_rounds": true, "expected_outcomes": outcomes, "min_saved_fraction": 0.01, "all_stopped_pairs": checks["all_stopped_pairs"] == true,
	}
	for _, fault := range settings["faults"].([]any) {
		if fault := fault.(table); fault["max_recovery_seconds"] != nil {
			fault["max_recovery_seconds"] = maxRecoverySeconds
		}
	}
	data, err = toml.Marshal(settings)
	testutil.RequireNoError(t, err)
	return requireNoViolation(t, data)
}

func TestExternalFaultScenarios(t *testing.T) {
	for _, fileName := range []string{
		"byzantine.toml", "faults/stopped-pairs.toml", "faults/lost-disks.toml", "faults/deadline.toml", "faults/partition.toml",
		"faults/outages.toml", "faults/power-loss.toml", "faults/clock-steps.toml", "faults/stalls.toml",
	} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			runWithoutSpeedChecks(t, fileName, 1)
		})
	}
	t.Run("faults/full-disks.toml", func(t *testing.T) {
		t.Parallel()
		rounds := runWithoutSpeedChecks(t, "faults/full-disks.toml", 40).Rounds
		if !slices.ContainsFunc(rounds[3:], func(round *scenario.RoundReport) bool { return round.CommittedCount == 0 }) {
			t.Error("every round after the third has updates, expected none while the disks are full")
		}
	})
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
