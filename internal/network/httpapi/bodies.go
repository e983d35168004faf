package httpapi

import (
	"encoding/base64"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// Header names and values.
const (
	HeaderErrorCode     = "Fedledger-Error"
	HeaderErrorMessage  = "Fedledger-Error-Message"
	HeaderHeadExtension = "Fedledger-Extension"
	HeaderAuthorization = "Authorization"
	HeaderUploadLength  = "Upload-Length"

	ContentTypeCBOR = "application/cbor"

	authorizationScheme = "Fedledger "
)

// FormatAuthorization returns the value of HeaderAuthorization for an upload.
func FormatAuthorization(authorization *protocol.UploadAuthorization) string {
	return authorizationScheme + FormatHeaderValue(authorization)
}

// ParseAuthorization decodes the value of HeaderAuthorization without verifying it.
func ParseAuthorization(value string) (*protocol.UploadAuthorization, error) {
	encoded, hasScheme := strings.CutPrefix(value, authorizationScheme)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasScheme || err != nil {
		return nil, protocol.Errorf(protocol.CodeMalformed, "header %s must be %q followed by unpadded base64url",
			HeaderAuthorization, authorizationScheme)
	}
	return protocol.Decode[protocol.UploadAuthorization](data)
}

// HeadExtension accompanies a head, and saves a client that is one round behind two requests.
type HeadExtension struct {
	_ struct{} `cbor:",toarray"`
	// Consistency is the consistency proof between QueryKnownSize and the head.
	Consistency []protocol.Hash
	// Summaries holds the last summary of the head, if it has one.
	Summaries []protocol.Summary
}

// FormatHeadExtension returns the value of HeaderHeadExtension.
func FormatHeadExtension(extension *HeadExtension) string {
	return FormatHeaderValue(extension)
}

// ParseHeadExtension decodes the value of HeaderHeadExtension without verifying it. An absent
// or malformed value gives the zero extension.
func ParseHeadExtension(value string) HeadExtension {
	if extension, err := ParseHeaderValue[HeadExtension](HeaderHeadExtension, value); err == nil {
		return *extension
	}
	return HeadExtension{}
}

// ReceiptResponse is the response to FormatReceiptPath.
type ReceiptResponse = protocol.ReceiptResponse

// FeedItem is one frame of a feed. Blocks arrive in height order, and a checkpoint
// arrives after its last block.
// An item without fields is a heartbeat, sent after FeedHeartbeatInterval of silence.
type FeedItem struct {
	_          struct{} `cbor:",toarray"`
	Block      *protocol.CommittedBlock
	Checkpoint *protocol.SignedCheckpoint
}

// Status is a store's unverified description of itself.
type Status struct {
	NetworkID  protocol.Hash `json:"network_id"`
	Version    string        `json:"version"`
	DepotIndex int           `json:"depot_index"`
	StoreName  string        `json:"store_name"`
	// LatestVersion is the newest protocol version that the release Version supports. Release 0.1 omits it.
	LatestVersion uint64 `json:"latest_protocol_version"`
	// Validator describes the depot's validator while it is reachable.
	Validator *protocol.Software `json:"validator,omitempty"`
	// Time is the store's clock, and BlockTime the time of the block at Height.
	Time           protocol.Timestamp `json:"time_ms"`
	Height         uint64             `json:"height"`
	BlockTime      protocol.Timestamp `json:"block_time_ms"`
	CheckpointSize uint64             `json:"checkpoint_size"`
	Round          protocol.Round     `json:"round"`
	UpdateCount    uint32             `json:"update_count"`
	// IsCatchingUp is true while the local ledger is behind, a round is unchecked, or content is missing that is not lost.
	IsCatchingUp bool `json:"catching_up"`
	// IsValidatorReachable tells whether the depot's own validator feeds this store.
	IsValidatorReachable bool   `json:"validator_reachable"`
	MissingBlobCount     uint64 `json:"missing_blob_count"`
	DiskFreeBytes        uint64 `json:"disk_free_bytes"`
	DiskTotalBytes       uint64 `json:"disk_total_bytes"`
	// DiskReserveBytes is the part of DiskFreeBytes that only the ledger may use.
	DiskReserveBytes uint64 `json:"disk_reserve_bytes,omitempty"`
	// ReplicationDelay is the current time from a complete upload to its commit.
	ReplicationDelay protocol.Milliseconds `json:"replication_delay_ms"`
	// IsDiskFull is true while the store refuses uploads for lack of space.
	IsDiskFull bool `json:"disk_full"`
	// DiskDaysLeft is absent if the store has no estimate.
	DiskDaysLeft *float64 `json:"disk_days_left,omitempty"`
	// MissingBlockCount counts the older blocks that the store has yet to fetch after a snapshot.
	MissingBlockCount uint64 `json:"missing_block_count"`
	// DamagedDatabaseCount counts the damaged ledger databases on the disk, in use or set aside.
	DamagedDatabaseCount int `json:"damaged_database_count"`
	// ValidatorDamagedDatabaseCount is the same for the depot's validator.
	ValidatorDamagedDatabaseCount int `json:"validator_damaged_database_count"`
	// SaturatedResources holds those for which work waited during most of the last round period.
	SaturatedResources []Resource `json:"saturated_resources,omitempty"`
	// MissingModelFileCount excludes lost files, and UncheckedRoundCount counts the retained rounds that
	// the store has not compared with its disk.
	MissingModelFileCount uint64 `json:"missing_model_file_count"`
	UncheckedRoundCount   uint64 `json:"unchecked_round_count"`
	// LostBlobCount and LostModelFileCount count what this store must hold and no store of the roster
	// has. MissingBlobCount includes the former.
	LostBlobCount      uint64 `json:"lost_blob_count"`
	LostModelFileCount uint64 `json:"lost_model_file_count"`
	// InstanceID is random for each start, so that a store can recognize its own status.
	InstanceID string `json:"instance_id"`
	// ListedStoreName is absent unless the roster lists this store under another name than StoreName.
	ListedStoreName string `json:"listed_store_name,omitempty"`
	// AwaitedStoreName is absent unless this store is catching up and needs another store of its depot that is unreachable.
	AwaitedStoreName string `json:"awaited_store_name,omitempty"`
	// ValidatorFault is absent unless the depot's validator reports that it is not ready, and then has its reason.
	ValidatorFault string `json:"validator_fault,omitempty"`
	// LiveDepots holds the depots of which this store reaches a store.
	LiveDepots protocol.DepotSet `json:"live_depots"`
	// ActiveDepots adds the depots that it cannot reach, but whose requests or attestations show that they run.
	ActiveDepots protocol.DepotSet `json:"active_depots"`
	// IgnoredClockStep is absent unless Time has stepped forward by that much, and the last block is recent without it.
	IgnoredClockStep protocol.Milliseconds `json:"ignored_clock_step_ms,omitempty"`
	// Unstored is absent unless the store has verified later blocks than its disk had space for.
	Unstored *UnstoredLedger `json:"unstored,omitempty"`
	// Handover is absent unless the depot has removed or replaced a store.
	Handover *Handover `json:"handover,omitempty"`
}

// UnstoredLedger holds what a proposal must know of the blocks that a full store cannot serve.
type UnstoredLedger struct {
	Round uint64 `json:"round"`
	// Sequence is that of protocol.Governance.
	Sequence uint64 `json:"sequence"`
	// RoundPeriod is the shorter of the periods of the current and the next round.
	RoundPeriod protocol.Milliseconds `json:"round_period_ms"`
	// Depots is nil for a depot without an endpoints proposal, new addresses or a pending replacement in those blocks.
	Depots protocol.SlotArray[*UnstoredDepot] `json:"depots"`
}

// UnstoredDepot holds the sequence number of a depot's last endpoints proposal, and its current endpoints.
type UnstoredDepot struct {
	Sequence  uint64             `json:"sequence"`
	Endpoints protocol.Endpoints `json:"endpoints"`
	// HasPendingReplacement is true if the next round replaces the depot, and thereby Endpoints.
	HasPendingReplacement bool `json:"pending_replacement,omitzero"`
}

// CheckReadiness returns the reason why the store is not ready, or nil.
func (s *Status) CheckReadiness() error {
	switch {
	case s.ListedStoreName != "":
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store has the name %q, but the roster lists it as %q; correct name in store.toml", s.StoreName, s.ListedStoreName)
	case s.AwaitedStoreName != "":
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store is catching up, and awaits the store %q of its depot, which is unreachable; start that or remove it from the roster", s.AwaitedStoreName)
	case s.IsCatchingUp:
		return protocol.Errorf(protocol.CodeNotYetAvailable, "store is catching up: height %d, %d missing blobs, %d missing model files, %d unchecked rounds",
			s.Height, s.MissingBlobCount, s.MissingModelFileCount, s.UncheckedRoundCount)
	default:
		return nil
	}
}
