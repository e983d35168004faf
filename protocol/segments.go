package protocol

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"io"
)

// Content travels in segments that the receiver verifies one by one against its plain SHA-256.
//
// SHA-256 processes content from the start, and its state after any prefix is a chaining value of
// 32 bytes. The last segment and the chaining value before it determine the hash, so the hash
// authenticates both. That chaining value then authenticates the previous segment, and so on.
// Segments are therefore indexed and sent from the end of the content, each as a frame:
//
//	chaining value before the segment   32 bytes, absent for the start of the content
//	segment                             SegmentSize bytes; fewer for the end of the content
//
// After all frames, the receiver has computed exactly the SHA-256 of the content.
const (
	SegmentSize         = 32 << 10
	MaxSegmentFrameSize = sha256.Size + SegmentSize
)

// CountSegments returns the number of segments of size bytes. Empty content has one.
func CountSegments(size int) int { return max(1, (size+SegmentSize-1)/SegmentSize) }

// LocateSegment returns the position of a segment within content of size bytes.
func LocateSegment(size, segmentIndex int) (offset, segmentSize int) {
	offset = (CountSegments(size) - 1 - segmentIndex) * SegmentSize
	return offset, min(SegmentSize, size-offset)
}

// hasherStatePrefix precedes the chaining value in the state that crypto/sha256 marshals, and the
// buffered block and the length follow it. Package hash keeps that encoding compatible.
const hasherStatePrefix = "sha\x03"

func getChainingValue(hasher hash.Hash) Hash {
	state, _ := hasher.(encoding.BinaryMarshaler).MarshalBinary() // SHA-256 returns no error.
	return Hash(state[len(hasherStatePrefix):])
}

func resumeHasher(chainingValue []byte, offset int) (hash.Hash, error) {
	state := append(append([]byte(hasherStatePrefix), chainingValue...), make([]byte, sha256.BlockSize)...)
	hasher := sha256.New()
	return hasher, hasher.(encoding.BinaryUnmarshaler).UnmarshalBinary(binary.BigEndian.AppendUint64(state, uint64(offset)))
}

// SegmentChain holds the chaining values of the first segments of some content. A copy stays
// valid while the original is extended.
type SegmentChain struct {
	size int
	// values[i] authenticates segment i, so values[0] is the hash of the content.
	values []Hash
}

// NewSegmentChain returns the chain of a receiver that has no segment yet.
func NewSegmentChain(contentHash Hash, size int) SegmentChain {
	return SegmentChain{size: size, values: []Hash{contentHash}}
}

// ComputeSegmentChain returns the complete chain of the first size bytes of content.
func ComputeSegmentChain(content io.ReaderAt, size int) (SegmentChain, error) {
	chain := SegmentChain{size: size, values: make([]Hash, CountSegments(size)+1)}
	hasher, buffer, reader := sha256.New(), make([]byte, min(size, SegmentSize)), io.NewSectionReader(content, 0, int64(size))
	for segmentIndex := CountSegments(size) - 1; segmentIndex >= 0; segmentIndex-- {
		_, segmentSize := LocateSegment(size, segmentIndex)
		if _, err := io.ReadFull(reader, buffer[:segmentSize]); err != nil {
			return SegmentChain{}, err
		}
		chain.values[segmentIndex+1] = getChainingValue(hasher)
		hasher.Write(buffer[:segmentSize])
	}
	chain.values[0] = Hash(hasher.Sum(nil))
	return chain, nil
}

// GetHash returns the hash of the content.
func (c *SegmentChain) GetHash() Hash { return c.values[0] }

// GetSize returns the size of the content.
func (c *SegmentChain) GetSize() int { return c.size }

// CountVerified returns the number of segments that the chain covers.
func (c *SegmentChain) CountVerified() int { return len(c.values) - 1 }

// IsComplete reports whether the chain covers all segments.
func (c *SegmentChain) IsComplete() bool { return c.CountVerified() == CountSegments(c.size) }

// GetFrameSize returns the size of the frame of a segment of content with size bytes.
func GetFrameSize(size, segmentIndex int) int {
	offset, segmentSize := LocateSegment(size, segmentIndex)
	return min(offset, sha256.Size) + segmentSize
}

// SumFrameSizes returns the size of all frames from firstIndex of content with size bytes.
func SumFrameSizes(size, firstIndex int) int {
	offset, segmentSize := LocateSegment(size, firstIndex)
	return offset/SegmentSize*MaxSegmentFrameSize + segmentSize
}

// SumFrameRange is SumFrameSizes for the frames before endIndex.
func SumFrameRange(size, firstIndex, endIndex int) int {
	if endIndex >= CountSegments(size) {
		return SumFrameSizes(size, firstIndex)
	}
	return SumFrameSizes(size, firstIndex) - SumFrameSizes(size, endIndex)
}

// BuildFrame returns, in buffer, the frame of a segment that the chain covers.
func (c *SegmentChain) BuildFrame(buffer *[MaxSegmentFrameSize]byte, content io.ReaderAt, segmentIndex int) ([]byte, error) {
	offset, segmentSize := LocateSegment(c.size, segmentIndex)
	frame := buffer[:GetFrameSize(c.size, segmentIndex)]
	copy(frame, c.values[segmentIndex+1][:])
	if size, err := content.ReadAt(frame[len(frame)-segmentSize:], int64(offset)); size < segmentSize {
		return nil, err
	}
	return frame, nil
}

// AddFrame verifies the frame of the next segment, and returns that segment and its offset.
func (c *SegmentChain) AddFrame(frame []byte) (segment []byte, offset int, err error) {
	segmentIndex := c.CountVerified()
	if c.IsComplete() || len(frame) != GetFrameSize(c.size, segmentIndex) {
		return nil, 0, Errorf(CodeSizeMismatch, "content of %d bytes has no frame %d of %d bytes", c.size, segmentIndex, len(frame))
	}
	offset, segmentSize := LocateSegment(c.size, segmentIndex)
	hasher, chainingValue := sha256.New(), Hash{}
	segment = frame[len(frame)-segmentSize:]
	if offset > 0 {
		chainingValue = Hash(frame)
		if hasher, err = resumeHasher(chainingValue[:], offset); err != nil {
			return nil, 0, err
		}
	}
	hasher.Write(segment)
	actual := getChainingValue(hasher)
	if segmentIndex == 0 {
		actual = Hash(hasher.Sum(nil))
	}
	if actual != c.values[segmentIndex] {
		return nil, 0, Errorf(CodeHashMismatch, "segment at offset %d does not belong to the content with hash %s", offset, c.GetHash())
	}
	c.values = append(c.values, chainingValue)
	return segment, offset, nil
}

// DomainProgress is the domain of a ProgressProof.
const DomainProgress Domain = "progress"

// ProgressProof is a depot's statement that it has verified the first segments of a blob. It tells
// a unit where it can continue an upload. It promises no durability and is not on the ledger.
type ProgressProof struct {
	_            struct{} `cbor:",toarray"`
	DepotIndex   uint8
	SegmentCount uint32
	Signature    Signature
}

// SignProgress returns the proof of the depot with depotIndex and storeKey.
func SignProgress(networkID Hash, storeKey *PrivateKey, depotIndex int, envelope *Envelope, segmentCount int) ProgressProof {
	proof := ProgressProof{DepotIndex: uint8(depotIndex), SegmentCount: uint32(segmentCount)}
	proof.Signature = storeKey.Sign(proof.buildSignedMessage(networkID, envelope))
	return proof
}

func (p *ProgressProof) buildSignedMessage(networkID Hash, envelope *Envelope) []byte {
	return BuildSignedMessage(DomainProgress, networkID, []any{envelope, p.SegmentCount})
}

// IsValid reports whether the depot of p signed it for envelope.
func (p *ProgressProof) IsValid(networkID Hash, roster *Roster, envelope *Envelope) bool {
	return roster.GetCommittee().Contains(int(p.DepotIndex)) &&
		roster[p.DepotIndex].StoreKey.Verify(p.buildSignedMessage(networkID, envelope), p.Signature)
}
