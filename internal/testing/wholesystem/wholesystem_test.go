package wholesystem_test

import (
	"encoding/json"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
	"github.com/ciderlane/fedledger/protocol"
)

var (
	scenarioPath = flag.String("scenario", "", "path of the file that TestScenarioFile runs")
	isHostile    = flag.Bool("hostile", false, "add hostileOptions to TestScenarioFile")
	reportPath   = flag.String("report", "", "file for the report of TestScenarioFile, which then accepts violations")
)

// hostileOptions adds what no scenario file can describe.
var hostileOptions = wholesystem.Options{
	Conditions:    memnet.Conditions{Delay: 5 * time.Millisecond, LossRate: 0.001},
	HasTornWrites: true, DaemonCount: 6,
}

func requireNoViolation(t *testing.T, text []byte, options wholesystem.Options) *wholesystem.Result {
	t.Helper()
	result := wholesystem.Run(t, text, options)
	if isInterrupted := result.PromiseCheck.IsInterrupted; result.ViolationCount > 0 || isInterrupted {
		t.Fatalf("report has %d violations, interrupted: %t", result.ViolationCount, isInterrupted)
	}
	return result
}

func TestUnitDaemonsSaveUpdatesBesideFaults(t *testing.T) {
	result := requireNoViolation(t, testutil.RequireValue(os.ReadFile("testdata/daemons.toml")), hostileOptions)
	t.Logf("unit daemons: %+v", result.Daemons)
	receiptCount, restartCount := 0, 0
	for _, daemon := range result.Daemons {
		receiptCount, restartCount = receiptCount+len(daemon.ReceiptRounds), restartCount+daemon.StartCount-1
	}
	// About 40 updates are due, of which the faults cost a few.
	if receiptCount < 20 || restartCount == 0 {
		t.Fatalf("the daemons have %d receipts and %d restarts, expected at least 20 and 1", receiptCount, restartCount)
	}
}

func TestUnitDaemonsAndCompromisedUnitsFollowTasks(t *testing.T) {
	result := requireNoViolation(t, testutil.RequireValue(os.ReadFile("testdata/tasks.toml")), hostileOptions)
	t.Logf("unit daemons: %+v", result.Daemons)
	receiptCounts := map[protocol.TaskName]int{}
	for _, daemon := range result.Daemons {
		for _, name := range daemon.ReceiptTasks {
			receiptCounts[name]++
		}
	}
	// About 18 updates are due in each task.
	for _, name := range []protocol.TaskName{protocol.DefaultTask, "a", "b"} {
		if receiptCounts[name] < 5 {
			t.Errorf("the daemons have %d receipts for task %s, expected at least 5", receiptCounts[name], name)
		}
	}
}

func TestStoresAgreeOnWeightedAdamBesideFaults(t *testing.T) {
	requireNoViolation(t, testutil.RequireValue(os.ReadFile("testdata/optimizers.toml")), hostileOptions)
}

func TestScenarioFile(t *testing.T) {
	if *scenarioPath == "" {
		t.Skip("-scenario is not set")
	}
	var options wholesystem.Options
	if *isHostile {
		options = hostileOptions
	}
	text := testutil.RequireValue(os.ReadFile(*scenarioPath))
	if *reportPath == "" {
		t.Logf("unit daemons: %+v", requireNoViolation(t, text, options).Daemons)
		return
	}
	report := testutil.RequireValue(json.Marshal(wholesystem.Run(t, text, options).Report))
	testutil.RequireNoError(t, os.WriteFile(*reportPath, report, 0o600))
}
