package protocol

// MaxDelayRounds limits Proposal.DelayRounds.
const MaxDelayRounds = 1 << 20

// Delay announces a change of a task that waits while units download its model: a replacement, or the start of a task
// that AddTask has added as paused. The zero value announces none. See journal/delayed-models.md.
type Delay struct {
	_ struct{} `cbor:",toarray"`
	// Rounds is Proposal.DelayRounds. RemainingRounds counts the rounds of the task that still open without the change.
	Rounds          uint32 `json:"rounds"`
	RemainingRounds uint32 `json:"remaining_rounds"`
	// Replacement is the hash of a DelayedReplacement, or zero for the start of a task.
	Replacement Hash `json:"replacement"`
}

// HasReplacement reports whether d announces a replacement.
func (d *Delay) HasReplacement() bool { return d.Replacement != Hash{} }

// IsStart reports whether d announces the start of a task.
func (d *Delay) IsStart() bool { return d.Rounds > 0 && !d.HasReplacement() }

// IsReplacementDue reports whether the next round of the task starts from the announced replacement, unless a
// proposal of this round intervenes.
func (d *Delay) IsReplacementDue() bool { return d.HasReplacement() && d.RemainingRounds == 0 }

// DelayedReplacement is the ledger object with the content of a delayed ReplaceModel proposal.
type DelayedReplacement struct {
	_     struct{}    `cbor:",toarray"`
	Model ModelHashes `json:"model"`
	// Config is the hash of the proposed Config. It is merged with Base only when the delay ends.
	Config Hash       `json:"config"`
	Base   ConfigBase `json:"base"`
}

// CancelReplacement drops the delayed replacement of the task Proposal.Task, whose object has the hash Replacement.
type CancelReplacement struct {
	_           struct{} `cbor:",toarray"`
	Replacement Hash     `json:"replacement"`
}
