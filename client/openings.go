package client

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// A store answers the poll of a sampled unit only when it has room for the unit's transfers. The polls
// at its three depots therefore stay open after the first answer: the unit uses a depot that has answered,
// and sends a busy depot nothing more.

// replaceOpeningPolls stops the polls that outlast the previous wait for a round. polls may be nil.
func (c *Client) replaceOpeningPolls(polls *pollSet) {
	if previous := c.openingPolls.Swap(polls); previous != nil {
		previous.stopPolls()
	}
}

// findOpeningPoll returns the poll at the depot of store for the round of the view, or nil.
func (c *Client) findOpeningPoll(store source) *longPoll {
	if set := c.openingPolls.Load(); set != nil && set.afterRound+1 == c.GetView().GetRound().Number {
		if index := slices.IndexFunc(set.polls, func(poll *longPoll) bool { return poll.source.hasGroupOf(store) }); index >= 0 {
			return set.polls[index]
		}
	}
	return nil
}

// hasOpened reports whether the depot of store has answered a poll for the round, and has no penalty.
// Penalties of all polled depots, of which one is honest, come from an outage and do not count.
func (c *Client) hasOpened(store source) bool {
	poll, set := c.findOpeningPoll(store), c.openingPolls.Load()
	return poll != nil && poll.hasEnded() && poll.err == nil && set != nil && (!c.sources.hasPenalty(store) ||
		!slices.ContainsFunc(set.polls, func(other *longPoll) bool { return !c.sources.hasPenalty(other.source) }))
}

func (p *longPoll) hasEnded() bool { return notify.IsClosed(p.ended) }

// waitForRoom precedes a download from store in the open round, so that a busy store gets no connection.
func (c *Client) waitForRoom(ctx context.Context, store source) error {
	if poll := c.findOpeningPoll(store); poll != nil {
		if err := notify.WaitForChannel(ctx, poll.ended); err != nil || poll.hasRoom {
			return err
		}
	}
	return c.renewInvitation(ctx, store)
}

// sparingReadKey marks the context of a read that a whole sample may send at an opening. Its value is an *atomic.Bool,
// which the first request sets.
type sparingReadKey struct{}

// waitForReadRoom lets only the first request of such a read connect without an invitation. It fails only with ctx,
// and ends soon after the deadline, because a hostile store can confirm its queue forever.
func (c *Client) waitForReadRoom(ctx context.Context, store source) error {
	hasAsked, isSparing := ctx.Value(sparingReadKey{}).(*atomic.Bool)
	if isSparing && hasAsked.Swap(true) && c.openingPolls.Load() != nil {
		waitContext, cancel := context.WithTimeout(ctx, c.GetTimeLeft()+c.getFailoverTimeout())
		defer cancel()
		_ = c.waitForRoom(waitContext, store)
		return context.Cause(ctx)
	}
	return nil
}

// waitForUploadRoom precedes an upload to a store that has not served the download. An earlier invitation does not
// count: if the first store is late because all are busy, the repeated work would make them later still.
//
// It fails only with ctx, and takes a fraction of the time left. Invitations follow all downloads, so one store that
// stalls the upload would otherwise cost the update while the others are busy until the deadline. It
// continues while store reports a queue beyond the deadline: the upload would then only displace that of another unit.
func (c *Client) waitForUploadRoom(ctx context.Context, store source) error {
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(c.GetTimeLeft()/uploadInvitationDivisor, func() {
		if timeLeft := c.GetTimeLeft(); c.getQueueDelay(c.GetView().GetNetworkRound().Seed, store) > timeLeft {
			_ = notify.WaitForDuration(waitContext, timeLeft+c.getFailoverTimeout())
		}
		cancel()
	}).Stop()
	if poll := c.findOpeningPoll(store); poll != nil && !poll.hasEnded() {
		_ = c.waitForRoom(waitContext, store)
	} else {
		_ = c.renewInvitation(waitContext, store)
	}
	return context.Cause(ctx)
}

// renewInvitation fails only with ctx. After any other failure, store is asked directly, as it is without a view.
func (c *Client) renewInvitation(ctx context.Context, store source) error {
	if view := c.GetView(); view != nil && c.routes.areDatagramsPlausible() {
		schedule := &invitationSchedule{connectionDelay: math.MaxInt64, isRenewal: true}
		_, _ = c.waitForInvitation(ctx, store, view.GetNetworkRound().Seed, schedule)
	}
	return context.Cause(ctx)
}
