package replication

import (
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
)

// Package flow has the limits of the decisions about transfers.
const (
	// roundWaitTimeout is how long a request waits for a round that the sender has seen
	// open before this store.
	roundWaitTimeout = time.Second
	// A depot may have spareOfferCount more open offers than a round has sampled units.
	spareOfferCount = 128
	// A depot may send baseMessageRate messages per second, and two more per sampled unit. A full segment and
	// the message after it do not count. Compromised units can cause less at an honest entry store: an
	// offer, a query and a withdrawal per admission, and an offer and a query per repeated offer.
	baseMessageRate = 3 * flow.MaxStartsPerSecond
	// maxReportsPerWrite answer one write: for its query, its last segment, a wrong one, and the outcome of its offer.
	maxReportsPerWrite = 4
	// maxReportSize limits a Report, and maxUnsentReportsSize those that an entry store has not read.
	maxReportSize        = 256
	maxUnsentReportsSize = 256 << 10
	// maxMemoryFrames segments of blobs in transfer, 96 MiB, stay in memory.
	maxMemoryFrames = 3072
	// maxStreamsPerStore streams to each of four stores fill 200 Mbit/s with CUBIC, at 40 ms and 0.1% loss.
	maxStreamsPerStore = 12
	// A write to a stream has the segments of at most maxWriteDuration of the link, and at least one.
	maxWriteDuration = 5 * time.Millisecond
	// streamStallTimeout closes a stream on which a report is due.
	streamStallTimeout = 5 * time.Second
	// streamWriteTimeout closes a stream that its holder does not read. Its queue would retain jobs and their rounds.
	streamWriteTimeout = time.Minute
)
