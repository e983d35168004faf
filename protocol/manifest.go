package protocol

import "slices"

// CommittedUpdate is the record of one committed update in a manifest.
type CommittedUpdate struct {
	_            struct{}  `cbor:",toarray"`
	Unit         PublicKey `json:"unit"`
	Blob         Hash      `json:"blob"`
	Loss         Float32   `json:"loss"`
	SquaredNorms []uint64  `json:"squared_norms"`
	Holders      DepotSet  `json:"holders"`

	CommittedUpdateExtension `cbor:"extension" version:"2"`
}

// CommittedUpdateExtension holds the fields that later versions add to CommittedUpdate.
type CommittedUpdateExtension struct {
	Score Score `cbor:"1,keyasint,omitempty,omitzero" json:"score,omitzero"`
	// ExampleCount is that of the envelope.
	ExampleCount uint32 `cbor:"2,keyasint,omitempty,omitzero" json:"example_count,omitzero" version:"5"`
}

// BuildRecord returns the element of a manifest for c.
func (c *AvailabilityCertificate) BuildRecord() CommittedUpdate {
	envelope := &c.Envelope.Envelope
	return CommittedUpdate{
		Unit: envelope.Unit, Blob: envelope.Blob, Loss: envelope.Loss, SquaredNorms: c.SquaredNorms,
		Holders:                  c.Attestations.Signers,
		CommittedUpdateExtension: CommittedUpdateExtension{Score: envelope.Score, ExampleCount: envelope.ExampleCount},
	}
}

// ExclusionRule names a bound rule.
type ExclusionRule string

// Bound rules, in the order in which they are applied.
const (
	RuleL2Bound         ExclusionRule = "l2_bound"
	RuleReplayedContent ExclusionRule = "replayed_content"
)

// Exclusion names the first rule that a committed update violates.
type Exclusion struct {
	_    struct{}      `cbor:",toarray"`
	Unit PublicKey     `json:"unit"`
	Rule ExclusionRule `json:"rule"`
	// Group is the first out-of-bound group for RuleL2Bound, else zero.
	Group uint8 `json:"group"`
	// Value is the group's squared norm for RuleL2Bound, and the latest earlier round
	// that committed the blob for RuleReplayedContent.
	Value uint64 `json:"value"`
}

// Manifest fixes the inputs of a round at its cutoff. All lists are sorted by unit.
type Manifest struct {
	_            struct{}    `cbor:",toarray"`
	Version      uint64      `json:"version"`
	Round        uint64      `json:"round"`
	CutoffHeight uint64      `json:"cutoff_height"`
	CutoffTime   Timestamp   `json:"cutoff_time_ms"`
	BaseModel    ModelHashes `json:"base_model"`
	// Config is the hash of the round's Config object.
	Config Hash        `json:"config"`
	Sample []PublicKey `json:"sample"`
	// Updates holds all committed updates, including the excluded ones.
	Updates    []CommittedUpdate `json:"updates"`
	Exclusions []Exclusion       `json:"exclusions"`
	// BoundUsage has one element per group and describes the included updates.
	BoundUsage []BoundUsage `json:"bound_usage"`

	ManifestExtension `cbor:"extension" version:"5"`
}

// ManifestExtension holds the fields that version 5 adds to Manifest.
type ManifestExtension struct {
	Task TaskName `cbor:"1,keyasint,omitempty,omitzero" json:"task,omitzero"`
	// Metrics is the hash of the array of MetricStatistics, or zero if the task declares no metrics.
	Metrics Hash `cbor:"2,keyasint,omitempty,omitzero" json:"metrics,omitzero"`
}

// FindUpdate returns the committed update of unit, or nil.
func (m *Manifest) FindUpdate(unit PublicKey) *CommittedUpdate {
	index, isFound := slices.BinarySearchFunc(m.Updates, unit, func(update CommittedUpdate, unit PublicKey) int {
		return update.Unit.Compare(unit)
	})
	if !isFound {
		return nil
	}
	return &m.Updates[index]
}

// FindExclusion returns the exclusion of the update of unit, or nil.
func (m *Manifest) FindExclusion(unit PublicKey) *Exclusion {
	index, isFound := slices.BinarySearchFunc(m.Exclusions, unit, func(exclusion Exclusion, unit PublicKey) int {
		return exclusion.Unit.Compare(unit)
	})
	if !isFound {
		return nil
	}
	return &m.Exclusions[index]
}

// ListIncludedUpdates returns the committed updates that no rule excludes.
func (m *Manifest) ListIncludedUpdates() []CommittedUpdate {
	return slices.DeleteFunc(slices.Clone(m.Updates), func(update CommittedUpdate) bool {
		return m.FindExclusion(update.Unit) != nil
	})
}

// BoundUsage describes how the included updates of a round relate to a group's bound.
type BoundUsage struct {
	_ struct{} `cbor:",toarray"`
	// MedianSquaredNorm is the lower median, in steps; the bound is MaxSquaredNorm.
	MedianSquaredNorm uint64 `json:"median_squared_norm"`
	// ClippedCount is the number of updates with a squared norm of at least
	// ClippedSquaredNorm.
	ClippedCount uint32 `json:"clipped_count"`
}

// ClippedSquaredNorm is the squared norm, about 97% of the bound in norm, from which
// an update counts as clipped.
const ClippedSquaredNorm = MaxSquaredNorm / 16 * 15

// BoundAssessment is advice to operators about an L2 bound.
type BoundAssessment string

// Assessments of a bound.
const (
	BoundUnknown  BoundAssessment = "unknown"
	BoundSuitable BoundAssessment = "suitable"
	BoundTooLoose BoundAssessment = "too_loose"
	BoundTooTight BoundAssessment = "too_tight"
)

// AssessBound reports BoundTooLoose if the median norm is below a tenth of the bound,
// and BoundTooTight if at least 99% of includedCount updates were clipped.
func (u BoundUsage) AssessBound(includedCount int) BoundAssessment {
	switch {
	case includedCount == 0:
		return BoundUnknown
	case u.MedianSquaredNorm < MaxSquaredNorm/100:
		return BoundTooLoose
	case 100*int(u.ClippedCount) >= 99*includedCount:
		return BoundTooTight
	default:
		return BoundSuitable
	}
}
