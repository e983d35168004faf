package peers

import (
	"math"
	"time"
)

// SpeedEstimator predicts the duration of transfers in one direction of one link, as a
// moving average that decays while it gets no samples. The zero value predicts zero, so
// an unmeasured link is tried first. It is not safe for concurrent use.
type SpeedEstimator struct {
	secondsPerByte float64
	sampleTime     time.Time
}

func (e *SpeedEstimator) getSecondsPerByte(now time.Time) float64 {
	return e.secondsPerByte * math.Exp2(-float64(now.Sub(e.sampleTime))/float64(estimateHalfLife))
}

// EstimateDuration returns the expected duration of a transfer of size bytes.
func (e *SpeedEstimator) EstimateDuration(now time.Time, size int) time.Duration {
	return time.Duration(e.getSecondsPerByte(now) * float64(size+requestOverheadSize) * float64(time.Second))
}

// RecordTransfer adds the sample of a completed transfer.
func (e *SpeedEstimator) RecordTransfer(now time.Time, size int, duration time.Duration) {
	sample := duration.Seconds() / float64(size+requestOverheadSize)
	if !e.sampleTime.IsZero() {
		sample = sampleWeight*sample + (1-sampleWeight)*e.getSecondsPerByte(now)
	}
	e.secondsPerByte, e.sampleTime = sample, now
}

// RecordLowerBound raises the estimate for size bytes to at least duration, after a
// transfer that did not complete.
func (e *SpeedEstimator) RecordLowerBound(now time.Time, size int, duration time.Duration) {
	bound := duration.Seconds() / float64(size+requestOverheadSize)
	e.secondsPerByte, e.sampleTime = max(e.getSecondsPerByte(now), bound), now
}
