package client

import (
	"context"
	"slices"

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
	poll := c.findOpeningPoll(store)
	if poll == nil {
		return false
	}
	select {
	case <-poll.ended:
		set := c.openingPolls.Load()
		return poll.err == nil && set != nil && (!c.sources.hasPenalty(store) ||
			!slices.ContainsFunc(set.polls, func(other *longPoll) bool { return !c.sources.hasPenalty(other.source) }))
	default:
		return false
	}
}

// waitForOpening waits while a poll at the depot of store is open.
func (c *Client) waitForOpening(ctx context.Context, store source) error {
	if poll := c.findOpeningPoll(store); poll != nil {
		return notify.WaitForChannel(ctx, poll.ended)
	}
	return nil
}

// waitForRoom is waitForOpening that asks any other depot for an invitation, so a busy one gets no connection.
func (c *Client) waitForRoom(ctx context.Context, store source) error {
	if set := c.openingPolls.Load(); set != nil && set.afterRound+1 == c.GetView().GetRound().Number &&
		set.hasQueuedRequest.Load() && c.findOpeningPoll(store) == nil {
		_, _ = set.waitForInvitation(ctx, store, false) // After a failure, the store is asked directly.
	}
	return c.waitForOpening(ctx, store)
}
