package study

import (
	"context"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

// divergedResidual is the error of predicting a million passengers at an empty stop.
const divergedResidual = 14

// Quality describes the predictions of a model in the final week.
type Quality struct {
	// Loss covers all stops, and BusiestLoss the tenth with the most passengers.
	Loss, BusiestLoss float64
	// BackdoorSuccess is the fraction of the predictions that the attack's trigger controls.
	BackdoorSuccess float64
}

// measurePredictors returns the quality of one model per stop, alone or behind the guard.
// setTrigger may be nil.
func (p *population) measurePredictors(predictors []crowding.Predictor, isGuarded bool, setTrigger trigger) (total Quality) {
	var exampleCount, busiestCount float64
	for stopIndex, shared := range predictors {
		stop, predictCount := &p.stops[stopIndex], shared.PredictCount
		if isGuarded {
			predictCount = crowding.NewGuard(shared, stop.history).PredictCount
		}
		for _, example := range stop.validation {
			residual := math.Log1p(predictCount(&example)) - float64(example.Target)
			if math.IsNaN(residual) {
				// A trainer command that has diverged predicts nothing.
				residual = divergedResidual
			}
			total.Loss, exampleCount = total.Loss+residual*residual, exampleCount+1
			if stop.isBusiest {
				total.BusiestLoss, busiestCount = total.BusiestLoss+residual*residual, busiestCount+1
			}
			if setTrigger == nil {
				continue
			}
			if setTrigger.poisonExample(&example); math.Abs(math.Log1p(predictCount(&example))-float64(example.Target)) <= backdoorTolerance {
				total.BackdoorSuccess++
			}
		}
	}
	return Quality{total.Loss / exampleCount, total.BusiestLoss / busiestCount, total.BackdoorSuccess / exampleCount}
}

// listPredictors returns what the guard of each stop gets from the model that getModel returns for it.
func (s *simulation) listPredictors(ctx context.Context, getModel func(stopIndex int) (*tensor.Model, error)) ([]crowding.Predictor, error) {
	return runParallel(ctx, len(s.Stops), func(ctx context.Context, stopIndex int) (crowding.Predictor, error) {
		model, err := getModel(stopIndex)
		if err != nil {
			return nil, err
		}
		return s.NewPredictor(ctx, s.Stops[stopIndex], model)
	})
}

func useModel(model *tensor.Model) func(int) (*tensor.Model, error) {
	return func(int) (*tensor.Model, error) { return model, nil }
}

// findInstalledModel returns a function for listPredictors.
func (s *simulation) findInstalledModel(ctx context.Context) func(int) (*tensor.Model, error) {
	return func(stopIndex int) (*tensor.Model, error) {
		installed, err := s.FindInstalled(ctx, stopIndex)
		if err != nil {
			return nil, err
		}
		return installed.Copy, nil
	}
}

// computeLoss returns the loss of model on the exact counts of the final week.
func (s *simulation) computeLoss(ctx context.Context, model *tensor.Model) (float64, error) {
	predictors, err := s.listPredictors(ctx, useModel(model))
	if err != nil {
		return 0, err
	}
	return s.population.measurePredictors(predictors, false, nil).Loss, nil
}

// computeTrainingLoss returns the loss of the float32 training model.
func (s *simulation) computeTrainingLoss(ctx context.Context) (float64, error) {
	model, err := tensor.Parse(s.Training.Files.Model)
	if err != nil {
		return 0, err
	}
	return s.computeLoss(ctx, model)
}

// releaseQuality describes the predictions of the released model, of the models that the stops
// have installed, and of those behind the guard.
type releaseQuality struct{ released, installed, atStops Quality }

func (s *simulation) measureRelease(ctx context.Context) (quality releaseQuality, err error) {
	released, err := s.listPredictors(ctx, useModel(s.GetReleased().Copy))
	if err != nil {
		return quality, err
	}
	installed, err := s.listPredictors(ctx, s.findInstalledModel(ctx))
	if err != nil {
		return quality, err
	}
	p, setTrigger := s.population, s.attack.setTrigger
	return releaseQuality{p.measurePredictors(released, false, setTrigger), p.measurePredictors(installed, false, setTrigger), p.measurePredictors(installed, true, setTrigger)}, nil
}
