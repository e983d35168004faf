package query

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var newestPosition = Position{End: math.MaxUint64}

// buildGovernedLedger returns a ledger with a release in round 12, a return to round 8 in round 20,
// a rollback to round 15 in round 22, and a pending proposal in round 24.
func buildGovernedLedger() *testchain.Ledger {
	source := newOpenRound()
	for round := 1; round <= 23; round++ {
		if round == 22 {
			source.AppendNext(source.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
				Round: 15, Model: testchain.DeriveModel(15), Schema: protocol.HashValue(&source.Network.Genesis.Config.Schema),
			}}))
		}
		source.AppendScoredRound(protocol.NewScore(math.Exp([]float64{-0.1, 1}[round/13]), 1))
	}
	source.AppendNext(source.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
	return source
}

func TestEventsNameSignersAndDiscardedRounds(t *testing.T) {
	source := buildGovernedLedger()
	ledger := openLedger(t, source)
	page := testutil.RequireValue(ledger.ListEvents(newestPosition, ""))
	var actual []string
	for _, event := range page.Items {
		actual = append(actual, string(event.Kind)+" "+formatNumber(event.Round)+" "+event.Signers[4].Role+" "+event.Signers[4].Name)
	}
	testutil.RequireEqual(t, "events", actual,
		[]string{"proposal 24 operator depot-4", "rollback 22 operator depot-4", "return 20 validator depot-4", "release 12 validator depot-4"})

	// The rollback restores rounds 9 to 15, which the return had discarded.
	for _, summary := range testutil.RequireValue(ledger.ListSummaries(newestPosition)).Items {
		testutil.RequireEqual(t, "discarding of round "+formatNumber(summary.Round), summary.IsDiscarded, summary.Round >= 16 && summary.Round <= 22)
	}
	testutil.RequireEqual(t, "discarding event", testutil.RequireValue(ledger.ListRoundEvents(16)).DiscardedBy, &page.Items[1])
	testutil.RequireEqual(t, "events of round 20", testutil.RequireValue(ledger.ListRoundEvents(20)).Events, page.Items[2:3])

	for _, update := range testutil.RequireValue(ledger.DescribeUnit(source.Network.Genesis.Units[0].Key, 24)).Updates {
		testutil.RequireEqual(t, "discarding of the update of round "+formatNumber(update.Round), update.Summary.IsDiscarded, update.Round >= 16 && update.Round <= 22)
	}
	testutil.RequireEqual(t, "rollbacks and returns", testutil.RequireValue(ledger.ListEvents(newestPosition, "rollbacks")).Items, page.Items[1:3])
	_, err := ledger.ListEvents(newestPosition, "other")
	testchain.RequireCode(t, err, protocol.CodeInvalidValue)

	series := testutil.RequireValue(ledger.SampleSeries(10))
	testutil.RequireEqual(t, "signers in the chart", len(series.Points[8].Events[0].SignerNames), testcommittee.Quorum)
	testutil.RequireEqual(t, "scores and releases of the last rounds", [2]int{len(series.Scores), len(series.Releases)}, [2]int{1, 0})

	var incremental historyIndex
	for _, result := range source.Results {
		testutil.RequireValue(incremental.advanceTo(ledger.db, result.Snapshot))
	}
	testutil.RequireEqual(t, "events indexed block by block", incremental.current.events, ledger.histories.GetValue(protocol.DefaultTask).current.events)
}

func TestEventsAndMetricsNameAnUnapprovedCandidate(t *testing.T) {
	source := newOpenRound()
	source.AppendNext(source.SignEvaluators(source.ListEvaluators(5)))
	for round := 1; round <= 12; round++ {
		if round == 10 {
			source.AppendNext(append(source.SignEvaluations(true, 0, 1), source.SignEvaluations(false, 4)...)...)
		}
		source.AppendScoredRound(protocol.NewScore(0.9, 1))
	}
	ledger := openLedger(t, source)
	event := testutil.RequireValue(ledger.ListEvents(newestPosition, "releases")).Items[0]
	testutil.RequireEqual(t, "event", []string{event.Description, event.Evaluators}, []string{
		"keep the model of round 0 at the stops, because too few evaluators approved the candidate",
		"approved by depot-0, depot-1; rejected by depot-4; no verdict from depot-2, depot-3",
	})
	testutil.RequireEqual(t, "metrics", gatherEvaluatorGauges(ledger), []float64{2, 1})

	source.AppendNext(source.SignEvaluators(nil))
	source.AppendRound(2)
	testutil.RequireEqual(t, "metrics without evaluators", gatherEvaluatorGauges(openLedger(t, source)), []float64{0, 0})
}

func TestQualityIsExportedAsCSVAndMetrics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := openLedger(t, buildGovernedLedger())
		var output strings.Builder
		testutil.RequireNoError(t, ledger.WriteRounds(t.Context(), protocol.DefaultTask, &output, math.MaxUint64))
		testutil.RequireEqual(t, "row of round 12", strings.Split(output.String(), "\n")[12],
			"12,12,2027-01-15T08:02:00Z,aggregated,,30,30,30,1.0000,1,"+testchain.DeriveModel(12).Model.String()+",8,no_worse,released,60,0.9048,8,false")
		testutil.RequireEqual(t, "discarded rounds", strings.Count(output.String(), ",true\n"), 7)

		registry, actual := prometheus.NewPedanticRegistry(), map[string]float64{}
		registry.MustRegister(Metrics{Service: ledger.Service, Health: NewHealthCollector(ledger.ledger,
			func(context.Context, peers.Peer) ([]byte, error) { return nil, errors.New("connection refused") }, ledger.snapshot.Header.Time.ToTime)})
		for _, family := range testutil.RequireValue(registry.Gather()) {
			for _, metric := range family.GetMetric() {
				name := strings.TrimPrefix(family.GetName(), "fedledger_")
				for _, label := range metric.GetLabel() {
					name += " " + label.GetValue()
				}
				actual[name] = metric.GetGauge().GetValue()
			}
		}
		testutil.RequireEqual(t, "metrics", actual, map[string]float64{
			"network_health too_few_stores stalled": 1, "network_validators": 0, "network_stores": 0,
			"network_depot_change_pending": 0,
			"task_overdue_rounds":          0, "round_sampled_units": 30, "round_saved_updates": 30,
			"round_phase_seconds commit 0.5": 0.001, "round_phase_seconds commit 0.9": 0.001, "round_timed_units": 0,
			"round_phase_seconds commit 1": 0.001, "round_phase_seconds cutoff 1": 9.999,
			"round_phase_seconds publication 1": 10,
			"round_participation_ratio":         1, "round_median_loss": 1,
			"release_verdict no_worse": 0, "release_verdict clearly_better": 0, "release_verdict ungated": 0, "release_verdict not_better": 0, "release_verdict too_few_scores": 0,
			"release_missing_evaluators": 0, "release_unapproved": 0,
			"release_round": 8, "release_verdict clearly_worse": 1, "release_scores": 60, "release_held_out_loss_ratio": math.Exp(1),
			"release_event_timestamp_seconds release": 1_800_000_120.001, "release_event_timestamp_seconds return": 1_800_000_200.001,
			"release_event_timestamp_seconds rollback": 1_800_000_210.002,
		})
	})
}

func TestHistoryIsBuiltWithoutAReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := openLedger(t, buildGovernedLedger())
		testutil.RunUntilCleanup(t, ledger.Run)
		testutil.WaitUntil(t, "the history has 4 events", func() bool {
			ledger.histories.GetValue(protocol.DefaultTask).mutex.Lock()
			defer ledger.histories.GetValue(protocol.DefaultTask).mutex.Unlock()
			return len(ledger.histories.GetValue(protocol.DefaultTask).current.events) == 4
		})
	})
}

func TestOverridesAndScaleEndsAreStated(t *testing.T) {
	source := newOpenRound()
	for range 12 {
		source.AppendScoredRound(protocol.NewScore(0.01, 1))
	}
	parameters := source.Chain.GetSnapshot().Config.Parameters
	parameters.MinUpdates++
	parameters.ReleaseInterval++
	source.AppendNext(source.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	source.AppendNext(source.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
	source.AppendRound(testUnitCount)
	source.AppendNext(source.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
		Round: 2, Model: testchain.DeriveModel(2), Schema: protocol.HashValue(&source.Network.Genesis.Config.Schema),
	}}))
	ledger := openLedger(t, source)
	overview, events := ledger.GetOverview(), testutil.RequireValue(ledger.ListEvents(newestPosition, "")).Items
	testutil.RequireEqual(t, "hold and pending model", [2]bool{overview.IsHeld, overview.HasPendingModel}, [2]bool{true, true})
	testutil.RequireEqual(t, "description", events[2].Description, "change min_updates, release_interval")
	testutil.RequireEqual(t, "end of the scale", events[3].Score.IsAtScaleEnd, true)
	for _, summary := range testutil.RequireValue(ledger.ListSummaries(newestPosition)).Items {
		testutil.RequireEqual(t, "release of round "+formatNumber(summary.Round), summary.IsReleased, summary.Round == *events[3].TargetRound)
	}
}

func appendRollback(source *testchain.Ledger, round, modelRound uint64) uint64 {
	return source.AppendNext(source.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
		Round: round, Model: testchain.DeriveModel(modelRound), Schema: protocol.HashValue(&source.Network.Genesis.Config.Schema),
	}})).Block.Header.Height
}

func TestRollbackToASkippedNumberRestoresItsRounds(t *testing.T) {
	source := newOpenRound()
	source.AppendRound(2)
	source.AppendRound(2)
	appendRollback(source, 1, 1)
	source.AppendNext(source.CertifyUpdates(2)...)
	source.Append(source.AppendCutoff().Block.Header.Time.Add(15_000), source.CertifyModel(testchain.DeriveModel(3))) // Skips 4 and 5.
	appendRollback(source, 5, 3)
	source.AppendRound(2)
	ledger := openLedger(t, source)
	for round, expected := range map[uint64]bool{2: false, 3: false, 6: true} {
		testutil.RequireEqual(t, "discarding of round "+formatNumber(round), testutil.RequireValue(ledger.ListRoundEvents(round)).DiscardedBy != nil, expected)
	}
}

func TestReplacedRollbackDiscardsNothing(t *testing.T) {
	source := newOpenRound()
	for range 4 {
		source.AppendRound(2)
	}
	height := appendRollback(source, 1, 1)
	appendRollback(source, 3, 3)
	ledger := openLedger(t, source)
	before := testutil.RequireValue(ledger.histories.GetValue(protocol.DefaultTask).advanceTo(ledger.db, source.Results[height].Snapshot))
	events := testutil.RequireValue(ledger.ListEvents(newestPosition, "")).Items
	expected := "roll back to the model of round 1; training never used that model, because the proposal at height " + formatNumber(height+1) + " replaced it"
	testutil.RequireEqual(t, "descriptions", []string{events[0].Description, events[1].Description, before.events[0].Description}, []string{
		"roll back to the model of round 3, which discards the training of rounds 4 to 5", expected, "roll back to the model of round 1, which discards the training of rounds 2 to 5",
	})
	testutil.RequireEqual(t, "description in the block", testutil.RequireValue(ledger.DescribeBlock(height, 0)).Entries.Items[0].Record.Description, expected)
}
