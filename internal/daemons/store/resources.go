package store

import (
	"maps"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/saturation"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
)

func (s *Store) openSaturationMonitor() error {
	probes := saturation.Probes{httpapi.ResourceLink: s.isLinkSaturated, httpapi.ResourceDisk: s.blobs.IsBacklogged}
	maps.Copy(probes, s.config.ProcessProbes)
	s.saturation = saturation.NewMonitor(probes, func() time.Duration {
		return s.ledger.GetSnapshot().Config.Parameters.RoundPeriod.ToDuration()
	}, s.config.Registerer)
	return nil
}

// modelSize is the size of all files of the models that round computes.
type modelSize struct{ round, bytes uint64 }

// getNextModelSize returns the disk space that the result of the open round and the patch cache have yet to take.
// A speculative model already holds its part, and passes that on to its successor. Every upload asks for it.
func (s *Store) getNextModelSize() uint64 {
	snapshot, cached := s.ledger.GetSnapshot(), s.nextModelSize.Load()
	if cached == nil || cached.round != snapshot.State.Round.Number {
		cached = &modelSize{snapshot.State.Round.Number, localledger.GetNextModelSize(snapshot)}
		s.nextModelSize.Store(cached)
	}
	return cached.bytes - min(cached.bytes, s.models.CountModelDraftBytes()) + s.modelHandlers.CountReservedPatchBytes()
}

func (s *Store) registerAdmissionMetrics() {
	for work, counts := range s.admission.GetDecisionCounts() {
		for decision := range counts {
			promauto.With(s.config.Registerer).NewCounterFunc(prometheus.CounterOpts{
				Name: "fedledger_store_admissions_total", Help: "Public work, by how its wait for the admission ended.",
				ConstLabels: prometheus.Labels{
					"work": flow.Work(work).String(), "decision": flow.Decision(decision).String(),
				},
			}, func() float64 { return float64(s.admission.GetDecisionCounts()[work][decision]) })
		}
	}
}

// isLinkSaturated reports whether downloads or replicas of the open round wait for the link. Readers
// and repair do not count, because they take only spare capacity. A slow disk delays the admission of downloads too.
func (s *Store) isLinkSaturated() bool {
	return s.pacer.CountRoundBacklog() > 0 || s.admission.CountRequests(flow.WorkDownload) > 0 && !s.blobs.IsBacklogged()
}
