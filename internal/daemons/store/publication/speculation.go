package publication

import (
	"context"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// A speculative manifest lists the updates that an open round has so far. It has no cutoff and
// no sample, so stores with the same updates derive the same hash, which no block ever commits.

func (a *aggregation) isSpeculative() bool { return a.snapshot.Manifest == nil }

// speculateUntilCutoff aggregates speculative manifests. It returns the snapshot
// of the cutoff, or nil if the round ends without one, and the last speculation, if any.
func (p *Publisher) speculateUntilCutoff(ctx context.Context, work *roundWork) (*chain.Snapshot, *aggregation) {
	var previous *aggregation
	idleDelay := speculationIdleDelay
	for {
		view, _ := p.config.Ledger.WatchTask(work.task)
		snapshot := view.Snapshot
		if ctx.Err() != nil || getRoundKey(snapshot) != work.key {
			return nil, nil
		}
		if previous != nil {
			work.writer.cancelOutdated(countIncludedUpdates(view.Updates))
		}
		if snapshot.Manifest != nil {
			return snapshot, previous
		}
		viewContext, cancel := context.WithCancel(ctx)
		work.tasks.Go(func() {
			defer cancel()
			p.waitForUpdateOrCutoff(viewContext, view)
		})
		if notify.WaitForDuration(viewContext, p.computeSpeculationDelay(snapshot, idleDelay)) == nil &&
			len(view.Updates) >= int(snapshot.Config.Parameters.MinUpdates) {
			manifest := round.BuildManifest(&snapshot.State, &protocol.Header{}, nil, 0, view.Updates)
			current := p.newAggregation(viewContext, work, snapshot, manifest)
			p.startAggregation(viewContext, viewContext, work, current, previous)
			previous, idleDelay = current, 2*idleDelay
		}
		<-viewContext.Done()
	}
}

func countIncludedUpdates(updates []chain.Update) (count int) {
	for index := range updates {
		if updates[index].Exclusion == nil {
			count++
		}
	}
	return count
}

// waitForUpdateOrCutoff also returns when the round of view or ctx ends.
func (p *Publisher) waitForUpdateOrCutoff(ctx context.Context, view *localledger.View) {
	for {
		next, changed := p.config.Ledger.WatchTask(view.Snapshot.State.Task)
		if len(next.Updates) != len(view.Updates) || next.Snapshot.Manifest != nil || notify.WaitForChannel(ctx, changed) != nil {
			return
		}
	}
}

// getSpeculationTime returns the ledger time from which stores speculate in open.
func getSpeculationTime(open *protocol.Round) time.Time {
	openTime, deadline := open.OpenTime.ToTime(), open.Deadline.ToTime()
	return deadline.Add(-min(maxSpeculationWindow, deadline.Sub(openTime)/speculationWindowDivisor))
}

func (p *Publisher) computeSpeculationDelay(snapshot *chain.Snapshot, idleDelay time.Duration) time.Duration {
	return max(idleDelay, getSpeculationTime(&snapshot.State.Round).Sub(p.config.Ledger.GetLedgerTime()))
}

// reuseResults takes over what previous, an earlier aggregation of the round or nil, has resolved
// for the same updates. A round only appends updates, and exclusions are final at commit, so
// equal counts imply equal updates. A sum that lacks only a few becomes a prefix. Call it before run.
func (a *aggregation) reuseResults(previous *aggregation) {
	if previous == nil {
		return
	}
	for holders, previousSet := range previous.sets {
		set, sum, prefix := a.sets[holders], previousSet.result.Load(), previousSet.prefix
		if sum != nil && len(set.updates) == len(previousSet.updates) {
			a.resolveSum(set, sum)
			continue
		} else if sum != nil && !previousSet.isSmall {
			prefix = &runningsums.StoredSum{Content: sum.Data}
			for _, update := range previousSet.updates {
				prefix.Members = append(prefix.Members, update.Unit)
			}
		}
		if prefix != nil && len(set.updates)-len(prefix.Members) < a.minSummedCount {
			set.prefix = prefix
		}
	}
}
