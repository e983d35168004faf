// Package patch encodes a segment of a model's 8-bit or dithered copy as its difference from an earlier copy.
//
// A patch is never hashed or signed. The receiver applies it and verifies the resulting segment
// against the ledger like any other, so stores need not agree on a compressor's output, and a
// transfer can continue at another store, with or without patches.
//
// The patch of a segment consists of differences modulo 256 from a prediction:
//
//	exact   the bytes outside blocks, predicted by the base
//	scales  the whole scale of each block that overlaps the segment, predicted by the base
//	values  the values in the segment, predicted by the base's weights at the new scale
//
// docs/model-formats.md specifies the bytes.
package patch

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	scaleSize = 4
	blockSize = scaleSize + protocol.ChunkLength
	// MaxSize limits the patch of a segment: its bytes, their codes, two more scales and the headers.
	MaxSize = protocol.SegmentSize + protocol.SegmentSize/codesPerByte + 2*scaleSize + streamCount*streamHeaderSize
)

// Indexes of the streams.
const (
	exactStream = iota
	scaleStream
	valueStream
	escapeStream
	streamCount
)

// Base is the copy from which patches start. It is immutable and safe for concurrent use.
type Base struct {
	schema  *protocol.Schema
	variant protocol.CopyVariant
	hash    protocol.Hash
	content tensor.Content
	// memory is nil unless the content is in memory. Conversions are then too.
	memory  []byte
	tensors []aggregate.QuantizedTensor
}

// OpenBase returns the base for patches to copies under schema. Any content of their size gives right
// results; a similar copy gives small patches. hash is that of content, unless content is a dithered
// copy, which names its 8-bit copy itself. The base reads content one segment at a time.
func OpenBase(schema *protocol.Schema, hash protocol.Hash, content tensor.Content) (*Base, error) {
	base := &Base{schema: schema, hash: hash, content: content, tensors: aggregate.ListQuantizedTensors(schema)}
	if variant, source, isDithered := aggregate.ParseDitheredCopy(schema, content); isDithered {
		base.variant, base.hash = variant, source
	} else if _, size, _ := aggregate.GetFileSizes(schema); content.Size() != int64(size) {
		return nil, protocol.Errorf(protocol.CodeSizeMismatch, "base of a patch has %d bytes, expected %d",
			content.Size(), size)
	}
	return base, nil
}

// NewBase is OpenBase for a copy in memory.
func NewBase(schema *protocol.Schema, hash protocol.Hash, content []byte) (*Base, error) {
	base, err := OpenBase(schema, hash, bytes.NewReader(content))
	if err == nil {
		base.memory = content
	}
	return base, err
}

// NewPartialBase returns the base for patches to copies of the variant and size of content, which may lack
// segments. source is the hash of its 8-bit copy. The result supports only GetHash and ApplyPatch.
func NewPartialBase(schema *protocol.Schema, source protocol.Hash, content []byte) *Base {
	tensors := aggregate.ListQuantizedTensors(schema)
	return &Base{schema: schema, hash: source, content: bytes.NewReader(content), tensors: tensors}
}

// ConvertToVariant returns the base for patches to copies of variant. A dithered copy converts only to
// the 8-bit copy, of which it gives an estimate.
func (b *Base) ConvertToVariant(variant protocol.CopyVariant) (converted *Base, isPossible bool) {
	var conversion *aggregate.Conversion
	converted = new(*b)
	switch converted.variant = variant; {
	case b.variant == variant:
		return converted, true
	case b.variant == protocol.PlainCopy:
		conversion = aggregate.NewDithering(b.schema, b.hash, variant)
	case variant == protocol.PlainCopy:
		converted.hash, conversion = ToggleVariant(b.hash, b.variant), aggregate.NewExpansion(b.schema, b.variant)
	default:
		return nil, false
	}
	if converted.content = conversion.OpenResult(b.content); b.memory != nil {
		converted.memory = conversion.ComputeResult(b.memory)
		converted.content = bytes.NewReader(converted.memory)
	}
	return converted, true
}

// ToggleVariant maps the hash of an 8-bit copy to the name of its estimate from variant, and back.
func ToggleVariant(hash protocol.Hash, variant protocol.CopyVariant) protocol.Hash {
	hash[len(hash)-1] ^= byte(variant)
	return hash
}

// GetHash returns the name of the base in a request: the SHA-256 of the 8-bit copy that the base is or
// derives from, or for an estimate the result of ToggleVariant.
func (b *Base) GetHash() protocol.Hash { return b.hash }

// span is a range of a copy whose bytes belong to one stream.
type span struct{ streamIndex, start, end int }

// listSpans covers the range from start to end. Values follow the span of their scale, which may
// lie outside the range.
func (b *Base) listSpans(start, end int) iter.Seq[span] {
	return func(yield func(span) bool) {
		tensors := b.tensors[sort.Search(len(b.tensors), func(index int) bool { return b.tensors[index].End > start }):]
		for offset := start; offset < end; {
			next := span{exactStream, offset, end}
			if len(tensors) > 0 && offset < tensors[0].Start {
				next.end = min(end, tensors[0].Start)
			} else if len(tensors) > 0 {
				blockStart := offset - (offset-tensors[0].Start)%blockSize
				if !yield(span{scaleStream, blockStart, blockStart + scaleSize}) {
					return
				}
				next = span{valueStream, min(end, max(offset, blockStart+scaleSize)), min(end, blockStart+blockSize, tensors[0].End)}
				if next.end == tensors[0].End {
					tensors = tensors[1:]
				}
			}
			offset = next.end
			if !yield(next) {
				return
			}
		}
	}
}

// window holds segments of a copy, with the scales of all blocks that overlap them.
type window struct {
	data   []byte
	offset int
}

// loadSegments reads the segment with segmentIndex, and those after it in the file up to segmentCount.
func (w *window) loadSegments(content tensor.Content, segmentIndex, segmentCount int) error {
	offset, _ := protocol.LocateSegment(int(content.Size()), segmentIndex)
	w.offset = max(0, offset-blockSize)
	size := min(int(content.Size()), offset+segmentCount*protocol.SegmentSize+scaleSize) - w.offset
	w.data = slices.Grow(w.data[:0], size)[:size]
	return tensor.ReadRange(content, w.data, w.offset)
}

func (w *window) getBytes(current span) []byte {
	return w.data[current.start-w.offset : current.end-w.offset]
}

// ReadAt reads a range of the copy within w.
func (w *window) ReadAt(buffer []byte, offset int64) (int, error) {
	return copy(buffer, w.data[int(offset)-w.offset:]), nil
}

// appendPatch appends to output the patch of the segment in the windows of buffers.
func (b *Base) appendPatch(output []byte, buffers *workspace, segmentIndex int) []byte {
	offset, size := protocol.LocateSegment(int(b.content.Size()), segmentIndex)
	streams, predictions := &buffers.streams, predictor{base: &buffers.base}
	for current := range b.listSpans(offset, offset+size) {
		actual, stream := buffers.target.getBytes(current), streams[current.streamIndex]
		streams[current.streamIndex] = slices.Grow(stream, len(actual))[:len(stream)+len(actual)]
		subtractBytes(streams[current.streamIndex][len(stream):], actual, predictions.predictSpan(current))
		predictions.recordSpan(current, actual)
	}
	streams[valueStream], streams[escapeStream] = packCodes(streams[valueStream], streams[escapeStream])
	for index, stream := range streams {
		output, streams[index] = appendStream(output, stream, &buffers.encoder), stream[:0]
	}
	return output
}

// ApplyPatch fills segment from patch, which may be hostile. The caller verifies the result.
func (b *Base) ApplyPatch(segment, patch []byte, segmentIndex int) error {
	offset, size := protocol.LocateSegment(int(b.content.Size()), segmentIndex)
	if offset < 0 || segmentIndex < 0 || size != len(segment) {
		return protocol.Errorf(protocol.CodeSizeMismatch, "copy of %d bytes has no segment %d of %d bytes",
			b.content.Size(), segmentIndex, len(segment))
	}
	buffers := workspaces.Get().(*workspace)
	defer workspaces.Put(buffers)
	streams, err := buffers.readStreams(patch)
	if err = cmp.Or(err, buffers.base.loadSegments(b.content, segmentIndex, 1)); err != nil {
		return err
	}
	predictions := predictor{base: &buffers.base}
	for current := range b.listSpans(offset, offset+size) {
		stream, spanSize := streams[current.streamIndex], current.end-current.start
		if len(stream) < spanSize {
			return protocol.Errorf(protocol.CodeMalformed, "stream %d of the patch of segment %d is too short", current.streamIndex, segmentIndex)
		}
		actual := stream[:spanSize]
		streams[current.streamIndex] = stream[spanSize:]
		addBytes(actual, predictions.predictSpan(current))
		predictions.recordSpan(current, actual)
		copy(segment[max(0, current.start-offset):], actual[min(spanSize, max(0, offset-current.start)):])
	}
	return nil
}
