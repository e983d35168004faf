package localledger

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

type metrics struct {
	rejectedItems          prometheus.Counter
	conflictingCheckpoints prometheus.Counter
	commitSeconds          prometheus.Histogram
}

func newMetrics(l *Ledger) *metrics {
	factory := promauto.With(l.options.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedledger_mirror_" + name, Help: help}, getValue)
	}
	addGauge("height", "Height of the last durable block.",
		func() float64 { return float64(l.GetSnapshot().Header.Height) })
	addGauge("block_timestamp_seconds", "Time of the last durable block.",
		func() float64 { return l.toUnixSeconds(l.GetSnapshot().Header.Time) })
	addGauge("checkpoint_size", "Size of the served checkpoint.",
		func() float64 { return float64(l.GetHead().GetSize()) })
	addGauge("connected_feeds", "Number of connected validator feeds, normally f + 1.",
		func() float64 { return float64(l.countConnectedFeeds()) })
	addGauge("round", "Number of the current round.",
		func() float64 { return float64(l.GetSnapshot().State.Round.Number) })
	addGauge("round_deadline_timestamp_seconds", "Deadline of the current round, or 0 before the first block.",
		func() float64 { return l.toUnixSeconds(l.GetSnapshot().State.Round.Deadline) })
	addGauge("round_period_seconds", "The round_period in force.",
		func() float64 { return l.GetSnapshot().Config.Parameters.RoundPeriod.ToDuration().Seconds() })
	observeVoidRounds(l, factory)
	return &metrics{
		rejectedItems: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_mirror_rejected_items_total", Help: "Blocks and checkpoints that failed verification.",
		}),
		conflictingCheckpoints: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_mirror_conflicting_checkpoints_total", Help: "Checkpoints with a quorum of valid signatures on another history.",
		}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_mirror_commit_seconds", Help: "Time to write and sync one group of blocks.",
		}),
	}
}

// toUnixSeconds converts to wall time, which alert rules compare with their clock.
func (l *Ledger) toUnixSeconds(ledgerTime protocol.Timestamp) float64 {
	return float64(l.GetSnapshot().State.ToWallTime(ledgerTime)) / 1000
}

// observeVoidRounds exports block times and no counter, so that a store that replays old blocks
// raises no alert.
func observeVoidRounds(l *Ledger, factory promauto.Factory) {
	var stored []protocol.Summary
	for _, task := range l.GetSnapshot().ListTasks() {
		count := task.State.SummaryCount
		summaries, _ := l.options.DB.SelectTask(task.State.Task).ListSummaries(count-min(count, startupSummaryCount), count) // A rebuild may still lack them.
		stored = append(stored, summaries...)
	}
	slices.SortStableFunc(stored, func(a, b protocol.Summary) int { return cmp.Compare(a.Height, b.Height) })
	for _, reason := range []protocol.VoidReason{protocol.ReasonTooFewUpdates, protocol.ReasonSkipped, protocol.ReasonAbandoned} {
		var lastSummary atomic.Pointer[protocol.Summary]
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fedledger_mirror_void_round_timestamp_seconds", Help: "Time of the last recent void round of any task, by reason, or 0.",
			ConstLabels: prometheus.Labels{"reason": string(reason)},
		}, func() float64 {
			summary := lastSummary.Load()
			if summary == nil {
				return 0
			}
			// A later time offset shows that the clocks were ahead when the round ended.
			return min(float64(summary.GetWallTime())/1000, l.toUnixSeconds(summary.Time))
		})
		recordSummaries := func(state *protocol.State, summaries []protocol.Summary) {
			// A task also skips the rounds in which it is idle or overdue.
			if reason == protocol.ReasonSkipped && state.HasTasks() && (state.ClosedRound == 0 || state.ClosedRound+1 >= state.Round.Number) {
				return
			}
			for _, summary := range summaries {
				if summary.Outcome == protocol.OutcomeVoid && summary.Reason == reason {
					lastSummary.Store(&summary)
				}
			}
		}
		recordSummaries(&l.GetSnapshot().State, stored)
		l.Subscribe(func(result *chain.Result) { recordSummaries(&result.Snapshot.State, result.AllSummaries) })
	}
}
