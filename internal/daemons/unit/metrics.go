package unit

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	outcomes                      *prometheus.CounterVec
	taskModelRounds               *prometheus.GaugeVec
	failovers, damagedFiles       prometheus.Counter
	round, modelRound, monthBytes prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return &metrics{
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_unit_sampled_rounds_total", Help: "Rounds in which the unit was sampled, by outcome.",
		}, []string{"outcome"}),
		taskModelRounds: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "fedledger_unit_task_model_round", Help: "Round of the model that was installed last, by task.",
		}, []string{"task"}),
		failovers: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_unit_source_failures_total", Help: "Requests after which the unit tried another store.",
		}),
		damagedFiles: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_unit_damaged_files_total", Help: "Damaged files that the unit found in its data directory.",
		}),
		round:      newGauge("fedledger_unit_round", "Latest verified round number."),
		modelRound: newGauge("fedledger_unit_model_round", "Round of the model that was installed last."),
		monthBytes: newGauge("fedledger_unit_month_bytes", "Bytes sent and received in the current month."),
	}
}
