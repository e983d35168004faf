package update

import (
	"encoding/binary"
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
	// buffer holds the writtenSize % ChunkSize bytes of an incomplete chunk.
	buffer Chunk
}

// NewNormWriter returns a NormWriter for one blob under schema.
func NewNormWriter(schema *protocol.Schema) *NormWriter {
	return &NormWriter{
		remainingChunks: schema.CountGroupChunks(),
		squaredNorms:    make([]uint64, len(schema.Groups)),
		blobSize:        schema.GetBlobSize(),
	}
}

// Write implements io.Writer. It refuses all of data if data exceeds the blob size.
func (w *NormWriter) Write(data []byte) (int, error) {
	dataSize, bufferedSize := len(data), w.writtenSize%protocol.ChunkSize
	if dataSize > w.blobSize-w.writtenSize {
		return 0, protocol.Errorf(protocol.CodeSizeMismatch, "blob has more than the expected %d bytes", w.blobSize)
	}
	w.writtenSize += dataSize
	if bufferedSize > 0 {
		copiedSize := copy(w.buffer[bufferedSize:], data)
		if bufferedSize+copiedSize < protocol.ChunkSize {
			return dataSize, nil
		}
		w.addChunk(&w.buffer)
		data = data[copiedSize:]
	}
	for ; len(data) >= protocol.ChunkSize; data = data[protocol.ChunkSize:] {
		w.addChunk((*Chunk)(data))
	}
	copy(w.buffer[:], data)
	return dataSize, nil
}

func (w *NormWriter) addChunk(chunk *Chunk) {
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
func (c *Chunk) computeSquaredNorm() uint64 {
	multiplier := uint64(c.GetMultiplier())
	return multiplier * multiplier * sumSquares(c.GetValues())
}

// sumSquares handles eight values per iteration. A word with four magnitudes in 16-bit
// lanes, multiplied by the word with the same lanes in reverse order, has the sum of
// their squares in its top lane. Only four magnitudes of 128 overflow a lane.
func sumSquares(values *[protocol.ChunkLength]byte) uint64 {
	const lowBits, signBits, evenBytes = 0x0101010101010101, 0x8080808080808080, 0x00ff00ff00ff00ff
	var total, magnitudeBits uint64
	for offset := 0; offset <= len(values)-8; offset += 8 {
		word := binary.LittleEndian.Uint64(values[offset : offset+8])
		signs := word >> 7 & lowBits
		magnitudes := (word ^ (signs<<8 - signs)) + signs
		reversed := bits.ReverseBytes64(magnitudes)
		total += (magnitudes&evenBytes)*(reversed>>8&evenBytes)>>48 + (magnitudes>>8&evenBytes)*(reversed&evenBytes)>>48
		magnitudeBits |= magnitudes
	}
	if magnitudeBits&signBits != 0 {
		return sumSquaresBytewise(values)
	}
	return total
}

func sumSquaresBytewise(values *[protocol.ChunkLength]byte) uint64 {
	var total int32
	for _, value := range values {
		total += int32(int8(value)) * int32(int8(value))
	}
	return uint64(total)
}
