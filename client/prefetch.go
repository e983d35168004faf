package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Limits of a prefetch. journal/prefetch.md has the measurements.
const (
	// Prefetches start between these fractions of a period: after the transfers of a short round, and early enough
	// for a slow link or a second depot.
	firstPrefetchFraction = 0.2
	lastPrefetchFraction  = 0.6
	// A depot has one of prefetchTargetDivisor parts of the time left, so that two hostile ones leave half of it.
	prefetchTargetDivisor = 4
	// The pause after a refusal doubles from the first of these fractions of a period to the second.
	minPrefetchPauseDivisor = 64
	maxPrefetchPauseDivisor = 8
)

// SelectPrefetchFile returns the training copy of the open round, if the next round samples the unit of
// Options.UnitKey. With that copy as ModelFile.Base, the unit needs only a small patch at the opening.
//
// The download of file waits for idle links, and ends at the deadline. Run it within RunUntilSampled, and give it the
// same ModelFile.Partial as the next training copy, which then gains from an unfinished prefetch too.
func (c *Client) SelectPrefetchFile() (file ModelFile, isDue bool) {
	return c.selectPrefetchFile(c.GetView())
}

// SelectPrefetchFile is Client.SelectPrefetchFile for a unit that the next round samples for t. It requires
// Client.FindNextSampledTask and LoadView for the current round. If a delayed replacement is due, and
// GetDelayedReplacement has returned it, file is the copy of that model.
func (t *Task) SelectPrefetchFile() (file ModelFile, isDue bool) {
	view := t.GetView()
	if t.name == protocol.DefaultTask {
		view = t.Client.GetView()
	}
	file, isDue = t.selectPrefetchFile(view)
	if loaded := t.replacement.Load(); isDue && loaded != nil && view.GetState().Delay.IsReplacementDue() &&
		loaded.hash == view.GetState().Delay.Replacement {
		file.Hash, file.Config, file.Variant = loaded.Model.Quantized, loaded.Config, protocol.PlainCopy
	}
	return file, isDue
}

func (c *Client) selectPrefetchFile(view *View) (file ModelFile, isDue bool) {
	if view == nil || c.GetTimeLeft() == 0 || view.GetRound().Number != c.GetView().GetRound().Number {
		return file, false
	}
	name, isSampled, _ := c.findCachedTask(&view.Head.Last.State, (*protocol.State).FindNextSampledTask)
	if !isSampled || name != view.GetState().Task {
		return file, false
	}
	file = view.SelectTrainingFile(c.unitKey.GetPublicKey())
	file.IsUrgent, file.isPrefetch = false, true
	return file, true
}

// drawPrefetchOffset returns the time from an opening to a prefetch.
func drawPrefetchOffset(period time.Duration) time.Duration {
	fraction := firstPrefetchFraction + (lastPrefetchFraction-firstPrefetchFraction)*rand.Float64()
	return time.Duration(fraction * float64(period))
}

// isLikelySampledAfterNext reports whether the next opening will probably announce a sample with the unit. A later
// block may reveal another seed, and the threshold varies a little. Only the time of a check-in depends on it.
func (c *Client) isLikelySampledAfterNext(state *protocol.State) bool {
	expected := *state
	expected.NextSeed = state.RevealedSeed
	expected.NextWindow = state.NextWindow.Advance(state.RevealedSeed, protocol.MaxTenure)
	return c.mayBeSampled(&expected, (*protocol.State).FindNextSampledTask)
}

// getPrefetchRaceConfig replaces a source only if that would miss the deadline. An honest store refuses a prefetch
// before the failover timeout, so a unit waits in one queue at a time.
func (c *Client) getPrefetchRaceConfig() flow.RaceConfig {
	target := max(c.GetTimeLeft()/prefetchTargetDivisor, minFailoverTimeout)
	return flow.RaceConfig{HedgeDelay: min(c.getFailoverTimeout(), target/2), TargetDuration: target}
}

// runPrefetch is run for a prefetch. After a refusal it holds no connection during a pause, and then asks the source
// with the fewest refusals. An overload therefore lowers the rate of requests, and a false refusal costs one pause.
func (d *download) runPrefetch(ctx context.Context, variant protocol.CopyVariant, isExpired func(*protocol.State) bool,
) error {
	c := d.client
	period, timeLeft := c.getRoundPeriod(), c.GetTimeLeft()
	ctx, cancel := context.WithTimeout(httpclient.WithDeferrableHandshakes(ctx), timeLeft)
	defer cancel()
	var pause time.Duration
	// Units that have learned of their sample at the opening would otherwise all start at once.
	if elapsed := period - timeLeft; elapsed.Seconds() < firstPrefetchFraction*period.Seconds() {
		pause = drawPrefetchOffset(period) - max(0, elapsed)
	}
	backoff := flow.Backoff{Min: period / minPrefetchPauseDivisor, Max: period / maxPrefetchPauseDivisor}
	var mutex sync.Mutex
	refusalCounts := map[source]int{}
	for passCount := 0; notify.WaitForDuration(ctx, pause) == nil; passCount++ {
		passContext, endPass := context.WithCancel(ctx)
		d.onRefusal = func(refusing source, hasOtherProgress bool) {
			mutex.Lock()
			defer mutex.Unlock()
			if refusalCounts[refusing]++; !hasOtherProgress {
				endPass()
			}
		}
		err := d.run(passContext, d.listPrefetchSources(variant, refusalCounts), isExpired)
		if endPass(); !isOutage(err) {
			return err
		}
		pause = backoff.DrawDelay(passCount)
	}
	return newCancellationError(ctx, "prefetch of "+d.path)
}

// listPrefetchSources orders the depots by rendezvous hashing, so that few stores encode the patch from each base.
func (d *download) listPrefetchSources(variant protocol.CopyVariant, refusalCounts map[source]int) []source {
	set, sources := d.client.sources, d.client.listSourcesForRound(d.prefetchRound)
	if d.base != nil && sources[0].depotIndex >= 0 {
		patchName := protocol.HashValue([]any{d.base.GetHash(), variant})
		getScore := func(depotIndex int) protocol.Hash { return protocol.HashValue([]any{patchName, depotIndex}) }
		depotOrder := slices.Clone(set.depotOrder)
		slices.SortFunc(depotOrder, func(a, b int) int { return getScore(a).Compare(getScore(b)) })
		sources = set.listStores(depotOrder, 0, protocol.PublicKey(patchName))
	}
	slices.SortStableFunc(sources, func(a, b source) int { return refusalCounts[a] - refusalCounts[b] })
	return set.rankSources(sources)
}
