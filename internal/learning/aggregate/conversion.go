package aggregate

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"sort"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// maxConvertedSize limits the bytes that one step of a conversion holds.
const maxConvertedSize = 256 << 10

// Conversion derives one form of a copy from another, for any range that is read. It holds no content,
// and is safe for concurrent use.
type Conversion struct {
	schema *protocol.Schema
	// tensorOffsets is the result of listCopyOffsets.
	tensorOffsets []int
	variant       protocol.CopyVariant
	// source is the hash of the 8-bit copy. It is nil if the conversion is an expansion.
	source *protocol.Hash

	// checksum is the CRC-32 of the first checkedSize bytes of the dithered copy. A reader that
	// ascends through the copy completes it on its way; any other needs a further pass for the trailer.
	mutex       sync.Mutex
	checksum    uint32
	checkedSize int
}

// NewDithering returns the conversion of the 8-bit copy with hash to a dithered variant.
func NewDithering(schema *protocol.Schema, hash protocol.Hash, variant protocol.CopyVariant) *Conversion {
	dithering := NewExpansion(schema, variant)
	dithering.source = &hash
	return dithering
}

// NewExpansion returns the conversion of a dithered copy of variant to an estimate of the 8-bit copy from
// which it derives. Each value of a block is the lower of the two that it may have had.
func NewExpansion(schema *protocol.Schema, variant protocol.CopyVariant) *Conversion {
	return &Conversion{schema: schema, tensorOffsets: listCopyOffsets(schema), variant: variant}
}

func (c *Conversion) getPlainSize() int { return c.tensorOffsets[len(c.schema.Tensors)] }

// OpenResult returns the result for input, which has the same content in every call.
func (c *Conversion) OpenResult(input io.ReaderAt) *io.SectionReader {
	size := c.getPlainSize()
	if c.source != nil {
		size += DitheredTrailerSize
	}
	return io.NewSectionReader(convertedCopy{c, input}, 0, int64(size))
}

// ComputeResult returns the whole result for input, which has the size of a copy.
func (c *Conversion) ComputeResult(input []byte) []byte {
	reader := c.OpenResult(bytes.NewReader(input))
	result := make([]byte, reader.Size())
	_ = tensor.ReadRange(reader, result, 0) // It fails only for a shorter input.
	return result
}

type convertedCopy struct {
	*Conversion
	input io.ReaderAt
}

// ReadAt requires a range within the result, as io.SectionReader guarantees.
func (c convertedCopy) ReadAt(buffer []byte, position int64) (int, error) {
	offset, plainSize := int(position), c.getPlainSize()
	bodySize := max(0, min(len(buffer), plainSize-offset))
	if err := c.readBody(buffer[:bodySize], offset); err != nil {
		return 0, err
	}
	if bodySize < len(buffer) {
		trailer, err := c.buildTrailer()
		if err != nil {
			return 0, err
		}
		copy(buffer[bodySize:], trailer[offset+bodySize-plainSize:])
	}
	return len(buffer), nil
}

// locateBlock returns the tensor with the byte at offset, and the range of the ChunkLength elements around it.
func (c *Conversion) locateBlock(offset int) (tensorIndex, blockIndex, start, end int) {
	tensorIndex = sort.SearchInts(c.tensorOffsets, offset+1) - 1
	if tensorIndex < 0 {
		return tensorIndex, 0, 0, prefixSize
	}
	blockSize := getQuantizedRangeSize(c.schema, &c.schema.Tensors[tensorIndex], protocol.ChunkLength)
	blockIndex = (offset - c.tensorOffsets[tensorIndex]) / blockSize
	start = c.tensorOffsets[tensorIndex] + blockIndex*blockSize
	return tensorIndex, blockIndex, start, min(start+blockSize, c.tensorOffsets[tensorIndex+1])
}

// readBody fills buffer with a range before the trailer. It converts whole blocks.
func (c convertedCopy) readBody(buffer []byte, offset int) error {
	for len(buffer) > 0 {
		size := min(len(buffer), maxConvertedSize)
		_, _, start, _ := c.locateBlock(offset)
		_, _, _, end := c.locateBlock(offset + size - 1)
		if err := tensor.VisitRange(c.input, start, end-start, func(data []byte) {
			c.convertBlocks(data, start)
			copy(buffer[:size], data[offset-start:])
		}); err != nil {
			return err
		}
		buffer, offset = buffer[size:], offset+size
	}
	return nil
}

// convertBlocks converts data, which consists of the whole blocks from start on.
func (c *Conversion) convertBlocks(data []byte, start int) {
	for offset := start; offset < start+len(data); {
		tensorIndex, blockIndex, _, _ := c.locateBlock(offset)
		part := data[offset-start : min(len(data), c.tensorOffsets[tensorIndex+1]-start)]
		switch {
		case tensorIndex < 0 && c.source != nil:
			copy(part, copyFormats[c.variant].magic)
		case tensorIndex < 0:
		case c.source != nil:
			ditherRange(c.schema, &c.schema.Tensors[tensorIndex], part, blockIndex, c.variant)
		default:
			expandRange(c.schema, &c.schema.Tensors[tensorIndex], part, blockIndex, c.variant)
		}
		offset += len(part)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.source != nil && start <= c.checkedSize && c.checkedSize < start+len(data) {
		c.checksum = crc32.Update(c.checksum, crc32.IEEETable, data[c.checkedSize-start:])
		c.checkedSize = start + len(data)
	}
}

func (c convertedCopy) buildTrailer() ([]byte, error) {
	for buffer := []byte(nil); ; {
		c.mutex.Lock()
		checksum, checkedSize := c.checksum, c.checkedSize
		c.mutex.Unlock()
		if checkedSize == c.getPlainSize() {
			checksum = crc32.Update(checksum, crc32.IEEETable, c.source[:])
			return binary.LittleEndian.AppendUint32(c.source[:], checksum), nil
		}
		if err := c.readBody(resizeBuffer(&buffer, min(maxConvertedSize, c.getPlainSize()-checkedSize)),
			checkedSize); err != nil {
			return nil, err
		}
	}
}
