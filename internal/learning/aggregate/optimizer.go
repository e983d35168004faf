package aggregate

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// The optimizer state is a prefix and, for each element of the tensors with momentum in schema order, one float32
// velocity, or a first and a second moment.
//
// Every product in this file is wrapped in an explicit conversion. The Go specification
// then forbids a fused multiply-add, which would round differently on arm64 and amd64 v3.

const (
	integerSize = 8
	// The second moment decays by 0.99 in each round, as in the experiments of Reddi et al.
	secondMomentDecay, secondMomentGain float32 = 0.99, 0.01
	// minMoment is the magnitude below which a moment is stored as zero. The moments of an unused weight would
	// otherwise settle on subnormal numbers, whose arithmetic is slow.
	minMoment = 0x1p-100
	// A default learning rate is defaultRateRatio times the bound spread evenly over the group, and a default epsilon
	// is the learning rate over defaultMaxGain. journal/server-optimizers.md has the study.
	defaultRateRatio, defaultMaxGain = 4, 32
)

func hasMomentum(schema *protocol.Schema, spec *protocol.TensorSpec) bool {
	return spec.Group != protocol.FrozenGroup && schema.Groups[spec.Group].HasMomentum
}

// getOptimizerFormat returns the format of an optimizer state, and its size per weight.
func getOptimizerFormat(hasSecondMoments bool) (_ fileFormat, elementSize int) {
	if hasSecondMoments {
		return momentsFormat, 2 * floatSize
	}
	return optimizerFormat, floatSize
}

// GetOptimizerSize returns the exact size of an optimizer state under schema.
func GetOptimizerSize(schema *protocol.Schema, hasSecondMoments bool) int {
	_, elementSize := getOptimizerFormat(hasSecondMoments)
	return prefixSize + elementSize*schema.CountMomentumElements()
}

// checkOptimizerRange refuses the values in a range of an optimizer state from which NaN could result.
func checkOptimizerRange(state []byte, hasSecondMoments bool, offset int) error {
	for index := range len(state) / floatSize {
		value := protocol.Float32(binary.LittleEndian.Uint32(state[floatSize*index:]))
		if !value.IsFinite() || hasSecondMoments && index%2 == 1 && value.ToFloat() < 0 {
			return protocol.Errorf(protocol.CodeInvalidValue,
				"optimizer state has a non-finite value or a negative second moment at offset %d",
				offset+floatSize*index)
		}
	}
	return nil
}

// optimizerStep holds the constants with which one round changes the elements of a tensor.
type optimizerStep struct {
	spec     *protocol.TensorSpec
	scale    float64
	maxSteps int32
	name     protocol.OptimizerName

	momentum, learningRate, epsilon float32
}

// listOptimizerSteps returns an element for each tensor. That of a frozen one is unused.
func listOptimizerSteps(config *protocol.Config, base *protocol.ModelHashes, totalWeight int) []optimizerStep {
	schema, parameters := &config.Schema, &config.Parameters
	bounds, groupLengths := config.ListBounds(base), schema.CountGroupElements()
	divisor := float64(max(totalWeight, int(parameters.MinUpdates)*parameters.GetFullWeight()))
	usedLengths := make([]int, len(schema.Groups))
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.Group != protocol.FrozenGroup {
			usedLengths[spec.Group] += countUsedElements(spec)
		}
	}
	steps := make([]optimizerStep, len(schema.Tensors))
	for index := range schema.Tensors {
		if spec := &schema.Tensors[index]; spec.Group != protocol.FrozenGroup {
			steps[index] = optimizerStep{
				spec: spec, scale: float64(bounds[spec.Group].ToFloat()) / (protocol.StepsPerBound * divisor),
				maxSteps: computeCoordinateLimit(parameters, spec, groupLengths[spec.Group], divisor),
				name:     parameters.ServerOptimizer.Name, momentum: parameters.Momentum.ToFloat(),
			}
			steps[index].setRates(&parameters.ServerOptimizer, bounds[spec.Group], usedLengths[spec.Group])
		}
	}
	return steps
}

// setRates sets the learning rate and the epsilon of a group with bound and usedLength elements.
func (o *optimizerStep) setRates(optimizer *protocol.ServerOptimizer, bound protocol.Float32, usedLength int) {
	clampToRange := func(value float64) float32 {
		return float32(min(max(value, protocol.MinOptimizerConstant), protocol.MaxOptimizerConstant))
	}
	defaultRate := float32(1)
	if optimizer.HasSecondMoments() {
		defaultRate = clampToRange(defaultRateRatio * float64(bound.ToFloat()) / math.Sqrt(float64(usedLength)))
	}
	o.learningRate = cmp.Or(optimizer.LearningRate.ToFloat(), defaultRate)
	o.epsilon = cmp.Or(optimizer.Epsilon.ToFloat(), clampToRange(float64(o.learningRate)/defaultMaxGain))
}

// resetState fills a range of the optimizer state with its initial values.
func (o *optimizerStep) resetState(state []byte) {
	clear(state)
	for offset := floatSize; o.name != protocol.OptimizerSGD && offset < len(state); offset += 2 * floatSize {
		tensor.StoreFloat(state[offset:], float32(o.epsilon*o.epsilon))
	}
}

// applyToRange modifies the elements of a range of the tensor, and their state, which is empty
// without momentum. steps holds the same range of the sum.
func (o *optimizerStep) applyToRange(elements, state []byte, steps []int32) {
	switch {
	case o.spec.DataType == protocol.DataTypeI64:
		addRoundedMean(elements, steps, o.scale)
	case len(state) == 0:
		addMean(elements, steps, float32(o.scale))
	case o.name == protocol.OptimizerSGD:
		o.addVelocity(elements, state, steps)
	default:
		o.addAdaptiveStep(elements, state, steps)
	}
	if o.spec.IsNonNegative {
		clampAtZero(elements, len(elements)/len(steps))
	}
}

func (o *optimizerStep) addVelocity(weights, velocities []byte, steps []int32) {
	maxSteps, scale, momentum, learningRate := o.maxSteps, float32(o.scale), o.momentum, o.learningRate
	for index, step := range steps {
		start, end := floatSize*index, floatSize*index+floatSize
		weightBytes, velocityBytes := weights[start:end:end], velocities[start:end:end]
		velocity := float32(momentum*tensor.LoadFloat(velocityBytes)) + float32(float32(min(max(step, -maxSteps), maxSteps))*scale)
		tensor.StoreFloat(velocityBytes, velocity)
		tensor.StoreFloat(weightBytes, tensor.LoadFloat(weightBytes)+float32(learningRate*velocity))
	}
}

// addAdaptiveStep is Algorithm 2 of Reddi et al. The square root of a float32 in float64, rounded again, is the
// correctly rounded one.
func (o *optimizerStep) addAdaptiveStep(weights, moments []byte, steps []int32) {
	scale, firstMomentGain, isAdam := float32(o.scale), 1-o.momentum, o.name == protocol.OptimizerAdam
	for index, step := range steps {
		weightBytes, momentBytes := weights[floatSize*index:][:floatSize], moments[2*floatSize*index:][:2*floatSize]
		mean := float32(float32(min(max(step, -o.maxSteps), o.maxSteps)) * scale)
		first := float32(o.momentum*tensor.LoadFloat(momentBytes)) + float32(firstMomentGain*mean)
		second, square := tensor.LoadFloat(momentBytes[floatSize:]), float32(mean*mean)
		switch change := float32(secondMomentGain * square); {
		case isAdam:
			second = float32(secondMomentDecay*second) + change
		case second > square:
			second -= change
		case second < square:
			second += change
		}
		if math.Abs(float64(first)) < minMoment {
			first = 0
		}
		if second < minMoment {
			second = 0
		}
		tensor.StoreFloat(momentBytes, first)
		tensor.StoreFloat(momentBytes[floatSize:], second)
		ratio := first / (float32(math.Sqrt(float64(second))) + o.epsilon)
		tensor.StoreFloat(weightBytes, tensor.LoadFloat(weightBytes)+float32(o.learningRate*ratio))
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
