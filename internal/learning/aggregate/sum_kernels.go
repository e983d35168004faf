package aggregate

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The kernels add one chunk of several blobs in the narrow lanes of 64-bit words, so that one
// multiplication handles four or eight elements. They widen the lanes before those can overflow. The
// compiler neither vectorizes nor unrolls, so they are unrolled by hand. See journal/kernels.md.

const (
	evenBytes, lowByteBits = 0x00ff00ff00ff00ff, 0x0101010101010101
	// maxInt8MultiplierSum is the sum of multipliers up to which biased bytes fit into 16-bit lanes.
	maxInt8MultiplierSum = math.MaxUint16 / math.MaxUint8
	// maxKernelBlobCount is the number of blobs that a kernel reads side by side. Their multipliers, of
	// one byte each, fit into 16-bit lanes together.
	maxKernelBlobCount = 32
)

// addChunks adds to steps the chunks that each of blobs, which have one slice, holds from offset on.
func addChunks(steps []int32, encoding protocol.Encoding, sliceIndex int, blobs [][]byte, offset int) {
	chunkLength, chunkSize := encoding.GetChunkLength(), encoding.GetChunkSize()
	sliceOffset, sliceLength := encoding.GetSliceOffset(sliceIndex), encoding.GetSliceLength()
	isRotated, kernel := encoding.IsRotated(), bitKernel{encoding: encoding, codeWidth: encoding.GetCodeWidth()}
	for group := range slices.Chunk(blobs, maxKernelBlobCount) {
		for chunkIndex := range len(steps) / chunkLength {
			start, chunkOffset := chunkIndex*chunkLength+sliceOffset, offset+chunkIndex*chunkSize
			if isRotated {
				kernel.addChunk(steps[start:start+sliceLength], group, chunkOffset)
			} else {
				addInt8Chunk((*chunkTotals)(steps[start:]), group, chunkOffset)
			}
		}
	}
}

// int8Lanes holds at [i][0] the sums of multiplier*(value+128) for the values 8i, 8i+2, 8i+4 and 8i+6,
// and at [i][1] those for the four values between them.
type int8Lanes [protocol.ChunkLength / 8][2]uint64

func addInt8Chunk(totals *chunkTotals, blobs [][]byte, offset int) {
	var lanes int8Lanes
	var multiplierSum int32
	for _, blob := range blobs {
		multiplier := int32(binary.LittleEndian.Uint16(blob[offset:]))
		if multiplier > maxInt8MultiplierSum {
			update.NewChunk(protocol.EncodingInt8, blob[offset:]).AddSteps(totals[:])
			continue
		}
		if multiplierSum+multiplier > maxInt8MultiplierSum {
			lanes.addToTotals(totals, multiplierSum)
			lanes, multiplierSum = int8Lanes{}, 0
		}
		lanes.addValues((*[protocol.ChunkLength]byte)(blob[offset+2:]), uint64(multiplier))
		multiplierSum += multiplier
	}
	lanes.addToTotals(totals, multiplierSum)
}

func (l *int8Lanes) addValues(values *[protocol.ChunkLength]byte, multiplier uint64) {
	for index := range len(l) / 4 {
		lanes, words := (*[4][2]uint64)(l[4*index:4*index+4]), (*[32]byte)(values[32*index:32*index+32])
		addWord(&lanes[0], binary.LittleEndian.Uint64(words[0:]), multiplier)
		addWord(&lanes[1], binary.LittleEndian.Uint64(words[8:]), multiplier)
		addWord(&lanes[2], binary.LittleEndian.Uint64(words[16:]), multiplier)
		addWord(&lanes[3], binary.LittleEndian.Uint64(words[24:]), multiplier)
	}
}

func addWord(lanes *[2]uint64, word, multiplier uint64) {
	const signBits = 0x8080808080808080
	biased := word ^ signBits
	lanes[0] += (biased & evenBytes) * multiplier
	lanes[1] += (biased >> 8 & evenBytes) * multiplier
}

func (l *int8Lanes) addToTotals(totals *chunkTotals, multiplierSum int32) {
	bias := 128 * multiplierSum
	for index := range l {
		even, odd, values := l[index][0], l[index][1], (*[8]int32)(totals[8*index:8*index+8])
		values[0] += int32(uint16(even)) - bias
		values[1] += int32(uint16(odd)) - bias
		values[2] += int32(uint16(even>>16)) - bias
		values[3] += int32(uint16(odd>>16)) - bias
		values[4] += int32(uint16(even>>32)) - bias
		values[5] += int32(uint16(odd>>32)) - bias
		values[6] += int32(even>>48) - bias
		values[7] += int32(odd>>48) - bias
	}
}

// weightedWord is 64 bits of codes, with the multiplier of their chunk.
type weightedWord struct{ bits, multiplier uint64 }

// bitCounts holds, in the 16-bit lane j of element i, the sum of the multipliers of the words that have
// bit 16j+i.
type bitCounts [16]uint64

// bitKernel adds rotated chunks. A code of two bits counts as two codes of one.
type bitKernel struct {
	encoding  protocol.Encoding
	codeWidth int
	// words holds the chunks word by word, so that the innermost loop reads consecutive memory.
	words [2 * protocol.RotatedChunkLength / 64][maxKernelBlobCount]weightedWord
}

// addChunk adds the chunk at offset of each blob to totals, which has an element for each code.
func (k *bitKernel) addChunk(totals []int32, blobs [][]byte, offset int) {
	words := k.words[:len(totals)*k.codeWidth/64]
	// A run is a sequence of chunks whose multipliers fit into one byte together.
	var runEnds [maxKernelBlobCount]uint8
	var chunkCount, runIndex, runSum, multiplierSum uint
	for _, blob := range blobs {
		chunk := blob[offset : offset+2+8*len(words)]
		multiplier := uint(binary.LittleEndian.Uint16(chunk))
		if multiplier > math.MaxUint8 { // At most 64 chunks of a group within the bound have such a multiplier.
			update.NewChunk(k.encoding, chunk).AddSteps(totals)
			continue
		}
		if runSum += multiplier; runSum > math.MaxUint8 {
			runIndex, runSum = runIndex+1, multiplier
		}
		for index := range words {
			words[index][chunkCount%maxKernelBlobCount] = weightedWord{binary.LittleEndian.Uint64(chunk[2+8*index:]),
				uint64(multiplier)}
		}
		chunkCount, multiplierSum = chunkCount+1, multiplierSum+multiplier
		runEnds[runIndex%maxKernelBlobCount] = uint8(chunkCount)
	}
	for index := range words {
		var counts bitCounts
		var runStart uint8
		for _, runEnd := range runEnds[:runIndex+1] {
			counts.addRun(words[index][runStart:runEnd], 0, lowByteBits)
			counts.addRun(words[index][runStart:runEnd], 4, lowByteBits)
			runStart = runEnd
		}
		if k.codeWidth == 1 {
			counts.add1BitLevels((*[64]int32)(totals[64*index:]), int32(multiplierSum))
		} else {
			counts.add2BitLevels((*[32]int32)(totals[32*index:]), int32(multiplierSum))
		}
	}
}

// addRun adds the bits firstBit to firstBit+3 of each byte. Counts for all eight would not fit into the
// registers of amd64. lowBits is a parameter, because the compiler would reload a constant for each use.
func (c *bitCounts) addRun(words []weightedWord, firstBit uint, lowBits uint64) {
	var first, second, third, fourth uint64
	firstBit &= 4
	for _, word := range words {
		bits := word.bits >> firstBit
		first += bits & lowBits * word.multiplier
		second += bits >> 1 & lowBits * word.multiplier
		third += bits >> 2 & lowBits * word.multiplier
		fourth += bits >> 3 & lowBits * word.multiplier
	}
	c.addBytes(firstBit, first)
	c.addBytes(firstBit+1, second)
	c.addBytes(firstBit+2, third)
	c.addBytes(firstBit+3, fourth)
}

func (c *bitCounts) addBytes(bitIndex uint, counts uint64) {
	c[bitIndex] += counts & evenBytes
	c[bitIndex+8] += counts >> 8 & evenBytes
}

func (c *bitCounts) add1BitLevels(totals *[64]int32, multiplierSum int32) {
	for index, counts := range c {
		totals[index] += 2*int32(uint16(counts)) - multiplierSum
		totals[index+16] += 2*int32(uint16(counts>>16)) - multiplierSum
		totals[index+32] += 2*int32(uint16(counts>>32)) - multiplierSum
		totals[index+48] += 2*int32(counts>>48) - multiplierSum
	}
}

func (c *bitCounts) add2BitLevels(totals *[32]int32, multiplierSum int32) {
	bias := 3 * multiplierSum
	for index := range len(c) / 2 {
		counts := c[2*index] + 2*c[2*index+1] // Each lane is at most 3 * 255 * maxKernelBlobCount.
		totals[index] += 2*int32(uint16(counts)) - bias
		totals[index+8] += 2*int32(uint16(counts>>16)) - bias
		totals[index+16] += 2*int32(uint16(counts>>32)) - bias
		totals[index+24] += 2*int32(counts>>48) - bias
	}
}
