package patch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/fse"

	"github.com/ciderlane/fedledger/protocol"
)

// A stream is its mode, a little-endian uint16 size and that many bytes. Most differences are zero
// and do not repeat in patterns, so an entropy coder with fractional bits suits them best.
const (
	modeRaw = iota
	// modeRepeated holds a uint16 count and the one byte of which the stream consists.
	modeRepeated
	modeFSE

	streamHeaderSize = 3
)

type encoderBuffer struct {
	streams [streamCount][]byte
	scratch fse.Scratch
}

var encoderBuffers = sync.Pool{New: func() any { return new(encoderBuffer) }}

func appendStream(output, stream []byte, scratch *fse.Scratch) []byte {
	var mode byte = modeRaw
	if compressed, err := fse.Compress(stream, scratch); err == nil {
		mode, stream = modeFSE, compressed
	} else if errors.Is(err, fse.ErrUseRLE) {
		mode, stream = modeRepeated, append(binary.LittleEndian.AppendUint16(nil, uint16(len(stream))), stream[0])
	}
	return append(binary.LittleEndian.AppendUint16(append(output, mode), uint16(len(stream))), stream...)
}

// readStream decodes the first stream of patch into a new slice, which may be longer than needed.
func readStream(patch []byte) (stream, remaining []byte, err error) {
	if len(patch) < streamHeaderSize || len(patch) < streamHeaderSize+int(binary.LittleEndian.Uint16(patch[1:])) {
		return nil, nil, protocol.Errorf(protocol.CodeMalformed, "patch ends within a stream")
	}
	end := streamHeaderSize + int(binary.LittleEndian.Uint16(patch[1:]))
	switch mode, data := patch[0], patch[streamHeaderSize:end]; {
	case mode == modeRaw:
		stream = bytes.Clone(data)
	case mode == modeRepeated && len(data) == 3:
		stream = bytes.Repeat(data[2:], int(binary.LittleEndian.Uint16(data)))
	case mode == modeFSE:
		if stream, err = fse.Decompress(data, &fse.Scratch{Out: make([]byte, 0, protocol.SegmentSize/codesPerByte), DecompressLimit: protocol.SegmentSize + 1}); err != nil {
			err = protocol.Errorf(protocol.CodeMalformed, "stream of a patch: %v", err)
		}
	default:
		err = protocol.Errorf(protocol.CodeMalformed, "stream of a patch has mode %d and %d bytes", mode, len(data))
	}
	return stream, patch[end:], err
}
