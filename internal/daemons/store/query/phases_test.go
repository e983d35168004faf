package query

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	prometheustest "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func getPhases(ledger *Ledger, round uint64) *Phases {
	return testutil.RequireValue(ledger.DescribeRound(round, FilterAll, 0)).Phases
}

func TestPhasesHaveTheBlockTimesAndIgnoreATenthOfFalseClaims(t *testing.T) {
	source := newOpenRound()
	round, updates := source.Chain.GetSnapshot().State.Round, source.CertifyUpdates(10)
	source.Append(round.OpenTime.Add(1000), updates[:5]...)
	source.Append(round.OpenTime.Add(2000), updates[5:9]...)
	source.Append(round.OpenTime.Add(7000), updates[9:]...)
	source.AppendCutoff()
	source.Append(round.Deadline.Add(500), source.CertifyModel(testchain.DeriveModel(1)))
	ledger, envelope := openLedger(t, source), &protocol.Envelope{Round: 1}
	const falseClaim = math.MaxUint32 * time.Millisecond
	ledger.RecordDurations(envelope, httpapi.UnitDurations{Download: falseClaim, Training: falseClaim, Upload: falseClaim})
	for index := range 9 {
		step := time.Duration(9-index) * time.Millisecond
		ledger.RecordDurations(envelope, httpapi.UnitDurations{Download: step, Training: 100 * step, Upload: 10 * step})
	}
	ledger.RecordDurations(&protocol.Envelope{Round: 2}, httpapi.UnitDurations{})
	cutoff := protocol.Milliseconds(round.Deadline - round.OpenTime)
	testutil.RequireEqual(t, "phases", getPhases(ledger, 1), &Phases{
		Download: Quantiles{Count: 10, P50: 5, P90: 9}, Training: Quantiles{Count: 10, P50: 500, P90: 900},
		Upload: Quantiles{Count: 10, P50: 50, P90: 90}, Commit: Quantiles{Count: 10, P50: 1000, P90: 2000, Last: 7000},
		Cutoff: cutoff, Publication: cutoff + 500,
	})
	testutil.RequireEqual(t, "phases of the open round", getPhases(ledger, 2), nil)

	collector := prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		ledger.collectRoundMetrics(gaugeSink{metrics, ledger.task})
	})
	testutil.RequireNoError(t, prometheustest.CollectAndCompare(collector, strings.NewReader(`
# HELP fedledger_round_phase_seconds Duration of a step of the units, or time since the opening, in the last finished round.
# TYPE fedledger_round_phase_seconds gauge
fedledger_round_phase_seconds{phase="download",quantile="0.5"} 0.005
fedledger_round_phase_seconds{phase="download",quantile="0.9"} 0.009
fedledger_round_phase_seconds{phase="training",quantile="0.5"} 0.5
fedledger_round_phase_seconds{phase="training",quantile="0.9"} 0.9
fedledger_round_phase_seconds{phase="upload",quantile="0.5"} 0.05
fedledger_round_phase_seconds{phase="upload",quantile="0.9"} 0.09
fedledger_round_phase_seconds{phase="commit",quantile="0.5"} 1
fedledger_round_phase_seconds{phase="commit",quantile="0.9"} 2
fedledger_round_phase_seconds{phase="commit",quantile="1"} 7
fedledger_round_phase_seconds{phase="cutoff",quantile="1"} 10
fedledger_round_phase_seconds{phase="publication",quantile="1"} 10.5
`), "fedledger_round_phase_seconds"))
}

func TestVoidRoundHasOnlyACutoff(t *testing.T) {
	source := newOpenRound()
	round := source.Chain.GetSnapshot().State.Round
	source.AppendCutoff()
	expected := &Phases{Cutoff: protocol.Milliseconds(round.Deadline - round.OpenTime)}
	testutil.RequireEqual(t, "phases", getPhases(openLedger(t, source), 1), expected)
}

func TestPhasesBelongToOneTask(t *testing.T) {
	history := testhistory.NewMetricsHistory()
	defaultLedger, summaries := openLedger(t, history.Ledger), history.ListTaskSummaries("other")
	otherLedger, last := testutil.RequireValue(defaultLedger.GetLedger("other")), summaries[len(summaries)-1]
	envelope := &protocol.Envelope{Round: last.Round}
	envelope.Task = "other"
	otherLedger.RecordDurations(envelope, httpapi.UnitDurations{})
	phases := getPhases(otherLedger, last.Round)
	testutil.RequireEqual(t, "commit count", phases.Commit.Count, int(last.CommittedCount))
	testutil.RequireEqual(t, "upload count", phases.Upload.Count, 1)
	testutil.RequireEqual(t, "upload count of the default task", getPhases(defaultLedger, last.Round).Upload.Count, 0)
}
