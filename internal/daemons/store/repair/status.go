package repair

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// Status describes what a store lacks. The counts cover the rounds that have been checked.
type Status struct {
	// MissingBlobCount counts the missing blobs that this depot attested.
	MissingBlobCount uint64
	// UnderReplicatedBlobCount adds the blobs that this store has yet to copy for a lost holder.
	UnderReplicatedBlobCount uint64
	MissingModelFileCount    uint64
	UncheckedRoundCount      uint64
	LostStoreCount           uint64
	// IsCatchingUp is true while committed content is missing or a backlog is unchecked.
	IsCatchingUp bool
	// DiskDaysLeft is nil if retention keeps the disk from filling at the current rate.
	DiskDaysLeft *float64
}

// GetStatus returns the current status.
func (r *Repairer) GetStatus() Status {
	status := Status{DiskDaysLeft: r.estimateDiskDaysLeft()}
	r.accessProgress(func(state *progress) {
		for _, entry := range state.Incomplete {
			status.MissingBlobCount += entry.Shortfall.HeldBlobs
			status.UnderReplicatedBlobCount += entry.Shortfall.HeldBlobs + entry.Shortfall.SubstituteBlobs
			status.MissingModelFileCount += entry.Shortfall.ModelFiles
		}
		for _, rounds := range state.Unchecked {
			status.UncheckedRoundCount += rounds.End - rounds.Start
		}
		for _, entry := range state.Suspects {
			if entry.IsLost {
				status.LostStoreCount++
			}
		}
	})
	status.IsCatchingUp = status.MissingBlobCount > 0 || status.MissingModelFileCount > 0 || status.UncheckedRoundCount > recentRoundCount
	return status
}

// recordRoundSize takes the growth rate from the recent rounds that stored blobs. A full disk
// makes rounds void, which must not look like an end of the growth.
func (r *Repairer) recordRoundSize(content *roundContent, localBlobCount int) {
	isRecent := content.summary.Round+recentRoundCount >= r.config.Mirror.GetSnapshot().State.Round.Number
	if localBlobCount > 0 && (isRecent || r.blobBytesPerRound.Load() == 0) {
		r.blobBytesPerRound.Store(uint64(localBlobCount) * uint64(content.schema.GetBlobSize()))
	}
}

// growth is the disk space that one kind of content takes until retention balances it.
type growth struct{ bytesPerRound, roundCount float64 }

// countRoundsUntilFull returns +Inf if both kinds of content stop growing within freeBytes.
func countRoundsUntilFull(freeBytes float64, first, second growth) float64 {
	if first.roundCount > second.roundCount {
		first, second = second, first
	}
	if roundCount := freeBytes / (first.bytesPerRound + second.bytesPerRound); roundCount < first.roundCount {
		return roundCount
	}
	if roundCount := (freeBytes - first.bytesPerRound*first.roundCount) / second.bytesPerRound; roundCount < second.roundCount {
		return roundCount
	}
	return math.Inf(1)
}

func (r *Repairer) estimateDiskDaysLeft() *float64 {
	usage, err := r.config.FS.GetDiskUsage(r.config.BlobDirectory)
	if err != nil {
		return nil
	}
	snapshot := r.config.Mirror.GetSnapshot()
	state := &snapshot.State
	countGrowthRounds := func(retention, retainedFrom uint64) float64 {
		if retention == protocol.RetainForever {
			return math.Inf(1)
		}
		// The open round needs space beyond the retained ones.
		return max(float64(retention)-float64(snapshot.CountAggregatedRounds(retainedFrom)), 0) + 1
	}
	blobs := growth{float64(r.blobBytesPerRound.Load()), countGrowthRounds(state.Retention.BlobRounds, state.BlobsRetainedFrom)}
	modelSize, quantizedSize, optimizerSize := aggregate.GetFileSizes(&snapshot.Config.Schema)
	models := growth{
		float64(modelSize + quantizedSize + optimizerSize),
		max(blobs.roundCount, countGrowthRounds(state.Retention.ModelRounds, state.ModelsRetainedFrom)),
	}
	roundCount := countRoundsUntilFull(max(float64(usage.AvailBytes)-float64(r.config.ReserveBytes), 0), blobs, models)
	if math.IsInf(roundCount, 1) {
		return nil
	}
	return new(roundCount * float64(snapshot.Config.Parameters.RoundPeriod.ToDuration()) / float64(24*time.Hour))
}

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
	addGauge("unchecked_rounds", "Retained rounds that have not been compared with the disk.",
		func(status Status) uint64 { return status.UncheckedRoundCount })
	addGauge("lost_stores", "Other stores that were unreachable or withheld a blob for repair_delay.",
		func(status Status) uint64 { return status.LostStoreCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "disk_days_left", Help: "Days until uploads are refused at the current rate, or +Inf.",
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
