package update

import (
	"math"
	"math/bits"

	"github.com/ciderlane/fedledger/protocol"
)

// NormWriter computes the squared L2 norm of each group, in steps, from the bytes of one blob.
// Writes may have any size and order, and must not overlap.
type NormWriter struct {
	groups []protocol.GroupSpec
	// groupOffsets holds the offset of each group in the blob, followed by the blob size.
	groupOffsets []int
	squaredNorms []uint64
	writtenSize  int
	// incompleteChunks holds the chunks that lack some bytes, by offset.
	incompleteChunks map[int]*incompleteChunk
}

type incompleteChunk struct {
	data        []byte
	writtenSize int
}

// NewNormWriter returns a NormWriter for one blob under schema.
func NewNormWriter(schema *protocol.Schema) *NormWriter {
	return &NormWriter{
		groups: schema.Groups, groupOffsets: ListGroupBlobOffsets(schema),
		squaredNorms: make([]uint64, len(schema.Groups)), incompleteChunks: map[int]*incompleteChunk{},
	}
}

func (w *NormWriter) getBlobSize() int { return w.groupOffsets[len(w.groups)] }

// Write implements io.Writer, for a blob that is written from its start.
func (w *NormWriter) Write(data []byte) (int, error) { return w.WriteAt(data, int64(w.writtenSize)) }

// WriteAt implements io.WriterAt. It refuses all of data if a part lies outside the blob.
func (w *NormWriter) WriteAt(data []byte, offset int64) (int, error) {
	if offset < 0 || int64(len(data)) > int64(w.getBlobSize())-offset {
		return 0, protocol.Errorf(protocol.CodeSizeMismatch, "blob has more than the expected %d bytes", w.getBlobSize())
	}
	w.writtenSize += len(data)
	for groupIndex := range w.groups {
		start, end := max(int(offset), w.groupOffsets[groupIndex]), min(int(offset)+len(data), w.groupOffsets[groupIndex+1])
		if start < end {
			w.addGroupData(groupIndex, data[start-int(offset):end-int(offset)], start)
		}
	}
	return len(data), nil
}

// addGroupData adds data, which starts at offset of the blob and lies within one group.
func (w *NormWriter) addGroupData(groupIndex int, data []byte, offset int) {
	encoding := w.groups[groupIndex].Encoding
	chunkSize, codeWidth := encoding.GetChunkSize(), encoding.GetCodeWidth()
	skippedSize := (offset - w.groupOffsets[groupIndex]) % chunkSize
	for chunkOffset := offset - skippedSize; len(data) > 0; chunkOffset, skippedSize = chunkOffset+chunkSize, 0 {
		chunk := data[:min(len(data), chunkSize-skippedSize)]
		data = data[len(chunk):]
		if len(chunk) < chunkSize {
			chunk = w.completeChunk(chunkOffset, chunkSize, chunk, skippedSize)
		}
		if chunk != nil {
			total, carry := bits.Add64(w.squaredNorms[groupIndex], Chunk{data: chunk, codeWidth: codeWidth}.computeSquaredNorm(), 0)
			w.squaredNorms[groupIndex] = total | -carry // An overflow saturates.
		}
	}
}

// completeChunk stores part at partOffset of a chunk, and returns that chunk if it is now complete.
func (w *NormWriter) completeChunk(chunkOffset, chunkSize int, part []byte, partOffset int) []byte {
	chunk := w.incompleteChunks[chunkOffset]
	if chunk == nil {
		chunk = &incompleteChunk{data: make([]byte, chunkSize)}
		w.incompleteChunks[chunkOffset] = chunk
	}
	chunk.writtenSize += copy(chunk.data[partOffset:], part)
	if chunk.writtenSize < chunkSize {
		return nil
	}
	delete(w.incompleteChunks, chunkOffset)
	return chunk.data
}

// GetSquaredNorms returns the squared norms, which saturate at 2^64-1. It fails unless
// the whole blob was written.
func (w *NormWriter) GetSquaredNorms() ([]uint64, error) {
	if err := CheckBlobSize(w.writtenSize, w.getBlobSize()); err != nil {
		return nil, err
	}
	return w.squaredNorms, nil
}

// ComputeSquaredNorms returns the squared L2 norm of each group of blob, in steps.
func ComputeSquaredNorms(schema *protocol.Schema, blob []byte) ([]uint64, error) {
	writer := NewNormWriter(schema)
	if _, err := writer.Write(blob); err != nil {
		return nil, err
	}
	return writer.GetSquaredNorms()
}

// computeSquaredNorm returns at most 2^32 * 2^22.
func (c Chunk) computeSquaredNorm() uint64 {
	multiplier := uint64(c.GetMultiplier())
	return multiplier * multiplier * c.sumSquaredLevels()
}

func (c Chunk) sumSquaredLevels() uint64 {
	switch c.codeWidth {
	case 1: // A slice counts as its whole chunk.
		return protocol.RotatedChunkLength
	case 2:
		return protocol.RotatedChunkLength + (3*3-1)*countOuterLevels((*[protocol.RotatedChunkLength / 4]byte)(c.GetCodes()))
	default:
		return sumSquares((*[protocol.ChunkLength]byte)(c.GetCodes()))
	}
}

// squares holds the square of each byte as an int8. Unrolled lookups are faster than
// word-parallel multiplication; see journal/kernels.md.
var squares = computeSquares()

func computeSquares() (table [math.MaxUint8 + 1]uint32) {
	for index := range table {
		value := int32(int8(index))
		table[index] = uint32(value * value)
	}
	return table
}

func sumSquares(values *[protocol.ChunkLength]byte) uint64 {
	var total uint32
	table := &squares
	for offset := 0; offset <= len(values)-8; offset += 8 {
		word := (*[8]byte)(values[offset : offset+8])
		total += table[word[0]] + table[word[1]] + table[word[2]] + table[word[3]] +
			table[word[4]] + table[word[5]] + table[word[6]] + table[word[7]]
	}
	return uint64(total)
}
