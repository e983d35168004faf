package unit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitReportsItsStartAndEachNewFailureToThreeDepots(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		bodies := make(chan []byte, 100)
		u.trainer.change = func(round uint64, _ *trainer.Result) error {
			return map[uint64]error{2: trainer.ErrNoData, 3: trainer.ErrNoData, 4: errors.New("exit status 1")}[round]
		}
		u.setFaults(mockstore.Fault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			bodies <- testutil.RequireValue(io.ReadAll(request.Body))
		}).RestrictTo(httpapi.PathUnitReports))
		u.startDaemon()
		for _, text := range []string{`report ended" round=1`, `report ended" round=2`, `no update saved" round=3`, `report ended" round=4`} {
			u.waitForLog(text)
			u.network.FinishRounds(1)
		}
		u.stop()
		counts := map[protocol.UnitFailure]int{}
		for range len(bodies) {
			signed := testutil.RequireValue(protocol.Decode[protocol.SignedUnitReport](<-bodies))
			testutil.RequireNoError(t, signed.Verify(u.network.Network.ID))
			counts[signed.Report.LastFailure]++
		}
		testutil.RequireEqual(t, "reports", counts, map[protocol.UnitFailure]int{{}: 3, {Round: 2, Cause: protocol.CauseData}: 3, {Round: 4, Cause: protocol.CauseTrainer}: 3})
	})
}

func TestFailureCauses(t *testing.T) {
	for expected, err := range map[protocol.FailureCause]error{
		protocol.CauseQuota:   fmt.Errorf("%w: %w", client.ErrUnavailable, errMonthlyLimit),
		protocol.CauseTrainer: fmt.Errorf("%w: %w", errTrainer, &fs.PathError{Err: fs.ErrNotExist}),
		protocol.CauseDisk:    &fs.PathError{Err: fs.ErrPermission},
		protocol.CauseLink:    client.ErrRoundClosed,
	} {
		testutil.RequireEqual(t, err.Error(), classifyFailure(err), expected)
	}
}

func TestUndeliverableReportsBackOff(t *testing.T) {
	var r reporter
	var rounds []uint64
	for round := uint64(1); round < 1200; round++ {
		if r.recordOutcome(round, []error{nil, errTrainer}[round%2]); round >= r.dueRound {
			rounds = append(rounds, round)
			r.scheduleNextReport(round, false)
		}
	}
	testutil.RequireEqual(t, "rounds with an attempt", rounds, []uint64{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 800, 1088})
}

func TestUnitNamesTheReleaseThatAnUpgradeNeeds(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{Upgrade: &protocol.Upgrade{Version: 6}}))
		})
		u.startDaemon()
		u.waitForLog("stops at its activation; install fedledger 0.6")
		u.stop()
		readFiles := func() (contents [][]byte) {
			for _, name := range []string{"checkpoint.cbor", "checkpoint.backup.cbor", "receipts/1.json"} {
				contents = append(contents, testutil.RequireValue(vfs.ReadFile(u.fs, "/unit/"+name)))
			}
			return contents
		}
		expected := readFiles()
		for _, store := range u.network.Stores {
			store.RewriteHeads(func(head *protocol.Head) { head.Last.Header.Version = 6 })
		}
		u.network.FinishRounds(1)
		u.startDaemon()
		u.waitForLog("the network runs version 6; install fedledger 0.6")
		testutil.RequireEqual(t, "files", readFiles(), expected)
	})
}

func TestFilesWithALaterLayoutAreNotDamage(t *testing.T) {
	files := &directory{fs: crashfs.New(), path: "/"}
	testutil.RequireNoError(t, files.WriteFile(pendingFileName, protocol.AppendFrame(nil, protocol.Encode([]any{6, "another", "layout"}))))
	testutil.RequireNoError(t, files.WriteFile("receipt.json", []byte(`{"version": 1, "header": {"version": 6, "later_field": 1}}`)))
	for _, err := range []error{files.checkPendingVersion(protocol.Hash{}), (&Daemon{files: files}).verifyReceiptFile("receipt.json")} {
		if durable.IsDamage(err) || protocol.GetNewerVersion(err) != 6 {
			t.Errorf("error is %v, expected a request for release 0.6", err)
		}
	}
}

func TestEnrollmentEndsTheBackoffOfRefusedReports(t *testing.T) {
	runInVirtualTime(t, notEnrolledOptions, func(t *testing.T, u *testUnit) {
		u.config.Key = testchain.DeriveKey("new unit", 0)
		u.startDaemon()
		u.runUntil(16)
		u.commitAction(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: u.config.Key.GetPublicKey(), Name: "new"}}}})
		u.runRounds(1)
		u.waitForLog(`"unit report ended" round=18 `)
	})
}

func TestLargestStateIsReadable(t *testing.T) {
	files := &directory{fs: crashfs.New(), path: "/"}
	expected := state{Version: fileVersion, Trainer: trainerSettings{Config: strings.Repeat("<", protocol.MaxTrainerConfigSize)}}
	expected.UnresolvedRounds = slices.Repeat([]uint64{math.MaxUint64}, maxUnresolvedCount)
	testutil.RequireNoError(t, files.writeState(&expected))
	actual, damageErr, err := files.readState()
	testutil.RequireNoError(t, errors.Join(damageErr, err))
	testutil.RequireEqual(t, "trainer settings", actual.Trainer, expected.Trainer)
}

// listingTrainer declares an architecture in each result.
type listingTrainer struct{ commandLikeTrainer }

func (l *listingTrainer) ListArchitectures() []protocol.Architecture {
	return map[bool][]protocol.Architecture{true: {"0123456789abcdef"}}[l.HasDeclaredTasks()]
}

func TestReportAfterARestartKeepsTheArchitectures(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &listingTrainer{}
		u.startDaemon()
		u.runUntil(0)
		u.cutPower()
		bodies := make(chan []byte, 100)
		u.setFaults(mockstore.Fault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			bodies <- testutil.RequireValue(io.ReadAll(request.Body))
		}).RestrictTo(httpapi.PathUnitReports))
		u.config.Trainer = &listingTrainer{}
		u.startDaemon()
		testutil.RequireEqual(t, "architecture", testutil.RequireValue(protocol.Decode[protocol.SignedUnitReport](<-bodies)).Report.Architectures[0], "0123456789abcdef")
	})
}

func TestLateOutcomeKeepsANewerFailure(t *testing.T) {
	for _, lateErr := range []error{nil, client.ErrRoundClosed, errOutcomeUnknown} {
		var r reporter
		r.recordOutcome(5, errOutcomeUnknown)
		r.recordOutcome(6, trainer.ErrNoData)
		r.recordOutcome(5, lateErr)
		testutil.RequireEqual(t, "last failure", r.lastFailure, protocol.UnitFailure{Round: 6, Cause: protocol.CauseData})
		testutil.RequireEqual(t, "unit is failing", r.isFailing, true)
	}
}

func TestReportTellsWhichTrainerDeclaresAnArchitecture(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		bodies := make(chan []byte, 100)
		u.setFaults(mockstore.Fault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			bodies <- testutil.RequireValue(io.ReadAll(request.Body))
		}).RestrictTo(httpapi.PathUnitReports))
		u.config.Tasks = map[protocol.TaskName]TaskConfig{"a": {Trainer: &countingTrainer{}}, "b": {Trainer: declaringTrainer{}}}
		u.startDaemon()
		report := testutil.RequireValue(protocol.Decode[protocol.SignedUnitReport](<-bodies)).Report
		testutil.RequireEqual(t, "tasks, architecture and trainers", fmt.Sprint(report.Tasks, " ", report.Architectures[0], " ", report.TrainerSets),
			"a b 0123456789abcdef [4 0 0 0 0 0]")
	})
}
