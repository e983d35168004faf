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
	mutex   sync.Mutex
	sum     *aggregate.Sum
	members []protocol.PublicKey
}

var ErrAhead = errors.New("running sum holds an update that the manifest does not include")

// ListMembers returns the units whose updates are in the sum. r may be nil.
func (r *Sum) ListMembers() []protocol.PublicKey {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.members
}

// ReadSum passes the sum to read, unless it has grown beyond memberCount members.
func (r *Sum) ReadSum(memberCount int, read func(*aggregate.Sum) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.members) != memberCount {
		return ErrAhead
	}
	return read(r.sum)
}

// Encode returns one frame with the members, followed by the encoded sum if there are any. running may be nil.
func Encode(running *Sum) []byte {
	if running == nil {
		return protocol.AppendFrame(nil, protocol.Encode([]protocol.PublicKey{}))
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	return append(protocol.AppendFrame(nil, protocol.Encode(running.members)), running.sum.Encode()...)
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
