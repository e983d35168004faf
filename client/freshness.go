package client

import "github.com/ciderlane/fedledger/protocol"

// Retired validator keys may leak, and can then sign any continuation of an old checkpoint, with
// any round number and time. Only the client's own clock shows that it has been away.

// isFollowingLedger reports whether this process has seen a head, and less than the duration of the
// round of view has passed since its deadline.
func (c *Client) isFollowingLedger(view *View) bool {
	round := view.GetRound()
	latestTime, isSet := c.clock.estimateLatestTime()
	return isSet && latestTime < round.Deadline+(round.Deadline-round.OpenTime)
}

// needsComparison reports whether head may replace base, which may be nil, only after a comparison
// that includes an honest depot.
func (c *Client) needsComparison(base *View, head *protocol.Head) bool {
	if base == nil {
		return c.hasLostView || !c.acceptsSingleHead || c.sources.isBypassingMirrors()
	}
	return !c.isFollowingLedger(base) || head.Last.State.Round.Number > base.GetRound().Number+1
}
