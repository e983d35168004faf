package aggregate

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// quartersPerChunk is the number of partial sums that one rotated chunk covers.
const quartersPerChunk = protocol.RotatedChunkLength / protocol.ChunkLength

// addRotatedChunk adds chunk to the partial sums from firstIndex. A shifted and masked word of
// codes is four lanes, so the codes are never unpacked. See journal/compact-updates.md.
func (s *Sum) addRotatedChunk(firstIndex int, chunk update.Chunk) {
	multiplier, codes, codeWidth := int32(chunk.GetMultiplier()), chunk.GetCodes(), chunk.GetCodeWidth()
	capacity := int32(math.MaxUint16)
	if codeWidth == 2 {
		capacity /= 3
	}
	// Only a multiplier that is out of bound exceeds the capacity.
	for ; multiplier > 0; multiplier -= capacity {
		part := min(multiplier, capacity)
		for quarter := range quartersPerChunk {
			partial := s.reservePartial(firstIndex+quarter, part, capacity)
			partial.rotatedWidth = uint8(codeWidth)
			if codeWidth == 1 {
				partial.add1BitCodes((*[32]byte)(codes[32*quarter:]), uint64(part))
			} else {
				partial.add2BitCodes((*[64]byte)(codes[64*quarter:]), uint64(part))
			}
		}
	}
}

const lowLaneBits = 0x0001000100010001

func (p *partialSum) add1BitCodes(codes *[32]byte, multiplier uint64) {
	for index := range len(codes) / 8 {
		p.add1BitWord(index, binary.LittleEndian.Uint64(codes[8*index:8*index+8]), multiplier)
	}
}

// add1BitWord adds the 64 codes of word to the elements from 64*wordIndex.
func (p *partialSum) add1BitWord(wordIndex int, word, multiplier uint64) {
	lanes := (*[8][2]uint64)(p.lanes[8*wordIndex : 8*wordIndex+8])
	word = addCodePair(&lanes[0], word, 1, lowLaneBits, multiplier)
	word = addCodePair(&lanes[1], word, 1, lowLaneBits, multiplier)
	word = addCodePair(&lanes[2], word, 1, lowLaneBits, multiplier)
	word = addCodePair(&lanes[3], word, 1, lowLaneBits, multiplier)
	word = addCodePair(&lanes[4], word, 1, lowLaneBits, multiplier)
	word = addCodePair(&lanes[5], word, 1, lowLaneBits, multiplier)
	word = addCodePair(&lanes[6], word, 1, lowLaneBits, multiplier)
	addCodePair(&lanes[7], word, 1, lowLaneBits, multiplier)
}

func (p *partialSum) add2BitCodes(codes *[64]byte, multiplier uint64) {
	for index := range len(codes) / 8 {
		lanes, word := (*[4][2]uint64)(p.lanes[4*index:4*index+4]), binary.LittleEndian.Uint64(codes[8*index:8*index+8])
		word = addCodePair(&lanes[0], word, 2, 3*lowLaneBits, multiplier)
		word = addCodePair(&lanes[1], word, 2, 3*lowLaneBits, multiplier)
		word = addCodePair(&lanes[2], word, 2, 3*lowLaneBits, multiplier)
		addCodePair(&lanes[3], word, 2, 3*lowLaneBits, multiplier)
	}
}

// addCodePair adds the two lowest codes of each 16 bits of word, and returns word without them.
func addCodePair(lanes *[2]uint64, word uint64, codeWidth uint, mask, multiplier uint64) uint64 {
	lanes[0] += (word & mask) * multiplier
	word >>= codeWidth
	lanes[1] += (word & mask) * multiplier
	return word >> codeWidth
}

// addCodesToTotals converts the sums of multiplier*code to sums of multiplier*level.
func (p *partialSum) addCodesToTotals(totals *chunkTotals) {
	maxLevel, stride := int32(1)<<p.rotatedWidth-1, 16/p.rotatedWidth
	biases := [2]int32{maxLevel * (p.multiplierSum - p.skippedSums[0]), maxLevel * (p.multiplierSum - p.skippedSums[1])}
	for wordIndex := range uint8(2 * len(p.lanes)) {
		bias := biases[int(wordIndex)/len(p.lanes)]
		word, index := p.lanes[wordIndex/2][wordIndex%2], 4*wordIndex-3*(wordIndex&(stride-1))
		totals[index] += 2*int32(uint16(word)) - bias
		totals[index+stride] += 2*int32(uint16(word>>16)) - bias
		totals[index+2*stride] += 2*int32(uint16(word>>32)) - bias
		totals[index+3*stride] += 2*int32(word>>48) - bias
	}
}

// invertRotation returns the sum with its rotated groups in the coordinates of the model.
func (s *Sum) invertRotation(roundNumber uint64) *Sum {
	if !slices.ContainsFunc(s.layout.Encodings, protocol.Encoding.IsRotated) {
		return s
	}
	inverted := &Sum{chunkCount: s.chunkCount, totals: make([]chunkTotals, s.chunkCount)}
	var buffer chunkTotals
	var steps [protocol.RotatedChunkLength]int32
	for groupIndex, encoding := range s.layout.Encodings {
		chunkLength := encoding.GetChunkLength()
		for start := s.layout.GroupOffsets[groupIndex]; start < s.layout.GroupOffsets[groupIndex+1]; start += chunkLength {
			for offset := 0; offset < chunkLength; offset += protocol.ChunkLength {
				copy(steps[offset:], s.loadChunk((start+offset)/protocol.ChunkLength, &buffer)[:])
			}
			if encoding.IsRotated() {
				update.InvertRotation(&steps, encoding, roundNumber, start)
			}
			for offset := 0; offset < chunkLength; offset += protocol.ChunkLength {
				inverted.totals[(start+offset)/protocol.ChunkLength] = chunkTotals(steps[offset:])
			}
		}
	}
	return inverted
}
