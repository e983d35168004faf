package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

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

// countRoundsUntilFull returns +Inf if all kinds of content stop growing within freeBytes.
func countRoundsUntilFull(freeBytes float64, kinds ...growth) float64 {
	slices.SortFunc(kinds, func(a, b growth) int { return cmp.Compare(a.roundCount, b.roundCount) })
	for index, next := range kinds {
		var bytesPerRound float64
		for _, growing := range kinds[index:] {
			bytesPerRound += growing.bytesPerRound
		}
		if roundCount := freeBytes / bytesPerRound; roundCount < next.roundCount {
			return roundCount
		}
		if next.bytesPerRound > 0 {
			freeBytes -= next.bytesPerRound * next.roundCount
		}
	}
	return math.Inf(1)
}

// estimateDiskDaysLeft returns nil if the filesystem cannot report its usage.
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
	models := growth{
		float64(aggregate.GetVersionSize(&snapshot.Config.Schema)),
		max(blobs.roundCount, countGrowthRounds(state.Retention.ModelRounds, state.ModelsRetainedFrom)),
	}
	// The ledger never expires, and the validator usually keeps its copy on the same disk.
	ledgers := growth{2 * r.config.Mirror.EstimateBytesPerRound(), math.Inf(1)}
	roundCount := countRoundsUntilFull(max(float64(usage.AvailBytes)-float64(r.config.ReserveBytes), 0), blobs, models, ledgers)
	return new(roundCount * float64(snapshot.Config.Parameters.RoundPeriod.ToDuration()) / float64(24*time.Hour))
}
