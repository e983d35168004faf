package simulator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

func (s *Simulation) newRequest(model *tensor.Model) *trainer.Request {
	return &trainer.Request{
		Model: model, Round: s.Round, TimeLeft: s.Timeout, Config: s.Config.Parameters.TrainerConfig, Seed: 1,
		Metrics: s.Config.Parameters.Metrics,
	}
}

func (s *Simulation) canEvaluate() bool { return !s.Pool.hasCommand() || s.Pool.canEvaluate.Load() }

// canPredict is false for raw data, which has no hours.
func (s *Simulation) canPredict() bool {
	return !s.Pool.hasCommand() || s.Pool.canPredict.Load() && s.Stops[0].Series != nil
}

// describeFailure returns nil for a stop without data, which is no failure.
func describeFailure(err error, format string, arguments ...any) error {
	if err == nil || errors.Is(err, trainer.ErrNoData) {
		return nil
	}
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), err)
}

// trainModel returns nil if stop has too little data.
func (s *Simulation) trainModel(ctx context.Context, stop *Stop, base *tensor.Model, round uint64, seed uint32) (result *trainer.Result, err error) {
	request := s.newRequest(base)
	request.Round, request.Seed = round, max(1, seed)
	err = s.Pool.runTrainer(ctx, stop, stop.History, func(stopTrainer trainer.Trainer) (err error) {
		result, err = stopTrainer.Train(ctx, request)
		return err
	})
	return result, describeFailure(err, "train on %s in round %d", stop.Name, round)
}

// evaluateModel returns the trainer's held-out loss, or NaN if stop has too little data.
func (s *Simulation) evaluateModel(ctx context.Context, stop *Stop, model *tensor.Model, isLocal bool) (loss float64, err error) {
	request := s.newRequest(model)
	request.IsLocal = isLocal
	err = s.Pool.runTrainer(ctx, stop, stop.History, func(stopTrainer trainer.Trainer) (err error) {
		loss, err = stopTrainer.(trainer.Evaluator).Evaluate(ctx, request)
		return err
	})
	if err != nil {
		loss = math.NaN()
	}
	return loss, describeFailure(err, "evaluate on %s", stop.Name)
}

// NewPredictor returns what the guard of stop gets from model. A nil model predicts nothing.
func (s *Simulation) NewPredictor(ctx context.Context, stop *Stop, model *tensor.Model) (crowding.Predictor, error) {
	var predictions crowding.Predictions
	switch {
	case model == nil:
		return slices.Repeat(crowding.Predictions{float32(math.NaN())}, len(stop.Series.Counts)+1), nil
	case !s.Pool.hasCommand():
		return crowding.NewNetwork(model)
	}
	err := s.Pool.runTrainer(ctx, stop, stop.whole, func(stopTrainer trainer.Trainer) (err error) {
		predictions, err = stopTrainer.(*command.Trainer).Predict(ctx, s.newRequest(model), stop.Series, 1)
		return err
	})
	return predictions, describeFailure(err, "predict on %s", stop.Name)
}
