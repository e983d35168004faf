package cli

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// commandVariable makes the test binary run its arguments as a fedledger command.
const commandVariable = "FEDLEDGER_TEST_RUNS_COMMAND"

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		os.Exit(Main())
	}
	clitest.RunTests(m, Run)
}

func TestSuspendedCommandReportsNoFailureOfItsStore(t *testing.T) {
	f, processes := clitest.NewReaderFixture(t), make(chan *os.Process, 1)
	url := f.StartServer(t, func(path string, body []byte) []byte {
		if path == httpapi.PathStatus {
			process := <-processes
			stopErr := process.Signal(syscall.SIGSTOP)
			time.Sleep(max(storestatus.FetchTimeout, cmdutil.ReaderFailoverTimeout))
			if err := errors.Join(stopErr, process.Signal(syscall.SIGCONT)); err != nil {
				t.Error(err)
			}
		}
		return body
	})
	var output strings.Builder
	command := exec.CommandContext(t.Context(), testutil.RequireValue(os.Executable()), "status", "--json", "--genesis", f.GenesisPath, "--store", url)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), commandVariable+"=1"), &output, &output
	testutil.RequireNoError(t, command.Start())
	processes <- command.Process
	if err := command.Wait(); err != nil || !strings.Contains(output.String(), `"health":"ok"`) {
		t.Fatalf("status ended with error %v, expected a healthy store in its output: %s", err, &output)
	}
}
