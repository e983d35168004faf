// Package aggregate adds updates and derives the next model from their sum. Its results are
// bit-identical on every architecture.
//
// Add the included blobs of a round to a Sum, in any order and grouping, and pass it to
// WriteNextModel. docs/model-formats.md specifies the arithmetic and the four byte
// formats: encoded sum, model, 8-bit copy and optimizer state.
//
// No rule relates elements of different chunks or blocks, so all work is divided into tiles: ranges of
// parameters that are read, computed and written independently. The caller supplies the files, and the
// Scheduler that runs the tiles. See journal/streaming.md.
//
// Functions are safe for concurrent use. A Sum is safe for concurrent reads; AddBlobs,
// AddValues, MergeEncoded and Negate need exclusive access to their receiver.
package aggregate

import (
	"math"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// A batch of blobs has at least this size in bytes, and this number of blobs.
const minBatchSize, minBatchLength = 16 << 20, 4

// Sum is the element-wise int32 sum of update vectors, in steps. It does not overflow
// for up to protocol.MaxSampleSize in-bound updates, and wraps otherwise. Rotated groups stay
// rotated, so that WriteNextModel inverts the rotation once per round.
//
// Its value is that of totals, batch and parts together, which loadRange adds up on demand. A sum of
// encoded sums and less than a batch of blobs therefore needs no memory per parameter.
type Sum struct {
	// Scheduler runs the work of the methods. After it has failed, the sum must be discarded.
	Scheduler Scheduler

	layout update.Layout
	// groupBlobOffsets holds the offset of each group in a blob, followed by the blob size.
	groupBlobOffsets []int
	// totals is nil until a batch is full.
	totals []int32
	// batch holds copies of the latest blobs by slice index, and spareBlobs the memory of earlier ones.
	batch       [][][]byte
	batchLength int
	spareBlobs  [][]byte
	parts       []encodedSum
}

// NewSum returns the sum of no updates under schema.
func NewSum(schema *protocol.Schema) *Sum {
	return &Sum{
		layout: update.ComputeLayout(schema), groupBlobOffsets: update.ListGroupBlobOffsets(schema),
		batch: make([][][]byte, schema.CountSlices()),
	}
}

// AddBlobs adds blobs, or nothing if one has the wrong size. sliceIndex is Schema.SelectSlice of
// each of their units.
//
// Blobs wait until they have a byte per parameter together. Their number is then independent of the
// size of the model, and so is the share of each in the cost of one pass over the totals.
func (s *Sum) AddBlobs(sliceIndex int, blobs ...[]byte) error {
	blobSize := s.groupBlobOffsets[len(s.layout.Encodings)]
	for _, blob := range blobs {
		if err := update.CheckBlobSize(len(blob), blobSize); err != nil {
			return err
		}
	}
	sliceIndex %= len(s.batch)
	for _, blob := range blobs {
		if s.batchLength >= max(minBatchLength, max(minBatchSize, s.layout.GetLength())/blobSize) {
			if err := s.flushBatch(); err != nil {
				return err
			}
		}
		var buffer []byte
		if last := len(s.spareBlobs) - 1; last >= 0 {
			buffer, s.spareBlobs = s.spareBlobs[last], s.spareBlobs[:last]
		}
		s.batch[sliceIndex] = append(s.batch[sliceIndex], append(buffer[:0], blob...))
		s.batchLength++
	}
	return nil
}

// sumTile is a range of the vector that consists of whole chunks of one group.
type sumTile struct{ groupIndex, start, end int }

func (s *Sum) listTiles() (tiles []sumTile) {
	for groupIndex, end := range s.layout.GroupOffsets[1:] {
		for start := s.layout.GroupOffsets[groupIndex]; start < end; start += tileLength {
			tiles = append(tiles, sumTile{groupIndex, start, min(start+tileLength, end)})
		}
	}
	return tiles
}

// flushBatch moves the batch into the totals.
func (s *Sum) flushBatch() error {
	tiles, totals := s.listTiles(), s.totals
	if totals == nil {
		totals = make([]int32, s.layout.GetLength())
	}
	err := s.Scheduler.processTiles(len(tiles), func() []Stage {
		var buffer []int32 // The kernels visit a tile once per slice, which defeats the prefetcher outside a cache.
		return []Stage{func(tileIndex int) error {
			copy(totals[tiles[tileIndex].start:], s.loadBlobRange(tiles[tileIndex], &buffer))
			return nil
		}}
	})
	for sliceIndex, blobs := range s.batch {
		s.spareBlobs, s.batch[sliceIndex] = append(s.spareBlobs, blobs...), blobs[:0]
	}
	s.totals, s.batchLength = totals, 0
	return err
}

// loadBlobRange returns the elements in tile of the totals and the batch, in buffer.
func (s *Sum) loadBlobRange(tile sumTile, buffer *[]int32) []int32 {
	steps := resizeBuffer(buffer, tile.end-tile.start)
	if s.totals == nil {
		clear(steps)
	} else {
		copy(steps, s.totals[tile.start:tile.end])
	}
	encoding := s.layout.Encodings[tile.groupIndex]
	chunkIndex := (tile.start - s.layout.GroupOffsets[tile.groupIndex]) / encoding.GetChunkLength()
	offset := s.groupBlobOffsets[tile.groupIndex] + chunkIndex*encoding.GetChunkSize()
	for sliceIndex, blobs := range s.batch {
		addChunks(steps, encoding, sliceIndex, blobs, offset)
	}
	return steps
}

// loadRange returns the elements in tile, in buffer.
func (s *Sum) loadRange(tile sumTile, buffer *[]int32) ([]int32, error) {
	steps := s.loadBlobRange(tile, buffer)
	for _, part := range s.parts {
		if err := part.addRange(steps, tile.start); err != nil {
			return nil, err
		}
	}
	return steps, nil
}

// loadUnrotatedRange returns count elements of a group from start, in the coordinates of the model.
func (s *Sum) loadUnrotatedRange(roundNumber uint64, groupIndex, start, count int, buffer *[]int32) ([]int32, error) {
	encoding, groupStart := s.layout.Encodings[groupIndex], s.layout.GroupOffsets[groupIndex]
	chunkMask := encoding.GetChunkLength() - 1
	tile := sumTile{groupIndex, start - (start-groupStart)&chunkMask,
		start + count + (groupStart-start-count)&chunkMask}
	steps, err := s.loadRange(tile, buffer)
	if err != nil {
		return nil, err
	}
	for offset := 0; encoding.IsRotated() && offset < len(steps); offset += protocol.RotatedChunkLength {
		update.InvertRotation((*[protocol.RotatedChunkLength]int32)(steps[offset:]), encoding, roundNumber,
			tile.start+offset)
	}
	return steps[start-tile.start:][:count], nil
}

// Negate changes the sign of the blobs that s has so far. It leaves encoded sums as they are.
func (s *Sum) Negate() error {
	err := s.flushBatch()
	for index, total := range s.totals {
		s.totals[index] = -total
	}
	return err
}

// AddValues adds values*scale, rounded to whole steps, to the elements from offset of a group
// with the encoding int8. A simulation measures the cost of the encodings against such a sum.
func (s *Sum) AddValues(offset int, values []float32, scale float64) {
	if s.totals == nil {
		s.totals = make([]int32, s.layout.GetLength())
	}
	for index, value := range values {
		s.totals[offset+index] += int32(math.Round(float64(value) * scale))
	}
}

func (s *Sum) checkSchema(schema *protocol.Schema) error {
	if actual, expected := s.layout.GetLength(), update.ComputeLayout(schema).GetLength(); actual != expected {
		return protocol.Errorf(protocol.CodeSizeMismatch, "sum has %d elements, expected %d", actual, expected)
	}
	return nil
}
