package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// recordRoundSize takes the growth rate from the recent rounds that stored blobs. A full disk
// makes rounds void, which must not look like an end of the growth.
func (r *Repairer) recordRoundSize(l *layout, content *roundContent) {
	sizes := map[protocol.TaskName]uint64{}
	isRecent := content.round+recentRoundCount >= r.config.Ledger.GetSnapshot().State.Round.Number
	for _, next := range content.items {
		if next.isBlob() && (isRecent || r.blobBytesPerRound.GetValue(next.task).Load() == 0) &&
			l.isRequired(next) && l.findOwner(next) == nil {
			sizes[next.task] += uint64(next.size)
		}
	}
	for task, size := range sizes {
		r.blobBytesPerRound.GetValue(task).Store(size)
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

// listGrowth returns that of the blobs and that of the models of task.
func (r *Repairer) listGrowth(task *chain.Snapshot) []growth {
	state, interval := &task.State, float64(max(1, task.Config.Parameters.RoundInterval))
	countGrowthRounds := func(retention, retainedFrom uint64) float64 {
		if retention == protocol.RetainForever {
			return math.Inf(1)
		}
		// The open round needs space beyond the retained ones.
		return interval * (max(float64(retention)-float64(task.CountAggregatedRounds(retainedFrom)), 0) + 1)
	}
	blobRoundCount := countGrowthRounds(state.Retention.BlobRounds, state.BlobsRetainedFrom)
	modelRoundCount := max(blobRoundCount, countGrowthRounds(state.Retention.ModelRounds, state.ModelsRetainedFrom))
	return []growth{
		{float64(r.blobBytesPerRound.GetValue(state.Task).Load()) / interval, blobRoundCount},
		{float64(aggregate.GetVersionSize(task.Config)) / interval, modelRoundCount},
	}
}

// estimateDiskDaysLeft returns nil if the filesystem cannot report its usage.
func (r *Repairer) estimateDiskDaysLeft() *float64 {
	usage, err := r.config.FS.GetDiskUsage(r.config.BlobDirectory)
	if err != nil {
		return nil
	}
	snapshot := r.config.Ledger.GetSnapshot()
	// The ledger never expires, and the validator usually keeps its copy on the same disk.
	kinds := []growth{{2 * r.config.Ledger.EstimateBytesPerRound(), math.Inf(1)}}
	for _, task := range snapshot.ListTasks() {
		if task.GetTaskSpec().Status == protocol.TaskActive {
			kinds = append(kinds, r.listGrowth(task)...)
		}
	}
	roundCount := countRoundsUntilFull(max(float64(usage.AvailBytes)-float64(r.config.ReserveBytes), 0), kinds...)
	return new(roundCount * float64(snapshot.Config.Parameters.RoundPeriod.ToDuration()) / float64(24*time.Hour))
}
