package crowding

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/protocol"
)

// Options is the trainer_config of the built-in trainer, a JSON object.
type Options struct {
	LearningRate float32 `json:"learning_rate"`
	// StepCount is the number of gradient steps in a round, each on one random example.
	StepCount int `json:"step_count"`
	// HistoryHours is the number of most recent examples from which the steps draw.
	HistoryHours int `json:"history_hours"`
	// AugmentationRate is the fraction of the steps whose example gets random lags.
	AugmentationRate float32 `json:"augmentation_rate"`
}

// ParseOptions returns the default options, overridden by config, which may be empty.
func ParseOptions(config string) (Options, error) {
	options := Options{LearningRate: 0.001, StepCount: 192, HistoryHours: 8 * sensor.HoursPerWeek, AugmentationRate: 0.1}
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
	case options.LearningRate <= 0 || options.LearningRate > 1:
		return Options{}, fmt.Errorf("trainer_config: learning_rate is %v, expected above 0 and at most 1", options.LearningRate)
	case options.StepCount < 1 || options.StepCount > maxStepCount:
		return Options{}, fmt.Errorf("trainer_config: step_count is %d, expected 1 to %d", options.StepCount, maxStepCount)
	case options.AugmentationRate < 0 || options.AugmentationRate > 1:
		return Options{}, fmt.Errorf("trainer_config: augmentation_rate is %v, expected 0 to 1", options.AugmentationRate)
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
	loss := float32(network.ComputeLoss(sample[:]))
	for range options.StepCount {
		example := examples[random.IntN(len(examples))]
		if random.Float32() < options.AugmentationRate {
			perturbLags(&example, random)
		}
		network.TrainExample(&example, options.LearningRate)
	}
	if !protocol.NewFloat32(loss).IsFinite() || model.CheckSchema(NewSchema()) != nil {
		return nil, fmt.Errorf("training diverged with learning_rate %v: the loss or a weight is not finite", options.LearningRate)
	}
	return &trainer.Result{Model: model, Loss: loss}, nil
}

type seriesTrainer struct {
	source sensor.Source
}

// NewTrainer returns the trainer of the stop that source reads.
func NewTrainer(source sensor.Source) trainer.Trainer { return seriesTrainer{source: source} }

// NewSyntheticTrainer returns the trainer of a synthetic stop. It keeps no data between rounds.
func NewSyntheticTrainer(seed uint64, stopIndex int) trainer.Trainer {
	return NewTrainer(&sensor.StaticSource{
		GetSeries: func() *sensor.Series { return sensor.GenerateSeries(seed, stopIndex) },
		NoiseKey:  sensor.NoiseKey(protocol.HashValue([]any{seed, stopIndex})),
	})
}

func (t seriesTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	options, err := ParseOptions(request.Config)
	if err != nil {
		return nil, err
	}
	series, err := t.source.LoadTrainingSeries(request.Clock)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	examples, _ := SplitExamples(series)
	return TrainModel(request.Model, examples, options, request.Round^hashTargets(examples))
}

// CanEvaluate implements trainer.Evaluator.
func (seriesTrainer) CanEvaluate() bool { return true }

// Evaluate implements trainer.Evaluator.
func (t seriesTrainer) Evaluate(_ context.Context, request *trainer.Request) (float64, error) {
	loadSeries := t.source.LoadTrainingSeries
	if request.IsLocal {
		loadSeries = t.source.LoadExactSeries
	}
	series, err := loadSeries(request.Clock)
	if err != nil {
		return 0, err
	}
	_, heldOut := SplitExamples(series)
	return EvaluateModel(request.Model, heldOut)
}

// hashTargets makes the random order differ between stops. With one order for all, the
// sampling noise would not average out over the units of a round.
func hashTargets(examples []Example) uint64 {
	var hash uint64
	for index := range examples {
		hash = 31*hash + uint64(protocol.NewFloat32(examples[index].Target))
	}
	return hash
}
