package flow

import (
	"cmp"
	"math"
	"time"
)

// Window limits the bytes that wait for one resource: a holder or a disk. It follows the delay of
// the bytes that complete, so it needs no rate, and a timeout never opens it. The zero value is ready.
type Window struct {
	// Backlog is the number of bytes that wait.
	Backlog int
	// size is zero until the first completion.
	size float64
	// lowestDelay is the lowest delay since ForgetBaseDelay, and baseDelay since the call before, or zero.
	lowestDelay, baseDelay time.Duration
}

// GetLoad returns the backlog plus addedSize bytes as a multiple of the window. Below 1, the
// resource accepts new work.
func (w *Window) GetLoad(addedSize int) float64 { return float64(w.Backlog+addedSize) / w.getSize() }

func (w *Window) getSize() float64 {
	if w.size == 0 {
		return initialWindowSize
	}
	return w.size
}

// RecordCompletion adjusts the window to size bytes of the backlog that have completed after delay.
// The caller then removes them from Backlog. Within one delay, the window at most doubles or halves.
func (w *Window) RecordCompletion(size int, delay time.Duration) {
	delay = max(1, delay)
	w.lowestDelay, w.baseDelay = min(cmp.Or(w.lowestDelay, delay), delay), min(cmp.Or(w.baseDelay, delay), delay)
	// A small window tolerates more delay, so the stores that share a holder get similar parts of it.
	targetDelay := 2*w.baseDelay.Seconds() + windowDelay.Seconds()*math.Cbrt(initialWindowSize/w.getSize())
	gain := max(-0.5, 1-delay.Seconds()/targetDelay)
	if gain < 0 || w.GetLoad(0) >= 0.5 { // A window that limits nothing must not grow.
		w.size = min(max(w.getSize()+gain*float64(size)/max(1, w.GetLoad(0)), minWindowSize), maxWindowSize)
	}
}

// ForgetBaseDelay lets the window follow a longer route or a slower disk. The caller calls it once per round.
func (w *Window) ForgetBaseDelay() { w.baseDelay, w.lowestDelay = w.lowestDelay, 0 }
