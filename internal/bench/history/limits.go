package history

import "time"

// Constants of the protocol, from docs/protocol.md.
const (
	minDepotCount       = 4
	maxDepotCount       = 16
	maxSquaredNorm      = 1 << 32
	maxBlocksPerRequest = 256
	maxArrayLength      = 1 << 20
)

// Limits of the recorder and the prober.
const (
	// recentBodyCount is the number of bodies that a recorder remembers, in order to write each once.
	recentBodyCount = 1 << 14
	// maxBlobBytesPerRound bounds the distinct blob bytes that the prober reads from one round. A
	// larger round is sampled, and the checker does not recompute its model.
	maxBlobBytesPerRound = 32 << 20
	// maxStoredFileBytes is the size of the largest blob or model file whose content is recorded.
	maxStoredFileBytes = 1 << 20
	// maxResponseBytes exceeds 256 blocks of the largest size, and the largest model file.
	maxResponseBytes = 1 << 30
	// maxConcurrentFileProbes bounds the blob and model requests in flight during the faults.
	maxConcurrentFileProbes = 8
	// In the final probe, each depot has one model file in flight, or up to maxConcurrentFinalProbes blobs with
	// maxFinalProbeBytes in all.
	maxConcurrentFinalProbes = 8
	maxFinalProbeBytes       = 2 << 20
	// probeInterval is the pause between two probes of one store.
	probeInterval = 250 * time.Millisecond
	// rangeBytes is the part of a model file that one request reads.
	rangeBytes = 1 << 20
	// maxConcurrentRanges bounds the requests in flight for one model file.
	maxConcurrentRanges = 16
	// responseTimeout ends a probe of a paused or partitioned store.
	responseTimeout = 10 * time.Second
)

// Tolerances of the checker.
const (
	// clockTolerance covers the clock differences between the machines of a run.
	clockTolerance = 250 * time.Millisecond
	// propagationTimeout is the time that a checkpoint may take to reach the first honest store.
	propagationTimeout = 5 * time.Second
	// progressTimeout is the longest time without a commit while at most two validators are faulty.
	// An idle network commits every 5 s; the rest is slack for an overloaded test machine.
	progressTimeout = time.Minute
)
