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
// Functions are safe for concurrent use. A Sum is not.
package aggregate

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// tilesPerTask makes the addition of a batch to them take far longer than the start of a goroutine.
const tilesPerTask = 64

// Sum is the element-wise int32 sum of update vectors, in steps. It does not overflow for in-bound
// updates whose weights add up to at most protocol.MaxSampleSize, and wraps otherwise. Rotated groups stay
// rotated, so that WriteNextModel inverts the rotation once per round.
//
// Its value is that of totals, lanes, batches and parts together, which loadRange adds up on demand. A sum
// of encoded sums therefore needs no memory per parameter, and one of blobs usually three bytes.
type Sum struct {
	// Scheduler runs the work of the methods. After it has failed, the sum must be discarded.
	Scheduler Scheduler

	layout update.Layout
	// groupBlobOffsets holds the offset of each group in a blob, followed by the blob size.
	groupBlobOffsets []int
	// totals is nil until a lane would overflow. totalsMutex guards its allocation during an addition.
	totals      []int32
	totalsMutex *sync.Mutex
	// lanes holds, by group and slice, nil or the sum of the latest batches.
	lanes [][]*laneSum
	// batches holds copies of the latest blobs by slice, and spareBlobs the memory of earlier ones.
	batches    [][]weightedBlob
	spareBlobs [][]byte
	parts      []encodedSum
}

type weightedBlob struct {
	data   []byte
	weight int
}

// NewSum returns the sum of no updates under schema.
func NewSum(schema *protocol.Schema) *Sum {
	s := &Sum{
		layout: update.ComputeLayout(schema), groupBlobOffsets: update.ListGroupBlobOffsets(schema),
		totalsMutex: &sync.Mutex{}, batches: make([][]weightedBlob, schema.CountSlices()),
	}
	for _, encoding := range s.layout.Encodings {
		s.lanes = append(s.lanes, make([]*laneSum, encoding.GetSliceCount()))
	}
	return s
}

// AddBlobs adds blobs, each of which has summand, or nothing if one has the wrong size.
//
// The batches of all slices have up to a byte per parameter. A pass over the lanes then moves about two bytes
// of them per byte of blobs, whatever the encoding and the size of the model. An int8 blob is a batch by itself.
func (s *Sum) AddBlobs(summand protocol.Summand, blobs ...[]byte) error {
	blobSize := s.groupBlobOffsets[len(s.lanes)]
	for _, blob := range blobs {
		if err := update.CheckBlobSize(len(blob), blobSize); err != nil {
			return err
		}
	}
	sliceIndex := summand.SliceIndex % len(s.batches)
	for _, blob := range blobs {
		if (len(s.batches[sliceIndex])+2)*len(s.batches)*blobSize > s.layout.GetLength() {
			if err := s.flushBatch(sliceIndex, weightedBlob{blob, summand.Weight}); err != nil {
				return err
			}
			continue
		}
		var buffer []byte
		if last := len(s.spareBlobs) - 1; last >= 0 {
			buffer, s.spareBlobs = s.spareBlobs[last], s.spareBlobs[:last]
		}
		s.batches[sliceIndex] = append(s.batches[sliceIndex], weightedBlob{append(buffer[:0], blob...), summand.Weight})
	}
	return nil
}

// flushBatch moves the batch of a slice, and further blobs of that slice, into the lanes.
func (s *Sum) flushBatch(sliceIndex int, further ...weightedBlob) error {
	blobs := slices.Concat(s.batches[sliceIndex], further)
	if len(blobs) == 0 {
		return nil
	}
	for _, blob := range s.batches[sliceIndex] {
		s.spareBlobs = append(s.spareBlobs, blob.data)
	}
	s.batches[sliceIndex] = nil
	for groupIndex, encoding := range s.layout.Encodings {
		if lanes := &s.lanes[groupIndex][sliceIndex%encoding.GetSliceCount()]; *lanes == nil {
			groupLength := s.layout.GroupOffsets[groupIndex+1] - s.layout.GroupOffsets[groupIndex]
			*lanes = newLaneSum(encoding, groupLength/encoding.GetChunkLength())
		}
	}
	tasks := slices.Collect(slices.Chunk(s.listTiles(), tilesPerTask))
	return s.Scheduler.processTiles(len(tasks), func() []Stage {
		return []Stage{func(taskIndex int) error {
			for _, tile := range tasks[taskIndex] {
				s.addToTile(tile, sliceIndex, blobs)
			}
			return nil
		}}
	})
}

// flushBatches precedes loadRange. Without waiting blobs it modifies nothing.
func (s *Sum) flushBatches() (err error) {
	for sliceIndex := range s.batches {
		err = cmp.Or(err, s.flushBatch(sliceIndex))
	}
	return err
}

func (s *Sum) addToTile(tile sumTile, sliceIndex int, blobs []weightedBlob) {
	encoding, groupStart := s.layout.Encodings[tile.groupIndex], s.layout.GroupOffsets[tile.groupIndex]
	lanes, chunkLength := s.lanes[tile.groupIndex][sliceIndex%encoding.GetSliceCount()], encoding.GetChunkLength()
	for _, blob := range blobs {
		lanes.addChunks(blob.data[s.groupBlobOffsets[tile.groupIndex]:], blob.weight,
			(tile.start-groupStart)/chunkLength, (tile.end-groupStart)/chunkLength, func(chunkIndex int) []int32 {
				return getSlice(s.getTotals()[groupStart:], encoding, chunkIndex, sliceIndex)
			})
	}
}

// getSlice returns the elements of a slice of the chunk with chunkIndex in steps.
func getSlice(steps []int32, encoding protocol.Encoding, chunkIndex, sliceIndex int) []int32 {
	return steps[chunkIndex*encoding.GetChunkLength()+encoding.GetSliceOffset(sliceIndex):][:encoding.GetSliceLength()]
}

func (s *Sum) getTotals() []int32 {
	s.totalsMutex.Lock()
	defer s.totalsMutex.Unlock()
	if s.totals == nil {
		s.totals = make([]int32, s.layout.GetLength())
	}
	return s.totals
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

// loadBlobRange returns the elements in tile of the totals and the lanes, in buffer.
func (s *Sum) loadBlobRange(tile sumTile, buffer *[]int32) []int32 {
	steps := resizeBuffer(buffer, tile.end-tile.start)
	if s.totals == nil {
		clear(steps)
	} else {
		copy(steps, s.totals[tile.start:tile.end])
	}
	encoding := s.layout.Encodings[tile.groupIndex]
	firstChunk := (tile.start - s.layout.GroupOffsets[tile.groupIndex]) / encoding.GetChunkLength()
	for sliceIndex, lanes := range s.lanes[tile.groupIndex] {
		for index := 0; lanes != nil && index < len(steps)/encoding.GetChunkLength(); index++ {
			lanes.readChunk(getSlice(steps, encoding, index, sliceIndex), firstChunk+index)
		}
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
	if err := s.flushBatches(); err != nil {
		return err
	}
	tiles, totals := s.listTiles(), s.getTotals()
	err := s.Scheduler.processTiles(len(tiles), func() []Stage {
		var buffer []int32
		return []Stage{func(tileIndex int) error {
			for index, step := range s.loadBlobRange(tiles[tileIndex], &buffer) {
				totals[tiles[tileIndex].start+index] = -step
			}
			return nil
		}}
	})
	for _, lanes := range s.lanes {
		clear(lanes)
	}
	return err
}

// AddValues adds values*scale, rounded to whole steps, to the elements from offset of a group
// with the encoding int8. A simulation measures the cost of the encodings against such a sum.
func (s *Sum) AddValues(offset int, values []float32, scale float64) {
	totals := s.getTotals()
	for index, value := range values {
		totals[offset+index] += int32(math.Round(float64(value) * scale))
	}
}

// prepareReads checks that s belongs to schema, and makes loadRange complete.
func (s *Sum) prepareReads(schema *protocol.Schema) error {
	if actual, expected := s.layout.GetLength(), update.ComputeLayout(schema).GetLength(); actual != expected {
		return protocol.Errorf(protocol.CodeSizeMismatch, "sum has %d elements, expected %d", actual, expected)
	}
	return s.flushBatches()
}
