package training

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// Scorer holds a unit's score of the current candidate. It is not safe for concurrent use.
type Scorer struct {
	Client  *client.Client
	Trainer Trainer
	// LoadCopy returns the decoded 8-bit copy that file names.
	LoadCopy func(ctx context.Context, file client.ModelFile, schema *protocol.Schema) (*Model, error)

	// candidate is the model to which score refers.
	candidate protocol.RoundModel
	score     protocol.Score
}

// GetEvaluator returns the Trainer as an Evaluator, or nil, and whether it can evaluate.
func (s *Scorer) GetEvaluator() (Evaluator, bool) {
	evaluator, isEvaluator := s.Trainer.(Evaluator)
	return evaluator, isEvaluator && evaluator.CanEvaluate()
}

// NeedsScore reports whether the trainer can evaluate a candidate of view that has no score yet.
func (s *Scorer) NeedsScore(view *client.View) bool {
	state := &view.GetState().Release
	_, canEvaluate := s.GetEvaluator()
	return canEvaluate && state.HasCandidate() && state.Candidate.Model != s.candidate
}

// GetScore returns the score for an envelope in the round of view.
func (s *Scorer) GetScore(view *client.View) protocol.Score {
	if _, canEvaluate := s.GetEvaluator(); !canEvaluate || !view.GetState().Release.IsScoring() {
		return protocol.ScoreAbsent
	} else if s.NeedsScore(view) {
		return protocol.ScoreAbstained
	}
	return s.score
}

// ComputeScore evaluates the candidate and the released model of view, for which NeedsScore holds.
func (s *Scorer) ComputeScore(ctx context.Context, view *client.View) error {
	current, err := s.Client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return err
	}
	state := &view.GetState().Release
	candidateLoss, err := s.evaluateModel(ctx, view, current, state.Candidate.Model)
	if err != nil {
		return fmt.Errorf("evaluate the candidate of round %d: %w", state.Candidate.Model.Round, err)
	}
	releasedLoss, err := s.evaluateModel(ctx, view, current, state.Released)
	if err != nil {
		return fmt.Errorf("evaluate the released model of round %d: %w", state.Released.Round, err)
	}
	s.candidate, s.score = state.Candidate.Model, protocol.NewScore(candidateLoss, releasedLoss)
	return nil
}

func (s *Scorer) evaluateModel(ctx context.Context, view *client.View, current *protocol.Config, model protocol.RoundModel) (float64, error) {
	config, err := s.Client.GetConfig(ctx, model.Config)
	if err != nil {
		return 0, err
	}
	decoded, err := s.LoadCopy(ctx, client.GetCopyFile(model), &config.Schema)
	if err != nil {
		return 0, err
	}
	return s.ComputeLoss(ctx, view, current, Request{Model: decoded, Config: SelectTrainerConfig(config, current)})
}

// SelectTrainerConfig returns the trainer_config with which to evaluate or predict with a model of
// modelConfig. Losses are comparable only under the current one, but a replaced architecture needs its own.
func SelectTrainerConfig(modelConfig, current *protocol.Config) string {
	if modelConfig.Schema.HashWithoutEncodings() == current.Schema.HashWithoutEncodings() {
		return current.Parameters.TrainerConfig
	}
	return modelConfig.Parameters.TrainerConfig
}

// ComputeLoss evaluates the Model and Config of request in the round of view, which has the
// configuration current. The Trainer must be an Evaluator.
func (s *Scorer) ComputeLoss(ctx context.Context, view *client.View, current *protocol.Config, request Request) (float64, error) {
	evaluator, _ := s.GetEvaluator()
	request.Round, request.TimeLeft, request.Clock = view.GetRound().Number, current.Parameters.RoundPeriod.ToDuration(), NewClock(view, current)
	return evaluator.Evaluate(ctx, &request)
}
