package tensor

import (
	"encoding/binary"
	"math"

	"github.com/x448/float16"
)

// elementFormat converts one safetensors dtype. Exactly one decoding function is set.
type elementFormat struct {
	bitCount      int
	decodeFloat   func([]byte) float32
	decodeInteger func([]byte) int64
	// roundFloat returns the nearest value of a floating-point dtype that is narrower than F32.
	roundFloat func(float32) float32
}

// complexDataType is read as F32, with a last dimension for the real and the imaginary part.
const complexDataType = "C64"

var elementFormats = map[string]elementFormat{
	"F64": {bitCount: 64, decodeFloat: func(data []byte) float32 {
		return float32(math.Float64frombits(binary.LittleEndian.Uint64(data)))
	}},
	"F32":           {bitCount: 32, decodeFloat: LoadFloat},
	complexDataType: {bitCount: 64},
	"F16": {bitCount: 16, roundFloat: func(value float32) float32 { return float16.Fromfloat32(value).Float32() }, decodeFloat: func(data []byte) float32 {
		return float16.Frombits(binary.LittleEndian.Uint16(data)).Float32()
	}},
	"BF16": {bitCount: 16, roundFloat: roundToBFloat16, decodeFloat: func(data []byte) float32 {
		return math.Float32frombits(uint32(binary.LittleEndian.Uint16(data)) << 16)
	}},
	"F8_E4M3":     newMinifloatFormat(8, 3, 7, 127, math.NaN()),
	"F8_E5M2":     newMinifloatFormat(8, 2, 15, 124, math.Inf(1)),
	"F8_E4M3FNUZ": newMinifloatFormat(8, 3, 8, 128, math.NaN()),
	"F8_E5M2FNUZ": newMinifloatFormat(8, 2, 16, 128, math.NaN()),
	"F8_E8M0":     {bitCount: 8, decodeFloat: decodeExponent},
	"F6_E2M3":     newMinifloatFormat(6, 3, 1, 32, 0),
	"F6_E3M2":     newMinifloatFormat(6, 2, 3, 32, 0),
	"F4":          newMinifloatFormat(4, 1, 1, 8, 0),

	"U64":  {bitCount: 64, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint64(data)) }},
	"I64":  {bitCount: 64, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint64(data)) }},
	"I32":  {bitCount: 32, decodeInteger: func(data []byte) int64 { return int64(int32(binary.LittleEndian.Uint32(data))) }},
	"I16":  {bitCount: 16, decodeInteger: func(data []byte) int64 { return int64(int16(binary.LittleEndian.Uint16(data))) }},
	"I8":   {bitCount: 8, decodeInteger: func(data []byte) int64 { return int64(int8(data[0])) }},
	"U32":  {bitCount: 32, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint32(data)) }},
	"U16":  {bitCount: 16, decodeInteger: func(data []byte) int64 { return int64(binary.LittleEndian.Uint16(data)) }},
	"U8":   {bitCount: 8, decodeInteger: func(data []byte) int64 { return int64(data[0]) }},
	"BOOL": {bitCount: 8, decodeInteger: func(data []byte) int64 { return int64(min(data[0], 1)) }},
}

// LoadFloat returns the little-endian float32 at the start of data.
func LoadFloat(data []byte) float32 { return math.Float32frombits(binary.LittleEndian.Uint32(data)) }

// StoreFloat writes value to the start of data in little-endian order.
func StoreFloat(data []byte, value float32) {
	binary.LittleEndian.PutUint32(data, math.Float32bits(value))
}

// LoadElements fills the elements of t from the little-endian ones in data.
func (t *Tensor) LoadElements(data []byte) {
	elementFormats[string(t.DataType)].decodeElements(t, data)
}

func (f elementFormat) decodeElements(output *Tensor, data []byte) {
	if f.bitCount < 8 {
		data, f.bitCount = unpackElements(data, f.bitCount), 8
	}
	for index := range output.Integers {
		output.Integers[index] = f.decodeInteger(data[index*f.bitCount/8:])
	}
	if f.bitCount == 32 { // This avoids a call per element for F32.
		for index := range output.Floats {
			output.Floats[index] = LoadFloat(data[4*index : 4*index+4])
		}
		return
	}
	for index := range output.Floats {
		output.Floats[index] = f.decodeFloat(data[index*f.bitCount/8:])
	}
}
