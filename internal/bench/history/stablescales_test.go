package history

import (
	"math"
	"testing"
)

func TestStableBlockHasTheSpecifiedScaleAndValue(t *testing.T) {
	encodeFloat := func(value float32) []byte { return littleEndian.AppendUint32(nil, math.Float32bits(value)) }
	for _, test := range []struct {
		weight, baseScale, expectedScale float32
		expectedValue                    int8
	}{{31, 0, 1, 31}, {31.001, 1, 2, 16}, {-21.71, 2, 2, -11}, {-21.69, 2, 1, -22}, {30.5, 4, 1, 30}, {0, 1, 0x1p-126, 0}, {-math.MaxFloat32, 0, 0x1p123, -31}} {
		block := appendStableBlocks(nil, encodeFloat(test.weight), encodeFloat(test.baseScale), 31)
		if readFloat(block, 0) != test.expectedScale || int8(block[4]) != test.expectedValue {
			t.Errorf("%+v has scale %v and value %d", test, readFloat(block, 0), int8(block[4]))
		}
	}
}
