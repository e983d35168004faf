package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	rejectedItems          prometheus.Counter
	conflictingCheckpoints prometheus.Counter
	commitSeconds          prometheus.Histogram
}

func newMetrics(m *Mirror) *metrics {
	factory := promauto.With(m.options.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedledger_mirror_" + name, Help: help}, getValue)
	}
	addGauge("height", "Height of the last durable block.",
		func() float64 { return float64(m.GetSnapshot().Header.Height) })
	addGauge("block_timestamp_seconds", "Time of the last durable block.",
		func() float64 { return float64(m.GetSnapshot().Header.Time) / 1000 })
	addGauge("checkpoint_size", "Size of the served checkpoint.",
		func() float64 { return float64(m.GetHead().GetSize()) })
	addGauge("connected_feeds", "Number of connected validator feeds, normally 3.",
		func() float64 { return float64(m.countConnectedFeeds()) })
	return &metrics{
		rejectedItems: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_mirror_rejected_items_total", Help: "Blocks and checkpoints that failed verification.",
		}),
		conflictingCheckpoints: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_mirror_conflicting_checkpoints_total", Help: "Checkpoints with five valid signatures on another history.",
		}),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fedledger_mirror_commit_seconds", Help: "Time to write and sync one group of blocks.",
		}),
	}
}
