package patch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// MaxRecordSize limits the payload of a record.
const MaxRecordSize = sha256.Size + MaxSize

// segmentsPerRead makes the cost of a read small, and keeps both windows in an L2 cache.
const segmentsPerRead = 4

// EncodeFile returns, for each segment of target, its frame with the patch in place of the
// segment, prefixed by protocol.AppendFrame. chain is the complete chain of target.
func (b *Base) EncodeFile(target tensor.Content, chain protocol.SegmentChain) ([][]byte, error) {
	if target.Size() != b.content.Size() {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "target of a patch has %d bytes, expected %d",
			target.Size(), b.content.Size())
	}
	buffers := workspaces.Get().(*workspace)
	defer workspaces.Put(buffers)
	records, buffer := make([][]byte, chain.CountVerified()), new([protocol.MaxSegmentFrameSize]byte)
	// The last segment is the start of the file. In this order, a dithered copy needs no pass for its checksum.
	for segmentIndex := range slices.Backward(records) {
		if (len(records)-1-segmentIndex)%segmentsPerRead == 0 {
			if err := cmp.Or(buffers.base.loadSegments(b.content, segmentIndex, segmentsPerRead),
				buffers.target.loadSegments(target, segmentIndex, segmentsPerRead)); err != nil {
				return nil, err
			}
		}
		frame, err := chain.BuildFrame(buffer, &buffers.target, segmentIndex)
		if err != nil {
			return nil, err
		}
		_, segmentSize := protocol.LocateSegment(int(target.Size()), segmentIndex)
		records[segmentIndex] = protocol.AppendFrame(nil, b.appendPatch(frame[:len(frame)-segmentSize], buffers,
			segmentIndex))
	}
	return records, nil
}

// EncodeRecords is EncodeFile for a target in memory.
func (b *Base) EncodeRecords(target []byte, chain protocol.SegmentChain) ([][]byte, error) {
	return b.EncodeFile(bytes.NewReader(target), chain)
}

// Body is the sequence of the records of a patch, which leads to a copy of ContentSize bytes.
type Body struct {
	ContentSize int
	// Offsets holds the offset of each record, followed by the size of the body.
	Offsets []int
	// File has the bytes if Memory is nil.
	Memory []byte
	File   io.ReaderAt
}

// JoinRecords returns the body of records in memory.
func JoinRecords(contentSize int, records [][]byte) Body {
	offsets := make([]int, len(records)+1)
	for index, record := range records {
		offsets[index+1] = offsets[index] + len(record)
	}
	return Body{ContentSize: contentSize, Offsets: offsets, Memory: bytes.Join(records, nil)}
}

// GetSize returns the number of bytes of all records.
func (b *Body) GetSize() int { return b.Offsets[len(b.Offsets)-1] }
