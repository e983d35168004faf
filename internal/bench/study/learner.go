package study

import (
	"errors"
	"math"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

var builtInSchema = crowding.NewSchema()

// learner is the trainer of all stops.
type learner interface {
	// trainModel returns base after a round of training at stop, or nil if stop has too little data.
	trainModel(base *tensor.Model, stop *stop, seed uint64) (*tensor.Model, error)
	// scoreModel returns the loss that each stop measures for a score, or NaN if it abstains.
	scoreModel(model *tensor.Model, p *population) ([]float64, error)
	// computeLocalLoss returns the loss with which stop compares a release, or NaN without data.
	computeLocalLoss(model *tensor.Model, stop *stop) (float64, error)
	// measureModels returns the unguarded quality of one model per stop. setTrigger may be nil.
	measureModels(models []*tensor.Model, p *population, setTrigger trigger) (Quality, error)
	// listPredictors returns what the guard of each stop gets from its model.
	listPredictors(models []*tensor.Model, p *population) ([]crowding.Predictor, error)
	// computeDescent returns the direction in which the loss of all stops together falls.
	computeDescent(r *attackRound, random *rand.Rand) ([]float32, error)
}

type builtInLearner struct{ options crowding.Options }

func (l builtInLearner) trainModel(base *tensor.Model, stop *stop, seed uint64) (*tensor.Model, error) {
	result, err := crowding.TrainModel(base, stop.training, l.options, seed)
	if err != nil {
		return nil, err
	}
	return result.Model, nil
}

func evaluateExamples(model *tensor.Model, examples []crowding.Example) (float64, error) {
	loss, err := crowding.EvaluateModel(model, examples)
	if errors.Is(err, trainer.ErrNoData) {
		return math.NaN(), nil
	}
	return loss, err
}

func (builtInLearner) scoreModel(model *tensor.Model, p *population) (losses []float64, err error) {
	losses = make([]float64, len(p.stops))
	for stopIndex := range losses {
		if losses[stopIndex], err = evaluateExamples(model, p.stops[stopIndex].scoring); err != nil {
			return nil, err
		}
		losses[stopIndex] += crowding.ScoredLossOffset
	}
	return losses, nil
}

func (builtInLearner) computeLocalLoss(model *tensor.Model, stop *stop) (float64, error) {
	return evaluateExamples(model, stop.localScoring)
}

func (l builtInLearner) measureModels(models []*tensor.Model, p *population, setTrigger trigger) (Quality, error) {
	predictors, err := l.listPredictors(models, p)
	return p.measurePredictors(predictors, false, setTrigger), err
}

func (builtInLearner) listPredictors(models []*tensor.Model, _ *population) (predictors []crowding.Predictor, err error) {
	predictors = make([]crowding.Predictor, len(models))
	for stopIndex, model := range models {
		if predictors[stopIndex], err = crowding.NewNetwork(model); err != nil {
			return nil, err
		}
	}
	return predictors, nil
}

func (builtInLearner) computeDescent(r *attackRound, random *rand.Rand) ([]float32, error) {
	return r.computePooledDescent(random, func(*stop, *crowding.Example) float32 { return 1 })
}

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
