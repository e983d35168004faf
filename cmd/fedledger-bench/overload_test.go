//go:build external

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// catchUpStorm has more returning units than its stores have descriptors.
const catchUpStorm = `
version = 2
seed = 1
rounds = { count = 2, warmup_count = 1, period_seconds = 15, sample_size = 100, min_updates = 10, retention = 0 }
model = { parameters = 10_000 }
fleet = { units = 10_200 }
catchup = { units = 10_000, round = 1, missed_rounds = 150, download_model = false }
limits = { process = "store", descriptors = 1024, cores = 1, shared_cores = true }
`

func readScenario(name string) string {
	return string(testutil.RequireValue(os.ReadFile(filepath.Join("..", "..", "scenarios", name+".toml"))))
}

// Each case needs eight free cores, so the name of the test keeps it out of CI.
func TestScenariosAtTheirStatedLimitsUnderOverload(t *testing.T) {
	for name, text := range map[string]string{
		"link": readScenario("overload/link"), "descriptors": readScenario("overload/descriptors"), "restart": readScenario("overload/restart"), "catch-up": catchUpStorm,
	} {
		t.Run(name, func(t *testing.T) {
			if report := runScenarioWith(t, writePinnedExecutable(t, 8), []byte(text)); report.ViolationCount > 0 {
				t.Fatalf("report has %d violations", report.ViolationCount)
			}
		})
	}
}

// The units, the validators and the stores share four free cores, so the name of the test keeps it out of CI.
func TestScenariosAtTheirStatedLimitsOfDescriptorsOnFourCores(t *testing.T) {
	report := runScenarioWith(t, writePinnedExecutable(t, 4), []byte(readScenario("overload/descriptors")))
	if report.ViolationCount > 0 {
		t.Fatalf("report has %d violations", report.ViolationCount)
	}
}

// writePinnedExecutable returns a script that runs this binary on the first coreCount cores of the process.
func writePinnedExecutable(t *testing.T, coreCount int) string {
	allowedCores := testutil.RequireValue(testutil.RequireValue(procfs.Self()).NewStatus()).CpusAllowedList
	if len(allowedCores) < coreCount {
		t.Fatalf("the process has %d cores, expected at least %d", len(allowedCores), coreCount)
	}
	var cores []string
	for _, core := range allowedCores[:coreCount] {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	path := filepath.Join(t.TempDir(), "pinned")
	script := fmt.Sprintf("#!/bin/sh\nexec taskset --cpu-list %s %q \"$@\"\n", strings.Join(cores, ","), testutil.RequireValue(os.Executable()))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

// expectOnlySymptom runs each scenario on its number of cores, where zero stands for all. A violation that does not
// match symptom fails the test.
func expectOnlySymptom(t *testing.T, title, symptom string, coreCounts map[string]int) {
	pattern := regexp.MustCompile(symptom)
	for name, coreCount := range coreCounts {
		// The scenarios limit processes to the first cores, so they run one at a time.
		t.Run(filepath.Base(name), func(t *testing.T) {
			executable := os.Args[0]
			if coreCount > 0 {
				executable = writePinnedExecutable(t, coreCount)
			}
			report := runScenarioWith(t, executable, []byte(readScenario(name)))
			knownissue.ExpectIntermittentFailure(t, title+": "+name, func() (err error) {
				for _, violation := range report.Violations {
					if !pattern.MatchString(violation) {
						t.Errorf("violation %q is no symptom of the known issue", violation)
					}
					err = errors.Join(err, errors.New(violation))
				}
				return err
			})
		})
	}
}

// The scenarios on all cores need eight free ones.
func TestOpenBugOverload(t *testing.T) {
	expectOnlySymptom(t, "overload outlasts its cause", `^round \d+ saved \d+ of|^saved_fraction is|^round \d+ is void`, map[string]int{
		"overload/cpu-short": 0, "overload/memory": 0, "overload/disk": 0, "overload/descriptors": 2, "overload/restart": 4, "faults/stopped-pairs": 1,
		"compact/short-period": 11,
	})
}
