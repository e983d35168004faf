package query

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// Metrics exports the network's health and the model's quality, which it reads from the ledger at
// each scrape. A value that does not exist yet is absent.
type Metrics struct {
	Service *Service
	Health  *HealthCollector
}

// Describe implements prometheus.Collector. It describes nothing, because the set of metrics varies.
func (Metrics) Describe(chan<- *prometheus.Desc) {}

// gaugeSink adds the label task, unless that is the default one.
type gaugeSink struct {
	metrics chan<- prometheus.Metric
	task    protocol.TaskName
}

func (s gaugeSink) addGauge(name, help string, value float64, labels prometheus.Labels) {
	if s.task != protocol.DefaultTask {
		otherLabels := labels
		labels = prometheus.Labels{"task": s.task.String()}
		maps.Copy(labels, otherLabels)
	}
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("fedledger_"+name, help, nil, labels), prometheus.GaugeValue, value)
}

func toFlag(isSet bool) float64 { return map[bool]float64{true: 1}[isSet] }

// Collect implements prometheus.Collector.
func (m Metrics) Collect(metrics chan<- prometheus.Metric) {
	sink, health := gaugeSink{metrics: metrics}, m.Health.GetReport().NetworkHealth
	sink.addGauge("network_health", "1, with the verdict on the network as labels.", 1, prometheus.Labels{"state": string(health.State), "cause": string(health.Cause)})
	sink.addGauge("network_validators", "Depots that report a running validator.", float64(health.ValidatorCount), nil)
	sink.addGauge("network_stores", "Depots with a store that takes uploads.", float64(health.StoreCount), nil)
	view, _ := m.Service.ledger.Watch()
	isPending := view.Snapshot.Governance.DepotChange != nil
	sink.addGauge("network_depot_change_pending", "1 while a committed change of depots waits.", toFlag(isPending), nil)
	for _, ledger := range m.Service.listLedgers(view) {
		if sink.task = ledger.task; ledger.snapshot.GetTaskSpec().Status == protocol.TaskActive {
			overdueCount := ledger.getNetworkRound() - ledger.snapshot.State.Round.Number
			sink.addGauge("task_overdue_rounds", "Rounds that have opened while the task awaits its model.", float64(overdueCount), nil)
			ledger.collectRoundMetrics(sink)
			ledger.collectReleaseMetrics(sink)
		}
	}
}

func (l *Ledger) collectRoundMetrics(sink gaugeSink) {
	summary, err := l.finder.findLastSampledSummary(l.db, &l.snapshot.State)
	if err != nil || summary == nil {
		return
	}
	sink.addGauge("round_sampled_units", "Units sampled in the last finished round.", float64(summary.SampledCount), nil)
	sink.addGauge("round_saved_updates", "Updates saved in the last finished round.", float64(summary.CommittedCount), nil)
	sink.addGauge("round_participation_ratio", "Share of the sampled units whose update counted in the last finished round.", computeParticipation(summary), nil)
	if summary.IncludedCount > 0 {
		sink.addGauge("round_median_loss", "Median training loss of the last finished round.", float64(summary.MedianLoss.ToFloat()), nil)
	}
	if phases, err := l.describePhases(summary); err == nil {
		phases.collectMetrics(sink)
	}
	statistics, _ := l.loadStatistics(summary) // The metrics of the ledger database report an error.
	for _, metric := range statistics {
		sink.addGauge("round_metric_values", "Included updates with a value of a metric in the last finished round.",
			float64(metric.Count), prometheus.Labels{"metric": metric.Spec.Name})
		for index, value := range metric.ListValues() {
			sink.addGauge("round_metric", "Statistic of a metric of the task in the last finished round.",
				float64(value.ToFloat()),
				prometheus.Labels{"metric": metric.Spec.Name, "statistic": protocol.StatisticNames[index]})
		}
	}
}

// loadStatistics returns nil unless summary, which may be nil, records metrics.
func (l *Ledger) loadStatistics(summary *protocol.Summary) ([]protocol.MetricStatistics, error) {
	if summary == nil || summary.Metrics == (protocol.Hash{}) {
		return nil, nil
	}
	statistics, err := ledgerdb.LoadObject[[]protocol.MetricStatistics](l.db, summary.Metrics)
	if err != nil {
		return nil, err
	}
	return *statistics, nil
}

func (l *Ledger) collectReleaseMetrics(sink gaugeSink) {
	if l.snapshot.State.Version == protocol.Version1 {
		return
	}
	sink.addGauge("release_round", "Round of the model that stops serve.", float64(l.snapshot.State.Release.Released.Round), nil)
	for _, verdict := range []protocol.Verdict{
		protocol.VerdictNoWorse, protocol.VerdictClearlyBetter, protocol.VerdictUngated, protocol.VerdictNotBetter, protocol.VerdictClearlyWorse, protocol.VerdictTooFewScores,
	} {
		value := toFlag(verdict == l.snapshot.State.Release.LastVerdict)
		sink.addGauge("release_verdict", "1 for the verdict on the last candidate, else 0.", value, prometheus.Labels{"verdict": string(verdict)})
	}
	indexed, err := l.getHistory()
	if err != nil {
		return // The metrics of the ledger database report why.
	}
	var decided Event
	times := map[EventKind]protocol.Timestamp{}
	for _, event := range slices.Backward(indexed.events) {
		times[event.Kind] = max(times[event.Kind], event.WallTime)
		if decided.Score == nil {
			decided = event
		}
	}
	for _, kind := range []EventKind{EventRelease, EventReturn, EventRollback} {
		sink.addGauge("release_event_timestamp_seconds", "Time of the last event of each kind, or 0.", float64(times[kind])/1000, prometheus.Labels{"kind": string(kind)})
	}
	evaluators := l.snapshot.Config.Parameters.GetEvaluatorKeys(l.snapshot.Roster).GetCommittee().GetMembers()
	sink.addGauge("release_missing_evaluators", "Current evaluators without a verdict on the last candidate.",
		float64((decided.review.Missing & evaluators).Len()), nil)
	sink.addGauge("release_unapproved", "1 if only the evaluators prevented the release of the last candidate, else 0.",
		toFlag(decided.isUnapproved && len(l.snapshot.Config.Parameters.Evaluators) > 0), nil)
	score := cmp.Or(decided.Score, &CandidateScore{})
	sink.addGauge("release_scores", "Held-out scores of the last candidate.", float64(score.ScoreCount), nil)
	lossRatio := math.NaN()
	if score.ScoreCount > 0 {
		lossRatio = score.MedianLossRatio
	}
	sink.addGauge("release_held_out_loss_ratio", "Median held-out loss of the last candidate over that of the model released before it; NaN without scores.", lossRatio, nil)
}
