package query

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEveryEventIsOnThePageOfItsRound(t *testing.T) {
	lateCount := 0
	for _, seed := range []uint64{1, 6} {
		source := testhistory.NewRandomTaskHistory(seed, 30)
		root := openLedger(t, source.Ledger)
		for _, ledger := range root.listLedgers(root.view) {
			var incremental historyIndex
			incremental.current.installedModels = root.histories.GetValue(ledger.task).current.installedModels
			for _, result := range source.Results {
				if snapshot := result.Snapshot.SelectTask(ledger.task); snapshot != nil {
					testutil.RequireValue(incremental.advanceTo(ledger.db, snapshot))
				}
			}
			events := testutil.RequireValue(ledger.getHistory()).events
			testutil.RequireEqual(t, "events indexed block by block", incremental.current.events, events)
			summaries := testutil.RequireValue(ledger.ListSummaries(newestPosition)).Items
			for _, event := range events {
				if slices.ContainsFunc(events, func(e Event) bool { return e.Round > event.Round && e.Height < event.Height }) {
					lateCount++
				}
				listed := testutil.RequireValue(ledger.ListRoundEvents(event.Round)).Events
				if !slices.ContainsFunc(listed, func(e Event) bool { return e.Description == event.Description }) ||
					slices.ContainsFunc(listed, func(e Event) bool { return e.Round != event.Round }) {
					t.Fatalf("seed %d: round %d lists %+v, expected its own events with %+v", seed, event.Round, listed, event)
				}
				for _, summary := range summaries {
					isCovered := summary.FirstRound <= event.Round && event.Round <= summary.Round
					if isCovered && !slices.Contains(summary.EventKinds, event.Kind) {
						t.Fatalf("seed %d: summary %+v lacks %+v", seed, summary, event)
					}
				}
			}
		}
	}
	if lateCount == 0 {
		t.Fatal("no history has a late event of an overdue task")
	}
}

func TestRoundSaysThatItsMetricsAreNotFetchedYet(t *testing.T) {
	source := testhistory.NewMetricsHistory()
	summaries := source.ListTaskSummaries("other")
	last := summaries[len(summaries)-1]
	ledger := testutil.RequireValue(openSnapshot(t, source.Ledger, last).GetLedger("other"))
	for _, hash := range []protocol.Hash{last.Manifest, last.Config} {
		testutil.RequireNoError(t, ledger.db.PutObject(chain.Object{Hash: hash, Data: source.Objects[hash]}))
	}
	details := testutil.RequireValue(ledger.DescribeRound(last.Round, FilterAll, 0))
	testutil.RequireEqual(t, "metric count and flag", []any{len(details.Metrics), details.LacksMetrics}, []any{0, true})
}

func TestRemovedTaskHasNoCurrentRound(t *testing.T) {
	source := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(4)})
	source.AddTask("other", 3, 700, 0)
	source.AppendRounds(2)
	source.AppendNext(source.SelectTask("other").SignTaskStatus(protocol.TaskRemoved))
	source.AppendRounds(2)
	ledger := testutil.RequireValue(openLedger(t, source.Ledger).GetLedger("other"))
	testutil.RequireValue(ledger.DescribeRound(3, FilterAll, 0))
	for _, round := range []uint64{4, 5, math.MaxUint64} {
		_, err := ledger.DescribeRound(round, FilterAll, 0)
		testchain.RequireCode(t, err, protocol.CodeNotFound)
	}
}

// gatherEvaluatorGauges returns the values that the alerts EvaluatorMissing and ReleaseUnapproved read.
func gatherEvaluatorGauges(ledger *Ledger) []float64 {
	registry, values := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		ledger.collectReleaseMetrics(gaugeSink{metrics: output})
	}))
	for _, family := range testutil.RequireValue(registry.Gather()) {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return []float64{values["fedledger_release_missing_evaluators"], values["fedledger_release_unapproved"]}
}

func TestStoreJudgesTheUpdatesOfEveryTask(t *testing.T) {
	source := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(4)})
	source.AddTask("other", 3, 700, 0)
	source.AppendRounds(2)
	source.AppendNext(source.CertifyUpdates(4)...)
	source.AppendCutoff()
	blockTime := source.AppendNext(source.CertifyModel(testchain.DeriveModel(3))).Block.Header.Time
	collector := NewHealthCollector(openLedger(t, source.Ledger).ledger, func(context.Context, peers.Peer) ([]byte, error) {
		return json.Marshal(httpapi.Status{
			NetworkID: source.Network.ID, Time: blockTime, BlockTime: blockTime, IsValidatorReachable: true,
		})
	}, blockTime.ToTime)
	testutil.RequireEqual(t, "verdict", collector.GetReport().NetworkHealth.Summary,
		"Degraded: round 3 of task other was void with 0 saved updates, and 2 are needed")
}

func TestRollbackThatIsReplacedWhileItsTaskIsOverdueSaysSo(t *testing.T) {
	source := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(4)})
	source.AddTask("other", 3, 700, 0)
	source.AppendRounds(3)
	source.AppendOverdueRollbacks("other")
	ledger := testutil.RequireValue(openLedger(t, source.Ledger).GetLedger("other"))
	events := testutil.RequireValue(ledger.ListEvents(newestPosition, "rollbacks")).Items
	testutil.RequireEqual(t, "replacing heights",
		[]uint64{events[1].record.ReplacedHeight, events[0].record.ReplacedHeight}, []uint64{events[0].Height, 0})
}
