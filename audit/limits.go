package audit

import (
	"time"

	"github.com/ciderlane/fedledger/internal/platform/archive"
)

// Limits on requests. They are also part of the archive format, because an archive holds
// one file per request.
const (
	// summariesPerPage is the length of the aligned ranges of summaries.
	summariesPerPage = 256
	// blocksPerRange is the length of the ranges into which the blocks of a round are split.
	blocksPerRange = archive.RangeLength
)

// Limits on concurrency and memory.
const (
	// maxPendingDownloads limits the ranges of blocks, and the manifests of a replay window,
	// that are downloading or await their use.
	maxPendingDownloads = 32
	// maxPendingSteps limits the replayed rounds that await their signatures or content.
	maxPendingSteps = 8
	// maxPendingSignatureJobs limits the entries that await a signature worker.
	maxPendingSignatureJobs = 8192
	// maxConcurrentPages limits the concurrent downloads of summary pages.
	maxConcurrentPages = 8
	// maxBlobWorkers limits the concurrent blob downloads. With CUBIC, 0.1% loss and a round trip of
	// 80 ms, that many connections fill five links of 200 Mbit/s.
	maxBlobWorkers = 128
	// maxBlobBufferBytes limits the buffers of the blob workers together.
	maxBlobBufferBytes = 256 << 20
	// maxSelectedRounds limits the summaries in the range of one audit, which stay in memory.
	// At a period of 300 s, they span 40 years.
	maxSelectedRounds = 1 << 22
	// maxExportAttemptCount limits the heads that an export tries while content expires during its download.
	maxExportAttemptCount = 10
	// maxArchiveIndexSize limits the index of an archive.
	maxArchiveIndexSize = 64 << 20
)

// Intervals.
const (
	// progressInterval is the period of Options.OnProgress.
	progressInterval = time.Second
	// saveInterval is the least time between two writes of the progress file. It limits both
	// the rate of fsyncs and the work that a crash repeats.
	saveInterval = time.Second
	// maxOutageDuration is how long Follow retries data that is unavailable although a head is.
	maxOutageDuration = 5 * time.Minute
	// mirrorProbeTimeout limits the requests that only explain a failure.
	mirrorProbeTimeout = 5 * time.Second
	// maxHeadLead is how far a head may be ahead of the local clock before its time is distrusted.
	maxHeadLead = 5 * time.Second
	// maxArchivedHeadLead is maxHeadLead for an archive whose writer recorded no lead. Such a head fails
	// the audit, so the limit allows for a worse local clock.
	maxArchivedHeadLead = time.Minute
)
