package validator

import (
	"encoding/binary"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

// The frame of a fragment holds fragmentMarker, which starts no CBOR value, the size of the message
// and the offset of the fragment as big-endian uint32, and then its bytes. Whole messages may lie between
// the fragments of one message. A fragment with offset 0 abandons an incomplete message.
const (
	fragmentMarker     = 0xff
	fragmentHeaderSize = 9
)

// appendFragment appends the frame of the fragment of data at offset, and returns the next offset.
func appendFragment(frames, data []byte, offset int) (_ []byte, nextOffset int) {
	nextOffset = min(offset+engine.MaxSmallMessageSize, len(data))
	frames = append(binary.BigEndian.AppendUint32(frames, uint32(fragmentHeaderSize+nextOffset-offset)), fragmentMarker)
	frames = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(frames, uint32(len(data))), uint32(offset))
	return append(frames, data[offset:nextOffset]...), nextOffset
}

// reassembler collects the fragments of one stream. Its buffer grows with the bytes received.
type reassembler struct {
	messageSize int
	buffer      []byte
}

// addFragment returns the message that payload completes, or nil.
func (r *reassembler) addFragment(payload []byte) ([]byte, error) {
	if len(payload) <= fragmentHeaderSize {
		return nil, protocol.Errorf(protocol.CodeMalformed, "fragment has %d bytes, expected more than %d", len(payload), fragmentHeaderSize)
	}
	size, offset, data := binary.BigEndian.Uint32(payload[1:]), binary.BigEndian.Uint32(payload[5:]), payload[fragmentHeaderSize:]
	if size > engine.MaxMessageSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "fragmented message has %d bytes, limit is %d", size, engine.MaxMessageSize)
	}
	if offset == 0 {
		r.messageSize, r.buffer = int(size), r.buffer[:0]
	}
	if int(size) != r.messageSize || int64(offset) != int64(len(r.buffer)) || len(r.buffer)+len(data) > r.messageSize {
		return nil, protocol.Errorf(protocol.CodeMalformed, "fragment has %d bytes at offset %d of %d, expected offset %d of %d",
			len(data), offset, size, len(r.buffer), r.messageSize)
	}
	if len(data) > cap(r.buffer)-len(r.buffer) {
		r.buffer = slices.Grow(r.buffer, min(max(len(r.buffer), len(data)), r.messageSize-len(r.buffer)))
	}
	if r.buffer = append(r.buffer, data...); len(r.buffer) < r.messageSize {
		return nil, nil
	}
	message := r.buffer
	r.buffer = nil
	return message, nil
}
