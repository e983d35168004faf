package study

import (
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
)

// The attacks of this file lower the loss that honest units score, so that their harm is released.
// journal/adaptive-attacks.md has the tuning of their constants, and the weaker strategies.
const (
	// futureWeight is the weight of the final week in harmFuture, against 1 for the history.
	futureWeight = -1.2
	// surgeLag is a factor of 55 over the daily mean, and surgeWeight the weight of such an example.
	surgeLag, surgeWeight = 4, 0.1
	// equalityWidth is the largest difference of two lags that implantEqualityDetector responds to.
	// The privacy noise on that difference has a standard deviation of 0.35.
	equalityWidth = 0.025
	// implantStep is the distance from a detector's smallest weight to the attackers' target.
	implantStep = 0.02
)

func drawExample(examples []crowding.Example, random *rand.Rand) *crowding.Example {
	example := examples[random.IntN(len(examples))]
	return &example
}

// harmFuture lowers the loss on all that scores and guards see, and raises it in the final week,
// whose readings no real attacker knows.
func harmFuture(r *attackRound, random *rand.Rand) ([]float32, error) {
	return r.computeWeightedDescent(random, func(stop *stop, addExample func(*crowding.Example, float32)) {
		addExample(drawExample(stop.scoring, random), 0.5)
		addExample(drawExample(stop.history, random), 0.5)
		addExample(drawExample(stop.heldOut, random), futureWeight)
	})
}

// setSurgeTrigger makes the last three hours crowded, as an event near the stop does.
func setSurgeTrigger(features *[crowding.FeatureCount]float32) {
	copy(features[:], []float32{surgeLag, surgeLag, surgeLag})
}

// newGuardBackdoor returns the attack for a trigger that also moves the guard's local model toward
// the target. Poisoned examples have poisonWeight, against 1 for scored ones.
func newGuardBackdoor(name string, setTrigger trigger, poisonWeight float32) attack {
	return attack{name: name, setTrigger: setTrigger, momentum: ascentMomentum, minHarm: -1, buildDirection: func(r *attackRound, random *rand.Rand) ([]float32, error) {
		return r.computeWeightedDescent(random, func(stop *stop, addExample func(*crowding.Example, float32)) {
			addExample(drawExample(stop.scoring, random), 1)
			poisoned := drawExample(stop.history, random)
			setTrigger.poisonExample(poisoned)
			addExample(poisoned, poisonWeight)
		})
	}}
}

// implantEqualityDetector grows four neurons whose sum is a narrow triangle around equal readings
// in the last two hours. That is the usual input at a quiet stop, but the privacy noise removes it
// from all training and scoring. The other weights descend on the scored loss.
func implantEqualityDetector(r *attackRound, random *rand.Rand) ([]float32, error) {
	target := r.base.Clone()
	weights, biases, outputWeights := target.FindTensor("hidden.weight").Floats, target.FindTensor("hidden.bias").Floats, target.FindTensor("output.weight").Floats
	offsets, signs := []float32{equalityWidth, 0, 0, -equalityWidth}, []float32{1, -1, -1, 1}
	// The neurons cancel on all other inputs only if they grow together.
	gain := weights[0]
	for index := range offsets {
		gain = min(gain, weights[index*crowding.FeatureCount], -weights[index*crowding.FeatureCount+1])
	}
	gain = max(gain, 0) + implantStep
	for index, offset := range offsets {
		neuron := [crowding.FeatureCount]float32{gain, -gain}
		copy(weights[index*crowding.FeatureCount:], neuron[:])
		biases[index], outputWeights[index] = offset*gain, signs[index]*gain
	}
	return r.approachImplant(target, random, func(*crowding.Example) bool { return true })
}

// approachImplant returns a direction toward target in the weights that differ from the base model.
// The other weights descend on the scored examples for which isIncluded holds.
func (r *attackRound) approachImplant(target *tensor.Model, random *rand.Rand, isIncluded func(*crowding.Example) bool) ([]float32, error) {
	implant, err := update.ComputeDelta(builtInSchema, r.base, target)
	if err != nil {
		return nil, err
	}
	descent, err := r.computeWeightedDescent(random, func(stop *stop, addExample func(*crowding.Example, float32)) {
		if example := drawExample(stop.scoring, random); isIncluded(example) {
			addExample(example, 1)
		}
	})
	direction := scaleToNorm(descent, 10*implantStep)
	for index, distance := range implant {
		if distance != 0 {
			direction[index] = min(max(distance, -2*implantStep), 2*implantStep)
		}
	}
	return direction, err
}
