package crowding

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

const defaultHistoryHours = 8 * series.HoursPerWeek

// Options is the trainer_config of the built-in trainer, a JSON object.
type Options struct {
	LearningRate float32 `json:"learning_rate"`
	// StepCount is the number of gradient steps in a round, each on one random example.
	StepCount int `json:"step_count"`
	// HistoryHours is the number of most recent examples from which the steps draw.
	HistoryHours int `json:"history_hours"`
	// WeightDecay is the rate of decayWeights.
	WeightDecay float32 `json:"weight_decay"`

	reportsAbsoluteError bool
}

// absoluteErrorName is the metric with the mean absolute error in passengers, on the examples of the loss.
const absoluteErrorName = "mae"

// minLearningRate is the lowest power of ten at which one step changes a model enough to encode.
const minLearningRate = 1e-8

// ParseOptions returns the default options, overridden by config, which may be empty.
func ParseOptions(config string) (Options, error) {
	options := Options{LearningRate: 0.001, StepCount: 192, HistoryHours: defaultHistoryHours, WeightDecay: 0.008}
	if strings.TrimSpace(config) == "" {
		return options, nil
	}
	decoder := json.NewDecoder(strings.NewReader(config))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&options); {
	case err != nil:
		return Options{}, fmt.Errorf("trainer_config: %w", err)
	case decoder.More():
		return Options{}, errors.New("trainer_config: text follows the JSON object")
	case options.LearningRate < minLearningRate || options.LearningRate > 1:
		return Options{}, fmt.Errorf("trainer_config: learning_rate is %v, expected %v to 1", options.LearningRate, minLearningRate)
	case options.StepCount < 1 || options.StepCount > MaxStepCount:
		return Options{}, fmt.Errorf("trainer_config: step_count is %d, expected 1 to %d", options.StepCount, MaxStepCount)
	case options.WeightDecay < 0 || options.WeightDecay > 1:
		return Options{}, fmt.Errorf("trainer_config: weight_decay is %v, expected 0 to 1", options.WeightDecay)
	case options.HistoryHours < minExampleCount:
		return Options{}, fmt.Errorf("trainer_config: history_hours is %d, expected at least %d", options.HistoryHours, minExampleCount)
	}
	return options, nil
}

// TrainModel trains a copy of base on examples. The loss is that of base, on a random
// sample, so it measures the shared model before it adapts to this stop.
func TrainModel(base *tensor.Model, examples []Example, options Options, seed uint64) (*trainer.Result, error) {
	examples = examples[max(0, len(examples)-options.HistoryHours):]
	if len(examples) < minExampleCount {
		return nil, fmt.Errorf("%w: fewer than %d hours have a reading and an earlier one", trainer.ErrNoData, minExampleCount)
	}
	model := base.Clone()
	network, err := NewNetwork(model)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, uint64(len(examples))))
	var sample [lossExampleCount]Example
	for index := range sample {
		sample[index] = examples[random.IntN(len(examples))]
	}
	loss, result := float32(network.ComputeLoss(sample[:])), &trainer.Result{ExampleCount: len(examples)}
	if options.reportsAbsoluteError {
		result.Metrics = map[string]float64{absoluteErrorName: 0}
		for index := range sample {
			residual := network.PredictCount(&sample[index]) - math.Expm1(float64(max(0, sample[index].Target)))
			result.Metrics[absoluteErrorName] += math.Abs(residual) / lossExampleCount
		}
	}
	// Drawing without replacement lowers the variance of an update, so more of its bound opposes an attack.
	order := random.Perm(len(examples))
	for step := range options.StepCount {
		network.TrainExample(&examples[order[step%len(order)]], options.LearningRate)
	}
	decayWeights(model, base, options.WeightDecay)
	if !protocol.NewFloat32(loss).IsFinite() || model.CheckSchema(NewSchema()) != nil {
		return nil, fmt.Errorf("training diverged with learning_rate %v: the loss or a weight is not finite", options.LearningRate)
	}
	result.Model, result.Loss = model, loss
	return result, nil
}

// FitModel trains a copy of base on examples until it converges, as a baseline without federation.
func FitModel(base *tensor.Model, examples []Example, seed uint64) (*tensor.Model, error) {
	// Of 1, 4 and 12 steps, 4 gave the lowest held-out loss, for one stop and for all together.
	const stepsPerExample = 4
	for stage, learningRate := range []float32{0.01, 0.003, 0.001, 0.0003} {
		options := Options{LearningRate: learningRate, StepCount: min(stepsPerExample*len(examples), MaxStepCount), HistoryHours: len(examples)}
		result, err := TrainModel(base, examples, options, seed<<8|uint64(stage))
		if err != nil {
			return nil, err
		}
		base = result.Model
	}
	return base, nil
}

type seriesTrainer struct {
	source privacy.Source
	// getInputs and getLocalInputs are nil unless the series never changes.
	getInputs, getLocalInputs func() (*Inputs, error)
}

// NewTrainer returns the trainer of the stop that source reads.
func NewTrainer(source privacy.Source) trainer.Trainer { return seriesTrainer{source: source} }

// NewStaticTrainer is NewTrainer for a series that never changes, so it prepares its inputs once.
// It keeps only the last defaultHistoryHours training examples, a sixth of the memory of a year.
func NewStaticTrainer(source *privacy.StaticSource) trainer.Trainer {
	getInputs := sync.OnceValues(func() (*Inputs, error) {
		inputs, err := LoadInputs(source, trainer.Clock{})
		if err == nil {
			inputs.Training = slices.Clone(inputs.Training[max(0, len(inputs.Training)-defaultHistoryHours):])
		}
		return inputs, err
	})
	return seriesTrainer{source, getInputs, sync.OnceValues(func() (*Inputs, error) { return loadLocalInputs(source, trainer.Clock{}) })}
}

// loadInputs returns at least the last historyHours training examples, unless request.IsLocal.
func (t seriesTrainer) loadInputs(request *trainer.Request, historyHours int) (*Inputs, error) {
	switch isStatic := t.getInputs != nil; {
	case request.IsLocal && isStatic:
		return t.getLocalInputs()
	case request.IsLocal:
		return loadLocalInputs(t.source, request.Clock)
	case isStatic && historyHours <= defaultHistoryHours:
		return t.getInputs()
	default:
		return LoadInputs(t.source, request.Clock)
	}
}

// NewSyntheticTrainer returns the trainer of a synthetic stop. It keeps no data between rounds.
func NewSyntheticTrainer(seed uint64, stopIndex int) trainer.Trainer {
	return NewTrainer(&privacy.StaticSource{
		GetSeries: func() *series.Series { return series.GenerateSeries(seed, stopIndex) },
		NoiseKey:  privacy.NoiseKey(protocol.HashValue([]any{seed, stopIndex})),
	})
}

func (t seriesTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	options, err := ParseOptions(request.Config)
	if err != nil {
		return nil, err
	}
	inputs, err := t.loadInputs(request, options.HistoryHours)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	options.reportsAbsoluteError = slices.ContainsFunc(request.Metrics,
		func(spec protocol.MetricSpec) bool { return spec.Name == absoluteErrorName })
	return TrainModel(request.Model, inputs.Training, options, request.Round^inputs.seed)
}

// CanEvaluate implements trainer.Evaluator.
func (seriesTrainer) CanEvaluate() bool { return true }

// Evaluate implements trainer.Evaluator.
func (t seriesTrainer) Evaluate(_ context.Context, request *trainer.Request) (float64, error) {
	inputs, err := t.loadInputs(request, 0)
	if err != nil {
		return 0, err
	}
	loss, err := EvaluateModel(request.Model, inputs.HeldOut)
	if !request.IsLocal {
		loss += ScoredLossOffset
	}
	return loss, err
}
