package patch

import (
	"bytes"
	"crypto/sha256"

	"github.com/ciderlane/fedledger/protocol"
)

// MaxRecordSize limits the payload of a record.
const MaxRecordSize = sha256.Size + MaxSize

// EncodeRecords returns, for each segment of target, its frame with the patch in place of the
// segment, prefixed by protocol.AppendFrame. chain is the complete chain of target.
func (b *Base) EncodeRecords(target []byte, chain protocol.SegmentChain) ([][]byte, error) {
	if len(target) != len(b.content) {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "target of a patch has %d bytes, expected %d", len(target), len(b.content))
	}
	records, buffer := make([][]byte, chain.CountVerified()), new([protocol.MaxSegmentFrameSize]byte)
	for segmentIndex := range records {
		frame, err := chain.BuildFrame(buffer, bytes.NewReader(target), segmentIndex)
		if err != nil {
			return nil, err
		}
		_, segmentSize := protocol.LocateSegment(len(target), segmentIndex)
		records[segmentIndex] = protocol.AppendFrame(nil, b.AppendPatch(frame[:len(frame)-segmentSize], target, segmentIndex))
	}
	return records, nil
}

// SumRecordSizes returns the size of a body that holds records.
func SumRecordSizes(records [][]byte) (size int) {
	for _, record := range records {
		size += len(record)
	}
	return size
}
