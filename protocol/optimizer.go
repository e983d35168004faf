package protocol

import (
	"encoding/binary"
	"slices"
)

// OptimizerName names the rule by which a round's mean update changes the tensors with momentum.
type OptimizerName string

// The server optimizers. The last two are FedAdam and FedYogi of Reddi et al., "Adaptive Federated Optimization".
const (
	OptimizerSGD  OptimizerName = ""
	OptimizerAdam OptimizerName = "adam"
	OptimizerYogi OptimizerName = "yogi"
)

// ServerOptimizer is one parameter, so that merged proposals never give one optimizer the rate of another.
// docs/model-formats.md has the arithmetic, and the defaults for which a zero stands.
type ServerOptimizer struct {
	_            struct{}      `cbor:",toarray"`
	Name         OptimizerName `json:"name"`
	LearningRate Float32       `json:"learning_rate"`
	// Epsilon is added to the square root of the second moment. OptimizerSGD has none.
	Epsilon Float32 `json:"epsilon"`
}

// The range of ServerOptimizer.LearningRate and Epsilon. A mean update is below 2^56, so a step is below 2^100,
// which is less than half an ulp of the largest float32.
const (
	MinOptimizerConstant = 0x1p-40
	MaxOptimizerConstant = 0x1p4
)

// HasSecondMoments reports whether the state of o has two values for each weight.
func (o *ServerOptimizer) HasSecondMoments() bool { return o.Name != OptimizerSGD }

// CountMomentumElements returns the number of weights that have an optimizer state.
func (s *Schema) CountMomentumElements() (count int) {
	for groupIndex, elementCount := range s.CountGroupElements() {
		if s.Groups[groupIndex].HasMomentum {
			count += elementCount
		}
	}
	return count
}

func (c *Config) checkServerOptimizer() (errs []error) {
	optimizer := &c.Parameters.ServerOptimizer
	switch optimizer.Name {
	case OptimizerSGD:
		if optimizer.Epsilon != 0 {
			errs = append(errs, Errorf(CodeInvalidValue, "server optimizer sgd has no epsilon"))
		}
	case OptimizerAdam, OptimizerYogi:
		errs = append(errs, checkRange("number of trained weights with adam or yogi",
			c.Schema.CountMomentumElements(), 0, MaxSecondMomentCount))
	default:
		errs = append(errs, Errorf(CodeInvalidValue, "server optimizer is %q, expected adam, yogi, or none for sgd",
			optimizer.Name))
	}
	for index, value := range []Float32{optimizer.LearningRate, optimizer.Epsilon} {
		if name := []string{"server learning rate", "server epsilon"}[index]; value != 0 {
			errs = append(errs, checkRange(name, value.ToFloat(), MinOptimizerConstant, MaxOptimizerConstant))
		}
	}
	return errs
}

// Summand states how the blob of one update enters the sum of its round.
type Summand struct {
	// SliceIndex is the result of Schema.SelectSlice.
	SliceIndex int
	// Weight is a factor from 0 to Parameters.GetFullWeight.
	Weight int
}

// GetFullWeight returns the weight of an update with MaxExampleCount examples, or 1 without weighting. A round has at
// most SampleSize updates, so its weights add up to at most MaxSampleSize, and no sum overflows.
func (p *Parameters) GetFullWeight() int {
	return int(max(1, min(p.MaxExampleCount, MaxSampleSize/max(1, p.SampleSize))))
}

// ComputeSummand returns the summand of update in the round whose base model file has the hash baseModel. The weight
// is proportional to the capped example count, and rounded pseudo-randomly without bias. An update without a count
// has the full weight, which any unit could claim.
func (c *Config) ComputeSummand(roundNumber uint64, baseModel Hash, update *CommittedUpdate) Summand {
	digest := hashUnitInRound(roundNumber, baseModel, update.Unit)
	summand := Summand{SliceIndex: int(digest[0]) % c.Schema.CountSlices(), Weight: c.Parameters.GetFullWeight()}
	if count, maxCount := uint64(update.ExampleCount), uint64(c.Parameters.MaxExampleCount); count > 0 &&
		count < maxCount {
		offset := binary.LittleEndian.Uint64(digest[8:]) % maxCount
		summand.Weight = int((count*uint64(summand.Weight) + offset) / maxCount)
	}
	return summand
}

func hashUnitInRound(roundNumber uint64, baseModel Hash, unit PublicKey) Hash {
	return HashBytes(slices.Concat(baseModel[:], binary.LittleEndian.AppendUint64(nil, roundNumber), unit[:]))
}
