package cli

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
)

func TestRootCommandExitCodes(t *testing.T) {
	for _, testCase := range []struct {
		arguments        []string
		expectedExitCode int
		expectedOutput   string
	}{
		{nil, cmdutil.ExitSuccess, "Exit codes:"},
		{[]string{"version"}, cmdutil.ExitSuccess, "protocol versions 1 to 5"},
		{[]string{"completion", "bash"}, cmdutil.ExitSuccess, "complete -o default"},
		{[]string{"versio"}, cmdutil.ExitUsage, "similar commands: version"},
		{[]string{"unit", "chek"}, cmdutil.ExitUsage, "similar commands: check"},
		{[]string{"unit", "chek", "--json"}, cmdutil.ExitUsage, "similar commands: check"},
		{[]string{"proposal", "create", "enrol", "units.csv", "--output", "file"}, cmdutil.ExitUsage, "similar commands: enroll"},
		{[]string{"proposal", "create", "--unknown"}, cmdutil.ExitUsage, "unknown flag"},
		{[]string{"devnet", "--output", "file"}, cmdutil.ExitUsage, "--output needs --rounds"},
		{[]string{"devnet", "--rounds", "1", "--output", "missing/model"}, cmdutil.ExitUsage, "directory of --output"},
		{[]string{"devnet", "--directory", "."}, cmdutil.ExitUsage, "but no devnet"},
		{[]string{"status", "--genesis", "."}, cmdutil.ExitUsage, "is a directory"},
		{[]string{"status", "--genesis", "root.go"}, cmdutil.ExitFailure, "root.go: not a genesis file"},
		{[]string{"sync", "--json"}, cmdutil.ExitUsage, `{"error":{"exit_code":2,"message":"flag --state is required"}}`},
		{[]string{"model", "get", "--output", "-"}, cmdutil.ExitUsage, "expected the path of a file"},
		{[]string{"model", "get", "--output", "missing/model"}, cmdutil.ExitUsage, "directory of --output"},
		{[]string{"genesis", "create", "a.json", "b.json", "c.json"}, cmdutil.ExitUsage, "a network needs 4 to 16 depots"},
		{[]string{"version", "extra"}, cmdutil.ExitUsage, "fedledger version --help"},
		{[]string{"version", "--unknown"}, cmdutil.ExitUsage, "unknown flag"},
	} {
		actual := clitest.RunCommand(t, testCase.arguments...)
		if actual.ExitCode != testCase.expectedExitCode || !strings.Contains(actual.Stdout+actual.Stderr, testCase.expectedOutput) {
			t.Errorf("arguments %q: result is %+v, expected exit code %d and output with %q",
				testCase.arguments, actual, testCase.expectedExitCode, testCase.expectedOutput)
		}
	}
}

func TestNoHelpRepeatsTheWordDefault(t *testing.T) {
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if strings.Contains(commands[0].UsageString(), "(default default)") {
			t.Errorf("help of %q has the text (default default)", commands[0].CommandPath())
		}
	}
}
