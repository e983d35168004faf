package aggregate

import (
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// The optimizer state is the prefix and one float32 velocity for each element of the
// tensors with momentum, in schema order.
//
// Every product in this file is wrapped in an explicit conversion. The Go specification
// then forbids a fused multiply-add, which would round differently on arm64 and amd64 v3.

const integerSize = 8

func hasMomentum(schema *protocol.Schema, spec *protocol.TensorSpec) bool {
	return spec.Group != protocol.FrozenGroup && schema.Groups[spec.Group].HasMomentum
}

func getOptimizerSize(schema *protocol.Schema) int {
	size := prefixSize
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; hasMomentum(schema, spec) {
			size += tensor.GetDataSize(spec)
		}
	}
	return size
}

// optimizerStep holds the constants with which one round changes the elements of a tensor.
type optimizerStep struct {
	spec     *protocol.TensorSpec
	scale    float64
	maxSteps int32
	momentum float32
}

// listOptimizerSteps returns an element for each tensor. That of a frozen one is unused.
func listOptimizerSteps(config *protocol.Config, base *protocol.ModelHashes, includedCount int) []optimizerStep {
	schema, parameters := &config.Schema, &config.Parameters
	bounds, groupLengths := config.ListBounds(base), schema.CountGroupElements()
	divisor := float64(max(includedCount, int(parameters.MinUpdates)))
	steps := make([]optimizerStep, len(schema.Tensors))
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.Group != protocol.FrozenGroup {
			steps[index] = optimizerStep{
				spec: spec, scale: float64(bounds[spec.Group].ToFloat()) / (protocol.StepsPerBound * divisor),
				maxSteps: computeCoordinateLimit(parameters, spec, groupLengths[spec.Group], divisor),
				momentum: parameters.Momentum.ToFloat(),
			}
		}
	}
	return steps
}

// applyToRange modifies the elements of a range of the tensor, and their velocities, which are empty
// without momentum. steps holds the same range of the sum.
func (o *optimizerStep) applyToRange(elements, velocities []byte, steps []int32) {
	switch {
	case o.spec.DataType == protocol.DataTypeI64:
		addRoundedMean(elements, steps, o.scale)
	case len(velocities) > 0:
		addVelocity(elements, velocities, steps, o.maxSteps, float32(o.scale), o.momentum)
	default:
		addMean(elements, steps, float32(o.scale))
	}
	if o.spec.IsNonNegative {
		clampAtZero(elements, len(elements)/len(steps))
	}
}

func addVelocity(weights, velocities []byte, steps []int32, maxSteps int32, scale, momentum float32) {
	for index, step := range steps {
		start, end := floatSize*index, floatSize*index+floatSize
		weightBytes, velocityBytes := weights[start:end:end], velocities[start:end:end]
		velocity := float32(momentum*tensor.LoadFloat(velocityBytes)) + float32(float32(min(max(step, -maxSteps), maxSteps))*scale)
		tensor.StoreFloat(velocityBytes, velocity)
		tensor.StoreFloat(weightBytes, tensor.LoadFloat(weightBytes)+velocity)
	}
}

func addMean(floats []byte, steps []int32, scale float32) {
	for index, step := range steps {
		element := floats[floatSize*index:]
		tensor.StoreFloat(element, tensor.LoadFloat(element)+float32(float32(step)*scale))
	}
}

// addRoundedMean converts at most 2^31 * 2^40 / 2^16, which is within the range of int64.
func addRoundedMean(integers []byte, steps []int32, scale float64) {
	for index, step := range steps {
		element := integers[integerSize*index:]
		mean := int64(math.RoundToEven(float64(float64(step) * scale)))
		binary.LittleEndian.PutUint64(element, binary.LittleEndian.Uint64(element)+uint64(mean))
	}
}

// clampAtZero clears each little-endian element, float or integer, whose sign bit is set.
func clampAtZero(data []byte, elementSize int) {
	for end := elementSize; end <= len(data); end += elementSize {
		if int8(data[end-1]) < 0 {
			clear(data[end-elementSize : end])
		}
	}
}
