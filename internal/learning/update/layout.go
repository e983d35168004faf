// Package update turns a trained model into a blob and measures blobs. It performs no
// I/O.
//
// A blob holds the tensor groups in schema order. A group holds the elements of its
// tensors in name order, padded to whole chunks. In an aligned group, so is each large tensor:
//
//	chunk = multiplier (uint16, little-endian) || codes
//
// A chunk has 256 int8 levels, or 1,024 codes of 1 or 2 bits for the levels -1, 1 or -3, -1, 1, 3.
// An element is multiplier*level steps. In int8, a step is the group's l2_bound / 65536. The other
// encodings hold rotated elements, so their sum needs InvertRotation. A sliced encoding has the codes
// of only one slice of each chunk; the blob does not say which (see protocol.Schema.SelectSlice).
// Every byte string of the schema's blob size is a well-formed blob.
//
// Functions are safe for concurrent use; a NormWriter is not.
package update

import "github.com/ciderlane/fedledger/protocol"

// Layout locates groups and tensors in the vector of an update, which has one element
// for each value of the blob, including the padding.
type Layout struct {
	// GroupOffsets holds the index of the first element of each group, followed by the
	// length of the vector.
	GroupOffsets []int
	// TensorOffsets holds the index of the first element of each tensor that is not frozen.
	TensorOffsets []int
	// Encodings holds the encoding of each group.
	Encodings []protocol.Encoding
}

// ComputeLayout returns the layout of the updates under schema.
func ComputeLayout(schema *protocol.Schema) Layout {
	tensorOffsets, chunkCounts := schema.LayOutGroups()
	layout := Layout{GroupOffsets: []int{0}, TensorOffsets: tensorOffsets}
	for groupIndex, chunkCount := range chunkCounts {
		encoding := schema.Groups[groupIndex].Encoding
		layout.Encodings = append(layout.Encodings, encoding)
		layout.GroupOffsets = append(layout.GroupOffsets, layout.GroupOffsets[groupIndex]+chunkCount*encoding.GetChunkLength())
	}
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.Group != protocol.FrozenGroup {
			layout.TensorOffsets[index] += layout.GroupOffsets[spec.Group]
		}
	}
	return layout
}

// GetLength returns the length of the vector.
func (l Layout) GetLength() int { return l.GroupOffsets[len(l.GroupOffsets)-1] }

// ListGroupBlobOffsets returns the offset of each group in a blob under schema, followed by the blob size.
func ListGroupBlobOffsets(schema *protocol.Schema) []int {
	offsets := make([]int, len(schema.Groups)+1)
	for groupIndex, chunkCount := range schema.CountGroupChunks() {
		offsets[groupIndex+1] = offsets[groupIndex] + chunkCount*schema.Groups[groupIndex].Encoding.GetChunkSize()
	}
	return offsets
}

// CheckBlobSize returns an error with code protocol.CodeSizeMismatch unless the sizes
// are equal.
func CheckBlobSize(actualSize, expectedSize int) error {
	if actualSize != expectedSize {
		return protocol.Errorf(protocol.CodeSizeMismatch, "blob has %d bytes, expected %d", actualSize, expectedSize)
	}
	return nil
}
