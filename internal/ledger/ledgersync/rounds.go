package ledgersync

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// copyRetainedRounds calls copyAllTaskRounds for each gap, until ctx is done.
func (s *Syncer) copyRetainedRounds(ctx context.Context) {
	remotes := newSources(&s.options) // Those of s belong to Run.
	defer remotes.client.Close()
	for copiedHeight := uint64(0); notify.WaitForDuration(ctx, minRetryDelay) == nil; {
		gap := s.db.GetGap()
		if gap == nil || gap.End == copiedHeight {
			continue
		}
		loader := &syncPointLoader{sources: remotes, destination: s.db, stores: remotes.listStores(s.db.GetRoster())}
		if err := loader.copyAllTaskRounds(ctx, gap.End); err == nil {
			copiedHeight = gap.End
		} else {
			s.options.Logger.Debug("older summaries were not copied", "error", err)
			_ = notify.WaitForDuration(ctx, requestTimeout) // Fails only with ctx.
		}
	}
}

// copyAllTaskRounds stores the summaries that the state at height retains. Their hash chain verifies them.
func (l *syncPointLoader) copyAllTaskRounds(ctx context.Context, height uint64) error {
	db := l.destination
	_, root, err := db.GetHeaderAndState(height)
	if err != nil {
		return err
	}
	directory, err := root.LoadTaskDirectory(db.GetObject)
	if err != nil {
		return err
	}
	var tasks errgroup.Group
	for _, spec := range directory.Tasks {
		tasks.Go(func() error {
			state, err := root.LoadTask(spec.Name, db.GetObject)
			if err != nil {
				return err
			}
			return l.copyTaskRounds(ctx, state)
		})
	}
	return tasks.Wait()
}

// copyTaskRounds ends early once the replay has filled the gap.
func (l *syncPointLoader) copyTaskRounds(ctx context.Context, state *protocol.State) error {
	db, firstRound := l.destination, min(state.BlobsRetainedFrom, state.ModelsRetainedFrom)
	for hash, end := state.LastSummary, state.SummaryCount; end > 0 && db.GetGap() != nil; {
		start := end - min(end, summariesPerRequest)
		summaries, err := db.SelectTask(state.Task).ListSummaries(start, end)
		if err != nil {
			if summaries, err = l.copyRounds(ctx, state.Task, hash, end, func(summary *protocol.Summary) bool {
				return summary.Index == start || summary.FirstRound <= firstRound
			}); err == nil {
				err = db.PutSummaries(summaries)
			}
		}
		if err != nil || summaries[0].FirstRound <= firstRound {
			return err
		}
		hash, end = summaries[0].Previous, start
	}
	return nil
}
