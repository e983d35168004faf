package repair

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	restoredBlobs, restoredModels                                 prometheus.Counter
	corruptBlobs, handedOverBlobs, expiredRounds, scrubbingPasses prometheus.Counter
}

func newMetrics(r *Repairer) *metrics {
	const prefix = "fedledger_repair_"
	factory := promauto.With(r.config.Registerer)
	addGauge := func(name, help string, selectCount func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(selectCount(r.GetStatus())) })
	}
	addGauge("under_replicated_blobs", "Committed blobs that this store should hold and lacks.",
		func(status Status) uint64 { return status.UnderReplicatedBlobCount })
	addGauge("missing_model_files", "Retained model files that this store lacks.",
		func(status Status) uint64 { return status.MissingModelFileCount })
	addGauge("lost_files", "Blobs and model files that this store should hold and that no store has.",
		func(status Status) uint64 { return status.LostBlobCount + status.LostModelFileCount })
	addGauge("unchecked_rounds", "Retained rounds that have not been compared with the disk.",
		func(status Status) uint64 { return status.UncheckedRoundCount })
	addGauge("lost_stores", "Other stores that were unreachable or withheld a blob for repair_delay.",
		func(status Status) uint64 { return status.LostStoreCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "disk_days_left", Help: "Days until uploads are refused at the current rate, or +Inf if that is unknown.",
	}, func() float64 {
		if days := r.estimateDiskDaysLeft(); days != nil {
			return *days
		}
		return math.Inf(1)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "disk_free_ratio", Help: "Free fraction of the filesystem of the blobs, or NaN if it is unknown.",
	}, func() float64 {
		usage, _ := r.config.FS.GetDiskUsage(r.config.BlobDirectory) // A failure gives zero divided by zero.
		return float64(usage.AvailBytes) / float64(usage.TotalBytes)
	})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	restoredFiles := factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "restored_files_total", Help: "Blobs and model files fetched from other stores.",
	}, []string{"kind"})
	return &metrics{
		restoredBlobs:   restoredFiles.WithLabelValues("blob"),
		restoredModels:  restoredFiles.WithLabelValues("model"),
		corruptBlobs:    newCounter("corrupt_blobs_total", "Reads that found a local blob corrupt."),
		handedOverBlobs: newCounter("handed_over_blobs_total", "Blobs deleted after the responsible sibling confirmed them."),
		expiredRounds:   newCounter("expired_rounds_total", "Rounds whose blobs were deleted by retention."),
		scrubbingPasses: newCounter("scrubbing_passes_total", "Completed verifications of all retained content."),
	}
}
