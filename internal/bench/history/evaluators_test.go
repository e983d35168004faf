package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRandomEvaluatorHistoriesHaveNoViolation(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ledger := testhistory.NewRandomEvaluatorHistory(seed, 30)
			if violations := Check(recordRun(t, ledger, nil, time.Minute).Record).Violations; len(violations) > 0 {
				t.Errorf("violations: %q", violations)
			}
		})
	}
}

func TestApprovalsAreChecked(t *testing.T) {
	config := newTestConfig()
	config.Parameters.ReleaseInterval = 2
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: config})
	ledger.AppendRounds(1)
	ledger.AppendNext(ledger.SignEvaluators(ledger.ListEvaluators(5)))
	ledger.AppendRounds(1)
	height := ledger.AppendNext(ledger.SignEvaluations(true, 0, 1, 2)...).Block.Header.Height
	ledger.AppendRounds(4)
	honest := recordRun(t, ledger, nil, time.Minute)
	if violations := Check(honest.Record).Violations; len(violations) > 0 || ledger.Summaries[3].Released.Round != 2 ||
		ledger.Summaries[5].Decision.Effect != protocol.EffectUnapproved {
		t.Fatalf("ledger has the summaries %+v and the violations %q", ledger.Summaries, violations)
	}
	for fragment, edit := range map[string]func(*testRun){
		"forged": func(r *testRun) {
			r.editBlock(height, func(v *committedBlock) { v.Block.Entries[2].Evaluation.Signature[0]++ })
		},
		"repeated": func(r *testRun) {
			r.editBlock(height, func(v *committedBlock) { v.Block.Entries[2] = v.Block.Entries[1] })
		},
		"has the review": func(r *testRun) {
			r.editBlock(height, func(v *committedBlock) { v.Block.Entries = v.Block.Entries[:2] })
		},
		"round 6 records the decision": func(r *testRun) {
			r.editSummary(5, func(v *summary) {
				forged := getField[decision](v.Extension, summaryDecisionKey)
				forged.Effect = "released"
				v.Extension = extension(encode(map[int]any{summaryDecisionKey: forged, summaryReviewKey: review{Missing: 0b11111}}))
			})
		},
		"round 6 records the review": func(r *testRun) {
			r.editSummary(5, func(v *summary) {
				v.Extension = extension(encode(map[int]any{summaryDecisionKey: getField[decision](v.Extension, summaryDecisionKey)}))
			})
		},
	} {
		run := honest.clone()
		edit(run)
		requireViolation(t, run, RuleRelease, fragment)
	}
}
