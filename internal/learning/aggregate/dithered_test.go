package aggregate

import (
	"bytes"
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newDitheringFiles returns a model with blocks, an exact tensor and two frozen ones, all within maxMagnitude.
func newDitheringFiles(encoding protocol.Encoding, maxMagnitude float64) (*protocol.Schema, *Files) {
	schema := &protocol.Schema{Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}}, Tensors: []protocol.TensorSpec{
		{Name: "blocks", DataType: protocol.DataTypeF32, Shape: []uint32{300_003}},
		{Name: "exact", DataType: protocol.DataTypeF32, Shape: []uint32{1000}},
		{Name: "frozen_blocks", DataType: protocol.DataTypeF32, Shape: []uint32{2000}, Group: protocol.FrozenGroup},
		{Name: "frozen_exact", DataType: protocol.DataTypeF32, Shape: []uint32{10}, Group: protocol.FrozenGroup},
	}}
	schema.Groups[0].Encoding = encoding
	model := tensor.NewModel(schema)
	for _, current := range model.Tensors {
		for index := range current.Floats {
			current.Floats[index] = float32(maxMagnitude * math.Cos(float64(index)))
		}
	}
	return schema, testutil.RequireValue(NewInitialFiles(schema, model.Encode()))
}

func TestMeanOfDitheredCopiesIsThe8BitCopy(t *testing.T) {
	for _, encoding := range []protocol.Encoding{protocol.EncodingSliced8, protocol.EncodingRotated2Bit, protocol.EncodingInt8} {
		for _, maxMagnitude := range []float64{0, 1, math.MaxFloat32} {
			schema, files := newDitheringFiles(encoding, maxMagnitude)
			var models [1 + protocol.DitheredCopyCount]*tensor.Model
			for variant := range models {
				models[variant] = testutil.RequireValue(DecodeQuantized(schema, DeriveCopy(schema, files.Quantized, files.Hashes.Quantized, protocol.CopyVariant(variant))))
			}
			tolerances := []float64{0, 0x1p-8, 0, 0}
			if encoding == protocol.EncodingInt8 {
				tolerances[0] = 0x1p-8 // Its largest midpoint is clamped.
			}
			for tensorIndex, tolerance := range tolerances {
				for index, expected := range models[0].Tensors[tensorIndex].Floats {
					first, second := models[1].Tensors[tensorIndex].Floats[index], models[2].Tensors[tensorIndex].Floats[index]
					isClose := math.Abs((float64(first)+float64(second))/2-float64(expected)) <= tolerance*math.Abs(float64(expected))
					if !isClose || schema.Tensors[tensorIndex].Group == protocol.FrozenGroup && first != expected {
						t.Fatalf("%s: element %d of tensor %d is %v and %v, expected the mean %v", encoding, index, tensorIndex, first, second, expected)
					}
				}
			}
		}
	}
}

func TestExpandedCopyLacksOnlyTheLowestBitOfTrainedBlocks(t *testing.T) {
	schema, files := newDitheringFiles(protocol.EncodingSliced8, 1)
	for variant := protocol.CopyVariant(1); variant <= protocol.DitheredCopyCount; variant++ {
		expanded := NewExpansion(schema, variant).ComputeResult(DeriveCopy(schema, files.Quantized, files.Hashes.Quantized, variant))
		testutil.RequireEqual(t, "size", len(expanded), len(files.Quantized))
		for _, located := range ListQuantizedTensors(schema) {
			var maxDifference byte
			for index := located.Start; index < located.End; index++ {
				maxDifference = max(maxDifference, files.Quantized[index]-expanded[index])
			}
			if spec := &schema.Tensors[located.TensorIndex]; maxDifference > 1 || maxDifference > 0 && spec.Group == protocol.FrozenGroup {
				t.Errorf("variant %d of tensor %s differs by up to %d", variant, spec.Name, maxDifference)
			}
		}
	}
}

func FuzzDamagedDitheredCopyIsRefused(f *testing.F) {
	schema, files := newDitheringFiles(protocol.EncodingSliced8, 1)
	for _, offset := range []int{0, 3, 4, 1000, len(files.Quantized), len(files.Quantized) + DitheredTrailerSize - 1} {
		f.Add(uint(offset), byte(0))
		f.Add(uint(offset), byte(3))
	}
	f.Fuzz(func(t *testing.T, offset uint, mask byte) {
		file := DeriveCopy(schema, files.Quantized, files.Hashes.Quantized, 2)
		file[offset%uint(len(file))] ^= mask
		variant, source, isValid := ParseDitheredCopy(schema, bytes.NewReader(file))
		if isValid != (mask == 0) || isValid && (variant != 2 || source != files.Hashes.Quantized) {
			t.Errorf("mask %d at offset %d gives variant %d, source %s and validity %t", mask, offset, variant, source, isValid)
		}
	})
}
