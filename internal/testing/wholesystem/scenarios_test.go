//go:build external

package wholesystem_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
	"github.com/ciderlane/fedledger/protocol"
)

var (
	firstSeed = flag.Uint("first-seed", 1, "first seed of TestRandomSchedules")
	seedCount = flag.Uint("seed-count", 4, "number of seeds of TestRandomSchedules")
)

func readScenario(fileName string) []byte {
	return testutil.RequireValue(os.ReadFile(filepath.Join("..", "..", "..", "scenarios", fileName)))
}

// runInParallel runs text in a parallel subtest.
func runInParallel(t *testing.T, name string, text []byte, options wholesystem.Options) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		requireNoViolation(t, text, options)
	})
}

// reduceFleet gives a file 100 units, whose arrivals are spread so that every validator leads some block.
func reduceFleet(t *testing.T, fileName string, lastArrivalSeconds int) []byte {
	type table = map[string]any
	const unitCount, sampleSize = 100, 60
	rounds := testutil.RequireValue(scenario.Parse(fileName, readScenario(fileName))).Rounds
	var settings table
	testutil.RequireNoError(t, toml.Unmarshal(readScenario(fileName), &settings))
	minUpdateCount := sampleSize * rounds.MinUpdates / rounds.SampleSize / 2 // Dropout varies more in a small sample.
	maps.Copy(settings["rounds"].(table), table{"sample_size": sampleSize, "min_updates": minUpdateCount, "retention": 0})
	arrival := table{"kind": "uniform", "min": 0, "max": lastArrivalSeconds}
	maps.Copy(settings["fleet"].(table), table{"units": unitCount, "arrival_seconds": arrival})
	return testutil.RequireValue(toml.Marshal(settings))
}

// The files run unchanged, with their limits of recovery time.
func TestExternalFaultScenarios(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{
		"faults/deadline.toml", "faults/outages.toml", "faults/lost-disks.toml",
		"faults/partition.toml", "faults/stopped-pairs.toml", "faults/power-loss.toml", "faults/clock-steps.toml",
		"faults/stalls.toml", "faults/sliced.toml", "faults/tasks.toml", "faults/overdue-tasks.toml",
		"faults/sibling-stores.toml",
	} {
		runInParallel(t, fileName, readScenario(fileName), wholesystem.Options{})
	}
	// A Byzantine validator leads only in the third quarter of a round, which ends at 9 s. In the unreduced
	// file it may therefore get no turn, which is a violation.
	runInParallel(t, "reduced/byzantine.toml", reduceFleet(t, "byzantine.toml", 8), wholesystem.Options{})
	runInParallel(t, "reduced/deadline.toml", reduceFleet(t, "faults/deadline.toml", 2), wholesystem.Options{})
	t.Run("faults/full-disks.toml", func(t *testing.T) {
		t.Parallel()
		rounds := requireNoViolation(t, readScenario("faults/full-disks.toml"), wholesystem.Options{}).Rounds
		if !slices.ContainsFunc(rounds[3:], func(round *scenario.RoundReport) bool { return round.CommittedCount == 0 }) {
			t.Error("every round after the third has updates, expected none while the disks are full")
		}
	})
}

func TestExternalMetricsAndWeightsBesideFaults(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, testutil.RequireValue(os.ReadFile("testdata/metrics.toml")), hostileOptions)
}

func TestExternalDelaysBesideFaults(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, testutil.RequireValue(os.ReadFile("testdata/delays.toml")), hostileOptions)
}

// Networks of release 0.4.0 stay in version 4 until they upgrade, and no scenario file names that version.
func TestExternalOutagesAndPowerLossInVersion4(t *testing.T) {
	t.Parallel()
	for _, fileName := range []string{"faults/outages.toml", "faults/power-loss.toml"} {
		var settings map[string]any
		testutil.RequireNoError(t, toml.Unmarshal(readScenario(fileName), &settings))
		settings["protocol_version"] = protocol.Version4
		runInParallel(t, fileName, testutil.RequireValue(toml.Marshal(settings)), wholesystem.Options{})
	}
}

// Seed 2 has Byzantine depots, wipes and key rotations, and seed 3 an upgrade from version 1. Seed 2 then runs
// again with an upgrade to version 5, and seed 3 with one to version 4. Seed 1 has tasks.
func TestExternalGeneratedScenarios(t *testing.T) {
	t.Parallel()
	withTasks := testutil.RequireValue(scenario.GenerateForVersion(1, protocol.Version5))
	runInParallel(t, "1 with tasks", withTasks, wholesystem.Options{})
	for seed, secondVersion := range map[uint32]uint64{2: protocol.Version4, 3: protocol.Version3} {
		runInParallel(t, fmt.Sprint(seed), testutil.RequireValue(scenario.Generate(seed)), wholesystem.Options{})
		text := testutil.RequireValue(scenario.GenerateForVersion(seed, secondVersion))
		runInParallel(t, fmt.Sprint(seed, " from version ", secondVersion), text, wholesystem.Options{})
	}
}

// TestRandomSchedules searches for bugs, so its name keeps it out of CI. Each seed starts in one of the
// two latest protocol versions.
func TestRandomSchedules(t *testing.T) {
	for seed := uint32(*firstSeed); seed < uint32(*firstSeed+*seedCount); seed++ {
		text := testutil.RequireValue(scenario.GenerateForVersion(seed, protocol.LatestVersion-uint64(seed%2)))
		runInParallel(t, fmt.Sprint(seed), text, hostileOptions)
	}
}

// addFeatures gives a scenario of version 5 a server optimizer, weights, metrics and a tenure, by seed.
func addFeatures(t *testing.T, text []byte, seed uint32) []byte {
	type table = map[string]any
	var settings table
	testutil.RequireNoError(t, toml.Unmarshal(text, &settings))
	optimizer := []string{"adam", "yogi"}[seed%2]
	maps.Copy(settings["model"].(table), table{"server_optimizer": optimizer, "max_example_count": 500, "metrics": 3})
	maps.Copy(settings["rounds"].(table), table{"tenure": 2 + seed%5, "release_interval": 3})
	settings["checks"].(table)["all_replicas"] = true
	return testutil.RequireValue(toml.Marshal(settings))
}

// addDelays delays the replacements and the new task of a scenario of version 5. Before two of three faults it
// adds a delayed replacement, which it cancels beside that fault if the delay outlasts the scenario.
func addDelays(t *testing.T, text []byte, seed uint32) []byte {
	type table = map[string]any
	var settings table
	testutil.RequireNoError(t, toml.Unmarshal(text, &settings))
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	var faults []any
	for _, element := range settings["faults"].([]any) {
		fault := element.(table)
		if fault["action"] == "replace_model" || fault["action"] == "add_task" {
			fault["delay_rounds"] = 1 + random.IntN(2)
		} else if _, isOutage := fault["duration_seconds"]; isOutage && random.IntN(3) > 0 {
			delayRounds := []int{1, 2, 3, protocol.MaxDelayRounds}[random.IntN(4)]
			round := fault["round"].(int64)
			faults = append(faults, table{"action": "replace_model", "round": max(1, round-1), "delay_rounds": delayRounds})
			if delayRounds == protocol.MaxDelayRounds {
				faults = append(faults, table{"action": "cancel_replacement", "round": round, "offset_seconds": 1})
			}
		}
		faults = append(faults, fault)
	}
	settings["faults"] = faults
	return testutil.RequireValue(toml.Marshal(settings))
}

// TestRandomSchedulesWithFeatures searches for bugs, so its name keeps it out of CI.
func TestRandomSchedulesWithFeatures(t *testing.T) {
	for seed := uint32(*firstSeed); seed < uint32(*firstSeed+*seedCount); seed++ {
		text := generateDepotChanges(seed, 6)
		if seed%3 > 0 { // These seeds have tasks.
			text = testutil.RequireValue(scenario.GenerateForVersion(seed, protocol.Version5))
		}
		runInParallel(t, fmt.Sprint(seed), addFeatures(t, text, seed), hostileOptions)
		runInParallel(t, fmt.Sprint(seed, " with delays"), addDelays(t, addFeatures(t, text, seed), seed), hostileOptions)
	}
}

// runByzantineScenario runs the reduced byzantine.toml with depotCount depots, of which f consecutive ones collude.
func runByzantineScenario(t *testing.T, depotCount int) {
	type table = map[string]any
	var settings table
	testutil.RequireNoError(t, toml.Unmarshal(reduceFleet(t, "byzantine.toml", 8), &settings))
	settings["depots"] = table{"count": depotCount}
	settings["faults"].([]any)[0].(table)["depots"] = []int{2, 3, 4, 5, 6}[:(depotCount-1)/3]
	runInParallel(t, fmt.Sprint(depotCount), testutil.RequireValue(toml.Marshal(settings)), wholesystem.Options{})
}

// At 9 depots the quorums of consensus and of an update differ, and a depot set needs two bytes.
func TestExternalByzantineDepotsAmongNine(t *testing.T) {
	t.Parallel()
	runByzantineScenario(t, 9)
}

// The name of TestByzantineDepotsAtManyCounts keeps it out of CI.
func TestByzantineDepotsAtManyCounts(t *testing.T) {
	for _, depotCount := range []int{4, 5, 6, 10, 16} {
		runByzantineScenario(t, depotCount)
	}
}
