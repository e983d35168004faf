package client

import (
	"math"
	"sync/atomic"
	"time"
)

// linkMeter holds a rate that one direction of the client's link has achieved. One depot can
// raise it, but only a comparison of three lowers it. It is safe for concurrent use.
type linkMeter struct{ bytesPerSecond atomic.Int64 }

// recordTransfer records a successful transfer under limits.
func (l *linkMeter) recordTransfer(size int64, duration time.Duration, limits *timeouts) {
	rate := limits.fastestSlowRate
	if size >= minMeasuredSize && duration > 0 {
		rate = max(rate, float64(size)/duration.Seconds())
	}
	if limits.hasComparedDepots() || int64(rate) > l.bytesPerSecond.Load() {
		l.bytesPerSecond.Store(int64(rate))
	}
}

// getMinRate returns the rate below which a depot is suspect, or defaultRate without a measurement.
func (l *linkMeter) getMinRate(defaultRate float64) float64 {
	if rate := l.bytesPerSecond.Load(); rate > 0 {
		return float64(rate) / maxSlowdownFactor
	}
	return defaultRate
}

// estimateDuration returns zero if nothing was measured.
func (l *linkMeter) estimateDuration(size int64) time.Duration {
	if rate := l.bytesPerSecond.Load(); rate > 0 {
		return time.Duration(size) * time.Second / time.Duration(rate)
	}
	return 0
}

// getMinDownloadRate makes a client without a measurement compare depots, if its first transfer
// outlasts one failover timeout. A download resumes, so that costs two handshakes.
func (c *Client) getMinDownloadRate() float64 { return c.downlink.getMinRate(math.Inf(1)) }

// getMinUploadRate is cautious without a measurement, because an upload starts again at each depot.
func (c *Client) getMinUploadRate() float64 {
	return c.uplink.getMinRate(c.downlink.getMinRate(0) / maxLinkAsymmetry)
}
