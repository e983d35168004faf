package protocol

import "slices"

// DitheredCopyCount is the number of dithered copies of a model version. Each has one bit less than
// the 8-bit copy, and their mean equals it. See journal/dithered-copies.md.
const DitheredCopyCount = 2

// CopyVariant is PlainCopy, or the number of a dithered copy, from 1 to DitheredCopyCount.
type CopyVariant int

// PlainCopy is the 8-bit copy, from which the other variants derive.
const PlainCopy CopyVariant = 0

// HasDitheredCopies reports whether units train on dithered copies of m.
func (m *ModelHashes) HasDitheredCopies() bool { return m.Dithered != [DitheredCopyCount]Hash{} }

// SelectCopyVariant returns the copy of m on which unit trains. A unit's dithered variant never
// changes, because a patch between two variants would cost a bit per weight.
func (m *ModelHashes) SelectCopyVariant(unit PublicKey) CopyVariant {
	if !m.HasDitheredCopies() {
		return PlainCopy
	}
	return 1 + CopyVariant(HashBytes(unit[:])[0]%DitheredCopyCount)
}

// GetCopyHash returns the hash of a copy of m.
func (m *ModelHashes) GetCopyHash(variant CopyVariant) Hash {
	if variant == PlainCopy {
		return m.Quantized
	}
	return m.Dithered[variant-1]
}

// FindCopyVariant returns the copy of m that has hash.
func (m *ModelHashes) FindCopyVariant(hash Hash) (variant CopyVariant, isFound bool) {
	if index := slices.Index(m.Dithered[:], hash); index >= 0 && m.HasDitheredCopies() {
		return CopyVariant(1 + index), true
	}
	return PlainCopy, hash == m.Quantized
}

// SelectDefaultCopies enables dithered copies if a group is sliced. Downloads are then most of a
// unit's bytes, and a round has enough updates for the errors of the variants to cancel.
func (c *Config) SelectDefaultCopies() { c.Parameters.HasDitheredCopies = c.Schema.CountSlices() > 1 }
