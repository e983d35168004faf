package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// errOutdatedHead means that an export must start again from the client's view. It keeps its content.
var errOutdatedHead = fmt.Errorf("%w: rounds expire faster than the export downloads them; repeat it, or select later rounds", client.ErrExpired)

// prefetchContent writes the retained blobs and models of selected to an export. The export must hold all
// that its head retains, and the oldest round would expire during the replay of the earlier blocks.
func (a *auditor) prefetchContent(ctx context.Context, selected []*protocol.Summary) error {
	defer func() { a.report.Counts = Counts{} }() // The audit counts the blobs again.
	defer parallel.StartTask(ctx, a.reportProgress)()
	view := a.source.view
	for _, summary := range a.sortByExpiry(selected) {
		err := a.prefetchRound(ctx, summary)
		isMissing := client.MayBeDeleted(err)
		if isMissing && ctx.Err() == nil && view.GetState().HasExpiredBlobs(summary) {
			continue
		} else if isMissing && a.source.hasExpiredAtLatestHead(ctx, summary) {
			return errOutdatedHead
		}
		if err != nil {
			return err
		}
	}
	if a.source.client.GetView().GetHeight() != view.GetHeight() { // The client has verified the expiry of a model.
		return errOutdatedHead
	}
	return nil
}

// sortByExpiry returns the summaries that have content to verify, by the least number of rounds until it
// expires. Aggregated and void rounds each have their own retention window.
func (a *auditor) sortByExpiry(selected []*protocol.Summary) []*protocol.Summary {
	retained := slices.DeleteFunc(slices.Clone(selected), func(summary *protocol.Summary) bool { return a.getPlannedStatus(summary) != ContentVerified })
	ranks, aggregatedCount, voidCount := map[*protocol.Summary]int{}, 0, 0
	for _, summary := range retained {
		if summary.Outcome == protocol.OutcomeAggregated {
			ranks[summary] = aggregatedCount
			aggregatedCount++
		} else {
			ranks[summary] = min(aggregatedCount, voidCount)
			voidCount += min(int(summary.CommittedCount), 1)
		}
	}
	slices.SortStableFunc(retained, func(a, b *protocol.Summary) int { return cmp.Compare(ranks[a], ranks[b]) })
	return retained
}

func (a *auditor) prefetchRound(ctx context.Context, summary *protocol.Summary) error {
	at := location{summary.Round, summary.Height}
	config, err := a.source.client.GetConfig(ctx, summary.Config)
	if err != nil {
		return at.wrapFetchError("config", err)
	}
	manifest, err := client.GetTypedObject[protocol.Manifest](ctx, a.source.client, summary.Manifest)
	if err != nil {
		return at.wrapFetchError("manifest", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := a.source.checkModelIsServed(ctx, at, manifest.BaseModel,
			a.source.describeBaseModel(summary)); err != nil {
			return err
		}
		// The audit recomputes a result that has expired.
		if err := a.source.checkModelIsServed(ctx, at, summary.Model, client.ModelFile{Round: summary.Round,
			Config: summary.Config}); !errors.Is(err, client.ErrExpired) {
			return err
		}
		return nil
	})
	group.Go(func() error { return a.source.fetchFrozenBase(ctx, at, a.source.describeBaseModel(summary)) })
	var nextIndex atomic.Int64
	for range countBlobWorkers(&config.Schema, manifest) {
		group.Go(func() error {
			blob := make([]byte, config.Schema.GetBlobSize())
			for index := int(nextIndex.Add(1) - 1); index < len(manifest.Updates); index = int(nextIndex.Add(1) - 1) {
				if err := a.source.fetchBlob(ctx, summary.Round, &manifest.Updates[index], blob); err != nil {
					return at.wrapFetchError(fmt.Sprint("blob of unit ", manifest.Updates[index].Unit), err)
				}
				a.countBlob(len(blob))
			}
			return nil
		})
	}
	return group.Wait()
}
