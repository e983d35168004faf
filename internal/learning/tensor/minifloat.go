package tensor

import (
	"math"
	"slices"
)

// newMinifloatFormat returns a format of at most 8 bits: sign, exponent and mantissa. Its first
// finiteCount magnitudes are finite, the next is overflowValue, and any other is NaN.
func newMinifloatFormat(bitCount, mantissaBitCount, bias, finiteCount int, overflowValue float64) elementFormat {
	signBit := 1 << (bitCount - 1)
	values := slices.Repeat([]float32{float32(math.NaN())}, 2*signBit)
	for code := range min(finiteCount+1, signBit) {
		exponent, significand := code>>mantissaBitCount, code%(1<<mantissaBitCount)
		if exponent > 0 {
			significand += 1 << mantissaBitCount
		}
		values[code] = float32(math.Ldexp(float64(significand), max(exponent, 1)-bias-mantissaBitCount))
		if code == finiteCount {
			values[code] = float32(overflowValue)
		}
		values[signBit+code] = -values[code]
	}
	values[finiteCount] = float32(overflowValue) // If all magnitudes are finite, it has the code of -0.
	return elementFormat{
		bitCount:    bitCount,
		decodeFloat: func(data []byte) float32 { return values[data[0]] },
		roundFloat:  func(value float32) float32 { return roundToMagnitudes(values[:finiteCount], value) },
	}
}

// roundToMagnitudes rounds value to the nearest of the ascending magnitudes, ties to an even index.
func roundToMagnitudes(magnitudes []float32, value float32) float32 {
	magnitude := max(value, -value)
	index, _ := slices.BinarySearch(magnitudes[:len(magnitudes)-1], magnitude)
	if index > 0 {
		if midpoint := (magnitudes[index-1] + magnitudes[index]) / 2; magnitude < midpoint || magnitude == midpoint && index%2 == 1 {
			index--
		}
	}
	return float32(math.Copysign(float64(magnitudes[index]), float64(value)))
}

// decodeExponent decodes F8_E8M0, an unsigned power of two.
func decodeExponent(data []byte) float32 {
	if data[0] == math.MaxUint8 {
		return float32(math.NaN())
	}
	return float32(math.Ldexp(1, int(data[0])-127))
}

// roundToBFloat16 rounds to nearest, ties to even.
func roundToBFloat16(value float32) float32 {
	bits := math.Float32bits(value)
	return math.Float32frombits((bits + 0x7fff + bits>>16&1) &^ 0xffff)
}

// unpackElements returns one byte for each bitCount bits of data, from the least significant bit.
func unpackElements(data []byte, bitCount int) []byte {
	elements := make([]byte, 0, len(data)*8/bitCount)
	pendingBits, pendingCount := 0, 0
	for _, packed := range data {
		pendingBits |= int(packed) << pendingCount
		for pendingCount += 8; pendingCount >= bitCount; pendingCount -= bitCount {
			elements = append(elements, byte(pendingBits%(1<<bitCount)))
			pendingBits >>= bitCount
		}
	}
	return elements
}
