package study

import (
	"context"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

var builtInSchema = crowding.NewSchema()

// trainReference returns the model of floatAggregator with the samples of s, which has run no round.
func (s *simulation) trainReference(ctx context.Context, roundCount int) (*tensor.Model, error) {
	reference := newFloatAggregator(&s.Config, s.Seed)
	for range roundCount {
		updates, err := s.trainHonestStops(ctx, func(int) *tensor.Model { return reference.model }, s.StartRound())
		if err != nil {
			return nil, err
		}
		reference.applyRound(updates)
	}
	return reference.model, nil
}

// floatAggregator is the reference: FedAvg with server momentum and clipping, in which neither
// the updates nor the units' copy of the model are quantized.
type floatAggregator struct {
	model             *tensor.Model
	velocity          []float64
	momentum, maxNorm float64
}

// newFloatAggregator returns FedAvg with the clipping and the momentum of config.
func newFloatAggregator(config *protocol.Config, seed uint64) *floatAggregator {
	return &floatAggregator{
		model:    crowding.NewInitialModel(seed),
		velocity: make([]float64, update.ComputeLayout(builtInSchema).GetLength()),
		momentum: float64(config.Parameters.Momentum.ToFloat()),
		maxNorm:  update.ClipFraction * float64(config.Parameters.L2Bounds[0].ToFloat()),
	}
}

func (a *floatAggregator) applyRound(updates []simulator.Update) {
	for index := range a.velocity {
		a.velocity[index] *= a.momentum
	}
	for _, trained := range updates {
		weight := min(1, a.maxNorm/update.ComputeNorm(trained.Delta)) / float64(len(updates))
		for index, value := range trained.Delta {
			a.velocity[index] += weight * float64(value)
		}
	}
	for tensorIndex, offset := range update.ComputeLayout(builtInSchema).TensorOffsets {
		weights := a.model.Tensors[tensorIndex].Floats
		for index := range weights {
			weights[index] += float32(a.velocity[offset+index])
		}
	}
}
