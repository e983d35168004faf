package command

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOpenMPRegistrationsOfEndedProcessesAreRemoved(t *testing.T) {
	livePath := fmt.Sprint(registrationPrefix, os.Getpid(), "_", os.Getuid())
	testutil.RequireNoError(t, os.WriteFile(livePath, nil, 0o600))
	defer os.Remove(livePath)
	// The program, a child that exits and a child that is killed with the group each register.
	script := `register() { echo x > ` + registrationPrefix + `$1_$(id -u) && echo $1 >> "$0/processes"; }; sleep 0.02; ` +
		`register $$; true & register $!; wait; sleep 600 >/dev/null 2>&1 & register $!; ` + successScript
	scriptTrainer, directory := newScriptTrainer(t, script, newModel("weight", 3, 4))
	testutil.RequireValue(scriptTrainer.Train(t.Context(), newRequest()))
	processIDs := strings.Fields(string(testutil.RequireValue(os.ReadFile(filepath.Join(directory, "processes")))))
	testutil.RequireEqual(t, "number of registrations", len(processIDs), 3)
	for _, processID := range processIDs {
		if path := fmt.Sprint(registrationPrefix, processID, "_", os.Getuid()); os.Remove(path) == nil {
			t.Errorf("%s remained after the request", path)
		}
	}
	testutil.RequireValue(os.Stat(livePath))
}
