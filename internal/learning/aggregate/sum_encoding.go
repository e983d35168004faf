package aggregate

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// An encoded sum is the prefix and, for each chunk, one byte with a bit width followed by
// the zigzag codes of its elements in that width, least significant bit first. The width
// is the smallest possible, so a sum has exactly one encoding.
const (
	maxBitWidth  = 32
	bytesPerBit  = protocol.ChunkLength / 8
	maxChunkSize = 1 + maxBitWidth*bytesPerBit
	// packingSlack is the room after a packed chunk for the last 8-byte load or store.
	packingSlack = 8
	// maxNarrowBitWidth is the width up to which one word holds four codes, after half a byte.
	maxNarrowBitWidth = 15
)

type (
	chunkTotals = [protocol.ChunkLength]int32
	packedChunk = [maxChunkSize + packingSlack]byte
)

// GetMaxEncodedSumSize returns the size limit of an encoded sum under schema.
func GetMaxEncodedSumSize(schema *protocol.Schema) int {
	return prefixSize + update.ComputeLayout(schema).GetLength()/protocol.ChunkLength*maxChunkSize
}

// Encode returns the canonical encoding of s.
func (s *Sum) Encode() ([]byte, error) {
	if err := s.flushBatches(); err != nil {
		return nil, err
	}
	tiles := s.listTiles()
	encoded := slices.Grow(sumFormat.newPrefix(), s.estimateEncodedSize(tiles))
	err := s.Scheduler.processTiles(len(tiles), func() []Stage {
		var buffer []int32
		var records []byte
		return []Stage{
			func(tileIndex int) error {
				steps, err := s.loadRange(tiles[tileIndex], &buffer)
				records = appendChunks(records[:0], steps)
				return err
			},
			func(int) error {
				encoded = append(encoded, records...)
				return nil
			},
		}
	})
	if err != nil {
		return nil, err
	}
	return encoded, nil
}

func appendChunks(encoded []byte, steps []int32) []byte {
	var packed packedChunk
	for chunk := range slices.Chunk(steps, protocol.ChunkLength) {
		bitWidth := computeBitWidth((*chunkTotals)(chunk))
		packChunk(&packed, (*chunkTotals)(chunk), bitWidth)
		encoded = append(append(encoded, byte(bitWidth)), packed[:bitWidth*bytesPerBit]...)
	}
	return encoded
}

// estimateEncodedSize samples the start of up to 64 tiles and adds 3%. A store keeps several encodings,
// with their unused capacity.
func (s *Sum) estimateEncodedSize(tiles []sumTile) (size int) {
	var buffer []int32
	for sampled := range slices.Chunk(tiles, len(tiles)/64+1) {
		sample := sampled[0]
		sample.end = min(sample.end, sample.start+protocol.RotatedChunkLength)
		steps, _ := s.loadRange(sample, &buffer) // Encode reports the error.
		chunkSize := len(appendChunks(nil, steps)) * protocol.ChunkLength / (sample.end - sample.start)
		size += (sampled[len(sampled)-1].end - sample.start) / protocol.ChunkLength * chunkSize
	}
	return size + size/32
}

// SumIndex holds the offset of each record of an encoded sum, followed by its size.
type SumIndex []uint32

// encodedSum is an encoding whose records are complete.
type encodedSum struct {
	content      io.ReaderAt
	chunkOffsets SumIndex
}

// recordBuffers holds buffers for the records of a tile.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// MergeEncoded adds the sum with the canonical encoding data, which s retains and never modifies.
// A bit width that is larger than necessary is reported by the function that reads the sum.
func (s *Sum) MergeEncoded(data []byte) error {
	index, err := indexRecords(s.layout.GetLength(), data)
	if err == nil {
		s.MergeIndexed(bytes.NewReader(data), index)
	}
	return err
}

// MergeIndexed is MergeEncoded for content, whose index IndexSum has returned for the schema of s.
func (s *Sum) MergeIndexed(content io.ReaderAt, index SumIndex) {
	s.parts = append(s.parts, encodedSum{content, index})
}

// IndexSum fails unless data has exactly the records of a sum under schema.
func IndexSum(schema *protocol.Schema, data []byte) (SumIndex, error) {
	return indexRecords(update.ComputeLayout(schema).GetLength(), data)
}

func indexRecords(elementCount int, data []byte) (SumIndex, error) {
	if err := sumFormat.checkPrefix(data); err != nil {
		return nil, err
	}
	chunkOffsets, offset := make(SumIndex, 0, elementCount/protocol.ChunkLength+1), prefixSize
	for chunkIndex := range elementCount / protocol.ChunkLength {
		if offset == len(data) || data[offset] > maxBitWidth || len(data)-offset <= int(data[offset])*bytesPerBit {
			return nil, protocol.Errorf(protocol.CodeMalformed,
				"chunk %d of the sum is truncated or wider than %d bits", chunkIndex, maxBitWidth)
		}
		chunkOffsets, offset = append(chunkOffsets, uint32(offset)), offset+1+int(data[offset])*bytesPerBit
	}
	if offset != len(data) {
		return nil, protocol.Errorf(protocol.CodeMalformed, "sum has %d bytes after its last chunk", len(data)-offset)
	}
	return append(chunkOffsets, uint32(offset)), nil
}

// addRange adds the elements from start, the first of a chunk, to steps.
func (e *encodedSum) addRange(steps []int32, start int) error {
	var packed packedChunk
	chunkIndex := start / protocol.ChunkLength
	buffer, startOffset := recordBuffers.Get().(*[]byte), e.chunkOffsets[chunkIndex]
	defer recordBuffers.Put(buffer)
	records := resizeBuffer(buffer, int(e.chunkOffsets[chunkIndex+len(steps)/protocol.ChunkLength]-startOffset))
	if size, err := e.content.ReadAt(records, int64(startOffset)); size < len(records) {
		return err
	}
	for chunk := range slices.Chunk(steps, protocol.ChunkLength) {
		record := records[e.chunkOffsets[chunkIndex]-startOffset:]
		bitWidth := uint(record[0])
		copy(packed[:bitWidth*bytesPerBit], record[1:])
		if expected := addPackedChunk((*chunkTotals)(chunk), &packed, bitWidth); expected != bitWidth {
			return protocol.Errorf(protocol.CodeMalformed,
				"chunk %d of the sum has bit width %d, expected %d", chunkIndex, bitWidth, expected)
		}
		chunkIndex++
	}
	return nil
}

func encodeZigzag(value int32) uint32 { return uint32(value<<1 ^ value>>31) }

func decodeZigzag(code uint32) int32 { return int32(code>>1 ^ -(code & 1)) }

func computeBitWidth(totals *chunkTotals) uint {
	var codeBits uint32
	for index := 0; index <= len(totals)-4; index += 4 {
		codeBits |= encodeZigzag(totals[index]) | encodeZigzag(totals[index+1]) | encodeZigzag(totals[index+2]) | encodeZigzag(totals[index+3])
	}
	return uint(bits.Len32(codeBits))
}

// packChunk stores a whole word for each element, which avoids a branch.
func packChunk(packed *packedChunk, totals *chunkTotals, bitWidth uint) {
	if bitWidth <= maxNarrowBitWidth {
		packNarrowChunk(packed, totals, bitWidth)
		return
	}
	var word uint64
	var bitOffset uint
	for _, value := range totals {
		word |= uint64(encodeZigzag(value)) << (bitOffset % 8)
		byteOffset := bitOffset / 8 % (maxChunkSize - 1)
		binary.LittleEndian.PutUint64(packed[byteOffset:byteOffset+8], word)
		word >>= (bitOffset%8 + bitWidth) & 56
		bitOffset += bitWidth
	}
}

// addPackedChunk returns the smallest bit width of the packed elements.
func addPackedChunk(totals *chunkTotals, packed *packedChunk, bitWidth uint) uint {
	if bitWidth <= maxNarrowBitWidth {
		return addNarrowChunk(totals, packed, bitWidth)
	}
	mask := uint32(uint64(1)<<bitWidth - 1)
	var codeBits uint32
	var bitOffset uint
	for index := range totals {
		byteOffset := bitOffset / 8 % (maxChunkSize - 1)
		code := uint32(binary.LittleEndian.Uint64(packed[byteOffset:byteOffset+8])>>(bitOffset%8)) & mask
		totals[index] += decodeZigzag(code)
		codeBits |= code
		bitOffset += bitWidth
	}
	return uint(bits.Len32(codeBits))
}

// packNarrowChunk is packChunk for four elements at a time.
func packNarrowChunk(packed *packedChunk, totals *chunkTotals, bitWidth uint) {
	var word uint64
	var bitOffset uint
	bitWidth &= maxNarrowBitWidth
	for index := 0; index <= len(totals)-4; index += 4 {
		codes := uint64(encodeZigzag(totals[index+3]))<<bitWidth | uint64(encodeZigzag(totals[index+2]))
		codes = (codes<<bitWidth|uint64(encodeZigzag(totals[index+1])))<<bitWidth | uint64(encodeZigzag(totals[index]))
		word |= codes << (bitOffset % 8)
		byteOffset := bitOffset / 8 % (maxChunkSize - 1)
		binary.LittleEndian.PutUint64(packed[byteOffset:byteOffset+8], word)
		bitOffset += 4 * bitWidth
		word = codes >> (4*bitWidth - 4) * uint64(bitOffset/4%2) // The next word repeats a last half byte.
	}
}

// addNarrowChunk is addPackedChunk for four elements at a time.
func addNarrowChunk(totals *chunkTotals, packed *packedChunk, bitWidth uint) uint {
	bitWidth &= maxNarrowBitWidth
	mask := uint32(1)<<bitWidth - 1
	var wordBits uint64
	var bitOffset uint
	for index := 0; index <= len(totals)-4; index += 4 {
		byteOffset := bitOffset / 8 % (maxChunkSize - 1)
		word := binary.LittleEndian.Uint64(packed[byteOffset:byteOffset+8]) >> (bitOffset % 8)
		wordBits |= word
		totals[index] += decodeZigzag(uint32(word) & mask)
		totals[index+1] += decodeZigzag(uint32(word>>bitWidth) & mask)
		totals[index+2] += decodeZigzag(uint32(word>>(2*bitWidth)) & mask)
		totals[index+3] += decodeZigzag(uint32(word>>(3*bitWidth)) & mask)
		bitOffset += 4 * bitWidth
	}
	wordBits |= wordBits >> (2 * bitWidth)
	return uint(bits.Len32(uint32(wordBits|wordBits>>bitWidth) & mask))
}
