package ledgerdb

import (
	"errors"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// checkClosedRounds requires that db proves an absence from all manifests of each closed round, or has a gap.
func checkClosedRounds(t *testing.T, db *DB, ledger *testchain.Ledger) {
	t.Helper()
	state, size := &ledger.Chain.GetSnapshot().State, db.GetSize()
	for round := uint64(1); round < state.Round.Number; round++ {
		closing, err := db.FindClosing(round, state)
		if errors.Is(err, ErrIncomplete) && db.GetGap() != nil && round < db.GetGap().EndRound {
			continue
		}
		testutil.RequireNoError(t, err)
		unit := protocol.PublicKey{1}
		proof := testutil.RequireValue(checkpoint.ProveAbsence(ledger.GetHeaderProof(closing.Height, size),
			closing.Gaps, unit))
		isProven := testutil.RequireValue(checkpoint.VerifyAbsence(proof, round, unit, ledger.Log.GetCheckpoint()))
		testutil.RequireEqual(t, "absence is proven", isProven, true)
	}
}

func TestReadsOfTasksAreCompleteOrFail(t *testing.T) {
	for seed := range uint64(3) {
		history := testhistory.NewRandomTaskHistory(2*seed, 15)
		ledger := history.Ledger
		complete, db := openFilledDB(t, crashfs.New(), ledger), openDB(t, crashfs.New(), ledger)
		checkClosedRounds(t, complete, ledger)
		for _, view := range ledger.Chain.GetSnapshot().ListTasks() {
			task, expected := complete.SelectTask(view.State.Task), history.ListTaskSummaries(view.State.Task)
			summaries, err := task.ListSummaries(0, view.State.SummaryCount)
			requireEncoding(t, summaries, err, expected)
			for _, summary := range expected {
				found, err := task.FindSummary(summary.FirstRound)
				requireEncoding(t, found, err, &summary)
			}
			_, err = task.FindSummary(view.State.Round.Number)
			testchain.RequireCode(t, err, protocol.CodeNotFound)
			round, _, err := task.GetModelRound(view.State.Round.BaseModel.Model)
			requireEncoding(t, round, err, view.State.Round.Number)
		}

		appendSnapshot(t, db, ledger, int(ledger.Results[len(ledger.Results)*3/4].Snapshot.State.Round.OpenHeight))
		testutil.RequireNoError(t, appendBlocks(db, ledger, len(ledger.Blocks)))
		testutil.RequireEqual(t, "restored block", testutil.RequireValue(db.LoadChain()).GetSnapshot().BlockHash,
			ledger.GetView().BlockHash)
		for checkClosedRounds(t, db, ledger); db.GetGap() != nil; {
			height, batch := db.GetGap().Start, db.NewBatch()
			batch.FillGap(ledger.Results[height-1].Snapshot, ledger.Results[height], &ledger.Blocks[height].Certificate)
			testutil.RequireNoError(t, batch.CommitWithoutSync())
		}
		checkClosedRounds(t, db, ledger)
	}
}

func TestIdleRoundOfASingleTaskHasAnAbsenceProof(t *testing.T) {
	config := testchain.NewConfig(4)
	config.Parameters.RoundInterval = 3
	history := testhistory.New(testchain.Options{Config: config})
	history.AppendRounds(4)
	history.Append(history.GetView().State.Round.Deadline + 25_000)
	checkClosedRounds(t, openFilledDB(t, crashfs.New(), history.Ledger), history.Ledger)
}
