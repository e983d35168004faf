package command

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// resultFile is the JSON result of any task.
type resultFile struct {
	// Tasks lists the tasks that the program supports besides training.
	Tasks          []string                `json:"tasks"`
	Architectures  []protocol.Architecture `json:"architectures"`
	CanStayRunning bool                    `json:"can_stay_running"`
	HasNoData      bool                    `json:"no_data"`
	Loss           *float32                `json:"loss"`
	// ExampleCount and Metrics accept any value, so that an invalid one does not cost the update.
	ExampleCount json.RawMessage `json:"example_count"`
	Metrics      json.RawMessage `json:"metrics"`
	// HasDiverged replaces a held-out loss that is NaN or infinite.
	HeldOutLoss *float64 `json:"held_out_loss"`
	HasDiverged bool     `json:"diverged"`
	// Predictions holds nil for an hour without a prediction.
	Predictions []*float64 `json:"predictions"`
}

var expectedResults = map[string]string{
	taskTrain:    `{"loss": FINITE_FLOAT32}`,
	taskEvaluate: `{"held_out_loss": NON_NEGATIVE_NUMBER}, {"diverged": true}`,
	taskPredict:  `{"predictions": [NUMBER_OR_NULL, ...]}`,
}

// parseResult does not quote data in its errors, because a faulty program may have written
// sensor readings to it.
func parseResult(task string, data []byte) (*resultFile, error) {
	var result resultFile
	err := json.Unmarshal(data, &result)
	switch {
	case err != nil && (bytes.Contains(bytes.ToLower(data), []byte("nan")) || bytes.Contains(bytes.ToLower(data), []byte("inf"))):
		return nil, errors.New("trainer command returned a prediction, metric or loss that is NaN or infinite")
	case err != nil || result.hasOutput(task) == result.HasNoData:
		return nil, fmt.Errorf(`trainer command returned an invalid result, expected %s or {"no_data": true}`, expectedResults[task])
	}
	for _, architecture := range result.Architectures {
		if err := architecture.Validate(); err != nil {
			return nil, fmt.Errorf("trainer command returned an invalid result: %w", err)
		}
	}
	return &result, nil
}

func (r *resultFile) hasOutput(task string) bool {
	switch task {
	case taskEvaluate:
		return r.HasDiverged || r.HeldOutLoss != nil && *r.HeldOutLoss >= 0
	case taskPredict:
		return r.Predictions != nil
	default:
		return r.Loss != nil
	}
}

// buildTrainingResult has NaN for a metric that is no number, and a negative example count for an invalid one.
func (r *resultFile) buildTrainingResult(model *tensor.Model) *trainer.Result {
	result := &trainer.Result{Model: model, Loss: *r.Loss, Metrics: map[string]float64{}}
	var metrics map[string]json.RawMessage
	if r.Metrics != nil && json.Unmarshal(r.Metrics, &metrics) != nil {
		result.Metrics["(metrics is no JSON object)"] = math.NaN()
	}
	for name, text := range metrics {
		result.Metrics[name] = parseNumber(text)
	}
	if count := parseNumber(r.ExampleCount); count >= 0 && count == math.Trunc(count) {
		result.ExampleCount = int(min(count, math.MaxInt32))
	} else if r.ExampleCount != nil {
		result.ExampleCount = -1
	}
	return result
}

func parseNumber(text json.RawMessage) float64 {
	number := math.NaN()
	_ = json.Unmarshal(text, &number) // Any other value leaves NaN.
	return number
}

func (r *resultFile) getHeldOutLoss() float64 {
	if r.HasDiverged {
		return math.Inf(1)
	}
	return *r.HeldOutLoss
}

func (r *resultFile) listPredictions() []float32 {
	predictions := make([]float32, len(r.Predictions))
	for index, prediction := range r.Predictions {
		predictions[index] = float32(math.NaN())
		if prediction != nil {
			predictions[index] = float32(min(max(*prediction, 0), math.MaxInt32))
		}
	}
	return predictions
}
