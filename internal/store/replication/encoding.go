package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/huff0"

	"github.com/ciderlane/fedledger/protocol"
)

// EncodingHuffman is the Content-Encoding of a compressed offer. The blob is split into
// segments of segmentSize bytes, of which the last may be shorter. Each is sent as a
// little-endian uint16 size and a payload of that size:
//
//	the size of the segment  the segment itself
//	1                        the byte that the segment repeats
//	any size in between      a Huffman tree description and four streams, as in RFC 8878
//
// The receiver knows the size of every segment, so a sender controls neither the size of
// the output nor the number of Huffman tables, as it would with Zstandard frames.
const EncodingHuffman = "fedledger-huffman-1"

const segmentHeaderSize = 2

// IsCompressible reports whether the byte entropy of a sample of blob, which has at least
// minCompressedBlobSize bytes, predicts a ratio of at most maxCompressionRatio.
func IsCompressible(blob *io.SectionReader) bool {
	sample := make([]byte, entropySampleCount*entropySampleSize)
	for index := range int64(entropySampleCount) {
		offset := (2*index + 1) * (blob.Size() - entropySampleSize) / (2 * entropySampleCount)
		if _, err := blob.ReadAt(sample[index*entropySampleSize:][:entropySampleSize], offset); err != nil {
			return false
		}
	}
	return float64(compress.ShannonEntropyBits(sample)) <= maxCompressionRatio*8*float64(len(sample))
}

// EncodeBlob returns blob in EncodingHuffman. It does not move the read offset of blob.
func EncodeBlob(blob *io.SectionReader) ([]byte, error) {
	encoded := make([]byte, 0, int(maxCompressionRatio*float64(blob.Size())))
	buffer, scratch := make([]byte, segmentSize), &huff0.Scratch{Reuse: huff0.ReusePolicyNone}
	for offset := int64(0); offset < blob.Size(); offset += segmentSize {
		segment := buffer[:min(segmentSize, blob.Size()-offset)]
		if size, err := blob.ReadAt(segment, offset); size < len(segment) {
			return nil, err
		}
		payload, _, err := huff0.Compress4X(segment, scratch)
		if errors.Is(err, huff0.ErrUseRLE) {
			payload = segment[:1]
		} else if err != nil {
			payload = segment
		}
		encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(len(payload))), payload...)
	}
	return encoded, nil
}

// OpenBlob checks the encoding and the declared size of the offer, and returns its decoded
// body, which yields at most blobSize bytes. It reads nothing.
func (o Offer) OpenBlob(blobSize int) (Body, error) {
	switch {
	case o.Encoding == "" && o.Size != int64(blobSize):
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "offer has %d bytes, expected %d", o.Size, blobSize)
	case o.Encoding == "":
		return o.Body, nil
	case o.Encoding != EncodingHuffman:
		return nil, protocol.Errorf(protocol.CodeMalformed, "offer has Content-Encoding %.32q, expected none or %q", o.Encoding, EncodingHuffman)
	case o.Size <= 0 || o.Size >= int64(blobSize):
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "compressed offer has %d bytes, expected 1 to %d", o.Size, blobSize-1)
	}
	return &decodedBody{Body: o.Body, remainingSize: blobSize}, nil
}

// decodedBody decodes an untrusted Body in EncodingHuffman, one segment at a time.
type decodedBody struct {
	Body
	// remainingSize is the size of the segments that are still to be decoded.
	remainingSize int
	// unread is the part of the current segment that Read has not returned.
	unread           []byte
	payload, segment []byte
	scratch          huff0.Scratch
}

func (b *decodedBody) Read(buffer []byte) (size int, err error) {
	if len(b.unread) == 0 {
		if b.remainingSize == 0 {
			return 0, b.readEnd()
		}
		if b.unread, err = b.readSegment(min(b.remainingSize, segmentSize)); err != nil {
			// The cause is not wrapped, because it may be io.EOF.
			return 0, protocol.Errorf(protocol.CodeMalformed, "segment at %d bytes before the end of the blob: %v", b.remainingSize, err)
		}
		b.remainingSize -= len(b.unread)
	}
	size = copy(buffer, b.unread)
	b.unread = b.unread[size:]
	return size, nil
}

// readEnd returns io.EOF if the body has no more bytes, and another error otherwise.
func (b *decodedBody) readEnd() error {
	if _, err := b.readBytes(1); err != nil {
		return err
	}
	return protocol.Errorf(protocol.CodeMalformed, "body continues after the last segment")
}

// readBytes returns the next size bytes of the body, which are valid until the next call.
func (b *decodedBody) readBytes(size int) ([]byte, error) {
	b.payload = slices.Grow(b.payload[:0], size)[:size]
	_, err := io.ReadFull(b.Body, b.payload)
	return b.payload, err
}

// readSegment returns the next segment, which has size bytes.
func (b *decodedBody) readSegment(size int) ([]byte, error) {
	header, err := b.readBytes(segmentHeaderSize)
	if err != nil {
		return nil, err
	}
	payloadSize := int(binary.LittleEndian.Uint16(header))
	if payloadSize == 0 || payloadSize > size {
		return nil, fmt.Errorf("payload has %d bytes, expected 1 to %d", payloadSize, size)
	}
	payload, err := b.readBytes(payloadSize)
	if err != nil || payloadSize == size {
		return payload, err
	}
	b.segment = slices.Grow(b.segment[:0], size)[:size:size]
	if payloadSize == 1 {
		for index := range b.segment {
			b.segment[index] = payload[0]
		}
		return b.segment, nil
	}
	_, streams, err := huff0.ReadTable(payload, &b.scratch)
	if err != nil {
		return nil, err
	}
	// Decompress4X fails unless the output has exactly the capacity of its first argument.
	return b.scratch.Decoder().Decompress4X(b.segment, streams)
}
