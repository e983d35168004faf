package protocol

import "math"

// FullBoundScale is the scale of a bound that equals l2_bound.
const FullBoundScale = 1 << 16

// ModelHashesExtension holds the fields that later versions add to ModelHashes.
type ModelHashesExtension struct {
	// BoundReduction is FullBoundScale less the scale of the bound in a round that trains on this
	// model version. It belongs to the version, so whatever restores that restores the bound.
	BoundReduction uint16 `cbor:"1,keyasint,omitempty,omitzero" json:"bound_reduction,omitzero"`
	// Dithered holds the hashes of the dithered copies, if the round that computed this version had
	// Parameters.HasDitheredCopies. They derive from the 8-bit copy, and are never stored.
	Dithered [DitheredCopyCount]Hash `cbor:"2,keyasint,omitempty,omitzero" json:"dithered,omitzero" version:"3"`
	// FrozenBase is the hash of Schema.FrozenBase, so whatever retains this version retains its base.
	FrozenBase Hash `cbor:"3,keyasint,omitempty,omitzero" json:"frozen_base,omitzero" version:"5"`
	// HasSecondMoments marks the optimizer state of adam or yogi. A round whose optimizer has the other kind
	// of state starts a new one, so any version can be the base of any optimizer.
	HasSecondMoments bool `cbor:"4,keyasint,omitempty,omitzero" json:"second_moments,omitzero" version:"5"`
}

// GetMinBoundScale returns the lower end of the committed range of the bound's scale.
func (p *Parameters) GetMinBoundScale() int64 {
	if p.MinBoundRatio == 0 {
		return FullBoundScale
	}
	return int64(math.Ceil(float64(p.MinBoundRatio.ToFloat()) * FullBoundScale))
}

// GetBoundScale returns the scale of the bound in a round with the base model base.
func (p *Parameters) GetBoundScale(base *ModelHashes) int64 {
	return max(FullBoundScale-int64(base.BoundReduction), p.GetMinBoundScale())
}

// ListBounds returns the L2 bound of each group in a round with the base model base. A group
// without momentum always has its l2_bound, because clipping would falsify statistics.
func (c *Config) ListBounds(base *ModelHashes) []Float32 {
	ratio := float32(c.Parameters.GetBoundScale(base)) / FullBoundScale
	bounds := make([]Float32, len(c.Schema.Groups))
	for groupIndex, group := range c.Schema.Groups {
		bounds[groupIndex] = c.Parameters.L2Bounds[groupIndex]
		if group.HasMomentum {
			bounds[groupIndex] = NewFloat32(bounds[groupIndex].ToFloat() * ratio)
		}
	}
	return bounds
}

// checkAggregationRules checks the range of each rule that is enabled.
func (c *Config) checkAggregationRules() (errs []error) {
	p := &c.Parameters
	if p.MinBoundRatio != 0 {
		errs = append(errs, checkRange("min_bound_ratio", p.MinBoundRatio.ToFloat(), 0x1p-8, 1))
	}
	if p.CoordinateLimit != 0 {
		errs = append(errs, checkRange("coordinate_limit", p.CoordinateLimit.ToFloat(), 0x1p-8, 0x1p13))
	}
	return errs
}

// enableAggregationRules sets the defaults of the aggregation rules of version 2. They are
// relative to l2_bound and the schema, so they suit every model.
func (p *Parameters) enableAggregationRules() {
	p.MinBoundRatio, p.CoordinateLimit = NewFloat32(0.25), NewFloat32(0.5)
}
