package byzantine

import "time"

// Intensities of the behaviors of a depot.
const (
	// proposalDelayFraction is the part of the view timeout for which a proposal is held.
	proposalDelayFraction = 0.85
	// floodBurstLength is the number of times that each flood message follows a heartbeat, for each eighth
	// of the view timeout since the previous one. Heartbeats are at most maxFloodIntervalCount eighths apart.
	floodBurstLength      = 16
	maxFloodIntervalCount = 4
	// A slow transfer moves slowChunkSize bytes per slowInterval, which no stall timeout detects.
	slowChunkSize = 64
	slowInterval  = 100 * time.Millisecond
	// A throttled blob takes a round period divided by throttleDivisor.
	throttleDivisor = 4
	// lateStallFraction of a transfer precedes a late stall. The simulation of transfers found it costliest.
	lateStallFraction = 0.7
	// ThrottleBarely exceeds the rates that a unit accepts by barelyFactor. It accepts any download of acceptedDuration.
	barelyFactor     = 1.1
	acceptedDuration = 1500 * time.Millisecond
	// endlessChunkSize is the size of one write of an endless response.
	endlessChunkSize = 32 << 10
)

// attestationDelays holds nine tenths of the lag that an entry store allows every large replica, and every small one.
var attestationDelays = map[Behavior]time.Duration{
	AttestBarely: 225 * time.Millisecond, AttestSmallBarely: 67 * time.Millisecond,
}

// Intensities of the behaviors of a unit, for each store.
const (
	// floodConnectionCount connections are held during a round. One in floodDownloadDivisor
	// requests the model and never reads it.
	floodConnectionCount = 256
	floodDownloadDivisor = 4
	// floodWorkerCount workers each send one request per floodRequestInterval.
	floodWorkerCount     = 4
	floodRequestInterval = 10 * time.Millisecond
)

// Resolution of the emulated faults.
const (
	// dialRetryInterval is TCP's first retransmission timeout of a connection request.
	dialRetryInterval = time.Second
	// diskMeasurementInterval is the age at which the size of the data directory is measured again.
	diskMeasurementInterval = 50 * time.Millisecond
)
