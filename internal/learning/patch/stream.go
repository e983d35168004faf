package patch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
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

// workspace holds the buffers for encoding or applying the patch of one segment.
type workspace struct {
	streams          [streamCount][]byte
	differences      []byte
	base, target     window
	encoder, decoder fse.Scratch
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func appendStream(output, stream []byte, scratch *fse.Scratch) []byte {
	var mode byte = modeRaw
	if len(stream) > protocol.ChunkLength {
		countSymbols(stream, scratch)
	}
	if compressed, err := fse.Compress(stream, scratch); err == nil {
		mode, stream = modeFSE, compressed
	} else if errors.Is(err, fse.ErrUseRLE) {
		mode, stream = modeRepeated, append(binary.LittleEndian.AppendUint16(nil, uint16(len(stream))), stream[0])
	}
	return append(binary.LittleEndian.AppendUint16(append(output, mode), uint16(len(stream))), stream...)
}

// countSymbols gives scratch the histogram of stream. Most symbols are equal, so in the library's single table each
// increment would wait for the previous one.
func countSymbols(stream []byte, scratch *fse.Scratch) {
	var counts [4][math.MaxUint8 + 1]uint32
	for ; len(stream) >= len(counts); stream = stream[len(counts):] {
		counts[0][stream[0]]++
		counts[1][stream[1]]++
		counts[2][stream[2]]++
		counts[3][stream[3]]++
	}
	for _, symbol := range stream {
		counts[0][symbol]++
	}
	histogram, maxSymbol, maxCount := scratch.Histogram(), 0, uint32(0)
	for symbol := range counts[0] {
		histogram[symbol] = counts[0][symbol] + counts[1][symbol] + counts[2][symbol] + counts[3][symbol]
		if histogram[symbol] > 0 {
			maxSymbol, maxCount = symbol, max(maxCount, histogram[symbol])
		}
	}
	scratch.HistogramFinished(uint8(maxSymbol), int(maxCount))
}

// readStream decodes the first stream of patch into the empty buffer. The result may be longer than needed.
func readStream(patch, buffer []byte, scratch *fse.Scratch) (stream, remaining []byte, err error) {
	if len(patch) < streamHeaderSize || len(patch) < streamHeaderSize+int(binary.LittleEndian.Uint16(patch[1:])) {
		return nil, nil, protocol.Errorf(protocol.CodeMalformed, "patch ends within a stream")
	}
	end := streamHeaderSize + int(binary.LittleEndian.Uint16(patch[1:]))
	switch mode, data := patch[0], patch[streamHeaderSize:end]; {
	case mode == modeRaw:
		stream = append(buffer, data...)
	case mode == modeRepeated && len(data) == 3:
		stream = append(buffer, bytes.Repeat(data[2:], int(binary.LittleEndian.Uint16(data)))...)
	case mode == modeFSE:
		scratch.Out, scratch.DecompressLimit = slices.Grow(buffer, protocol.SegmentSize), protocol.SegmentSize+1
		if stream, err = fse.Decompress(data, scratch); err != nil {
			err = protocol.Errorf(protocol.CodeMalformed, "stream of a patch: %v", err)
		}
	default:
		err = protocol.Errorf(protocol.CodeMalformed, "stream of a patch has mode %d and %d bytes", mode, len(data))
	}
	return stream, patch[end:], err
}

// readStreams returns the streams of patch, with differences in place of codes, in the buffers of w.
func (w *workspace) readStreams(patch []byte) (streams [streamCount][]byte, err error) {
	for index := range streams {
		if streams[index], patch, err = readStream(patch, w.streams[index], &w.decoder); err != nil {
			return streams, err
		}
		w.streams[index] = streams[index][:0]
	}
	w.differences, err = unpackCodes(streams[valueStream], streams[escapeStream], w.differences[:0])
	streams[valueStream] = w.differences
	return streams, err
}
