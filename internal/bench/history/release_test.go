package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	productrelease "github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

// buildReleaseLedger returns a ledger with a release in round 4, a return in round 6, a held
// release in round 9, and a forced release in round 10.
func buildReleaseLedger() *testhistory.History {
	config := newTestConfig()
	config.Parameters.ReleaseInterval = 2
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: config})
	for _, lossRatio := range []float64{1, 1, 1, 0.9, 1, 2, 1, 1} {
		ledger.AppendRound(testhistory.Round{Score: protocol.NewScore(lossRatio, 1)})
	}
	ledger.AppendRound(testhistory.Round{Proposals: []protocol.Action{{HoldRelease: &protocol.HoldRelease{IsHeld: true}}}})
	forced := &protocol.RoundModel{Round: 3, Model: ledger.Summaries[2].Model, Config: ledger.Summaries[2].Config}
	ledger.AppendRound(testhistory.Round{Proposals: []protocol.Action{{ForceRelease: forced}}})
	return ledger
}

func TestReleaseRuleIsChecked(t *testing.T) {
	honest := recordRun(t, buildReleaseLedger(), nil, time.Minute)
	summaries := honest.ledger.Summaries
	effects := []protocol.Effect{summaries[3].Decision.Effect, summaries[5].Decision.Effect, summaries[8].Decision.Effect}
	if violations := Check(honest.Record).Violations; len(violations) > 0 || !slices.Equal(effects, []protocol.Effect{"released", "returned", "none"}) {
		t.Fatalf("ledger has the effects %q and the violations %q", effects, violations)
	}
	for fragment, edit := range map[string]func(*testRun){
		"release state after round 6": func(r *testRun) {
			r.editState(summaries[5].Height, func(v *state) {
				forged := getField[release](v.Extension, stateReleaseKey)
				forged.Released.Round = 4
				v.Extension = extension(encode(map[int]release{stateReleaseKey: forged}))
			})
		},
		"round 6 records the decision": func(r *testRun) { r.editSummary(5, func(v *summary) { v.Extension = "" }) },
		"released round from 2 to 3":   func(r *testRun) { r.editSummary(9, func(v *summary) { v.Extension = "" }) },
	} {
		run := honest.clone()
		edit(run)
		requireViolation(t, run, RuleRelease, fragment)
	}
	run := honest.clone()
	run.editState(summaries[5].Height, func(v *state) { v.Round.BaseModel.Model = summaries[5].Model.Model })
	requireViolation(t, run, RuleModel, "base model of round 7")
}

func TestDecisionsInVoidRoundsPass(t *testing.T) {
	config := newTestConfig()
	config.Parameters.ReleaseInterval = 2
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: config})
	effects := ledger.DecideInVoidRounds(2, 1.01, 1.01, 2)
	if violations := Check(recordRun(t, ledger, nil, time.Minute).Record).Violations; len(violations) > 0 ||
		!slices.Equal(effects, []protocol.Effect{"none", "released", "none", "returned"}) {
		t.Errorf("ledger has the effects %q and the violations %q", effects, violations)
	}
}

func TestPretrainedInitialModelIsProtected(t *testing.T) {
	config := newTestConfig()
	config.Parameters.ReleaseInterval, config.Parameters.IsPretrained = 2, true
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: config})
	effects := ledger.DecideInVoidRounds(1.01, 2, 0.9)
	if violations := Check(recordRun(t, ledger, nil, time.Minute).Record).Violations; len(violations) > 0 ||
		!slices.Equal(effects, []protocol.Effect{"none", "returned", "released"}) {
		t.Errorf("ledger has the effects %q and the violations %q", effects, violations)
	}
}

func TestVerdictMatchesProduct(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	verdicts := map[string]bool{}
	for range 50_000 {
		scores := make([]protocol.Score, random.IntN(31))
		for index, lowest := 0, protocol.Score(random.IntN(int(protocol.LastLevelScore))); index < len(scores); index++ {
			scores[index] = []protocol.Score{lowest, lowest, protocol.Score(random.IntN(int(protocol.LastLevelScore) + 1))}[random.IntN(3)]
		}
		var product protocol.Tally
		var independent tally
		productrelease.AddScores(&product, 30, scores)
		if err := decode(protocol.Encode(&product), &independent); err != nil || independent.computeVerdict() != string(productrelease.ComputeVerdict(&product)) {
			t.Fatalf("tally %+v has verdict %q (error %v), but %q in the product", independent, independent.computeVerdict(), err, productrelease.ComputeVerdict(&product))
		}
		verdicts[independent.computeVerdict()] = true
	}
	if len(verdicts) != 6 {
		t.Errorf("tallies had the verdicts %v, expected all six", verdicts)
	}
}
