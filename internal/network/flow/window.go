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
	gain := w.computeGain(delay)
	if gain < 0 || w.GetLoad(0) >= 0.5 { // A window that limits nothing must not grow.
		w.size = min(max(w.getSize()+gain*float64(size)/max(1, w.GetLoad(0)), minWindowSize), maxWindowSize)
	}
}

// computeGain returns the growth per byte that has completed after delay.
func (w *Window) computeGain(delay time.Duration) float64 {
	// A large window tolerates less delay, so the stores that share a holder get similar parts of it. So
	// does a small one: its resource is slow, and units leave a store whose proofs take windowDelay longer.
	ratio := w.getSize() / initialWindowSize
	maxQueueDelay := windowDelay.Seconds() * min(1, max(minWindowDelayFraction, 2*ratio), 1/math.Cbrt(ratio))
	return max(-0.5, 1-delay.Seconds()/(2*w.baseDelay.Seconds()+maxQueueDelay))
}

// ForgetBaseDelay lets the window follow a longer route or a slower disk. The caller calls it once per round.
func (w *Window) ForgetBaseDelay() { w.baseDelay, w.lowestDelay = w.lowestDelay, 0 }

// diskWindow is a Window of whole blobs. They complete too rarely for a slow start, so it limits
// nothing until one is late, and then starts from the peak backlog. The current backlog falls to zero when
// one slow fsync completes all blobs, and the window would need seconds to grow again.
type diskWindow struct {
	Window
	isLimiting bool
	// peakBacklog is the largest backlog at an attestation of this round.
	peakBacklog int
}

func (w *diskWindow) getLoad(addedSize int) float64 {
	if !w.isLimiting {
		return 0
	}
	return w.GetLoad(addedSize)
}

// estimateWriteDuration returns the time that a blob of size bytes takes of a limiting disk, and otherwise zero.
func (w *diskWindow) estimateWriteDuration(size int) time.Duration {
	if !w.isLimiting {
		return 0
	}
	return time.Duration(float64(w.baseDelay) * min(1, float64(size)/w.getSize()))
}

// recordAttestation is RecordCompletion for a blob that was attested delay after its last acknowledgement.
func (w *diskWindow) recordAttestation(size int, delay time.Duration) {
	w.peakBacklog = max(w.peakBacklog, w.Backlog, minWindowSize)
	w.RecordCompletion(size, delay)
	if w.computeGain(delay) < 0 {
		if !w.isLimiting || float64(w.peakBacklog) < w.size {
			w.size = float64(w.peakBacklog)
		}
		w.isLimiting = true
	}
}
