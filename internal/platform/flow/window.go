package flow

import "time"

// Window limits the bytes that wait for one resource: a holder or a disk. It follows the delay of
// the bytes that complete, so it needs no rate, and a timeout never opens it. The zero value is ready.
type Window struct {
	// Backlog is the number of bytes that wait.
	Backlog int
	// size is zero until the first completion.
	size float64
	// baseDelay is the lowest delay since ForgetBaseDelay, or zero.
	baseDelay time.Duration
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
	if w.baseDelay == 0 || delay < w.baseDelay {
		w.baseDelay = max(1, delay)
	}
	gain := max(-0.5, 1-delay.Seconds()/(2*w.baseDelay+windowDelay).Seconds())
	if gain < 0 || w.GetLoad(0) >= 0.5 { // A window that limits nothing must not grow.
		w.size = min(max(w.getSize()+gain*float64(size)/max(1, w.GetLoad(0)), minWindowSize), maxWindowSize)
	}
}

// ForgetBaseDelay lets the window follow a longer route or a slower disk. The caller calls it when
// the backlog is empty.
func (w *Window) ForgetBaseDelay() { w.baseDelay = 0 }
