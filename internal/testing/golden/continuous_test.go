package golden

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// testdata/golden-continuous holds rounds 9 to 11 of the network of version 2.
func TestContinuousArchiveVerifiesAndResumes(t *testing.T) {
	f := newFixture(t, protocol.Version2)
	path := f.getPath("continuous")
	testutil.RequireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(repositoryRoot, "testdata/golden-continuous"))))
	testutil.RequireNoError(t, f.runCommand("audit", "--archive", path, "--state", f.getPath("state"), "--first-round", "9", "--last-round", "11"))
	testutil.RequireNoError(t, f.runCommand("archive", "--follow", "--output", path, "--store", f.getPath("archive"), "--last-round", "28"))
	testutil.RequireNoError(t, f.runCommand("audit", "--archive", path, "--state", f.getPath("state"), "--first-round", "9", "--last-round", "28"))
	testutil.RequireNoError(t, f.runCommand("model", "get", "--store", path, "--round", "10", "--output", f.getPath("model")))
}

// The archive of version 5 has four tasks in its last rounds, in which "second" is idle, overdue and rolled back.
func TestArchiveOfASecondTaskVerifies(t *testing.T) {
	f := newFixture(t, protocol.Version5)
	var reasons []protocol.VoidReason
	var aggregatedCount int
	options := audit.Options{Task: "second", IsArchive: true, OnRound: func(round audit.RoundReport) {
		if reasons = append(reasons, round.Reason); round.Content == audit.ContentVerified && round.IncludedCount > 0 {
			aggregatedCount++
		}
	}}
	report, err := audit.Run(t.Context(), f.openClient(f.getPath("task-archive"), ""), options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "other tasks", report.OtherTasks, []protocol.TaskName{protocol.DefaultTask, "fraction"})
	if aggregatedCount == 0 || !slices.Contains(reasons, protocol.ReasonSkipped) {
		t.Errorf("archive has %d models and the reasons %q, expected a model and a skipped round", aggregatedCount, reasons)
	}
}

func TestArchiveOfASecondTaskNeedsItsIntactFrozenBase(t *testing.T) {
	f := newFixture(t, protocol.Version5)
	reader := f.openClient(f.getPath("task-archive"), "")
	state := testutil.RequireValue(reader.SelectTask("second").Sync(t.Context())).View.GetState()
	name := "task-archive" + httpapi.FormatModelPath(state.Round.BaseModel.FrozenBase)
	damaged := f.readFile(name)
	damaged[len(damaged)-1] ^= 1
	testutil.RequireNoError(t, os.WriteFile(f.getPath(name), damaged, 0o600))
	_, err := audit.Run(t.Context(), reader, audit.Options{Task: "second", IsArchive: true})
	if err == nil || !strings.Contains(err.Error(), "does not belong to the frozen base") {
		t.Errorf("audit gives the error %v, expected one about the frozen base", err)
	}
}

func TestStoreServesTheRoundsOfASecondTask(t *testing.T) {
	f := newFixture(t, protocol.Version5)
	listener := f.openListener()
	instance, err := f.openStore(listener)
	testutil.RequireNoError(t, err)
	f.startDaemon(instance.Run)
	report, err := audit.Run(t.Context(), f.openClient("https://"+listener.Addr().String(), ""),
		audit.Options{Task: "second", IsLedgerOnly: true})
	if err != nil || report.RoundCount < 2 {
		t.Errorf("audit has %d rounds and error %v, expected a skipped range and a round", report.RoundCount, err)
	}
}
