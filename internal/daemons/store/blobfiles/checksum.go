package blobfiles

import (
	"hash/crc32"

	"github.com/ciderlane/fedledger/protocol"
)

// checksum is the sum of the CRC-32 values of the segments of a blob, each with its offset as the
// initial value. So it does not depend on the order in which the segments arrive.
type checksum struct {
	total uint32
	// lastCRC is the part of total that belongs to the segment of the last byte added.
	lastCRC uint32
}

// addData adds the bytes at offset, which start a segment or follow the last byte added.
func (c *checksum) addData(data []byte, offset int) {
	for len(data) > 0 {
		if offset%protocol.SegmentSize == 0 {
			c.lastCRC = uint32(offset)
		} else {
			c.total -= c.lastCRC
		}
		size := min(len(data), protocol.SegmentSize-offset%protocol.SegmentSize)
		c.lastCRC = crc32.Update(c.lastCRC, crc32.IEEETable, data[:size])
		c.total, data, offset = c.total+c.lastCRC, data[size:], offset+size
	}
}
