package aggregate

import (
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// BatchLength is the number of blobs that AddBlobs adds in one pass over the sum.
const BatchLength = 4

// add1BitBatch adds the chunks from blobOffset of each blob to the elements from start to end.
func (s *Sum) add1BitBatch(start, end int, blobs *[BatchLength][]byte, blobOffset int) {
	for chunkSize := protocol.EncodingRotated1Bit.GetChunkSize(); start < end; start, blobOffset = start+protocol.RotatedChunkLength, blobOffset+chunkSize {
		s.add1BitChunks(start/protocol.ChunkLength, blobs, blobOffset)
	}
}

// add1BitChunks adds the chunk at blobOffset of each blob. If their multipliers fit into one byte
// together, one multiplication handles eight codes.
func (s *Sum) add1BitChunks(firstIndex int, blobs *[BatchLength][]byte, blobOffset int) {
	var chunks [BatchLength]update.Chunk
	var codes [BatchLength]*[protocol.RotatedChunkLength / 8]byte
	var multipliers [BatchLength]uint64
	var multiplierSum int32
	for index, blob := range blobs {
		chunks[index] = update.NewChunk(protocol.EncodingRotated1Bit, blob[blobOffset:])
		codes[index], multipliers[index] = (*[protocol.RotatedChunkLength / 8]byte)(chunks[index].GetCodes()), uint64(chunks[index].GetMultiplier())
		multiplierSum += int32(multipliers[index])
	}
	if multiplierSum > math.MaxUint8 {
		for _, chunk := range chunks {
			s.addRotatedChunk(firstIndex, chunk)
		}
		return
	}
	for quarter := range quartersPerChunk {
		partial := s.reservePartial(firstIndex+quarter, multiplierSum, math.MaxUint16)
		partial.rotatedWidth = 1
		for index := range len(partial.lanes) / 8 {
			offset := 32*quarter + 8*index
			addCodeWords((*[8][2]uint64)(partial.lanes[8*index:8*index+8]), &multipliers,
				binary.LittleEndian.Uint64(codes[0][offset:offset+8]), binary.LittleEndian.Uint64(codes[1][offset:offset+8]),
				binary.LittleEndian.Uint64(codes[2][offset:offset+8]), binary.LittleEndian.Uint64(codes[3][offset:offset+8]))
		}
	}
}

// addCodeWords adds the 64 codes of each of the words a to d.
func addCodeWords(lanes *[8][2]uint64, multipliers *[BatchLength]uint64, a, b, c, d uint64) {
	const lowBits, evenBytes = 0x0101010101010101, 0x00ff00ff00ff00ff
	for index := range len(lanes) / 2 {
		first := a&lowBits*multipliers[0] + b&lowBits*multipliers[1] + c&lowBits*multipliers[2] + d&lowBits*multipliers[3]
		lanes[index][0] += first & evenBytes
		lanes[index+4][0] += first >> 8 & evenBytes
		a, b, c, d = a>>1, b>>1, c>>1, d>>1
		second := a&lowBits*multipliers[0] + b&lowBits*multipliers[1] + c&lowBits*multipliers[2] + d&lowBits*multipliers[3]
		lanes[index][1] += second & evenBytes
		lanes[index+4][1] += second >> 8 & evenBytes
		a, b, c, d = a>>1, b>>1, c>>1, d>>1
	}
}
