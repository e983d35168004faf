//go:build external

package golden

import (
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// auditedRound is the part of a round's report that both auditors print.
type auditedRound struct {
	Round   uint64
	Outcome string
	Content string
	Model   protocol.ModelHashes
}

// runProgram runs a program in the repository and returns its standard output.
func runProgram(t *testing.T, environment []string, arguments ...string) []byte {
	t.Helper()
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir, command.Env, command.Stderr = repositoryRoot, append(os.Environ(), environment...), &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s%s", arguments, err, output, &diagnostics)
	}
	return output
}

// runAuditor returns the rounds of the golden archives of all versions.
func runAuditor(t *testing.T, environment []string, command ...string) (rounds []auditedRound) {
	t.Helper()
	for _, directory := range slices.Sorted(maps.Values(goldenDirectories)) {
		flags := []string{"--genesis", directory + "/genesis.json", "--archive", directory + "/archive"}
		var report struct{ Rounds []auditedRound }
		testutil.RequireNoError(t, json.Unmarshal(runProgram(t, environment, slices.Concat(command, flags)...), &report))
		if !slices.ContainsFunc(report.Rounds, func(round auditedRound) bool { return round.Outcome == "aggregated" && round.Content == "verified" }) {
			t.Fatalf("%q recomputed no model of %s: %+v", command, directory, report.Rounds)
		}
		rounds = append(rounds, report.Rounds...)
	}
	return rounds
}

// An auditor reports the content of a round as verified only if it has recomputed the hashes.
// The compiler fuses multiplications and additions on amd64 v3 and arm64 unless the code
// prevents it, and 32-bit arm has narrower integers.
func TestExternalModelHashesAgreeAcrossPlatforms(t *testing.T) {
	expected := runAuditor(t, []string{"PYTHONPATH=" + filepath.Join("python", "fedledger_audit", "src")}, "python", "-m", "fedledger_audit")
	for name, target := range map[string]struct{ variables, launcher string }{
		"amd64_v1": {"GOARCH=amd64 GOAMD64=v1", "env"},
		"amd64_v3": {"GOARCH=amd64 GOAMD64=v3", "env"},
		"arm64":    {"GOARCH=arm64", "qemu-aarch64"},
		"arm":      {"GOARCH=arm GOARM=7", "qemu-arm"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			environment := strings.Fields("CGO_ENABLED=0 " + target.variables)
			actual := runAuditor(t, environment, "go", "run", "-exec", target.launcher, "./cmd/fedledger", "audit", "--json")
			if !slices.Equal(actual, expected) {
				t.Errorf("rounds are %+v, expected those of the Python auditor: %+v", actual, expected)
			}
			const pinnedTest = "TestRoundsMatchReferenceAndPinnedHashes"
			output := runProgram(t, environment, "go", "test", "-exec", target.launcher, "-v", "-run", pinnedTest, "./internal/learning/aggregate")
			if !strings.Contains(string(output), "--- PASS: "+pinnedTest) {
				t.Errorf("%s did not run:\n%s", pinnedTest, output)
			}
		})
	}
}
