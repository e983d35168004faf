package command

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// serverScript logs each start and request. It runs the file "behavior" before it answers.
const serverScript = `
handle() { echo request >> "$0/log"; . "$0/behavior"; cp "$0/output" "$trained"; echo '{"loss": 0.5, "can_stay_running": true}' > "$result"; }
echo start >> "$0/log"
if [ -z "$FEDLEDGER_STAY_RUNNING" ]; then handle; exit; fi
echo $$ > "$0/pid"
while echo >&3 && read line; do handle; done`

// runRequests trains once for each behavior, and returns the errors and the log of the script.
func runRequests(t *testing.T, script string, mayStayRunning bool, behaviors ...string) (errs []error, log string) {
	scriptTrainer, directory := newScriptTrainer(t, script, newModel("weight", 3, 4))
	scriptTrainer.config.MayStayRunning = mayStayRunning
	for _, behavior := range behaviors {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "behavior"), []byte(behavior), 0o600))
		_, err := scriptTrainer.Train(t.Context(), newRequest())
		errs = append(errs, err)
	}
	scriptTrainer.Close()
	return errs, strings.Join(strings.Fields(string(testutil.RequireValue(os.ReadFile(filepath.Join(directory, "log"))))), " ")
}

func TestOfferToStayRunning(t *testing.T) {
	for name, testCase := range map[string]struct {
		script         string
		mayStayRunning bool
		expected       string
	}{
		"accepted":          {serverScript, true, "start request start request request"},
		"ignored by a unit": {serverScript, false, "start request start request start request"},
		"not made":          {strings.Replace(serverScript, "true", "false", 1), true, "start request start request start request"},
		"start reads the request": {
			strings.Replace(serverScript, "if [", `cat "$FEDLEDGER_REQUEST" || exit 1; if [`, 1), true, "start request start start request start request",
		},
		"exit after each request": {strings.Replace(serverScript, "do handle;", "do handle; exit;", 1), true, "start request start request start request"},
	} {
		if errs, log := runRequests(t, testCase.script, testCase.mayStayRunning, "", "", ""); errors.Join(errs...) != nil || log != testCase.expected {
			t.Errorf("%s: log is %q with errors %v, expected %q", name, log, errs, testCase.expected)
		}
	}
}

func TestServerFailureAffectsOneRequest(t *testing.T) {
	for behavior, expected := range map[string]string{"exit 3": "exit status 3", "result=$0/other": "without a valid result"} {
		errs, _ := runRequests(t, serverScript, true, "", "", behavior, `result="$0/work/trainer-result.json"`)
		if errors.Join(errs[0], errs[1], errs[3]) != nil || errs[2] == nil || !strings.Contains(errs[2].Error(), expected) {
			t.Errorf("errors with %q are %v, expected only %q", behavior, errs, expected)
		}
	}
}

func TestCancellationKillsServer(t *testing.T) {
	scriptTrainer, directory := newScriptTrainer(t, serverScript, newModel("weight", 3, 4))
	scriptTrainer.config.MayStayRunning = true
	defer scriptTrainer.Close()
	behaviorPath, request := filepath.Join(directory, "behavior"), newRequest()
	testutil.RequireNoError(t, os.WriteFile(behaviorPath, nil, 0o600))
	testutil.RequireValue(scriptTrainer.Train(t.Context(), request))
	testutil.RequireValue(scriptTrainer.Train(t.Context(), request))
	processID := testutil.RequireValue(strconv.Atoi(strings.TrimSpace(string(testutil.RequireValue(os.ReadFile(filepath.Join(directory, "pid")))))))
	testutil.RequireNoError(t, os.WriteFile(behaviorPath, []byte("sleep 600"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(100*time.Millisecond, cancel).Stop()
	if _, err := scriptTrainer.Train(ctx, request); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
	scriptTrainer.Close()
	if err := syscall.Kill(processID, 0); !errors.Is(err, syscall.ESRCH) {
		t.Errorf("signal to the server gives %v, expected %v", err, syscall.ESRCH)
	}
}
