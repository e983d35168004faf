package aggregate

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The Python auditor's tests hold the same table.
func TestStableBlockHasTheSpecifiedScaleAndValue(t *testing.T) {
	for _, test := range []struct {
		weight, maxValue, baseScale, expectedScale float32
		expectedValue                              int8
	}{
		{31, 31, 0, 1, 31},
		{31.001, 31, 1, 2, 16},
		{-21.71, 31, 2, 2, -11},
		{-21.69, 31, 2, 1, -22},
		{30.5, 31, 4, 1, 30},
		{88.91, 127, 2, 2, 44},
		{0, 31, 1, 0x1p-126, 0},
		{-math.MaxFloat32, 31, 0, 0x1p123, -31},
		{math.MaxFloat32, 127, 0, 0x1p121, 127},
	} {
		block, floats := make([]byte, floatSize+1), make([]byte, floatSize)
		tensor.StoreFloat(block, test.baseScale)
		tensor.StoreFloat(floats, test.weight)
		if quantizeStableBlock(block, floats, test.maxValue); tensor.LoadFloat(block) != test.expectedScale || int8(block[floatSize]) != test.expectedValue {
			t.Errorf("%+v has scale %v and value %d", test, tensor.LoadFloat(block), int8(block[floatSize]))
		}
	}
}

func deriveHashes(config *protocol.Config, files *Files) protocol.ModelHashes {
	return testutil.RequireValue(files.GetVersion().DeriveHashes(nil, &config.Schema))
}

func TestNextCopyKeepsTheScalesOfItsBase(t *testing.T) {
	config := newMixedConfig()
	config.Schema.Groups[0].Encoding = protocol.EncodingRotated1Bit
	model, scaleOffset := tensor.NewModel(&config.Schema), ListQuantizedTensors(&config.Schema)[0].Start
	model.Tensors[4].Floats[0] = 40
	larger := newFiles(t, &config.Schema, model)
	model.Tensors[4].Floats[0] = 30
	base := newFiles(t, &config.Schema, model)
	for expectedScale, baseCopy := range map[float32][]byte{1: base.Quantized, 2: larger.Quantized} {
		base.Quantized = baseCopy
		next := runRound(t, config, base, make([]byte, config.Schema.GetBlobSize()))
		if scale := tensor.LoadFloat(next.Quantized[scaleOffset:]); scale != expectedScale || deriveHashes(config, next) != next.Hashes {
			t.Errorf("scale is %v, expected %v in a copy that an auditor accepts", scale, expectedScale)
		}
	}
}

// That is the base model after a change of the encoding, or a rollback across one.
func TestCopyOfAnotherEncodingIsAValidBase(t *testing.T) {
	encodings := []protocol.Encoding{protocol.EncodingInt8, protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit}
	config := newMixedConfig()
	model, quantizedTensors := newRandomModel(rand.New(rand.NewPCG(1, 1)), &config.Schema), ListQuantizedTensors(&config.Schema)
	frozen, int8Copy := quantizedTensors[1], newFiles(t, &config.Schema, model).Quantized
	for _, config.Schema.Groups[0].Encoding = range encodings {
		base := newFiles(t, &config.Schema, model)
		if !bytes.Equal(base.Quantized[frozen.Start:], int8Copy[frozen.Start:]) {
			t.Error("the encoding of a group changed the copy of a frozen tensor")
		}
		corrupt := *base
		corrupt.Quantized = bytes.Clone(base.Quantized)
		corrupt.Quantized[quantizedTensors[0].End-1]++
		for _, config.Schema.Groups[0].Encoding = range encodings {
			if deriveHashes(config, base) != base.Hashes || runRound(t, config, base).Hashes != base.Hashes {
				t.Errorf("encoding %s does not keep the base model", config.Schema.Groups[0].Encoding)
			}
			if deriveHashes(config, &corrupt).Quantized == protocol.HashBytes(corrupt.Quantized) {
				t.Errorf("encoding %s accepts a copy with a wrong value", config.Schema.Groups[0].Encoding)
			}
		}
	}
}
