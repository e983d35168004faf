package fleet

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Outcome is how a round ended for one unit.
type Outcome string

// Outcomes.
const (
	// OutcomeSaved has a verified receipt, and OutcomeClosed a proof that the update was late.
	OutcomeSaved  Outcome = "saved"
	OutcomeClosed Outcome = "closed"
	// OutcomeDropped is a configured dropout.
	OutcomeDropped Outcome = "dropped"
	// OutcomeSkipped means that a sampled unit had no update before the deadline.
	OutcomeSkipped Outcome = "skipped"
	// OutcomeUnsampled is the check-in of a unit that is not sampled.
	OutcomeUnsampled Outcome = "unsampled"
	// OutcomeRefused means that three depots refused the update.
	OutcomeRefused Outcome = "refused"
	// OutcomeFailed is any other error.
	OutcomeFailed Outcome = "failed"
	// OutcomeCaughtUp is the success of a unit in a Storm.
	OutcomeCaughtUp Outcome = "caught_up"
)

// Values of Event.DropStage.
const (
	StageBeforeDownload = "before_download"
	StageAfterDownload  = "after_download"
	StageMidUpload      = "mid_upload"
	StageBeforeReceipt  = "before_receipt"
)

// Event records one round of one unit. A time is zero if the unit did not reach its stage.
type Event struct {
	UnitIndex    int                `json:"unit_index"`
	Unit         protocol.PublicKey `json:"unit"`
	Round        uint64             `json:"round"`
	Outcome      Outcome            `json:"outcome"`
	DropStage    string             `json:"drop_stage,omitempty"`
	IsOutOfBound bool               `json:"out_of_bound,omitempty"`
	// OpenTime and Deadline are block times. The other times are local.
	OpenTime time.Time `json:"open_time"`
	Deadline time.Time `json:"deadline"`
	// NoticeTime is when a returning unit had verified that head and three depots, but not yet the summaries.
	NoticeTime time.Time `json:"notice_time,omitzero"`
	// SeenTime is when the unit had verified the head at Height, and ModelTime the 8-bit model.
	SeenTime  time.Time `json:"seen_time,omitzero"`
	ModelTime time.Time `json:"model_time,omitzero"`
	// ArrivalTime is the start of the download, after Config.ArrivalSeconds.
	ArrivalTime time.Time `json:"arrival_time,omitzero"`
	// SubmitTime is the start of the upload, and LastByteTime its first complete transmission.
	SubmitTime   time.Time `json:"submit_time,omitzero"`
	LastByteTime time.Time `json:"last_byte_time,omitzero"`
	// ReceiveTime and SendTime are when the first 16 KiB of the download and of the upload had passed the
	// unit's link, which ends the wait for a store. They are zero for a smaller transfer.
	ReceiveTime time.Time         `json:"receive_time,omitzero"`
	SendTime    time.Time         `json:"send_time,omitzero"`
	EndTime     time.Time         `json:"end_time"`
	Height      uint64            `json:"height"`
	Blob        protocol.Hash     `json:"blob,omitzero"`
	Receipt     *protocol.Receipt `json:"receipt,omitempty"`
	// DepotIndex is the depot that served the receipt or the last denial, or -1.
	DepotIndex int `json:"depot_index"`
	// FailoverCount, the bytes and RequestCount cover the time since the unit's previous event.
	// RefusalCount counts those failovers that followed an error response.
	FailoverCount int    `json:"failover_count"`
	RefusalCount  int    `json:"refusal_count,omitzero"`
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
	RequestCount  uint64 `json:"request_count"`
	// ConnectionCount counts the attempts to connect in the same time.
	ConnectionCount uint64   `json:"connection_count"`
	Prefetch        Prefetch `json:"prefetch,omitzero"`
	Error           string   `json:"error,omitempty"`
}
