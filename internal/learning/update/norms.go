package update

import (
	"math"
	"math/bits"

	"github.com/ciderlane/fedledger/protocol"
)

// NormWriter computes the squared L2 norm of each group, in steps, from the bytes of
// one blob. Writes may have any size.
type NormWriter struct {
	// remainingChunks holds the number of chunks that each group still lacks.
	remainingChunks []int
	squaredNorms    []uint64
	groupIndex      int
	blobSize        int
	writtenSize     int
	groups          []protocol.GroupSpec
	// buffer holds the bytes of an incomplete chunk.
	buffer []byte
}

// NewNormWriter returns a NormWriter for one blob under schema.
func NewNormWriter(schema *protocol.Schema) *NormWriter {
	return &NormWriter{
		remainingChunks: schema.CountGroupChunks(),
		squaredNorms:    make([]uint64, len(schema.Groups)),
		groups:          schema.Groups,
		blobSize:        schema.GetBlobSize(),
	}
}

// Write implements io.Writer. It refuses all of data if data exceeds the blob size.
func (w *NormWriter) Write(data []byte) (int, error) {
	dataSize := len(data)
	if dataSize > w.blobSize-w.writtenSize {
		return 0, protocol.Errorf(protocol.CodeSizeMismatch, "blob has more than the expected %d bytes", w.blobSize)
	}
	w.writtenSize += dataSize
	for len(data) > 0 {
		data = w.consumeGroup(data)
	}
	return dataSize, nil
}

// consumeGroup returns the part of data after the current group.
func (w *NormWriter) consumeGroup(data []byte) []byte {
	groupIndex, encoding := w.groupIndex, w.groups[w.groupIndex].Encoding
	chunkSize, codeWidth := encoding.GetChunkSize(), encoding.GetCodeWidth()
	for len(data) > 0 && w.groupIndex == groupIndex {
		size := min(len(data), chunkSize-len(w.buffer))
		if size == chunkSize {
			w.addChunk(Chunk{data: data[:size], codeWidth: codeWidth})
		} else if w.buffer = append(w.buffer, data[:size]...); len(w.buffer) == chunkSize {
			w.addChunk(Chunk{data: w.buffer, codeWidth: codeWidth})
			w.buffer = w.buffer[:0]
		}
		data = data[size:]
	}
	return data
}

func (w *NormWriter) addChunk(chunk Chunk) {
	total, carry := bits.Add64(w.squaredNorms[w.groupIndex], chunk.computeSquaredNorm(), 0)
	if carry != 0 {
		total = math.MaxUint64
	}
	w.squaredNorms[w.groupIndex] = total
	if w.remainingChunks[w.groupIndex]--; w.remainingChunks[w.groupIndex] == 0 {
		w.groupIndex++
	}
}

// GetSquaredNorms returns the squared norms, which saturate at 2^64-1. It fails unless
// the whole blob was written.
func (w *NormWriter) GetSquaredNorms() ([]uint64, error) {
	if err := CheckBlobSize(w.writtenSize, w.blobSize); err != nil {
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
	case 1:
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
