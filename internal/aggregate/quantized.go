package aggregate

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// The 8-bit copy is the prefix and each tensor in schema order. An exact tensor is stored
// as in the model. Any other is a sequence of blocks: a float32 scale and up to
// ChunkLength int8 values.
const (
	// maxExactElements is the size up to which every tensor is exact. Biases and
	// normalization parameters are small and sensitive to rounding.
	maxExactElements = 1024
	floatSize        = 4
	// minBlockScale is the smallest normal float32. A block with a smaller scale is zero.
	minBlockScale float32 = 0x1p-126
	// maxBlockScale is the largest float32 whose product with 127 is finite.
	maxBlockScale float32 = 0x1.020406p121
	// roundingOffset rounds a small float32 to the nearest integer, ties to even, when it is
	// added. The low byte of the sum's bit pattern is then the integer in two's complement.
	roundingOffset float32 = 0x1.8p23
)

func isExact(schema *protocol.Schema, spec *protocol.TensorSpec) bool {
	isStatistic := spec.Group != protocol.FrozenGroup && !hasMomentum(schema, spec)
	return spec.DataType == protocol.DataTypeI64 || spec.IsNonNegative || spec.IsVerbatim || isStatistic || spec.CountElements() <= maxExactElements
}

func getQuantizedTensorSize(schema *protocol.Schema, spec *protocol.TensorSpec) int {
	if isExact(schema, spec) {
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

// encodeQuantized returns the 8-bit copy of model, a canonical file with layout.
func encodeQuantized(schema *protocol.Schema, layout tensor.FileLayout, model []byte) []byte {
	file := quantizedFormat.newFile(getQuantizedSize(schema))
	output := file[prefixSize:]
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		data := model[layout.Offsets[index]:][:tensor.GetDataSize(spec)]
		if isExact(schema, spec) {
			output = output[copy(output, data):]
			continue
		}
		for floats := range slices.Chunk(data, floatSize*protocol.ChunkLength) {
			blockSize := floatSize + len(floats)/floatSize
			quantizeBlock(output[:blockSize], floats)
			output = output[blockSize:]
		}
	}
	return file
}

// quantizeBlock fills block, which is zero, from little-endian floats.
func quantizeBlock(block, floats []byte) {
	var maxMagnitudeBits uint32
	for remaining := floats; len(remaining) >= floatSize; remaining = remaining[floatSize:] {
		maxMagnitudeBits = max(maxMagnitudeBits, binary.LittleEndian.Uint32(remaining)&math.MaxInt32)
	}
	scale := min(math.Float32frombits(maxMagnitudeBits)/math.MaxInt8, maxBlockScale)
	if scale < minBlockScale {
		return
	}
	tensor.StoreFloat(block, scale)
	values := block[floatSize:]
	for index := range values {
		quotient := float32(tensor.LoadFloat(floats[floatSize*index:floatSize*index+floatSize]) / scale)
		values[index] = byte(math.Float32bits(quotient + roundingOffset))
	}
}

// DecodeQuantized returns the model that an 8-bit copy under schema represents.
func DecodeQuantized(schema *protocol.Schema, file []byte) (*tensor.Model, error) {
	if err := quantizedFormat.checkFile(file, getQuantizedSize(schema)); err != nil {
		return nil, err
	}
	data := file[prefixSize:]
	model := &tensor.Model{Tensors: make([]tensor.Tensor, len(schema.Tensors))}
	for index := range schema.Tensors {
		spec := &schema.Tensors[index]
		size := getQuantizedTensorSize(schema, spec)
		if isExact(schema, spec) {
			model.Tensors[index] = tensor.DecodeTensor(spec, data[:size])
		} else {
			model.Tensors[index] = decodeBlocks(spec, data[:size])
		}
		data = data[size:]
	}
	return model, nil
}

func decodeBlocks(spec *protocol.TensorSpec, data []byte) tensor.Tensor {
	floats := make([]float32, spec.CountElements())
	remaining := floats
	for block := range slices.Chunk(data, floatSize+protocol.ChunkLength) {
		scale, values := tensor.LoadFloat(block), block[floatSize:]
		output := remaining[:len(values)]
		for index, value := range values {
			output[index] = float32(int8(value)) * scale
		}
		remaining = remaining[len(values):]
	}
	return tensor.Tensor{Name: spec.Name, DataType: spec.DataType, Shape: spec.Shape, Floats: floats}
}
