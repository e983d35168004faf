package scenario

import (
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no scenario (%v)", err)
	}
	nestedPaths, _ := filepath.Glob("../../../scenarios/*/*.toml")
	for _, path := range append(paths, nestedPaths...) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseNamesInvalidKey(t *testing.T) {
	for text, expected := range map[string]string{
		"rounds.perod_seconds = 1":            "rounds.perod_seconds: unknown key",
		"rounds.period_seconds = nan":         "rounds.period_seconds is NaN",
		"rounds.min_updates = 2001":           "min_updates is 2001",
		"depots.link_mbits = [1, 2]":          "depots.link_mbits has 2 values",
		"depots.stopped = [7]":                "depots.stopped is 7",
		"fleet.dropout.mid_upload = 1.5":      "dropout",
		"fleet.arrival_seconds.kind = 'zipf'": "arrival_seconds",
		"limits.depots = [7]":                 "limits.depots is 7",
		"faults = [{ action = 'jitter', round = 1, depots = [0], run_seconds = 1 }]": "pause_seconds is 0",
		"catchup.round = 4": "catchup.round is 4",
		"version = 9":       "version 9",
	} {
		if _, err := Parse("test.toml", []byte("fleet.units = 10\n"+text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("fleet = { units = 10, depot_weights = [1, 0, 0, 0, 0, 0, 0] }\nmodel.parameters = 100"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if scenario, err := Parse("fuzz.toml", data); err == nil && !(scenario.estimateStoreBytes() >= -1 && scenario.estimateTimeout() > 0) {
			t.Errorf("valid scenario has estimates of %v bytes and %v", scenario.estimateStoreBytes(), scenario.estimateTimeout())
		}
	})
}

func TestCPUTimeExtendsThePeriodOnFewCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for coreCount, expected := range map[int]Seconds{2: 28, 32: 5} {
		runtime.GOMAXPROCS(coreCount)
		scenario, err := Load("../../../scenarios/small.toml")
		if err != nil {
			t.Fatal(err)
		}
		if actual := scenario.Rounds.Period; actual != expected {
			t.Errorf("period on %d cores is %v s, expected %v s", coreCount, actual, expected)
		}
	}
}
