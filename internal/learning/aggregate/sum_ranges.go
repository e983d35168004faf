package aggregate

import (
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// SumRange is one of Count consecutive ranges into which the chunks of a sum divide evenly. Its encoding is that
// of a sum with only those chunks, so different machines can add different ranges.
type SumRange struct{ Index, Count int }

// WholeSum is the range of all chunks.
var WholeSum = SumRange{Count: 1}

func (r SumRange) getChunkBounds(schema *protocol.Schema) (start, end int) {
	chunkCount := update.ComputeLayout(schema).GetLength() / protocol.ChunkLength
	return r.Index * chunkCount / r.Count, (r.Index + 1) * chunkCount / r.Count
}

// Extract returns the encoding of r within sum, an encoded sum under schema with offsets. It reads only that range.
func (r SumRange) Extract(schema *protocol.Schema, sum io.ReaderAt, offsets SumIndex) ([]byte, error) {
	start, end := r.getChunkBounds(schema)
	encoded := append(sumFormat.newPrefix(), make([]byte, offsets[end]-offsets[start])...)
	return encoded, tensor.ReadRange(sum, encoded[prefixSize:], int(offsets[start]))
}

// Add returns the encoded sum of parts, which are encodings of r. A single part is its own sum.
func (r SumRange) Add(schema *protocol.Schema, scheduler Scheduler, parts [][]byte) ([]byte, error) {
	start, end := r.getChunkBounds(schema)
	sum := &Sum{Scheduler: scheduler, lanes: make([][]*laneSum, 1), layout: update.Layout{
		GroupOffsets: []int{0, (end - start) * protocol.ChunkLength},
		Encodings:    []protocol.Encoding{protocol.EncodingInt8},
	}}
	for _, part := range parts {
		if err := sum.MergeEncoded(part); err != nil || len(parts) == 1 {
			return part, err
		}
	}
	return sum.Encode()
}

// JoinSumRanges returns the encoded sum whose ranges, in order, have the encodings parts.
func JoinSumRanges(parts [][]byte) ([]byte, error) {
	if len(parts) == 0 {
		return nil, protocol.Errorf(protocol.CodeMalformed, "sum has 0 ranges, expected at least 1")
	} else if len(parts) == 1 {
		return parts[0], nil
	}
	records := [][]byte{sumFormat.newPrefix()}
	for _, part := range parts {
		if err := sumFormat.checkPrefix(part); err != nil {
			return nil, err
		}
		records = append(records, part[prefixSize:])
	}
	return slices.Concat(records...), nil
}
