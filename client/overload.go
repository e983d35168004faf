package client

import (
	"context"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// After an outage, a whole fleet needs handshakes at once. A unit that knows of no sample that includes it
// lets the others go first, and pauses for longer after a refusal, so the storm ends and costs no round.

const (
	// minOutagePauseCount is the number of pauses of a sync after which an overload is reported as an outage.
	minOutagePauseCount = 2
	// Pauses grow only after shortPauseCount failover timeouts, so that a brief overload costs no further round.
	shortPauseCount = 4
	// After pauses of maxDeferralDuration, the handshakes of a unit do not yield for one failover timeout.
	maxDeferralDuration = time.Minute
)

// sampledKey marks the context of a unit that a check-in or an invitation has shown to be sampled.
type sampledKey struct{}

// isDeferrable reports whether the client is a unit that neither heads nor a current view sample.
func (c *Client) isDeferrable(ctx context.Context, heads []*signedHead) bool {
	view := c.GetView()
	return c.unitKey != nil && ctx.Value(sampledKey{}) == nil && (view == nil || !c.isFollowingLedger(view) || !c.isSampledBy(view.GetState())) &&
		!slices.ContainsFunc(heads, func(head *signedHead) bool { return c.isSampledBy(&head.head.Last.State) })
}

// deferHandshakes returns the context for a request of a head, after heads have arrived.
func (c *Client) deferHandshakes(ctx context.Context, heads []*signedHead) context.Context {
	if pauseEnd := c.deferralPauseEnd.Load(); c.isDeferrable(ctx, heads) && (pauseEnd == nil || time.Now().After(*pauseEnd)) {
		return httpclient.WithDeferrableHandshakes(ctx)
	}
	return ctx
}

// listSourcesToRetry returns the stores of the depots without a head, if an honest one of those is
// overloaded. It returns nil for a client that is no unit, whose user waits for a result or an error.
func (m *comparison) listSourcesToRetry() []source {
	if m.client.unitKey == nil {
		return nil
	}
	var overloaded protocol.DepotSet
	sources := slices.DeleteFunc(slices.Clone(m.askedSources), func(other source) bool {
		return other.depotIndex < 0 || slices.ContainsFunc(m.listHeadSources(), other.hasGroupOf)
	})
	for _, store := range sources {
		if m.overloadCounts[store.depotIndex] > 0 {
			overloaded = overloaded.Add(store.depotIndex)
		}
	}
	if overloaded.Len() < m.client.GetCommittee().GetWeakQuorum() {
		return nil
	}
	return sources
}

// prepareOverloadPass returns the sources of the next pass, after a pause unless the last one hasProgress. A
// deferrable unit asks one store, each in turn, and starts with those that its first pass has omitted.
func (m *comparison) prepareOverloadPass(ctx context.Context, hasProgress bool) []source {
	c, sources, needsPause := m.client, m.listSourcesToRetry(), !hasProgress
	backoff := flow.Backoff{Min: minBackoff, Max: c.getMaxOutageBackoff()}
	if c.isDeferrable(ctx, m.heads) {
		backoff = flow.Backoff{Min: c.getFailoverTimeout(), Max: c.getFailoverTimeout()}
		if m.pauseDuration > shortPauseCount*backoff.Min {
			backoff.Max = min(maxWaitBackoff, m.pauseDuration)
		}
		index := m.client.GetCommittee().GetWeakQuorum() + m.overloadPassCount
		// The failure of a store that is down is no reason to pause.
		needsPause = needsPause && (m.overloadPassCount == 0 || m.overloadCounts[sources[(index-1)%len(sources)].depotIndex] > 0)
		sources = []source{sources[index%len(sources)]}
	}
	if m.overloadPassCount++; hasProgress {
		m.overloadPauseCount, m.pauseDuration = 0, 0
	} else if needsPause {
		if m.overloadPauseCount >= minOutagePauseCount {
			c.emitEvent(source{depotIndex: -1}, Event{Kind: EventOutage, Err: c.summarizeFailures("sync", m.failures)})
		}
		delay := backoff.DrawDelay(m.overloadPauseCount)
		_ = notify.WaitForDuration(ctx, delay) // The caller checks ctx.
		m.overloadPauseCount, m.pauseDuration, m.deferralDuration = m.overloadPauseCount+1, m.pauseDuration+delay, m.deferralDuration+delay
	}
	// Only a head tells a unit that it is sampled, so it must not yield forever.
	if m.deferralDuration >= maxDeferralDuration {
		m.deferralDuration = 0
		c.deferralPauseEnd.Store(new(time.Now().Add(c.getFailoverTimeout())))
	}
	return sources
}
