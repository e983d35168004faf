package protocol

// SetTimeOffset raises State.TimeOffset, so that the validators' clocks reach a block time that
// wrong clocks have committed.
type SetTimeOffset struct {
	_      struct{}     `cbor:",toarray"`
	Offset Milliseconds `json:"offset_ms"`
}

// ToWallTime returns the time that a correct clock shows at ledgerTime, which is the time of
// the block of s or a later one.
func (s *State) ToWallTime(ledgerTime Timestamp) Timestamp { return ledgerTime.Add(-s.TimeOffset) }

// GetWallTime returns the time of the validators' clocks at the block that recorded s.
func (s *Summary) GetWallTime() Timestamp { return s.Time.Add(-s.TimeOffset) }
