package protocol

// MaxVoidRangesPerPage is the length of every VoidRangePage but the last.
const MaxVoidRangesPerPage = 256

// VoidRange is a range of consecutive round numbers that were not aggregated.
type VoidRange struct {
	_          struct{} `cbor:",toarray"`
	FirstRound uint64   `json:"first_round"`
	LastRound  uint64   `json:"last_round"`
	// IsSkipped is true if the numbers were skipped, and false if their rounds opened.
	IsSkipped bool `json:"skipped"`

	VoidRangeExtension `cbor:"extension" version:"3"`
}

// VoidRangeExtension holds the fields that version 3 adds to VoidRange.
type VoidRangeExtension struct {
	// HasUpdates is the result of Summary.IsCountedVoidRound for each of the rounds.
	HasUpdates bool `cbor:"1,keyasint,omitempty,omitzero" json:"has_updates,omitzero"`
}

// VoidRangePage is the ledger object that lists void ranges in ascending order. The pages let
// the chain count aggregated rounds without one summary per round.
type VoidRangePage struct {
	_      struct{}    `cbor:",toarray"`
	Ranges []VoidRange `json:"ranges"`
	// Previous is the hash of the page with the earlier ranges, or zero.
	Previous Hash `json:"previous"`
}

// IsCountedVoidRound reports whether the round of s counts toward the expiry of the blobs of earlier
// void rounds. An abandoned round can end before its deadline, so from version 4 it does not count.
func (s *Summary) IsCountedVoidRound() bool {
	return s.Outcome == OutcomeVoid && s.CommittedCount > 0 && (s.Version < Version4 || s.Reason != ReasonAbandoned)
}
