package scenario

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/protocol"
)

// Report holds the figures of a run. A maximum is that of the measured rounds.
type Report struct {
	// RoundSecondsMax is the largest sum of transfer and publication time in one round.
	RoundSecondsMax Seconds `json:"round_seconds_max"`
	// TransferSecondsMax is from the block time of the opening to the last verified receipt. It includes
	// the scenario's arrival, training and unit link times.
	TransferSecondsMax Seconds `json:"transfer_seconds_max"`
	// PublicationSecondsMax is from the deadline until the observer holds the verified float32 model.
	// The observer is an ordinary reader, and competes with the next round's downloads.
	PublicationSecondsMax Seconds `json:"publication_seconds_max"`
	// ReceiptSecondsP99 is from the last uploaded byte to the verified receipt.
	ReceiptSecondsP99 Seconds `json:"receipt_seconds_p99"`
	// SavedFraction divides the verified receipts by the honest sampled units that could finish: by the
	// scenario alone, they do not drop out, and their link and delays meet the deadline. A unit that
	// never learned of the round counts as not saved.
	SavedFraction float64 `json:"saved_fraction"`
	// BytesPerPeriod and DepotCPUSecondsPerPeriod are the maxima of RoundReport.BytesPerPeriod and DepotCPUSeconds.
	BytesPerPeriod           uint64  `json:"bytes_per_period"`
	DepotCPUSecondsPerPeriod float64 `json:"depot_cpu_seconds_per_period"`
	// Phases shows where the time of the worst round went.
	Phases *PhaseReport `json:"phases"`
	// AuditedRoundCount counts the measured rounds that passed the audit with all blobs.
	AuditedRoundCount int `json:"audited_round_count"`
	// ViolationCount counts every finding of the promise check; a receipt that does not verify or is not
	// in the manifest; a "round closed" for a committed update; a refused or excluded honest update; an
	// included out-of-bound update; a failed audit; a crashed process; a unit that did not catch up; a
	// fault or behavior without an effect; and a failed check of CheckSettings.
	ViolationCount int `json:"violation_count"`
	// ValidatorClientRequestCount counts requests to validators from outside the roster.
	ValidatorClientRequestCount uint64 `json:"validator_client_request_count"`
	// ReaderBytes is what all public readers received.
	ReaderBytes int64 `json:"reader_bytes,omitzero"`
	// CatchupReport is nil unless the scenario has a catch-up storm.
	*CatchupReport
	FaultReport
	PromiseCheck PromiseCheckReport `json:"promise_check"`
	Rounds       []*RoundReport     `json:"rounds"`
	// WarmupRounds count for no other figure. The units of the first have had no round in which to prefetch.
	WarmupRounds []*RoundReport   `json:"warmup_rounds"`
	Processes    []*ProcessReport `json:"processes"`
	// Violations holds the first 50.
	Violations []string `json:"violations"`
}

// PromiseCheckReport holds what the history checker verified, and its violations by rule.
type PromiseCheckReport struct {
	history.Coverage
	ViolationCounts map[history.Rule]int `json:"violation_counts"`
}

// CatchupReport holds the worst figures among the units of a catch-up storm.
type CatchupReport struct {
	// UnitCount units caught up, and each verified at least RoundsBehindMin summaries.
	UnitCount       int    `json:"catchup_unit_count"`
	RoundsBehindMin uint64 `json:"catchup_rounds_behind_min"`
	// SecondsMax is the time of a sync, with handshakes and without the model. BytesMax and
	// RequestCountMax cover the same.
	SecondsMax Seconds `json:"catchup_seconds_max"`
	// SyncSeconds is the distribution of that time.
	SyncSeconds Latency `json:"catchup_seconds"`
	// NoticeSeconds is the part of it until the head is verified, after which a sampled unit would train.
	NoticeSeconds Latency `json:"catchup_notice_seconds"`
	// TotalSeconds is from the start of the first sync to the end of the last.
	TotalSeconds Seconds `json:"catchup_total_seconds"`
	// ModelSecondsMax is the time of a sync and the download of the model.
	ModelSecondsMax Seconds `json:"catchup_model_seconds_max"`
	BytesMax        uint64  `json:"catchup_bytes_max"`
	RequestCountMax uint64  `json:"catchup_request_count_max"`

	startTime, endTime         time.Time
	syncSeconds, noticeSeconds []Seconds
}

// PrefetchReport describes the prefetches of the UnitCount sampled units in the previous round, whose BytesPerPeriod
// and DepotCPUSeconds include them. The connections, failed requests and bytes of the units in this round do too.
type PrefetchReport struct {
	UnitCount int `json:"unit_count"`
	// SkippedCount units had a copy that was too recent for a prefetch.
	SkippedCount int `json:"skipped_count"`
	// FinishedCount units held the previous round's copy at the opening. Finish has their times since that.
	FinishedCount      int        `json:"finished_count"`
	Finish             Completion `json:"finish"`
	Bytes              uint64     `json:"bytes"`
	ConnectionCount    uint64     `json:"connection_count"`
	FailedRequestCount int        `json:"failed_request_count"`
}

// RoundReport holds the figures of one round.
type RoundReport struct {
	Round              uint64           `json:"round"`
	Outcome            protocol.Outcome `json:"outcome"`
	CommittedCount     uint32           `json:"committed_count"`
	ExcludedCount      int              `json:"excluded_count"`
	ExpectedCount      int              `json:"expected_count"`
	SavedCount         int              `json:"saved_count"`
	ClosedCount        int              `json:"closed_count"`
	FailedRequestCount int              `json:"failed_request_count"`
	CheckInCount       int              `json:"check_in_count"`
	MedianLoss         protocol.Float32 `json:"median_loss"`
	RoundSeconds       Seconds          `json:"round_seconds"`
	TransferSeconds    Seconds          `json:"transfer_seconds"`
	PublicationSeconds Seconds          `json:"publication_seconds"`
	// DepotCPUSeconds is the CPU time of all validators and stores from the opening to the summary.
	DepotCPUSeconds float64 `json:"depot_cpu_seconds"`
	// BytesPerPeriod is what all depots sent in the same time, and all units for this round.
	BytesPerPeriod uint64         `json:"bytes_per_period"`
	Phases         *PhaseReport   `json:"phases"`
	Prefetch       PrefetchReport `json:"prefetch"`
	// RequestsPerUnit and ConnectionsPerUnit, which counts attempts, are means over the sampled units.
	RequestsPerUnit    float64 `json:"requests_per_unit"`
	ConnectionsPerUnit float64 `json:"connections_per_unit"`
	// RefusedRequestCount is the part of FailedRequestCount that a store answered with an error.
	RefusedRequestCount int `json:"refused_request_count"`
	// DownloadSeconds ends when the last sampled unit holds the base model.
	DownloadSeconds   Seconds `json:"download_seconds"`
	ReceiptSecondsP50 Seconds `json:"receipt_seconds_p50"`
	ReceiptSecondsP99 Seconds `json:"receipt_seconds_p99"`
	// UploadDelaySecondsP99 is from the end of training to the receipt, less one upload on the unit's link.
	UploadDelaySecondsP99 Seconds `json:"upload_delay_seconds_p99"`
	SavedBytesMean        uint64  `json:"saved_bytes_mean"`
	AuditSeconds          Seconds `json:"audit_seconds"`
	SampledBytesMax       uint64  `json:"sampled_bytes_max"`
	UnsampledBytesMax     uint64  `json:"unsampled_bytes_max"`
	// UnitBytes is the traffic of all units, in and outside the transfer time. UnsampledBytes is a part of it.
	UnitBytes      uint64 `json:"unit_bytes"`
	UnsampledBytes uint64 `json:"unsampled_bytes"`
}

// ProcessReport holds the resource usage of a process, summed over its restarts. Bytes are TCP payload.
type ProcessReport struct {
	Name               string  `json:"name"`
	CPUSeconds         float64 `json:"cpu_seconds"`
	PeakMemoryBytes    uint64  `json:"peak_memory_bytes"`
	SentBytes          uint64  `json:"sent_bytes"`
	ReceivedBytes      uint64  `json:"received_bytes"`
	GoroutineCountMax  int     `json:"goroutine_count_max"`
	DescriptorCountMax int     `json:"descriptor_count_max"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	if r.ViolationCount++; len(r.Violations) < maxListedViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

// WriteText writes the report as tables.
func (r *Report) WriteText(output io.Writer) error {
	const columnPadding, megabyte = 2, 1e6
	table := tabwriter.NewWriter(output, 0, 0, columnPadding, ' ', 0)
	fmt.Fprintln(table, "process\tCPU s\tpeak MB\tsent MB\treceived MB\tgoroutines\tdescriptors")
	for _, process := range r.Processes {
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%.1f\t%.1f\t%d\t%d\n", process.Name, process.CPUSeconds, float64(process.PeakMemoryBytes)/megabyte,
			float64(process.SentBytes)/megabyte, float64(process.ReceivedBytes)/megabyte, process.GoroutineCountMax, process.DescriptorCountMax)
	}
	fmt.Fprintln(table, "\nround\toutcome\tsaved\texcluded\tfailed requests\tcheck-ins\tdownload s\ttransfer s\tpublication s\treceipt p99 s\taudit s\tdepot CPU s\trequests/unit\tconnections/unit")
	for _, round := range r.Rounds {
		fmt.Fprintf(table, "%d\t%s\t%d/%d\t%d\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.1f\n", round.Round, round.Outcome, round.SavedCount, round.ExpectedCount,
			round.ExcludedCount, round.FailedRequestCount, round.CheckInCount, round.DownloadSeconds, round.TransferSeconds, round.PublicationSeconds,
			round.ReceiptSecondsP99, round.AuditSeconds, round.DepotCPUSeconds, round.RequestsPerUnit, round.ConnectionsPerUnit)
	}
	for _, round := range r.WarmupRounds {
		fmt.Fprintf(table, "warm-up round %d, not measured: %.2f s, %d/%d saved, %d units prefetched\n",
			round.Round, round.RoundSeconds, round.SavedCount, round.ExpectedCount, round.Prefetch.FinishedCount)
	}
	fmt.Fprintln(table)
	writePhaseTable(table, r.Rounds)
	for _, round := range r.Rounds {
		fmt.Fprintf(table, "units of round %d: upload delay p99 %.2f s; %.3f MB per saved update, at most %.3f MB; %.0f MB in all, %.0f MB unsampled\n", round.Round,
			round.UploadDelaySecondsP99, float64(round.SavedBytesMean)/megabyte, float64(round.SampledBytesMax)/megabyte,
			float64(round.UnitBytes)/megabyte, float64(round.UnsampledBytes)/megabyte)
	}
	if catchup := r.CatchupReport; catchup != nil {
		fmt.Fprintf(table, "catch-up: %d units %d rounds behind verified in %.2f s with at most %d bytes and %d requests, and held the model in %.2f s\n",
			catchup.UnitCount, catchup.RoundsBehindMin, catchup.SecondsMax, catchup.BytesMax, catchup.RequestCountMax, catchup.ModelSecondsMax)
		fmt.Fprintf(table, "catch-up: median / p99 %s s, to the notice %s s\n",
			catchup.SyncSeconds, catchup.NoticeSeconds)
	}
	r.writeText(table)
	check := r.PromiseCheck
	fmt.Fprintf(table, "promise check: %d blocks, %d heads, %d receipts, %d closings, %d replicas, %d recomputed models\n",
		check.BlockCount, check.HeadCount, check.ReceiptCount, check.ClosingCount, check.ReplicaCount, check.RecomputedModelCount)
	if check.RecomputedModelCount == 0 {
		fmt.Fprintln(table, "the promise check recomputes a model only with files up to 1 MiB, and 32 MiB of blobs")
	}
	if check.UnprobedReplicaCount > 0 {
		fmt.Fprintf(table, "incomplete: the final probe did not request %d retained replicas\n", check.UnprobedReplicaCount)
	}
	if check.IsInterrupted {
		fmt.Fprintln(table, "incomplete: the observer was interrupted before the end of the final probe")
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "violation: %s\n", violation)
	}
	fmt.Fprintf(table, "worst round %.2f s, %.2f%% saved, %d rounds audited, %d violations\n",
		r.RoundSecondsMax, 100*r.SavedFraction, r.AuditedRoundCount, r.ViolationCount)
	return table.Flush()
}
