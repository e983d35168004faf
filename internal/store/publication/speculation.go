package publication

import (
	"context"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/round"
	"github.com/ciderlane/fedledger/internal/store/mirror"
	"github.com/ciderlane/fedledger/protocol"
)

// A speculative manifest lists the updates that an open round has so far. It has no cutoff and
// no sample, so stores with the same updates derive the same hash, which no block ever commits.

func (a *aggregation) isSpeculative() bool { return a.snapshot.Manifest == nil }

// speculateUntilCutoff aggregates speculative manifests, as part of tasks. It returns the snapshot
// of the cutoff, or nil if the round ends without one, and the last speculation, if any.
func (p *Publisher) speculateUntilCutoff(ctx context.Context, running *accumulator, tasks *sync.WaitGroup) (*chain.Snapshot, *aggregation) {
	var previous *aggregation
	for {
		view, _ := p.config.Mirror.Watch()
		snapshot := view.Snapshot
		if ctx.Err() != nil || getRoundNumber(snapshot) != running.round {
			return nil, nil
		} else if snapshot.Manifest != nil {
			return snapshot, previous
		}
		viewContext, cancel := context.WithCancel(ctx)
		tasks.Go(func() {
			defer cancel()
			p.waitForUpdateOrCutoff(viewContext, view)
		})
		if notify.WaitForDuration(viewContext, p.computeSpeculationDelay(snapshot)) == nil &&
			len(view.Updates) >= int(snapshot.Config.Parameters.MinUpdates) {
			manifest := round.BuildManifest(&snapshot.State, &protocol.Header{}, nil, 0, view.Updates)
			current := newAggregation(running, snapshot, manifest, protocol.HashBytes(protocol.Encode(manifest)))
			current.reuseResults(previous)
			p.startAggregation(viewContext, viewContext, current, tasks)
			previous = current
		}
		<-viewContext.Done()
	}
}

// waitForUpdateOrCutoff also returns when the round of view or ctx ends.
func (p *Publisher) waitForUpdateOrCutoff(ctx context.Context, view *mirror.View) {
	for {
		next, changed := p.config.Mirror.Watch()
		if len(next.Updates) != len(view.Updates) || next.Snapshot.Manifest != nil || notify.WaitForChannel(ctx, changed) != nil {
			return
		}
	}
}

func (p *Publisher) computeSpeculationDelay(snapshot *chain.Snapshot) time.Duration {
	openTime, deadline := snapshot.State.Round.OpenTime.ToTime(), snapshot.State.Round.Deadline.ToTime()
	window := min(maxSpeculationWindow, deadline.Sub(openTime)/speculationWindowDivisor)
	return max(speculationIdleDelay, deadline.Add(-window).Sub(p.config.Mirror.GetLedgerTime()))
}

// reuseResults takes over what previous, an earlier aggregation of the round or nil, has resolved
// for the same updates. A round only appends updates, and exclusions are final at commit, so
// equal counts imply equal updates. Call it before run.
func (a *aggregation) reuseResults(previous *aggregation) {
	if previous == nil {
		return
	}
	if previous.includedCount == a.includedCount {
		a.result.Store(previous.result.Load())
	}
	for holders, previousSet := range previous.sets {
		select {
		case <-previousSet.resolved:
			if set := a.sets[holders]; len(set.updates) == len(previousSet.updates) {
				set.result = previousSet.result
				close(set.resolved)
			}
		default:
		}
	}
}
