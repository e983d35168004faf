package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/protocol"
)

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// lockedBuilder is a strings.Builder whose Write is safe for concurrent use.
type lockedBuilder struct {
	mutex sync.Mutex
	strings.Builder
}

func (b *lockedBuilder) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.Builder.Write(data)
}

// memory holds the servers of the tests that use runInVirtualTime.
var memory memnet.Network

func setDialContext(t *testing.T, dial func(context.Context, string, string) (net.Conn, error)) {
	dialContext = dial
	t.Cleanup(func() { dialContext = nil })
}

// runInVirtualTime runs test in a synctest bubble, whose commands connect to memory.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		setDialContext(t, memory.OpenConnection)
		test(t)
	})
}

func runCommand(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	var stdout, stderr lockedBuilder
	exitCode := Run(t.Context(), arguments, &stdout, &stderr)
	return commandResult{exitCode: exitCode, stdout: stdout.String(), stderr: stderr.String()}
}

func TestRootCommandExitCodes(t *testing.T) {
	for _, testCase := range []struct {
		arguments        []string
		expectedExitCode int
		expectedOutput   string
	}{
		{nil, exitSuccess, "Exit codes:"},
		{[]string{"version"}, exitSuccess, "protocol versions 1 to 5"},
		{[]string{"completion", "bash"}, exitSuccess, "complete -o default"},
		{[]string{"versio"}, exitUsage, "similar commands: version"},
		{[]string{"unit", "chek"}, exitUsage, "similar commands: check"},
		{[]string{"unit", "chek", "--json"}, exitUsage, "similar commands: check"},
		{[]string{"proposal", "create", "enrol", "units.csv", "--output", "file"}, exitUsage, "similar commands: enroll"},
		{[]string{"proposal", "create", "--unknown"}, exitUsage, "unknown flag"},
		{[]string{"devnet", "--output", "file"}, exitUsage, "--output needs --rounds"},
		{[]string{"devnet", "--rounds", "1", "--output", "missing/model"}, exitUsage, "directory of --output"},
		{[]string{"devnet", "--directory", "."}, exitUsage, "but no devnet"},
		{[]string{"status", "--genesis", "."}, exitUsage, "is a directory"},
		{[]string{"status", "--genesis", "root.go"}, exitFailure, "root.go: not a genesis file"},
		{[]string{"sync", "--json"}, exitUsage, `{"error":{"exit_code":2,"message":"flag --state is required"}}`},
		{[]string{"model", "get", "--output", "-"}, exitUsage, "expected the path of a file"},
		{[]string{"model", "get", "--output", "missing/model"}, exitUsage, "directory of --output"},
		{[]string{"version", "extra"}, exitUsage, "fedledger version --help"},
		{[]string{"version", "--unknown"}, exitUsage, "unknown flag"},
	} {
		actual := runCommand(t, testCase.arguments...)
		if actual.exitCode != testCase.expectedExitCode || !strings.Contains(actual.stdout+actual.stderr, testCase.expectedOutput) {
			t.Errorf("arguments %q: result is %+v, expected exit code %d and output with %q",
				testCase.arguments, actual, testCase.expectedExitCode, testCase.expectedOutput)
		}
	}
}

func TestGetExitCode(t *testing.T) {
	for err, expected := range map[error]int{
		errors.New("untyped"): exitFailure,
		protocol.Errorf(protocol.CodeHashMismatch, "hash differs"): exitFailure,
		newUsageError("flag is missing"):                           exitUsage,
		protocol.Errorf(protocol.CodeNotYetAvailable, "too early"): exitUnavailable,
		context.Canceled: exitUnavailable,
		protocol.Errorf(protocol.CodeExpired, "round expired"): exitExpired,
	} {
		if actual := getExitCode(fmt.Errorf("wrapped: %w", err)); actual != expected {
			t.Errorf("exit code of %q is %d, expected %d", err, actual, expected)
		}
	}
}
