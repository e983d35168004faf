// Package update turns a trained model into a blob and measures blobs. It performs no
// I/O.
//
// A blob holds the tensor groups in schema order. A group holds the elements of its
// tensors in name order, padded to whole chunks:
//
//	chunk = multiplier (uint16, little-endian) || 256 values (int8)
//
// An element is multiplier*value steps, and a step is the group's l2_bound / 65536.
// Every byte string of the schema's blob size is a well-formed blob.
//
// Functions are safe for concurrent use; a NormWriter is not.
package update

import (
	"encoding/binary"

	"github.com/ciderlane/fedledger/protocol"
)

// Chunk is one encoded chunk.
type Chunk [protocol.ChunkSize]byte

// GetChunk returns the chunk of blob at chunkIndex, without copying it.
func GetChunk(blob []byte, chunkIndex int) *Chunk {
	return (*Chunk)(blob[chunkIndex*protocol.ChunkSize:])
}

// GetMultiplier returns the number of steps that a value of 1 represents.
func (c *Chunk) GetMultiplier() uint16 { return binary.LittleEndian.Uint16(c[:]) }

// GetValues returns the int8 values, without copying them.
func (c *Chunk) GetValues() *[protocol.ChunkLength]byte { return (*[protocol.ChunkLength]byte)(c[2:]) }

// AddSteps adds the elements of c, in steps, to totals.
func (c *Chunk) AddSteps(totals *[protocol.ChunkLength]int32) {
	multiplier := int32(c.GetMultiplier())
	for index, value := range c.GetValues() {
		totals[index] += multiplier * int32(int8(value))
	}
}

// Layout locates groups and tensors in the vector of an update, which has one element
// for each value of the blob, including the padding.
type Layout struct {
	// GroupOffsets holds the index of the first element of each group, followed by the
	// length of the vector.
	GroupOffsets []int
	// TensorOffsets holds the index of the first element of each tensor that is not frozen.
	TensorOffsets []int
}

// ComputeLayout returns the layout of the updates under schema.
func ComputeLayout(schema *protocol.Schema) Layout {
	layout := Layout{GroupOffsets: []int{0}, TensorOffsets: make([]int, len(schema.Tensors))}
	for groupIndex, chunkCount := range schema.CountGroupChunks() {
		layout.GroupOffsets = append(layout.GroupOffsets, layout.GroupOffsets[groupIndex]+chunkCount*protocol.ChunkLength)
	}
	groupLengths := make([]int, len(schema.Groups))
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.Group != protocol.FrozenGroup {
			layout.TensorOffsets[index] = layout.GroupOffsets[spec.Group] + groupLengths[spec.Group]
			groupLengths[spec.Group] += spec.CountElements()
		}
	}
	return layout
}

// GetLength returns the length of the vector.
func (l Layout) GetLength() int { return l.GroupOffsets[len(l.GroupOffsets)-1] }

// CheckBlobSize returns an error with code protocol.CodeSizeMismatch unless the sizes
// are equal.
func CheckBlobSize(actualSize, expectedSize int) error {
	if actualSize != expectedSize {
		return protocol.Errorf(protocol.CodeSizeMismatch, "blob has %d bytes, expected %d", actualSize, expectedSize)
	}
	return nil
}
