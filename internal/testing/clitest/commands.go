package clitest

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
)

// RequireOutput runs a command line and returns its standard output.
func RequireOutput(t *testing.T, expectedExitCode int, expectedText, commandLine string) string {
	t.Helper()
	result := RunCommand(t, strings.Fields(commandLine)...)
	if result.ExitCode != expectedExitCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		t.Fatalf("%s: result is %+v, expected exit code %d and %q", commandLine, result, expectedExitCode, expectedText)
	}
	return strings.TrimSpace(result.Stdout)
}

type CommandResult struct {
	ExitCode       int
	Stdout, Stderr string
}

// LockedBuilder is a strings.Builder whose Write is safe for concurrent use.
type LockedBuilder struct {
	mutex sync.Mutex
	strings.Builder
}

func (b *LockedBuilder) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.Builder.Write(data)
}

// Memory holds the servers of the tests that use RunInVirtualTime.
var Memory memnet.Network

func SetDialContext(t *testing.T, dial func(context.Context, string, string) (net.Conn, error)) {
	cmdutil.DialContext = dial
	t.Cleanup(func() { cmdutil.DialContext = nil })
}

// RunInVirtualTime runs test in a synctest bubble, whose commands connect to memory.
func RunInVirtualTime(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		SetDialContext(t, Memory.OpenConnection)
		test(t)
	})
}

func RunCommand(t *testing.T, arguments ...string) CommandResult {
	t.Helper()
	var stdout, stderr LockedBuilder
	exitCode := Run(t.Context(), arguments, &stdout, &stderr)
	return CommandResult{ExitCode: exitCode, Stdout: stdout.String(), Stderr: stderr.String()}
}
