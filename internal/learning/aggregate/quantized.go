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
	return getQuantizedRangeSize(schema, spec, spec.CountElements())
}

// getQuantizedRangeSize returns the size in the copy of elementCount elements from the start of a block.
func getQuantizedRangeSize(schema *protocol.Schema, spec *protocol.TensorSpec, elementCount int) int {
	if schema.IsExactInCopy(spec) {
		return elementCount * tensor.GetElementSize(spec)
	}
	return elementCount + floatSize*((elementCount+protocol.ChunkLength-1)/protocol.ChunkLength)
}

// listCopyOffsets returns the offset of each tensor in the 8-bit copy, followed by the size of that.
func listCopyOffsets(schema *protocol.Schema) []int {
	offsets := []int{prefixSize}
	for index := range schema.Tensors {
		offsets = append(offsets, offsets[index]+getQuantizedTensorSize(schema, &schema.Tensors[index]))
	}
	return offsets
}

func getQuantizedSize(schema *protocol.Schema) int {
	return listCopyOffsets(schema)[len(schema.Tensors)]
}

// QuantizedTensor locates the blocks of a tensor in the 8-bit copy.
type QuantizedTensor struct{ TensorIndex, Start, End int }

// ListQuantizedTensors returns the tensors that are not exact, in the order of the file.
func ListQuantizedTensors(schema *protocol.Schema) (tensors []QuantizedTensor) {
	offsets := listCopyOffsets(schema)
	for index := range schema.Tensors {
		if !schema.IsExactInCopy(&schema.Tensors[index]) {
			tensors = append(tensors, QuantizedTensor{TensorIndex: index, Start: offsets[index], End: offsets[index+1]})
		}
	}
	return tensors
}

// quantizeBlocks overwrites the blocks of the base model, at the start of output, from little-endian floats.
func quantizeBlocks(output, data []byte, encoding protocol.Encoding) {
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

// OpenCopy returns the lazy model that an 8-bit or dithered copy under schema represents.
func OpenCopy(schema *protocol.Schema, file tensor.Content) (*tensor.Model, error) {
	variant, err := checkCopy(schema, file)
	if err != nil {
		return nil, err
	}
	offsets := listCopyOffsets(schema)
	model := tensor.NewLazyModel(schema.Tensors, func(output *tensor.Tensor, tensorIndex, start int) error {
		spec, count := &schema.Tensors[tensorIndex], len(output.Floats)+len(output.Integers)
		offset := offsets[tensorIndex] + getQuantizedRangeSize(schema, spec, start)
		return tensor.VisitRange(file, offset, getQuantizedRangeSize(schema, spec, count), func(data []byte) {
			switch {
			case schema.IsExactInCopy(spec):
				output.LoadElements(data)
			case spec.Group == protocol.FrozenGroup:
				decodeBlocks(output.Floats, data, 0, protocol.PlainCopy)
			default:
				decodeBlocks(output.Floats, data, start/protocol.ChunkLength, variant)
			}
		})
	})
	model.FrozenBase = schema.FrozenBase.GetHash()
	return model, nil
}

// DecodeQuantized is OpenCopy for a model with its elements.
func DecodeQuantized(schema *protocol.Schema, file []byte) (*tensor.Model, error) {
	model, err := OpenCopy(schema, bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	return model.Load()
}

func decodeBlocks(floats []float32, data []byte, blockIndex int, variant protocol.CopyVariant) {
	for block := range slices.Chunk(data, floatSize+protocol.ChunkLength) {
		scale, values := tensor.LoadFloat(block), block[floatSize:]
		output := floats[:len(values)]
		if variant != protocol.PlainCopy {
			decodeDitheredBlock(output, block, getDitherOffsets(variant, blockIndex))
		} else {
			for index, value := range values {
				output[index] = float32(int8(value)) * scale
			}
		}
		floats, blockIndex = floats[len(values):], blockIndex+1
	}
}
