package runningsums

import (
	"bytes"
	"errors"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// Sum is the sum of the local, verified blobs of one holder set. It may lack any
// update of the set, so it is compared with the manifest before it is used. It is immutable.
type Sum struct {
	// Members lists the units whose updates are in the sum.
	Members []protocol.PublicKey
	// Encoded is the canonical encoding, which the store also offers to its peers. It is nil without members.
	Encoded []byte
}

// StoredSum is a Sum in a Spool. Content is nil without members.
type StoredSum struct {
	Members []protocol.PublicKey
	Content *Content
}

// CountMinSummedUpdates returns the number of updates from which a holder set has a sum of its own. An
// encoded sum has about a byte per element, however few its updates. Fewer blobs are smaller than that, so
// each depot adds them to its total directly.
func CountMinSummedUpdates(schema *protocol.Schema) int {
	return update.ComputeLayout(schema).GetLength()/schema.GetBlobSize() + 1
}

// ErrAhead means that a running sum is newer than a speculative manifest.
var ErrAhead = errors.New("running sum holds an update that the manifest does not include")

// Encode returns one frame with the members, followed by the encoded sum.
func (r Sum) Encode() []byte {
	return append(protocol.AppendFrame(nil, protocol.Encode(r.Members)), r.Encoded...)
}

// DecodeSum is the inverse of Sum.Encode. It does not check the encoded sum.
func DecodeSum(body []byte) (Sum, error) {
	reader := bytes.NewBuffer(body)
	frame, err := protocol.ReadFrame(reader, min(len(body), maxMemberListSize))
	if err != nil {
		return Sum{}, err
	}
	decoded, err := protocol.Decode[[]protocol.PublicKey](frame)
	if err != nil {
		return Sum{}, err
	}
	return Sum{Members: *decoded, Encoded: reader.Bytes()}, nil
}

// GetMaxEncodedSize returns the size limit of the result of Sum.Encode.
func GetMaxEncodedSize(schema *protocol.Schema) int {
	return maxMemberListSize + aggregate.GetMaxEncodedSumSize(schema)
}
