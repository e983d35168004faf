package store

import (
	"maps"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/saturation"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
)

func (s *Store) openSaturationMonitor() error {
	probes := saturation.Probes{httpapi.ResourceLink: s.isLinkSaturated, httpapi.ResourceDisk: s.blobs.IsBacklogged}
	maps.Copy(probes, s.config.ProcessProbes)
	s.saturation = saturation.NewMonitor(probes, func() time.Duration {
		return s.mirror.GetSnapshot().Config.Parameters.RoundPeriod.ToDuration()
	}, s.config.Registerer)
	return nil
}

// isLinkSaturated reports whether downloads or replicas of the open round wait for the link. Readers
// and repair do not count, because they take only spare capacity. A slow disk delays the admission of downloads too.
func (s *Store) isLinkSaturated() bool {
	return s.pacer.CountRoundBacklog() > 0 || s.admission.HasWaitingDownloads() && !s.blobs.IsBacklogged()
}
