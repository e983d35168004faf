//go:build external

package differential

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalAuditorsAgreeOnEvaluators(t *testing.T) {
	for seed := range *historyCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := testhistory.NewRandomEvaluatorHistory(seed, 50)
			url, effectCounts := history.StartServer(t, nil), map[protocol.Effect]int{}
			for _, task := range history.Chain.GetSnapshot().ListTaskNames()[:2] {
				summaries := history.ListTaskSummaries(task)
				for _, summary := range summaries {
					if summary.Review != (protocol.Review{}) {
						effectCounts[summary.Decision.Effect]++
					}
				}
				firstRound := summaries[len(summaries)/2].Round
				compareAuditors(t, history, url, url, audit.Options{Task: task, IsLedgerOnly: true})
				if _, err := runPythonAuditor(t, history, "--store", url, "--task", task.String(), "--ledger-only",
					"--first-round", fmt.Sprint(firstRound)); err != nil {
					t.Error(err)
				}
			}
			if effectCounts[protocol.EffectReleased] == 0 || effectCounts[protocol.EffectUnapproved] == 0 {
				t.Errorf("reviewed candidates have the effects %v, expected released and unapproved ones", effectCounts)
			}
		})
	}
}

func TestExternalAuditorsRefuseTheSameEvaluations(t *testing.T) {
	t.Parallel()
	m := &blockMutator{History: testhistory.NewRandomEvaluatorHistory(0, 3), hasTasks: true, hasEvaluators: true,
		random: rand.New(rand.NewPCG(0, 1))}
	for step := range 60 {
		for range 15 {
			m.addRandomTrial()
		}
		time := m.Chain.GetSnapshot().Header.Time + 1
		if m.Append(time, m.BuildNext(time, m.DrawEvaluatorEntry(m.random), m.DrawEvaluatorEntry(m.random)).Block.Entries...); step%3 == 0 {
			m.AppendRounds(1)
		}
	}
	m.compareVerdicts(t)
	validCount := 0
	for _, trial := range m.trials {
		if entries := trial.block.Entries; trial.err == nil && len(entries) > 0 && entries[0].Evaluation != nil {
			validCount++
		}
	}
	if validCount < 10 {
		t.Errorf("%d trials have a valid evaluation, expected at least 10", validCount)
	}
}
