// Package aggregate adds updates and derives the next model from their sum. It performs
// no I/O, and its results are bit-identical on every architecture.
//
// Add the included blobs of a round to a Sum, in any order and grouping, and pass it to
// ComputeNextModel. docs/model-formats.md specifies the arithmetic and the four byte
// formats: encoded sum, model, 8-bit copy and optimizer state.
//
// Functions are safe for concurrent use. A Sum is safe for concurrent reads; AddBlobs,
// Merge, MergeEncoded, Subtract and Reset need exclusive access to their receiver.
package aggregate

import (
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// maxPartialMultiplier is the sum of multipliers up to which biased bytes cannot overflow a
// 16-bit lane.
const maxPartialMultiplier = math.MaxUint16 / math.MaxUint8

type chunkTotals = [protocol.ChunkLength]int32

// partialSum holds the most recent additions to one chunk in 16-bit lanes, so that one
// multiplication handles four values and an addition touches half as much memory.
type partialSum struct {
	// lanes[i][0] holds the sums of multiplier*(value+128) for the values 8i, 8i+2, 8i+4
	// and 8i+6, and lanes[i][1] for the four values between them.
	lanes [protocol.ChunkLength / 8][2]uint64
	// multiplierSum is so small that no lane overflows.
	multiplierSum int32
	// skippedSums holds, for each half of the chunk, the part of multiplierSum that added no codes to it.
	skippedSums [2]int32
	// rotatedWidth is zero for int8. Otherwise, lanes holds codes of this width; see addRotatedChunk.
	rotatedWidth uint8
}

// addValues is unrolled by hand, because the compiler does not unroll loops.
func (p *partialSum) addValues(values *[protocol.ChunkLength]byte, multiplier uint64) {
	for index := range len(p.lanes) / 4 {
		lanes, words := (*[4][2]uint64)(p.lanes[4*index:4*index+4]), (*[32]byte)(values[32*index:32*index+32])
		addWord(&lanes[0], binary.LittleEndian.Uint64(words[0:]), multiplier)
		addWord(&lanes[1], binary.LittleEndian.Uint64(words[8:]), multiplier)
		addWord(&lanes[2], binary.LittleEndian.Uint64(words[16:]), multiplier)
		addWord(&lanes[3], binary.LittleEndian.Uint64(words[24:]), multiplier)
	}
}

func addWord(lanes *[2]uint64, word, multiplier uint64) {
	const signBits, evenBytes = 0x8080808080808080, 0x00ff00ff00ff00ff
	biased := word ^ signBits
	lanes[0] += (biased & evenBytes) * multiplier
	lanes[1] += (biased >> 8 & evenBytes) * multiplier
}

func (p *partialSum) addToTotals(totals *chunkTotals) {
	if p.rotatedWidth != 0 {
		p.addCodesToTotals(totals)
		return
	}
	bias := 128 * p.multiplierSum
	for index := range p.lanes {
		even, odd, values := p.lanes[index][0], p.lanes[index][1], (*[8]int32)(totals[8*index:8*index+8])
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

// Sum is the element-wise int32 sum of update vectors, in steps. It does not overflow
// for up to protocol.MaxSampleSize in-bound updates, and wraps otherwise. Rotated groups stay
// rotated, so that ComputeNextModel inverts the rotation once per round.
type Sum struct {
	layout   update.Layout
	blobSize int
	// A chunk of a sum has protocol.ChunkLength elements, in every encoding.
	chunkCount int
	// The value of chunk i is totals[i] plus partials[i]. Each is nil until its first write.
	totals   []chunkTotals
	partials []partialSum
}

// allocateOnce returns *elements, after allocating count of them if it is nil.
func allocateOnce[T any](elements *[]T, count int) []T {
	if *elements == nil {
		*elements = make([]T, count)
		// An addition reads before it writes. On a new page, that costs two faults and an
		// interrupt of every core that runs the process.
		clear(*elements)
	}
	return *elements
}

func (s *Sum) getWritableTotals(chunkIndex int) *chunkTotals {
	return &allocateOnce(&s.totals, s.chunkCount)[chunkIndex]
}

func countChunks(schema *protocol.Schema) int {
	return update.ComputeLayout(schema).GetLength() / protocol.ChunkLength
}

// NewSum returns the sum of no updates under schema.
func NewSum(schema *protocol.Schema) *Sum {
	return &Sum{layout: update.ComputeLayout(schema), blobSize: schema.GetBlobSize(), chunkCount: countChunks(schema)}
}

// Reset sets s to zero and keeps its memory.
func (s *Sum) Reset() {
	clear(s.totals)
	clear(s.partials)
}

// AddBlobs adds blobs, or nothing if one has the wrong size. sliceIndex is Schema.SelectSlice of
// each of their units. It is fastest for multiples of BatchLength blobs; see journal/kernels.md.
func (s *Sum) AddBlobs(sliceIndex int, blobs ...[]byte) error {
	for _, blob := range blobs {
		if err := update.CheckBlobSize(len(blob), s.blobSize); err != nil {
			return err
		}
	}
	blobOffset := 0
	for groupIndex, encoding := range s.layout.Encodings {
		start, end := s.layout.GroupOffsets[groupIndex], s.layout.GroupOffsets[groupIndex+1]
		remaining := blobs
		for ; encoding == protocol.EncodingRotated1Bit && len(remaining) >= BatchLength; remaining = remaining[BatchLength:] {
			s.add1BitBatch(start, end, (*[BatchLength][]byte)(remaining), blobOffset)
		}
		for _, blob := range remaining { // Alternating between the blobs would defeat the prefetcher.
			s.addGroup(start, end, encoding, sliceIndex, blob[blobOffset:])
		}
		blobOffset += (end - start) / encoding.GetChunkLength() * encoding.GetChunkSize()
	}
	return nil
}

// addGroup adds the chunks at the start of data to the elements from start to end.
func (s *Sum) addGroup(start, end int, encoding protocol.Encoding, sliceIndex int, data []byte) {
	chunkLength, isSliced, sliceOffset := encoding.GetChunkLength(), encoding.GetSliceCount() > 1, encoding.GetSliceOffset(sliceIndex)
	for chunk := range update.SplitChunks(encoding, data, (end-start)/chunkLength) {
		switch {
		case isSliced:
			s.addSlicedChunk(start+sliceOffset, chunk)
		case chunk.IsRotated():
			s.addRotatedChunk(start/protocol.ChunkLength, chunk)
		default:
			s.addInt8Chunk(start/protocol.ChunkLength, chunk)
		}
		start += chunkLength
	}
}

func (s *Sum) addInt8Chunk(chunkIndex int, chunk update.Chunk) {
	multiplier := int32(chunk.GetMultiplier())
	if multiplier > maxPartialMultiplier {
		chunk.AddSteps(s.getWritableTotals(chunkIndex)[:])
		return
	}
	s.reservePartial(chunkIndex, multiplier, maxPartialMultiplier).addValues((*[protocol.ChunkLength]byte)(chunk.GetCodes()), uint64(multiplier))
}

// reservePartial adds multiplier to the multiplierSum of a partial sum, which it first empties into
// the totals if that would exceed capacity.
func (s *Sum) reservePartial(chunkIndex int, multiplier, capacity int32) *partialSum {
	partial := &allocateOnce(&s.partials, s.chunkCount)[chunkIndex]
	if partial.multiplierSum+multiplier > capacity {
		partial.addToTotals(s.getWritableTotals(chunkIndex))
		*partial = partialSum{}
	}
	partial.multiplierSum += multiplier
	return partial
}

// loadChunk returns the value of a chunk, either in buffer or in the memory of s.
func (s *Sum) loadChunk(chunkIndex int, buffer *chunkTotals) *chunkTotals {
	switch {
	case s.totals == nil:
		*buffer = chunkTotals{}
	case s.partials == nil:
		return &s.totals[chunkIndex]
	default:
		*buffer = s.totals[chunkIndex]
	}
	if s.partials != nil {
		s.partials[chunkIndex].addToTotals(buffer)
	}
	return buffer
}

// Merge adds other to s.
func (s *Sum) Merge(other *Sum) error { return s.addMultiple(other, 1) }

// Subtract undoes Merge(other).
func (s *Sum) Subtract(other *Sum) error { return s.addMultiple(other, -1) }

func (s *Sum) addMultiple(other *Sum, factor int32) error {
	if err := other.checkChunkCount(s.chunkCount); err != nil {
		return err
	}
	var buffer chunkTotals
	for chunkIndex := range s.chunkCount {
		totals := s.getWritableTotals(chunkIndex)
		for index, value := range other.loadChunk(chunkIndex, &buffer) {
			totals[index] += factor * value
		}
	}
	return nil
}

func (s *Sum) checkChunkCount(expected int) error {
	if s.chunkCount != expected {
		return protocol.Errorf(protocol.CodeSizeMismatch, "sum has %d chunks, expected %d", s.chunkCount, expected)
	}
	return nil
}

// visitRange passes count elements from offset to visit, in consecutive slices. start is
// the index of a slice's first element, relative to offset.
func (s *Sum) visitRange(offset, count int, visit func(start int, steps []int32)) {
	var buffer chunkTotals
	for start := 0; start < count; {
		steps := s.loadChunk((offset+start)/protocol.ChunkLength, &buffer)[(offset+start)%protocol.ChunkLength:]
		steps = steps[:min(len(steps), count-start)]
		visit(start, steps)
		start += len(steps)
	}
}
