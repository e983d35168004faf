package fleet

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/training"
)

// Prefetch describes the prefetch of a unit in the round before that of its Event.
type Prefetch struct {
	// EndTime is when the unit held the copy of that round. It is zero if the prefetch was unfinished at the opening.
	EndTime time.Time `json:"end_time,omitzero"`
	// IsSkipped tells that the unit needed no prefetch, because its copy was recent.
	IsSkipped bool `json:"skipped,omitzero"`
	// These fields are parts of the figures of the Event.
	ReceivedBytes   uint64 `json:"received_bytes"`
	ConnectionCount uint64 `json:"connection_count"`
	FailoverCount   int    `json:"failover_count"`

	// round is the round of the Event.
	round uint64
}

// prefetchCopy prefetches as a real unit does, unless the fleet keeps no copies.
//
// With Config.PastCopies, a copy with an age of n rounds at the opening has n-1 now. The prefetched copy then counts
// as the past copy of age 1, because random updates change a model less than training does.
func (u *simulatedUnit) prefetchCopy(ctx context.Context) {
	config, pastCopies := &u.simulator.config, u.simulator.copies.pastCopies
	name, isSampled, _ := u.client.FindNextSampledTask(ctx, u.client.GetView())
	if !isSampled || len(pastCopies) == 0 && !config.KeepsCopies {
		return
	}
	view, err := u.selectTask(ctx, name, u.client.GetView())
	file, isDue := u.task.SelectPrefetchFile()
	if err != nil || !isDue {
		return
	}
	u.prefetch = Prefetch{round: file.Round + 1}
	copyFile := view.GetTrainingFile()
	last, hasCopy := u.findLastCopy(file.Round), u.lastCopy.Hash == copyFile.Hash
	age := u.prefetch.round - u.lastCopy.Round
	if len(pastCopies) > 0 {
		index := config.DrawPastCopyIndex(u.index, u.prefetch.round, len(pastCopies))
		last, hasCopy = pastCopies[max(0, index-1)], index == 0
		age = uint64(index) + 1
	}
	if !hasCopy {
		taskConfig, err := u.client.GetConfig(ctx, file.Config)
		if err != nil {
			return
		}
		_, copySize, _ := aggregate.GetFileSizes(&taskConfig.Schema)
		u.prefetch.IsSkipped = last != nil && training.IsRecentCopy(age, copySize, view.GetRound().SampledCount)
		if u.prefetch.IsSkipped || u.downloadPrefetch(ctx, file, copyFile, last) != nil {
			return
		}
	}
	if u.prefetch.EndTime = time.Now(); config.KeepsCopies {
		u.lastCopy = copyFile
	}
}

// downloadPrefetch patches file, a variant of copyFile, from last, and records its cost.
func (u *simulatedUnit) downloadPrefetch(ctx context.Context, file, copyFile client.ModelFile, last *sharedCopy) error {
	var next *sharedCopy
	if pastCopies := u.simulator.copies.pastCopies; len(pastCopies) > 0 {
		next = pastCopies[0]
	} else {
		next, _ = u.simulator.getSharedCopy(ctx, copyFile) // Without it, an unfinished prefetch is lost.
	}
	u.partial.DiscardedCopy = next.selectBase(u, file.Variant)
	file.Base, file.Partial = last.selectBase(u, file.Variant), &u.partial
	readCounters := func() (receivedBytes, connectionCount uint64, failoverCount int) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		return u.client.GetTraffic().ReceivedBytes, u.link.dialCount.Load(), u.failoverCount
	}
	startBytes, startConnectionCount, startFailoverCount := readCounters()
	_, err := u.client.DownloadModel(ctx, file, nil)
	receivedBytes, connectionCount, failoverCount := readCounters()
	u.prefetch.ReceivedBytes, u.prefetch.FailoverCount = receivedBytes-startBytes, failoverCount-startFailoverCount
	u.prefetch.ConnectionCount = connectionCount - startConnectionCount
	return err
}
