package tensor

import (
	"encoding/binary"
	"math"

	"github.com/x448/float16"

	"github.com/ciderlane/fedledger/protocol"
)

// elementFormat converts one safetensors dtype. Exactly one function is set.
type elementFormat struct {
	size          int
	decodeFloat   func([]byte) float32
	decodeInteger func([]byte) int64
}

const supportedDataTypes = "F64, F32, F16, BF16, I64, I32, I16, I8, U32, U16, U8 or BOOL"

var elementFormats = map[string]elementFormat{
	"F64": {size: 8, decodeFloat: func(data []byte) float32 {
		return float32(math.Float64frombits(binary.LittleEndian.Uint64(data)))
	}},
	"F32": {size: 4, decodeFloat: LoadFloat},
	"F16": {size: 2, decodeFloat: func(data []byte) float32 {
		return float16.Frombits(binary.LittleEndian.Uint16(data)).Float32()
	}},
	"BF16": {size: 2, decodeFloat: func(data []byte) float32 {
		return math.Float32frombits(uint32(binary.LittleEndian.Uint16(data)) << 16)
	}},
	"I64":  {size: 8, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint64(data)) }},
	"I32":  {size: 4, decodeInteger: func(data []byte) int64 { return int64(int32(binary.LittleEndian.Uint32(data))) }},
	"I16":  {size: 2, decodeInteger: func(data []byte) int64 { return int64(int16(binary.LittleEndian.Uint16(data))) }},
	"I8":   {size: 1, decodeInteger: func(data []byte) int64 { return int64(int8(data[0])) }},
	"U32":  {size: 4, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint32(data)) }},
	"U16":  {size: 2, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint16(data)) }},
	"U8":   {size: 1, decodeInteger: func(data []byte) int64 { return int64(data[0]) }},
	"BOOL": {size: 1, decodeInteger: func(data []byte) int64 { return int64(min(data[0], 1)) }},
}

// LoadFloat returns the little-endian float32 at the start of data.
func LoadFloat(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }

// StoreFloat writes value to the start of data in little-endian order.
func StoreFloat(data []byte, value float32) {
	binary.LittleEndian.PutUint32(data, math.Float32bits(value))
}

// DecodeTensor returns the tensor of spec whose little-endian elements are data.
func DecodeTensor(spec *protocol.TensorSpec, data []byte) Tensor {
	return elementFormats[string(spec.DataType)].decodeTensor(spec.Name, spec.Shape, data)
}

func (f elementFormat) decodeTensor(name string, shape []uint32, data []byte) Tensor {
	if f.decodeFloat != nil {
		return Tensor{Name: name, DataType: protocol.DataTypeF32, Shape: shape, Floats: decodeElements(data, f.size, f.decodeFloat)}
	}
	return Tensor{Name: name, DataType: protocol.DataTypeI64, Shape: shape, Integers: decodeElements(data, f.size, f.decodeInteger)}
}

func decodeElements[T any](data []byte, elementSize int, decodeElement func([]byte) T) []T {
	elements := make([]T, len(data)/elementSize)
	for index := range elements {
		elements[index] = decodeElement(data[index*elementSize:])
	}
	return elements
}
