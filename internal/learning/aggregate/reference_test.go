package aggregate

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The functions of this file work on whole vectors and files, one tensor at a time. They are the
// reference for the division into tiles.

// AddBlobElementwise adds blob to the whole vector steps.
func AddBlobElementwise(schema *protocol.Schema, steps []int32, sliceIndex int, blob []byte) {
	layout, groupIndex := update.ComputeLayout(schema), 0
	for elementIndex, chunk := range layout.SplitBlob(blob) {
		for elementIndex >= layout.GroupOffsets[groupIndex+1] {
			groupIndex++
		}
		chunk.AddSteps(steps[elementIndex+layout.Encodings[groupIndex].GetSliceOffset(sliceIndex):], 1)
	}
}

// EncodeWholeSum returns the canonical encoding of steps.
func EncodeWholeSum(steps []int32) []byte { return appendChunks(sumFormat.newPrefix(), steps) }

// ComputeWholeModel is ComputeNextModel for the vector steps, which it overwrites.
func ComputeWholeModel(config *protocol.Config, roundNumber uint64, base *Files, steps []int32, included []protocol.CommittedUpdate) *Files {
	schema := &config.Schema
	layout, fileLayout := update.ComputeLayout(schema), tensor.ComputeFileLayout(schema.Tensors, protocol.Hash{})
	for groupIndex, encoding := range layout.Encodings {
		for start := layout.GroupOffsets[groupIndex]; encoding.IsRotated() && start < layout.GroupOffsets[groupIndex+1]; start += protocol.RotatedChunkLength {
			update.InvertRotation((*[protocol.RotatedChunkLength]int32)(steps[start:]), encoding, roundNumber, start)
		}
	}
	next := &Files{Model: bytes.Clone(base.Model), Quantized: bytes.Clone(base.Quantized), Optimizer: bytes.Clone(base.Optimizer)}
	velocities, quantized := next.Optimizer[prefixSize:], next.Quantized[prefixSize:]
	for index, step := range listOptimizerSteps(config, &base.Hashes, len(included)) {
		spec, encoding := &schema.Tensors[index], protocol.EncodingInt8
		data, velocitySize := next.Model[fileLayout.Offsets[index]:][:tensor.GetDataSize(spec)], 0
		if hasMomentum(schema, spec) {
			velocitySize = len(data)
		}
		if spec.Group != protocol.FrozenGroup {
			encoding = schema.Groups[spec.Group].Encoding
			step.applyToRange(data, velocities[:velocitySize], steps[layout.TensorOffsets[index]:][:spec.CountElements()])
		}
		if schema.IsExactInCopy(spec) {
			copy(quantized, data)
		} else {
			quantizeBlocks(quantized, data, encoding)
		}
		velocities, quantized = velocities[velocitySize:], quantized[getQuantizedTensorSize(schema, spec):]
	}
	next.Hashes = protocol.ModelHashes{
		Model: protocol.HashBytes(next.Model), Quantized: protocol.HashBytes(next.Quantized), Optimizer: protocol.HashBytes(next.Optimizer),
	}
	next.Hashes.BoundReduction = computeBoundReduction(config, &base.Hashes, included)
	for index := 0; config.Parameters.HasDitheredCopies && index < protocol.DitheredCopyCount; index++ {
		next.Hashes.Dithered[index] = protocol.HashBytes(DitherWholeCopy(schema, next, protocol.CopyVariant(1+index)))
	}
	return next
}

// DitherWholeCopy returns a dithered variant of the copy of files.
func DitherWholeCopy(schema *protocol.Schema, files *Files, variant protocol.CopyVariant) []byte {
	file := bytes.Clone(files.Quantized)
	copy(file, copyFormats[variant].magic)
	data := file[prefixSize:]
	for index := range schema.Tensors {
		size := getQuantizedTensorSize(schema, &schema.Tensors[index])
		ditherRange(schema, &schema.Tensors[index], data[:size], 0, variant)
		data = data[size:]
	}
	file = append(file, files.Hashes.Quantized[:]...)
	return binary.LittleEndian.AppendUint32(file, crc32.ChecksumIEEE(file))
}

// DecodeWholeCopy returns the model in file, a copy of variant.
func DecodeWholeCopy(schema *protocol.Schema, file []byte, variant protocol.CopyVariant) *tensor.Model {
	model, offsets := tensor.NewModel(schema), listCopyOffsets(schema)
	for index := range schema.Tensors {
		switch spec, data := &schema.Tensors[index], file[offsets[index]:offsets[index+1]]; {
		case schema.IsExactInCopy(spec):
			model.Tensors[index].LoadElements(data)
		case spec.Group == protocol.FrozenGroup:
			decodeBlocks(model.Tensors[index].Floats, data, 0, protocol.PlainCopy)
		default:
			decodeBlocks(model.Tensors[index].Floats, data, 0, variant)
		}
	}
	return model
}

// Helpers for the external tests, which import the parallel scheduler.
var (
	NewRandomModel  = newRandomModel
	NewVectorSchema = newVectorSchema
)
