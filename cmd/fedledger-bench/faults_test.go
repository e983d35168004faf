//go:build external

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

type table = map[string]any

// requireNoViolation runs the scenario with text.
func requireNoViolation(t *testing.T, text []byte) *scenario.Report {
	t.Helper()
	report := runScenarioText(t, text)
	if isInterrupted := report.PromiseCheck.IsInterrupted; report.ViolationCount > 0 || isInterrupted {
		t.Fatalf("report has %d violations, interrupted: %t", report.ViolationCount, isInterrupted)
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

// TestScenariosAtTheirStatedLimits also counts processor time against the limits, so each file needs about six
// free cores. CI runs three of the files this way, and all in virtual time, in package wholesystem.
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
	for _, behavior := range slices.Concat(byzantine.DepotBehaviors, byzantine.TunedBehaviors, byzantine.UnitBehaviors) {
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
