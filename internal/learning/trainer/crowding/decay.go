package crowding

import (
	"math"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
)

// decayWeights shrinks model by the fraction rate times its distance from base. Examples restore
// only the weights that they use, so without it attackers can grow the others freely. The factor
// keeps its share of an update equal at quiet and busy stops. See journal/aggregation-rules.md.
func decayWeights(model, base *tensor.Model, rate float32) {
	var squaredDistance float64
	for tensorIndex := range model.Tensors {
		for index, weight := range model.Tensors[tensorIndex].Floats {
			difference := float64(weight - base.Tensors[tensorIndex].Floats[index])
			squaredDistance += difference * difference
		}
	}
	factor := 1 / (1 + rate*float32(math.Sqrt(squaredDistance)))
	for tensorIndex := range model.Tensors {
		for index := range model.Tensors[tensorIndex].Floats {
			model.Tensors[tensorIndex].Floats[index] *= factor
		}
	}
}
