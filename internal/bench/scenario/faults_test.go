package scenario

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

func parseWithFleet(text string) (*Scenario, error) {
	return Parse("faults.toml", []byte("fleet = { units = 1000 }\n"+text))
}

func requireScenario(t *testing.T, text string) *Scenario {
	t.Helper()
	scenario, err := parseWithFleet(text)
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestFaultScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/faults/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found files %q with error %v", paths, err)
	}
	for _, path := range paths {
		if scenario, err := Load(path); err != nil || !scenario.hasFaults() {
			t.Errorf("%s has no faults: %v", path, err)
		}
	}
}

func TestInvalidFaultIsRefused(t *testing.T) {
	for fault, expected := range map[string]string{
		`action = "reboot", round = 1, depots = [0]`:                          "action is reboot",
		`action = "kill", round = 4, depots = [0]`:                            "round is 4",
		`action = "kill", round = 1, depots = [7]`:                            "depots is 7",
		`action = "kill", round = 1`:                                          "exactly one of depots and leader",
		`action = "kill", round = 1, leader = true, process = "store-1"`:      "process is store-1",
		`action = "kill", round = 1, leader = true, max_recovery_seconds = 1`: "requires duration_seconds",
		`action = "byzantine", round = 1, depots = [0]`:                       "behaviors must be set",
		`action = "kill", round = 1, depots = [0], external = true`:           "action of an external fault is kill",
		`action = "partition", round = 1, depots = [0], external = true`:      "requires duration_seconds",
		`action = "restore", round = 1, depots = [0], copy_round = 2`:         "copy_round is 2",
	} {
		if _, err := parseWithFleet("faults = [{" + fault + "}]"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", fault, err, expected)
		}
	}
}

func TestRandomFaultsAreValidAndDependOnlyOnTheSeed(t *testing.T) {
	const text = "rounds = { count = 500 }\nrandom_faults = { round_interval = 5 }\n"
	scenario := requireScenario(t, text)
	if !reflect.DeepEqual(scenario.Faults, requireScenario(t, text).Faults) || reflect.DeepEqual(scenario.Faults, requireScenario(t, text+"seed = 1").Faults) {
		t.Error("faults are not a function of the seed")
	}
	if err := scenario.validateFaults(); err != nil {
		t.Error(err)
	}
	for _, action := range randomActions {
		if !slices.ContainsFunc(scenario.Faults, func(fault Fault) bool { return fault.Action == action }) {
			t.Errorf("%s was never drawn", action)
		}
	}
}

func TestPartitionLosesTheSameDirectionAtBothEnds(t *testing.T) {
	const side, others protocol.DepotSet = 0b0000011, 0b1111100
	for isOneWay, expected := range map[bool][2]byzantine.Conditions{
		false: {{LostSends: others, LostReceives: others}, {LostSends: side, LostReceives: side}},
		true:  {{LostSends: others}, {LostReceives: side}},
	} {
		fault := activeFault{Fault: &Fault{Action: ActionPartition, IsOneWay: isOneWay}, depots: side}
		var inside, outside nodeConditions
		fault.addToConditions(protocol.DefaultCommittee, devnet.Node{DepotIndex: 1}, &inside)
		fault.addToConditions(protocol.DefaultCommittee, devnet.Node{DepotIndex: 2}, &outside)
		if actual := [2]byzantine.Conditions{inside.Conditions, outside.Conditions}; !reflect.DeepEqual(actual, expected) {
			t.Errorf("one_way = %v: conditions are %+v, expected %+v", isOneWay, actual, expected)
		}
	}
}

func TestFaultWithoutEffectIsAViolation(t *testing.T) {
	merger := newMerger(requireScenario(t, `faults = [
		{ action = "byzantine", round = 1, depots = [0], behaviors = ["censor", "discard"] },
		{ action = "kill", round = 1, depots = [1] },
	]`))
	merger.report.Faults = []*FaultEvent{{Index: 0}}
	merger.report.addActivations(map[byzantine.Behavior]uint64{byzantine.Censor: 1})
	merger.checkFaults()
	if expected := []string{"faults[1] (kill) was never executed", "discard never took effect"}; !slices.Equal(merger.report.Violations, expected) {
		t.Errorf("violations are %q, expected %q", merger.report.Violations, expected)
	}
}

func TestSteadyLeakIsAViolation(t *testing.T) {
	merger := newMerger(requireScenario(t, "checks = { max_growth_factor = 1.25 }"))
	for index := range 4 * minQuarterSampleCount {
		merger.addUsage(&UsageEvent{Name: "store", SentBytes: 1, LiveHeapBytes: 1000, DescriptorCount: 100 + index%2, GoroutineCount: 10 + index})
	}
	merger.checkGrowth()
	if violations := merger.report.Violations; len(violations) != 1 || !strings.HasPrefix(violations[0], "goroutine_count of store grew") {
		t.Errorf("violations are %q, expected one about goroutine_count", violations)
	}
}
