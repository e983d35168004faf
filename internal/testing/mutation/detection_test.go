//go:build external

package mutation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
)

// simulationSeedCount is the number of seeds within which the simulation must find each bug.
const simulationSeedCount = "600"

// runSlots limits the concurrent runs, each of which uses two cores.
var runSlots = make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)

func waitForRunSlot(t *testing.T) {
	t.Parallel()
	runSlots <- struct{}{}
	t.Cleanup(func() { <-runSlots })
}

// writeOverlay returns the flag with which the go command builds the mutated product.
func (m mutation) writeOverlay(t *testing.T) string {
	t.Helper()
	directory, overlayPaths := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, content := range m.applyReplacements(t) {
		overlayPaths[path] = writeFile(fmt.Sprintf("%d.go", len(overlayPaths)), []byte(content))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": overlayPaths})
	if err != nil {
		t.Fatal(err)
	}
	return "-overlay=" + writeFile("overlay.json", overlay)
}

// buildExecutable runs a go command that takes -o. A mutation that does not compile is not detected.
func (m mutation) buildExecutable(t *testing.T, packagePath string, arguments ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "executable")
	arguments = append(arguments, m.writeOverlay(t), "-vet=off", "-ldflags=-s", "-o", path, packagePath)
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = repositoryRoot
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("build of %s: %v\n%s", packagePath, err, output)
	}
	return path
}

func (m mutation) runScenario(t *testing.T) *scenario.Report {
	t.Helper()
	executable, directory := m.buildExecutable(t, "./internal/testing/wholesystem", "test", "-c"), t.TempDir()
	reportPath := filepath.Join(directory, "report.json")
	command := exec.CommandContext(t.Context(), executable, "-test.run", "^TestScenarioFile$", "-test.timeout", "20m",
		"-scenario", filepath.Join("testdata", m.scenario), "-report", reportPath)
	command.Env = append(os.Environ(), "GOMAXPROCS=2", "TMPDIR="+directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("the run ended with %v and without a report:\n%s", err, output)
	}
	var report scenario.Report
	testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(os.ReadFile(reportPath)), &report))
	return &report
}

func TestExternalMutationsAreDetected(t *testing.T) {
	isControlled := map[string]bool{}
	for _, mutant := range mutations {
		if mutant.simulationFailure != "" {
			t.Run("simulation/"+mutant.name, mutant.requireSimulationFailure)
		}
		if mutant.scenario == "" {
			continue
		}
		t.Run("history/"+mutant.name, mutant.requireViolations)
		if !isControlled[mutant.scenario] {
			isControlled[mutant.scenario] = true
			t.Run("control/"+mutant.scenario, mutation{scenario: mutant.scenario}.requireNoViolation)
		}
	}
}

func (m mutation) requireViolations(t *testing.T) {
	waitForRunSlot(t)
	report := m.runScenario(t)
	counts := report.PromiseCheck.ViolationCounts
	t.Logf("%d violations, of which the history checker found %v", report.ViolationCount, counts)
	if m.violation != "" && !m.isReportedIn(report) {
		t.Errorf("no violation contains %q; the violations are %q", m.violation, report.Violations)
	}
	for _, rule := range m.rules {
		if counts[rule] == 0 {
			t.Errorf("rule %q was not violated; the violations are %q", rule, report.Violations)
		}
	}
}

func (m mutation) isReportedIn(report *scenario.Report) bool {
	return m.violation != "" && strings.Contains(strings.Join(report.Violations, "\n"), m.violation)
}

// requireNoViolation shows that the mutations, not their scenario, cause the violations.
func (m mutation) requireNoViolation(t *testing.T) {
	waitForRunSlot(t)
	report := m.runScenario(t)
	// The promise check of an aborted run omits the final probe, so the absence of violations proves nothing.
	if report.PromiseCheck.IsInterrupted || (mutation{violation: wholesystem.AbortPrefix}).isReportedIn(report) {
		t.Fatalf("the run of the unchanged product did not finish; the violations are %q", report.Violations)
	}
	hasSymptom := slices.ContainsFunc(mutations, func(mutant mutation) bool { return mutant.isReportedIn(report) })
	if hasSymptom || len(report.PromiseCheck.ViolationCounts) > 0 || report.PromiseCheck.ReceiptCount == 0 {
		t.Errorf("the unchanged product has %d receipts and the violations %q", report.PromiseCheck.ReceiptCount, report.Violations)
	}
}

// requireSimulationFailure needs no control, because CI runs the same seeds on the unchanged product.
func (m mutation) requireSimulationFailure(t *testing.T) {
	waitForRunSlot(t)
	executable := m.buildExecutable(t, "./internal/testing/simulation", "test", "-c")
	command := exec.CommandContext(t.Context(), executable, "-test.run", "^TestSeeds$", "-depots", cmp.Or(m.depotCount, "7"),
		"-seed-count", cmp.Or(m.seedCount, simulationSeedCount), "-stop-pattern", m.simulationFailure)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	output, err := command.CombinedOutput()
	if err == nil || !regexp.MustCompile(m.simulationFailure).Match(output) {
		t.Fatalf("the simulation ended with %v, expected a failure that matches %q:\n%s", err, m.simulationFailure, output)
	}
	t.Logf("%s: %s", regexp.MustCompile(`\d+ seeds, \d+ failed`).Find(output), regexp.MustCompile(`seed \d+.*`).Find(output))
}
