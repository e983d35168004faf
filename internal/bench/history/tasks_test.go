package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRandomTaskHistoriesHaveNoViolation(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, testhistory.FirstDelaySeed, testhistory.FirstDelaySeed + 1} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ledger := testhistory.NewRandomTaskHistory(seed, 25)
			result := Check(recordRun(t, ledger, nil, time.Minute).Record)
			if len(result.Violations) > 0 {
				t.Errorf("violations: %q", result.Violations)
			}
			if result.Coverage.RecomputedModelCount == 0 {
				t.Error("no model was recomputed")
			}
		})
	}
}

// buildTaskLedger returns a ledger whose task "second" has a wrong model in round 3 if isWrong, and is overdue in round
// 4.
func buildTaskLedger(isWrong bool) *testhistory.History {
	ledger := testhistory.New(testchain.Options{UnitCount: 12, Config: testchain.NewConfig(3)})
	ledger.AddTask("second", 3, 400, 0)
	ledger.AppendRounds(2)
	ledger.AppendRound(testhistory.Round{EditedTask: "second", EditModel: func(hashes *protocol.ModelHashes) {
		if isWrong {
			hashes.Optimizer = hashes.Quantized
		}
	}})
	ledger.AppendRound(testhistory.Round{DelayedTasks: []protocol.TaskName{"second"}})
	return ledger
}

func TestViolationsOfASecondTaskAreFound(t *testing.T) {
	requireViolation(t, recordRun(t, buildTaskLedger(true), nil, time.Minute), RuleModel, "its blobs give")
	honest := recordRun(t, buildTaskLedger(false), nil, time.Minute)
	height := uint64(slices.IndexFunc(honest.ledger.Blocks, func(committed *protocol.CommittedBlock) bool {
		return len(committed.Block.Entries) > 0 && committed.Block.Entries[0].Update != nil &&
			committed.Block.Entries[0].Update.Envelope.Envelope.Task == "second"
	}))

	run := honest.clone()
	run.editBlock(height, func(committed *committedBlock) { committed.Block.Entries[0].Update.Signed.Envelope.Extension = "" })
	requireViolation(t, run, RuleAvailability, "commits an update")

	run = honest.clone()
	for _, probe := range run.listEvents(KindStoreBlob) {
		if probe.Task == "second" {
			probe.Failure, probe.IsRefusal = "not_found", true
		}
	}
	requireViolation(t, run, RuleContent, "did not serve the retained blob")

	run = honest.clone()
	run.editBlock(uint64(len(run.ledger.Blocks)-1), func(committed *committedBlock) { committed.Block.Header.TimeMs-- })
	requireViolation(t, run, RuleOutcome, "before the aggregation timeout")
}
