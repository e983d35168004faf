package protocol

import "slices"

// Sliced encodings are EncodingRotated1Bit, of which a unit sends one of 2, 4 or 8 equal slices of
// the codes of every chunk. They need protocol version 3. See journal/sliced-updates.md.
const (
	EncodingSliced2 Encoding = "1bit/2"
	EncodingSliced4 Encoding = "1bit/4"
	EncodingSliced8 Encoding = "1bit/8"
)

// GetSliceCount returns the number of slices of a chunk, which is 1 unless e is sliced.
func (e Encoding) GetSliceCount() int {
	switch e {
	case EncodingSliced2:
		return 2
	case EncodingSliced4:
		return 4
	case EncodingSliced8:
		return 8
	default:
		return 1
	}
}

// GetSliceLength returns the number of codes of a chunk in a blob.
func (e Encoding) GetSliceLength() int { return e.GetChunkLength() / e.GetSliceCount() }

// GetSliceOffset returns the index, in a chunk, of the element with the first code of a blob.
// sliceIndex is a result of Schema.SelectSlice.
func (e Encoding) GetSliceOffset(sliceIndex int) int {
	return sliceIndex % e.GetSliceCount() * e.GetSliceLength()
}

// CountSlices returns the largest slice count of the groups, which is a multiple of the others.
func (s *Schema) CountSlices() int {
	sliceCount := 1
	for _, group := range s.Groups {
		sliceCount = max(sliceCount, group.Encoding.GetSliceCount())
	}
	return sliceCount
}

// SelectSlice returns the slice index of unit in the round whose base model file has the hash
// baseModel. That hash is unknown when a key is enrolled, so a unit cannot choose its slice. The
// result is below CountSlices, and therefore 0 without a sliced group.
func (s *Schema) SelectSlice(roundNumber uint64, baseModel Hash, unit PublicKey) int {
	return int(hashUnitInRound(roundNumber, baseModel, unit)[0]) % s.CountSlices()
}

// Minimums for one slice of a default encoding. They keep the held-out loss within 1% of that of
// EncodingRotated1Bit in usual rounds, and within 2.5% with MinUpdates. A model with fewer than
// minLargeModelLength weights needs twice as many, because the same noise costs it more loss.
const (
	minSampleSizePerSlice = 250
	minUpdatesPerSlice    = 62
	minLargeModelLength   = 2_000_000
)

// SelectDefaultEncoding returns the rotated encoding with the most slices that c supports in a
// network of unitCount units.
func (c *Config) SelectDefaultEncoding(unitCount int) Encoding {
	maxSliceCount := min(min(int(c.Parameters.SampleSize), unitCount)/minSampleSizePerSlice, int(c.Parameters.MinUpdates)/minUpdatesPerSlice)
	if !slices.ContainsFunc(c.Schema.CountGroupElements(), func(elementCount int) bool { return elementCount >= minLargeModelLength }) {
		maxSliceCount /= 2
	}
	for _, encoding := range []Encoding{EncodingSliced8, EncodingSliced4, EncodingSliced2} {
		if encoding.GetSliceCount() <= maxSliceCount {
			return encoding
		}
	}
	return EncodingRotated1Bit
}
