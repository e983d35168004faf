package publication

import (
	"log/slog"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/protocol"
)

// metrics implements peers.Observer.
type metrics struct {
	logger             *slog.Logger
	attestationSeconds prometheus.Histogram
	accumulatedBlobs   prometheus.Counter
	speculativeModels  prometheus.Counter
	downloadedBytes    prometheus.Counter
	sums               *prometheus.CounterVec
	misbehavior        *prometheus.CounterVec
}

func newMetrics(committee protocol.Committee, registerer prometheus.Registerer, logger *slog.Logger) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		logger: logger,
		attestationSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "fedledger_publication_attestation_seconds",
			Help:    "Time from a cutoff to this store's model attestation.",
			Buckets: prometheus.ExponentialBuckets(0.025, 2, 12),
		}),
		accumulatedBlobs: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_publication_accumulated_blobs_total",
			Help: "Local blobs added to running sums.",
		}),
		speculativeModels: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_publication_speculative_models_total",
			Help: "Models computed before a cutoff, from the updates committed until then.",
		}),
		downloadedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "fedledger_publication_downloaded_bytes_total",
			Help: "Bytes of sums, blobs and model files downloaded for aggregation and model repair.",
		}),
		sums: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_publication_sums_total",
			Help: "Sums by origin: running sums alone, assembled with blobs, an earlier sum extended, or downloaded.",
		}, []string{"origin"}),
		misbehavior: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedledger_publication_misbehavior_total",
			Help: "Invalid attestations and downloads, by depot index.",
		}, []string{"depot"}),
	}
	for depotIndex := range committee.All() {
		m.misbehavior.WithLabelValues(strconv.Itoa(depotIndex))
	}
	return m
}

func (m *metrics) RecordDownload(size int) { m.downloadedBytes.Add(float64(size)) }

func (m *metrics) RecordMisbehavior(depotIndex int, reason string) {
	m.misbehavior.WithLabelValues(strconv.Itoa(depotIndex)).Inc()
	m.logger.Warn("depot misbehaved during publication", "depot", depotIndex, "reason", reason)
}
