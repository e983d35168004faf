package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// childVariable makes the test binary act as fedledger-bench, which starts itself.
const childVariable = "FEDLEDGER_BENCH_TEST_CHILD"

const testScenario = `
rounds = { count = 2, period_seconds = 2.5, sample_size = 20, min_updates = 2, retention = 0 }
model = { parameters = 5000 }
fleet = { units = 30, processes = 2, out_of_bound_units = 3, dropout = { mid_upload = 0.2 } }
checks = { min_saved_fraction = 0.01 }
`

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
		return
	}
	if err := os.Setenv(childVariable, "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func writeScenario(t *testing.T, extraText string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(testScenario+extraText), 0o600))
	return path
}

// requireReport runs a reporting command, and requires two aggregated rounds and no violation.
func requireReport(t *testing.T, arguments ...string) *scenario.Report {
	t.Helper()
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(append(arguments, "--json"))
	command.SetOut(&output)
	command.SetErr(t.Output())
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	var report scenario.Report
	testutil.RequireNoError(t, json.Unmarshal(output.Bytes(), &report))
	for _, round := range report.Rounds {
		if round.DepotCPUSeconds <= 0 || round.RequestsPerUnit <= 0 || round.ConnectionsPerUnit <= 0 {
			t.Errorf("round %d lacks its CPU time, requests or connections: %+v", round.Round, round)
		}
		if phases := round.Phases; round.BytesPerPeriod == 0 || phases.Limit.Seconds <= 0 || phases.Receipt.Last != round.TransferSeconds {
			t.Errorf("round %d has %d bytes and the phases %+v", round.Round, round.BytesPerPeriod, phases)
		}
	}
	if report.AuditedRoundCount != 2 || report.TransferSecondsMax <= 0 || report.ValidatorClientRequestCount != 0 {
		t.Errorf("unexpected report %s", &output)
	}
	return &report
}

func TestRunWithShapedLinksStoppedDepotAndStorm(t *testing.T) {
	path := writeScenario(t, `
depots = { link_mbits = [100], round_trip_seconds = 0.004, stopped = [6] }
catchup = { units = 10, round = 2, missed_rounds = 3 }`)
	directory := t.TempDir()
	report := requireReport(t, "run", path, "--directory", directory)
	if catchup := report.CatchupReport; catchup == nil || catchup.RoundsBehindMin < 3 || catchup.BytesMax == 0 {
		t.Errorf("catch-up report is %+v, expected at least 3 missed rounds", catchup)
	}
	// A busy machine can only lower the rate.
	if limit := report.Phases.Limit; limit.LinkCount != 6 || limit.LinkBytesPerSecond > 100e6/8 {
		t.Errorf("limit is %+v, expected 6 links of at most 100 Mbit/s", limit)
	}
	if expected := 6*2 + 2 + 1; len(report.Processes) != expected {
		t.Errorf("report has %d processes, expected %d", len(report.Processes), expected)
	}
	if paths, err := filepath.Glob(filepath.Join(directory, "*", "depot-*", "*-data")); err != nil || len(paths) > 0 {
		t.Errorf("data directories %q remain (%v)", paths, err)
	}
}

func TestSeparateMachinesShareOnlyScenarioAndAddresses(t *testing.T) {
	const storeCount, portsPerMachine = 2, 9
	path := writeScenario(t, fmt.Sprintf("depots = { stores = %d }\nlimits = { descriptors = 2048, disk_megabytes_per_second = 500 }", storeCount))
	addresses := make([]string, testcommittee.DepotCount*storeCount)
	ports, err := devnet.ReservePorts(len(addresses) * portsPerMachine)
	testutil.RequireNoError(t, err)
	defer ports.Unreserve()
	for index := range addresses {
		addresses[index] = fmt.Sprintf("127.0.0.1:%d", ports.First+index*portsPerMachine)
	}
	supervisor := &devnet.Supervisor{Directory: t.TempDir()}
	defer supervisor.StopAll()
	startMachine := func(name string, arguments ...string) *devnet.Process {
		arguments = append([]string{os.Args[0]}, arguments...)
		arguments = append(arguments, path, "--addresses", strings.Join(addresses, ","), "--directory", filepath.Join(supervisor.Directory, name))
		process, err := supervisor.Start(devnet.ProcessSpec{Name: name, Arguments: arguments})
		testutil.RequireNoError(t, err)
		return process
	}
	for index := range addresses {
		startMachine("depot"+strconv.Itoa(index), "depot", "--index", strconv.Itoa(index))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	load := startMachine("load", "load", "--shard", "0/1")
	testutil.RequireNoError(t, load.WaitUntilReady(ctx, func(context.Context) bool {
		output, _ := os.ReadFile(filepath.Join(supervisor.Directory, "load.log"))
		return bytes.Contains(output, []byte("ready\n"))
	}))
	testutil.RequireNoError(t, startMachine("observer", "observe").Wait(ctx))
	testutil.RequireNoError(t, load.Wait(ctx))
	supervisor.StopAll()
	if report, expected := requireReport(t, "report", path, supervisor.Directory), testcommittee.DepotCount*(1+storeCount)+2; len(report.Processes) != expected {
		t.Errorf("report has %d processes, expected %d", len(report.Processes), expected)
	}
}
