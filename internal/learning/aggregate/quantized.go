package aggregate

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// The 8-bit copy is the prefix and each tensor in schema order. An exact tensor is stored
// as in the model. Any other is a sequence of blocks: a float32 scale and up to
// ChunkLength int8 values.
const (
	floatSize = 4
	// minBlockScale is the smallest normal float32. A block with a smaller scale is zero.
	minBlockScale float32 = 0x1p-126
	// maxBlockScale is the largest float32 whose product with 127 is finite.
	maxBlockScale float32 = 0x1.020406p121
	// roundingOffset rounds a small float32 to the nearest integer, ties to even, when it is
	// added. The low byte of the sum's bit pattern is then the integer in two's complement.
	roundingOffset float32 = 0x1.8p23
)

func getQuantizedTensorSize(schema *protocol.Schema, spec *protocol.TensorSpec) int {
	if schema.IsExactInCopy(spec) {
		return tensor.GetDataSize(spec)
	}
	elementCount := spec.CountElements()
	return elementCount + floatSize*((elementCount+protocol.ChunkLength-1)/protocol.ChunkLength)
}

func getQuantizedSize(schema *protocol.Schema) int {
	size := prefixSize
	for index := range schema.Tensors {
		size += getQuantizedTensorSize(schema, &schema.Tensors[index])
	}
	return size
}

// QuantizedTensor locates the blocks of a tensor in the 8-bit copy.
type QuantizedTensor struct{ TensorIndex, Start, End int }

// ListQuantizedTensors returns the tensors that are not exact, in the order of the file.
func ListQuantizedTensors(schema *protocol.Schema) (tensors []QuantizedTensor) {
	offset := prefixSize
	for index := range schema.Tensors {
		size := getQuantizedTensorSize(schema, &schema.Tensors[index])
		if !schema.IsExactInCopy(&schema.Tensors[index]) {
			tensors = append(tensors, QuantizedTensor{TensorIndex: index, Start: offset, End: offset + size})
		}
		offset += size
	}
	return tensors
}

// encodeQuantized returns the 8-bit copy of model, a canonical file with layout. baseCopy is that
// of its base model, or nil.
func encodeQuantized(schema *protocol.Schema, layout tensor.FileLayout, model, baseCopy []byte) []byte {
	file := quantizedFormat.newFile(getQuantizedSize(schema))
	copy(file, baseCopy)
	output := file[prefixSize:]
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		data, size := model[layout.Offsets[index]:][:tensor.GetDataSize(spec)], getQuantizedTensorSize(schema, spec)
		switch {
		case schema.IsExactInCopy(spec):
			copy(output, data)
		case spec.Group == protocol.FrozenGroup:
			quantizeTensor(output, data, protocol.EncodingInt8)
		default:
			quantizeTensor(output, data, schema.Groups[spec.Group].Encoding)
		}
		output = output[size:]
	}
	return file
}

// restoreQuantized returns storedCopy if it derives from model, and otherwise a copy that does. A
// group may have had another encoding when the model was computed.
func restoreQuantized(schema *protocol.Schema, layout tensor.FileLayout, model, storedCopy []byte) []byte {
	file := encodeQuantized(schema, layout, model, storedCopy)
	for _, located := range ListQuantizedTensors(schema) {
		spec := &schema.Tensors[located.TensorIndex]
		blocks, storedBlocks := file[located.Start:located.End], storedCopy[located.Start:located.End]
		for _, encoding := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingInt8} {
			if spec.Group != protocol.FrozenGroup && !bytes.Equal(blocks, storedBlocks) {
				copy(blocks, storedBlocks)
				quantizeTensor(blocks, model[layout.Offsets[located.TensorIndex]:][:tensor.GetDataSize(spec)], encoding)
			}
		}
	}
	return file
}

// quantizeTensor overwrites the blocks of the base model, at the start of output, from little-endian floats.
func quantizeTensor(output, data []byte, encoding protocol.Encoding) {
	maxValue, hasStableScales := stableMaxValues[encoding.GetCodeWidth()]
	for floats := range slices.Chunk(data, floatSize*protocol.ChunkLength) {
		block := output[:floatSize+len(floats)/floatSize]
		if hasStableScales {
			quantizeStableBlock(block, floats, maxValue)
		} else {
			quantizeBlock(block, floats)
		}
		output = output[len(block):]
	}
}

func findMaxMagnitude(floats []byte) float32 {
	var maxMagnitudeBits uint32
	for remaining := floats; len(remaining) >= floatSize; remaining = remaining[floatSize:] {
		maxMagnitudeBits = max(maxMagnitudeBits, binary.LittleEndian.Uint32(remaining)&math.MaxInt32)
	}
	return math.Float32frombits(maxMagnitudeBits)
}

func quantizeBlock(block, floats []byte) {
	if scale := min(findMaxMagnitude(floats)/math.MaxInt8, maxBlockScale); scale < minBlockScale {
		clear(block)
	} else {
		storeBlock(block, floats, scale)
	}
}

func storeBlock(block, floats []byte, scale float32) {
	tensor.StoreFloat(block, scale)
	values := block[floatSize:]
	for index := range values {
		quotient := float32(tensor.LoadFloat(floats[floatSize*index:floatSize*index+floatSize]) / scale)
		values[index] = byte(math.Float32bits(quotient + roundingOffset))
	}
}

// DecodeQuantized returns the model that an 8-bit or dithered copy under schema represents.
func DecodeQuantized(schema *protocol.Schema, file []byte) (*tensor.Model, error) {
	variant, err := checkCopy(schema, file)
	if err != nil {
		return nil, err
	}
	data := file[prefixSize:]
	model := &tensor.Model{Tensors: make([]tensor.Tensor, len(schema.Tensors))}
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		size := getQuantizedTensorSize(schema, spec)
		if schema.IsExactInCopy(spec) {
			model.Tensors[index] = tensor.DecodeTensor(spec, data[:size])
		} else {
			model.Tensors[index] = decodeBlocks(spec, data[:size], variant)
		}
		data = data[size:]
	}
	return model, nil
}

func decodeBlocks(spec *protocol.TensorSpec, data []byte, variant protocol.CopyVariant) tensor.Tensor {
	floats := make([]float32, spec.CountElements())
	remaining := floats
	for block := range slices.Chunk(data, floatSize+protocol.ChunkLength) {
		scale, values := tensor.LoadFloat(block), block[floatSize:]
		output := remaining[:len(values)]
		if variant != protocol.PlainCopy && spec.Group != protocol.FrozenGroup {
			decodeDitheredBlock(output, block, getDitherOffsets(variant, (len(floats)-len(remaining))/protocol.ChunkLength))
		} else {
			for index, value := range values {
				output[index] = float32(int8(value)) * scale
			}
		}
		remaining = remaining[len(values):]
	}
	return tensor.Tensor{Name: spec.Name, DataType: spec.DataType, Shape: spec.Shape, Floats: floats}
}
