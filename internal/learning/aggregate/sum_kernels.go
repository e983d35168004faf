package aggregate

import (
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The kernels add the codes of a chunk in the four 16-bit lanes of 64-bit words, so that one multiplication
// handles four elements. The compiler neither vectorizes nor unrolls, so they are unrolled by hand. See
// journal/kernels.md.

const (
	laneWidth, lanesPerWord = 16, 4
	// lowLaneBits has the lowest bit of each lane.
	lowLaneBits = 0x0001000100010001
)

// laneSum holds the recent additions to one slice of each chunk of a group. Its words are as consecutive as the
// codes in a blob, so an addition streams through both, whatever their size.
type laneSum struct {
	encoding protocol.Encoding
	// Each 64 bits of codes have n = laneWidth/codeWidth words. Lane j of the word with index k among them holds
	// the sum of multiplier*code for the code with index j*n+k. An int8 value has the code value+128.
	words []uint64
	// multiplierSums has an element for each chunk. Its product with the largest code fits into a lane.
	// While it is zero, the words of the chunk are arbitrary.
	multiplierSums []uint16
}

func newLaneSum(encoding protocol.Encoding, chunkCount int) *laneSum {
	words := make([]uint64, chunkCount*encoding.GetSliceLength()/lanesPerWord)
	return &laneSum{encoding: encoding, words: words, multiplierSums: make([]uint16, chunkCount)}
}

// addChunks adds a range of the chunks in data, times weight. getTotals returns the elements of a chunk's slice,
// which take what does not fit into the lanes.
func (l *laneSum) addChunks(data []byte, weight, firstChunk, endChunk int, getTotals func(chunkIndex int) []int32) {
	chunkSize, codeWidth := l.encoding.GetChunkSize(), l.encoding.GetCodeWidth()
	wordCount, maxMultiplierSum := l.encoding.GetSliceLength()/lanesPerWord, math.MaxUint16/uint64(1<<codeWidth-1)
	for chunkIndex := firstChunk; chunkIndex < endChunk; chunkIndex++ {
		chunk, words := data[chunkIndex*chunkSize:][:chunkSize], l.words[chunkIndex*wordCount:][:wordCount]
		multiplier := uint64(binary.LittleEndian.Uint16(chunk)) * uint64(weight)
		if multiplier > maxMultiplierSum {
			update.NewChunk(l.encoding, chunk).AddSteps(getTotals(chunkIndex), weight)
			continue
		} else if uint64(l.multiplierSums[chunkIndex])+multiplier > maxMultiplierSum {
			l.readChunk(getTotals(chunkIndex), chunkIndex)
			l.multiplierSums[chunkIndex] = 0
		}
		if l.multiplierSums[chunkIndex] == 0 {
			clear(words) // A new page that is read first takes two faults, and the second interrupts all cores.
		}
		l.multiplierSums[chunkIndex] += uint16(multiplier)
		switch codeWidth {
		case 1:
			add1BitCodes(words, chunk[2:], multiplier, lowLaneBits)
		case 2:
			add2BitCodes(words, chunk[2:], multiplier, 3*lowLaneBits)
		default:
			addInt8Codes(words, chunk[2:], multiplier, math.MaxUint8*lowLaneBits, 0x8080*lowLaneBits)
		}
	}
}

// The masks are parameters of functions that are not inlined, because the compiler reloads a constant for each use.
//
//go:noinline
func add1BitCodes(words []uint64, codes []byte, multiplier, mask uint64) {
	for ; len(words) >= 16 && len(codes) >= 8; words, codes = words[16:], codes[8:] {
		bits := binary.LittleEndian.Uint64(codes)
		addFourWords((*[4]uint64)(words), bits, multiplier, mask, 1)
		addFourWords((*[4]uint64)(words[4:]), bits>>4, multiplier, mask, 1)
		addFourWords((*[4]uint64)(words[8:]), bits>>8, multiplier, mask, 1)
		addFourWords((*[4]uint64)(words[12:]), bits>>12, multiplier, mask, 1)
	}
}

//go:noinline
func add2BitCodes(words []uint64, codes []byte, multiplier, mask uint64) {
	for ; len(words) >= 8 && len(codes) >= 8; words, codes = words[8:], codes[8:] {
		bits := binary.LittleEndian.Uint64(codes)
		addFourWords((*[4]uint64)(words), bits, multiplier, mask, 2)
		addFourWords((*[4]uint64)(words[4:]), bits>>8, multiplier, mask, 2)
	}
}

func addFourWords(words *[4]uint64, bits, multiplier, mask uint64, codeWidth uint) {
	words[0] += bits & mask * multiplier
	words[1] += bits >> codeWidth & mask * multiplier
	words[2] += bits >> (2 * codeWidth) & mask * multiplier
	words[3] += bits >> (3 * codeWidth) & mask * multiplier
}

//go:noinline
func addInt8Codes(words []uint64, values []byte, multiplier, mask, signBits uint64) {
	for ; len(words) >= 8 && len(values) >= 32; words, values = words[8:], values[32:] {
		addTwoWords((*[2]uint64)(words), binary.LittleEndian.Uint64(values)^signBits, multiplier, mask)
		addTwoWords((*[2]uint64)(words[2:]), binary.LittleEndian.Uint64(values[8:])^signBits, multiplier, mask)
		addTwoWords((*[2]uint64)(words[4:]), binary.LittleEndian.Uint64(values[16:])^signBits, multiplier, mask)
		addTwoWords((*[2]uint64)(words[6:]), binary.LittleEndian.Uint64(values[24:])^signBits, multiplier, mask)
	}
}

func addTwoWords(words *[2]uint64, bits, multiplier, mask uint64) {
	words[0] += bits & mask * multiplier
	words[1] += bits >> 8 & mask * multiplier
}

// readChunk adds the steps in the lanes of a chunk to totals, which has an element for each code.
func (l *laneSum) readChunk(totals []int32, chunkIndex int) {
	if l.multiplierSums[chunkIndex] == 0 {
		return
	}
	codeWidth, wordCount := l.encoding.GetCodeWidth(), len(totals)/lanesPerWord
	// The level of a rotated code is twice the code, less the largest code.
	stride, scale, bias := laneWidth/codeWidth, int32(2), int32(l.multiplierSums[chunkIndex])*(1<<codeWidth-1)
	if !l.encoding.IsRotated() {
		scale, bias = 1, int32(l.multiplierSums[chunkIndex])*128
	}
	for index, word := range l.words[chunkIndex*wordCount:][:wordCount] {
		first := index&-stride*lanesPerWord + index&(stride-1)
		totals[first] += scale*int32(uint16(word)) - bias
		totals[first+stride] += scale*int32(uint16(word>>16)) - bias
		totals[first+2*stride] += scale*int32(uint16(word>>32)) - bias
		totals[first+3*stride] += scale*int32(word>>48) - bias
	}
}
