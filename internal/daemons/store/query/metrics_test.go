package query

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	prometheustest "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestChartsRoundsAndPrometheusHaveTheLedgersStatistics(t *testing.T) {
	history := testhistory.NewMetricsHistory()
	ledger := testutil.RequireValue(openLedger(t, history.Ledger).GetLedger("other"))
	summaries := history.ListTaskSummaries("other")
	last := summaries[len(summaries)-1]
	expected := *testutil.RequireValue(protocol.LoadObject[[]protocol.MetricStatistics](history.GetObject, last.Metrics))
	points := testutil.RequireValue(ledger.SampleSeries(math.MaxUint64)).Points
	testutil.RequireEqual(t, "last point", points[len(points)-1].Metrics, expected)
	testutil.RequireEqual(t, "round", testutil.RequireValue(ledger.DescribeRound(last.Round, FilterAll, 0)).Metrics, expected)

	text := "# HELP fedledger_round_metric Statistic of a metric of the task in the last finished round.\n" +
		"# TYPE fedledger_round_metric gauge\n"
	for _, s := range expected {
		for name, value := range map[string]protocol.Float32{
			"mean": s.Mean, "lower_quartile": s.LowerQuartile, "median": s.Median, "upper_quartile": s.UpperQuartile,
		} {
			text += fmt.Sprintf("fedledger_round_metric{metric=%q,statistic=%q,task=\"other\"} %v\n",
				s.Spec.Name, name, float64(value.ToFloat()))
		}
	}
	collector := prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		ledger.collectRoundMetrics(gaugeSink{metrics, ledger.task})
	})
	testutil.RequireNoError(t, prometheustest.CollectAndCompare(collector, strings.NewReader(text), "fedledger_round_metric"))
}
