package runningsums

import (
	"bytes"
	"errors"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// Sum is the sum of the local, verified blobs of one holder set. It may lack any
// update of the set, so it is compared with the manifest before it is used.
type Sum struct {
	mutex sync.Mutex
	// The value is encoded plus recent, and either may be nil. encoded is immutable, takes less
	// memory than a decoded sum, and is also what the store offers to its peers.
	encoded []byte
	recent  *aggregate.Sum
	members []protocol.PublicKey
}

func (r *Sum) addBlob(schema *protocol.Schema, unit protocol.PublicKey, blob []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recent == nil {
		r.recent = aggregate.NewSum(schema)
	}
	err := r.recent.AddBlobs(blob)
	if err == nil {
		r.members = append(r.members, unit)
	}
	return err
}

// GetEncoded returns the units whose updates are in the sum, and its canonical encoding if there are
// any. r may be nil.
func (r *Sum) GetEncoded() (members []protocol.PublicKey, encoded []byte) {
	if r == nil {
		return nil, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recent != nil && r.encoded == nil {
		r.encoded = r.recent.Encode()
	} else if r.recent != nil {
		r.encoded, _ = r.recent.AddToEncoded(r.encoded) // It fails only for an encoding that is not canonical.
	}
	r.recent = nil
	return r.members, r.encoded
}

var ErrAhead = errors.New("running sum holds an update that the manifest does not include")

// Encode returns one frame with the members, followed by the encoded sum if there are any. running may be nil.
func Encode(running *Sum) []byte {
	members, encoded := running.GetEncoded()
	return append(protocol.AppendFrame(nil, protocol.Encode(members)), encoded...)
}

// SplitEncoded returns the members and the encoded sum of a result of Encode.
func SplitEncoded(body []byte) (members []protocol.PublicKey, encodedSum []byte, err error) {
	reader := bytes.NewBuffer(body)
	frame, err := protocol.ReadFrame(reader, min(len(body), maxMemberListSize))
	if err != nil {
		return nil, nil, err
	}
	decoded, err := protocol.Decode[[]protocol.PublicKey](frame)
	if err != nil {
		return nil, nil, err
	}
	return *decoded, reader.Bytes(), nil
}

// GetMaxEncodedSize returns the size limit of the result of Encode.
func GetMaxEncodedSize(schema *protocol.Schema) int {
	return maxMemberListSize + aggregate.GetMaxEncodedSumSize(schema)
}
