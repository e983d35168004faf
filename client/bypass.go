package client

import "time"

// A cache is an optimization, so a unit whose mirrors fail or fall behind reads from the depots for a while. It
// returns to its mirrors if the depots fail too, because its roster may be outdated. Any other client reads only
// from the mirrors that its user has named.

// isBypassingMirrors reports whether reads go to the depots although the client has mirrors.
func (s *sourceSet) isBypassingMirrors() bool {
	bypassEnd := s.bypassEnd.Load()
	return bypassEnd != nil && time.Now().Before(*bypassEnd)
}

// bypassMirrors follows a failure of all sources of a read, of which failed is one. It reports whether that was a
// mirror of a unit.
func (c *Client) bypassMirrors(failed source) bool {
	isMirrorOfUnit := c.unitKey != nil && failed.depotIndex < 0
	if isMirrorOfUnit {
		c.sources.bypassEnd.Store(new(time.Now().Add(penaltyPeriods * c.getRoundPeriod())))
	}
	return isMirrorOfUnit
}

// switchSources is bypassMirrors for a failure to follow the ledger, which also ends a bypass.
func (c *Client) switchSources(failed source) bool {
	c.sources.bypassEnd.Store(nil)
	return c.bypassMirrors(failed)
}
