package aggregate

import (
	"encoding/binary"
	"math/bits"
	"slices"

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

// GetMaxEncodedSumSize returns the size limit of an encoded sum under schema.
func GetMaxEncodedSumSize(schema *protocol.Schema) int {
	return prefixSize + countChunks(schema)*maxChunkSize
}

// Encode returns the canonical encoding of s.
func (s *Sum) Encode() []byte {
	encoded := slices.Grow(sumFormat.newFile(prefixSize), s.estimateEncodedSize())
	var buffer chunkTotals
	var packed packedChunk
	for chunkIndex := range s.chunkCount {
		encoded = appendChunk(encoded, s.loadChunk(chunkIndex, &buffer), &packed)
	}
	return encoded
}

// AddToEncoded returns the canonical encoding of s plus the sum with the canonical encoding data.
// It modifies neither, and allocates only the result.
func (s *Sum) AddToEncoded(data []byte) ([]byte, error) {
	encoded := slices.Grow(sumFormat.newFile(prefixSize), max(len(data), s.estimateEncodedSize())+s.chunkCount*bytesPerBit)
	var totals chunkTotals
	var packed packedChunk
	err := s.visitEncodedChunks(data, func(chunkIndex int, other *packedChunk, bitWidth uint) uint {
		totals = *s.loadChunk(chunkIndex, &totals)
		minBitWidth := addPackedChunk(&totals, other, bitWidth)
		encoded = appendChunk(encoded, &totals, &packed)
		return minBitWidth
	})
	if err != nil {
		return nil, err
	}
	return encoded, nil
}

type packedChunk = [maxChunkSize + packingSlack]byte

func appendChunk(encoded []byte, totals *chunkTotals, scratch *packedChunk) []byte {
	bitWidth := computeBitWidth(totals)
	packChunk(scratch, totals, bitWidth)
	return append(append(encoded, byte(bitWidth)), scratch[:bitWidth*bytesPerBit]...)
}

// estimateEncodedSize samples the chunks and adds 3%. A store keeps up to 36 encodings, with their
// unused capacity.
func (s *Sum) estimateEncodedSize() (size int) {
	const stride = 31
	var buffer chunkTotals
	for chunkIndex := 0; chunkIndex < s.chunkCount; chunkIndex += stride {
		size += min(stride, s.chunkCount-chunkIndex) * (1 + int(computeBitWidth(s.loadChunk(chunkIndex, &buffer)))*bytesPerBit)
	}
	return size + size/32
}

// DecodeSum parses the canonical encoding of a sum under schema.
func DecodeSum(schema *protocol.Schema, data []byte) (*Sum, error) {
	sum := NewSum(schema)
	if err := sum.MergeEncoded(data); err != nil {
		return nil, err
	}
	return sum, nil
}

// MergeEncoded adds the sum with the canonical encoding data to s, without decoding it first. After
// an error, s holds a part of it and must be discarded.
func (s *Sum) MergeEncoded(data []byte) error {
	return s.visitEncodedChunks(data, func(chunkIndex int, packed *packedChunk, bitWidth uint) uint {
		return addPackedChunk(s.getWritableTotals(chunkIndex), packed, bitWidth)
	})
}

// visitEncodedChunks parses data, a sum with the schema of s. visit returns the smallest bit width of its chunk.
func (s *Sum) visitEncodedChunks(data []byte, visit func(chunkIndex int, packed *packedChunk, bitWidth uint) uint) error {
	if err := sumFormat.checkPrefix(data); err != nil {
		return err
	}
	data = data[prefixSize:]
	var packed packedChunk
	for chunkIndex := range s.chunkCount {
		if len(data) == 0 || data[0] > maxBitWidth || len(data) <= int(data[0])*bytesPerBit {
			return protocol.Errorf(protocol.CodeMalformed, "chunk %d of the sum is truncated or wider than %d bits", chunkIndex, maxBitWidth)
		}
		bitWidth := uint(data[0])
		data = data[1+copy(packed[:bitWidth*bytesPerBit], data[1:]):]
		if expected := visit(chunkIndex, &packed, bitWidth); expected != bitWidth {
			return protocol.Errorf(protocol.CodeMalformed, "chunk %d of the sum has bit width %d, expected %d", chunkIndex, bitWidth, expected)
		}
	}
	if len(data) != 0 {
		return protocol.Errorf(protocol.CodeMalformed, "sum has %d bytes after its last chunk", len(data))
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
