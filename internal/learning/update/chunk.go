package update

import (
	"encoding/binary"
	"iter"

	"github.com/ciderlane/fedledger/protocol"
)

// Chunk is a view of one encoded chunk.
type Chunk struct {
	data      []byte
	codeWidth int
}

const int8CodeWidth = 8

// NewChunk returns a view of the chunk at the start of data.
func NewChunk(encoding protocol.Encoding, data []byte) Chunk {
	return Chunk{data: data[:encoding.GetChunkSize()], codeWidth: encoding.GetCodeWidth()}
}

// SplitBlob yields each chunk of blob, which has the size of the schema, with the index of its
// first element in the vector.
func (l Layout) SplitBlob(blob []byte) iter.Seq2[int, Chunk] {
	return func(yield func(int, Chunk) bool) {
		remaining := blob
		for groupIndex, encoding := range l.Encodings {
			chunkLength, chunkSize, codeWidth := encoding.GetChunkLength(), encoding.GetChunkSize(), encoding.GetCodeWidth()
			for elementIndex := l.GroupOffsets[groupIndex]; elementIndex < l.GroupOffsets[groupIndex+1]; elementIndex += chunkLength {
				if !yield(elementIndex, Chunk{data: remaining[:chunkSize], codeWidth: codeWidth}) {
					return
				}
				remaining = remaining[chunkSize:]
			}
		}
	}
}

// GetMultiplier returns the number of steps that a level of 1 represents.
func (c Chunk) GetMultiplier() uint16 { return binary.LittleEndian.Uint16(c.data) }

// SetMultiplier modifies the blob of c.
func (c Chunk) SetMultiplier(multiplier uint16) { binary.LittleEndian.PutUint16(c.data, multiplier) }

// GetCodes returns the packed codes, without copying them.
func (c Chunk) GetCodes() []byte { return c.data[2:] }

// GetCodeWidth returns the number of bits of a code.
func (c Chunk) GetCodeWidth() int { return c.codeWidth }

// IsRotated reports whether c has a rotated encoding.
func (c Chunk) IsRotated() bool { return c.codeWidth != int8CodeWidth }

// AddSteps adds the elements that c has codes for, in steps and times weight, to the first elements of totals.
func (c Chunk) AddSteps(totals []int32, weight int) {
	multiplier, codes := int32(c.GetMultiplier())*int32(weight), c.GetCodes()
	if !c.IsRotated() {
		totals = totals[:len(codes)]
		for index, code := range codes {
			totals[index] += multiplier * int32(int8(code))
		}
		return
	}
	maxCode := int32(1)<<c.codeWidth - 1
	for index := range totals[:8*len(codes)/c.codeWidth] {
		bitOffset := uint(index * c.codeWidth)
		totals[index] += multiplier * (2*(int32(codes[bitOffset/8]>>(bitOffset%8))&maxCode) - maxCode)
	}
}
