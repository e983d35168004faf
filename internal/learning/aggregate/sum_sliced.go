package aggregate

import (
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// halfLength is the number of elements of the shortest slice, which is half of a partial sum.
const halfLength = protocol.ChunkLength / 2

// addSlicedChunk adds the codes of chunk to the elements from elementIndex, a multiple of halfLength.
func (s *Sum) addSlicedChunk(elementIndex int, chunk update.Chunk) {
	multiplier := int32(chunk.GetMultiplier())
	for codes := chunk.GetCodes(); len(codes) > 0; codes, elementIndex = codes[halfLength/8:], elementIndex+halfLength {
		partial, half := s.reservePartial(elementIndex/protocol.ChunkLength, multiplier, math.MaxUint16), elementIndex/halfLength%2
		partial.rotatedWidth = 1
		partial.skippedSums[1-half] += multiplier
		partial.add1BitWord(2*half, binary.LittleEndian.Uint64(codes), uint64(multiplier))
		partial.add1BitWord(2*half+1, binary.LittleEndian.Uint64(codes[8:]), uint64(multiplier))
	}
}
