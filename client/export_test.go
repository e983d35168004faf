package client

import "time"

// AdvanceClock has the effect that duration passes without a new head.
func (c *Client) AdvanceClock(duration time.Duration) {
	c.clock.mutex.Lock()
	defer c.clock.mutex.Unlock()
	c.clock.arrivalTime = c.clock.arrivalTime.Add(-duration)
}
