package simulator

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// TrainBaseline trains the initial model on the data of stops without federation, and so without
// clipping or quantization. The result is nil if no stop has enough data.
//
// The built-in network is fitted to the exact readings until it converges. A trainer command
// continues from its own result passCount times, at the stops in random order. The result is the
// mean of the last quarter of those models, so that it does not favor the last stop.
func (s *Simulation) TrainBaseline(ctx context.Context, stops []*Stop, passCount int) (*tensor.Model, error) {
	if !s.Pool.hasCommand() {
		return s.fitBuiltInModel(stops)
	}
	random := rand.New(rand.NewPCG(s.Seed, 0))
	model, order := s.InitialModel, random.Perm(len(stops))
	var mean *tensor.Model
	var meanCount float32
	for passIndex := range passCount {
		result, err := s.trainModel(ctx, stops[order[passIndex%len(stops)]], model, uint64(passIndex+1), random.Uint32())
		if err != nil {
			return nil, err
		} else if result == nil {
			continue
		}
		model = result.Model
		for index, spec := range s.Config.Schema.Tensors {
			if spec.Group == protocol.FrozenGroup {
				model.Tensors[index] = s.InitialModel.Tensors[index]
			}
		}
		if mean == nil || passIndex <= passCount*3/4 {
			mean, meanCount = model.Clone(), 1
			continue
		}
		meanCount++
		for tensorIndex := range mean.Tensors {
			for index, value := range model.Tensors[tensorIndex].Floats {
				// Equal values include the infinities of a frozen mask.
				if element := &mean.Tensors[tensorIndex].Floats[index]; *element != value {
					*element += (value - *element) / meanCount
				}
			}
		}
	}
	return mean, nil
}

func (s *Simulation) fitBuiltInModel(stops []*Stop) (*tensor.Model, error) {
	var examples []crowding.Example
	for _, stop := range stops {
		// Many stops each contribute their latest examples, as many as one stage of FitModel can use.
		own := crowding.BuildExamples(stop.Series.Slice(0, stop.HeldOutIndex))
		examples = append(examples, own[max(0, len(own)-crowding.MaxStepCount/len(stops)-1):]...)
	}
	model, err := crowding.FitModel(s.InitialModel, examples, s.Seed)
	if errors.Is(err, trainer.ErrNoData) {
		return nil, nil
	}
	return model, err
}
