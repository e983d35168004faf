package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// Constants of docs/model-formats.md.
const (
	chunkLength          = 256
	chunkSize            = 2 + chunkLength
	stepsPerBound        = 65536
	maxExactElementCount = 1024
	maxScaleBits         = 0x7c010203
	minScale             = 0x1p-126
	optimizerPrefix      = "FLOP\x01\x00\x00\x00"
	quantizedPrefix      = "FLQ8\x01\x00\x00\x00"
	modelHeaderStart     = 8
)

var littleEndian = binary.LittleEndian

// tensorLayout locates one tensor. The offsets into files exclude their prefix or header.
type tensorLayout struct {
	tensorSpec
	elementCount, elementSize                 int
	hasMomentum                               bool
	vectorIndex, modelOffset, optimizerOffset int
}

type schemaLayout struct {
	tensors                  []tensorLayout
	groupEnds                []int // In elements of the update vector, with padding.
	encodings                []groupEncoding
	vectorLength             int
	modelSize, optimizerSize int
}

func computeLayout(schema schema) schemaLayout {
	var layout schemaLayout
	for _, spec := range schema.Tensors {
		tensor := tensorLayout{tensorSpec: spec, elementCount: 1, elementSize: 4, optimizerOffset: layout.optimizerSize}
		for _, dimension := range spec.Shape {
			tensor.elementCount *= int(dimension)
		}
		if spec.Dtype == "I64" {
			tensor.elementSize = 8
		}
		if tensor.hasMomentum = spec.Group >= 0 && schema.Groups[spec.Group].HasMomentum; tensor.hasMomentum {
			layout.optimizerSize += 4 * tensor.elementCount
		}
		layout.tensors = append(layout.tensors, tensor)
	}
	for group := range schema.Groups {
		encoding := groupEncodings[getField[string](schema.Groups[group].Extension, encodingKey)]
		for index := range layout.tensors {
			if tensor := &layout.tensors[index]; tensor.Group == group {
				isAligned := getField[bool](schema.Groups[group].Extension, alignedKey) &&
					int64(tensor.elementCount) >= getField[int64](schema.Groups[group].Extension, minAlignedLengthKey)
				if isAligned {
					layout.vectorLength += -layout.vectorLength & (encoding.chunkLength - 1)
				}
				tensor.vectorIndex = layout.vectorLength
				layout.vectorLength += tensor.elementCount
				if isAligned {
					layout.vectorLength += -tensor.elementCount & (encoding.chunkLength - 1)
				}
			}
		}
		layout.vectorLength += -layout.vectorLength & (encoding.chunkLength - 1)
		layout.groupEnds, layout.encodings = append(layout.groupEnds, layout.vectorLength), append(layout.encodings, encoding)
	}
	for _, elementSize := range []int{8, 4} {
		for index := range layout.tensors {
			if tensor := &layout.tensors[index]; tensor.elementSize == elementSize {
				tensor.modelOffset = layout.modelSize
				layout.modelSize += elementSize * tensor.elementCount
			}
		}
	}
	return layout
}

func (l schemaLayout) getBlobSize() (size int) {
	start := 0
	for group, end := range l.groupEnds {
		size, start = size+(end-start)/l.encodings[group].chunkLength*l.encodings[group].chunkSize, end
	}
	return size
}

func (l schemaLayout) computeSquaredNorms(vector []int64) []uint64 {
	norms, start := make([]uint64, len(l.groupEnds)), 0
	for group, end := range l.groupEnds {
		sliceCount := uint64(l.encodings[group].countSlices())
		for _, element := range vector[start:end] {
			var carry uint64
			if norms[group], carry = bits.Add64(norms[group], uint64(element*element)*sliceCount, 0); carry != 0 {
				norms[group] = math.MaxUint64
			}
		}
		start = end
	}
	return norms
}

type modelFiles struct{ model, quantized, optimizer []byte }

// computeNextModel applies the optimizer. The schema is unchanged, so the model keeps its header.
func computeNextModel(config *config, boundScale int64, base modelFiles, sum []int64, divisor float64,
) (modelFiles, error) {
	layout, model, optimizer := computeLayout(config.Schema), base.model, base.optimizer
	dataStart := len(model) - layout.modelSize
	rule, hadMoments := config.Parameters.getOptimizer(), bytes.HasPrefix(optimizer, []byte(momentsPrefix))
	if dataStart < modelHeaderStart || littleEndian.Uint64(model) != uint64(dataStart-modelHeaderStart) ||
		len(optimizer) != len(layout.newOptimizerState(hadMoments)) {
		return modelFiles{}, fmt.Errorf("a model of %d bytes and an optimizer state of %d bytes do not match the schema", len(model), len(optimizer))
	}
	next := modelFiles{slices.Clone(model), []byte(quantizedPrefix), slices.Clone(optimizer)}
	parameters, isReset := config.Parameters, hadMoments != (rule.Name != "")
	if isReset {
		next.optimizer = layout.newOptimizerState(!hadMoments)
	}
	for _, tensor := range layout.tensors {
		weights := next.model[dataStart+tensor.modelOffset:][:tensor.elementCount*tensor.elementSize]
		if tensor.Group >= 0 {
			bound := float64(config.getBound(tensor.Group, boundScale))
			scale, state := bound/(stepsPerBound*divisor), next.optimizer[len(optimizerPrefix):]
			steps := layout.limitCoordinates(&parameters, tensor, sum[tensor.vectorIndex:][:tensor.elementCount], divisor)
			if tensor.Dtype == "I64" {
				tensor.updateIntegers(weights, steps, scale)
			} else {
				computeChange := rule.bindState(&parameters, bound/math.Sqrt(layout.countUsedElements(tensor.Group)),
					state, tensor.optimizerOffset/4, isReset)
				tensor.updateFloats(weights, steps, float32(scale), computeChange)
			}
		}
		switch {
		case tensor.isExact():
			next.quantized = append(next.quantized, weights...)
		case tensor.Group >= 0 && layout.encodings[tensor.Group].maxCopyValue > 0:
			next.quantized = appendStableBlocks(next.quantized, weights, base.quantized, layout.encodings[tensor.Group].maxCopyValue)
		default:
			next.quantized = appendBlocks(next.quantized, weights)
		}
	}
	return next, nil
}

func (t tensorLayout) updateIntegers(weights []byte, steps []int64, scale float64) {
	for index, step := range steps {
		weight := int64(littleEndian.Uint64(weights[8*index:])) + int64(math.RoundToEven(float64(step)*scale))
		if t.IsNonNegative {
			weight = max(weight, 0)
		}
		littleEndian.PutUint64(weights[8*index:], uint64(weight))
	}
}

// updateFloats converts every product explicitly, which forbids a fused multiply-add.
func (t tensorLayout) updateFloats(weights []byte, steps []int64, scale float32, computeChange changeFunction) {
	for index, step := range steps {
		change := float32(float32(step) * scale)
		if t.hasMomentum {
			change = computeChange(index, change)
		}
		weight := readFloat(weights, index) + change
		if t.IsNonNegative && math.Signbit(float64(weight)) {
			weight = 0
		}
		littleEndian.PutUint32(weights[4*index:], math.Float32bits(weight))
	}
}

func (t tensorLayout) isExact() bool {
	isVerbatim := getField[bool](t.Extension, 1)
	return t.Dtype == "I64" || t.IsNonNegative || isVerbatim || t.Group >= 0 && !t.hasMomentum || t.elementCount <= maxExactElementCount
}

func findMaxMagnitude(weights []byte) (maxMagnitude float32) {
	for index := range len(weights) / 4 {
		weight := readFloat(weights, index)
		maxMagnitude = max(maxMagnitude, weight, -weight)
	}
	return maxMagnitude
}

func appendStableBlocks(file, weights, baseFile []byte, maxValue float64) []byte {
	for chunk := range slices.Chunk(weights, 4*chunkLength) {
		maxMagnitude, scale := float64(findMaxMagnitude(chunk)), minScale
		for maxValue*scale < maxMagnitude {
			scale *= 2
		}
		if len(baseFile) >= len(file)+4 && float64(readFloat(baseFile[len(file):], 0)) == 2*scale && 10*maxMagnitude >= 7*maxValue*scale {
			scale *= 2
		}
		scale = min(scale, 0x1p128/(maxValue+1))
		file = littleEndian.AppendUint32(file, math.Float32bits(float32(scale)))
		for index := range len(chunk) / 4 {
			file = append(file, byte(int8(min(max(math.RoundToEven(float64(readFloat(chunk, index))/scale), -maxValue), maxValue))))
		}
	}
	return file
}

func appendBlocks(file, weights []byte) []byte {
	for chunk := range slices.Chunk(weights, 4*chunkLength) {
		scale := min(findMaxMagnitude(chunk)/127, math.Float32frombits(maxScaleBits))
		if scale < minScale {
			file = append(file, make([]byte, 4+len(chunk)/4)...)
			continue
		}
		file = littleEndian.AppendUint32(file, math.Float32bits(scale))
		for index := range len(chunk) / 4 {
			file = append(file, byte(int8(math.RoundToEven(float64(readFloat(chunk, index)/scale)))))
		}
	}
	return file
}

func readFloat(data []byte, index int) float32 {
	return math.Float32frombits(littleEndian.Uint32(data[4*index:]))
}
