package client

import "time"

// AdvanceClock has the effect that duration passes without a new head.
func (c *Client) AdvanceClock(duration time.Duration) {
	for _, clock := range []*networkClock{&c.clock, &c.checkInClock} {
		clock.mutex.Lock()
		if !clock.arrivalTime.IsZero() {
			clock.arrivalTime = clock.arrivalTime.Add(-duration)
		}
		clock.mutex.Unlock()
	}
}
