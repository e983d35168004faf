package study

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

// workerRequest is a line of a worker's standard input. The worker answers with a line that holds
// a JSON array: the loss for each data path, or null if that has too little data. For the task
// "train", it also overwrites the model file. For "predict", the array holds a count, or null, for
// each row of its one data path.
type workerRequest struct {
	Task      string   `json:"task"`
	ModelPath string   `json:"model_path"`
	DataPaths []string `json:"data_paths"`
	Config    string   `json:"config"`
	Seed      uint64   `json:"seed"`
}

// workerLearner trains any model in one long-lived process. A study has too many updates to start
// a trainer command for each, as a unit does.
type workerLearner struct {
	process           *exec.Cmd
	requests          io.WriteCloser
	responses         *json.Decoder
	directory, config string
	dataPaths         map[*sensor.Series]string
}

func startWorker(ctx context.Context, command, config string) (*workerLearner, error) {
	process := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	process.Stderr = os.Stderr
	requests, requestErr := process.StdinPipe()
	responses, responseErr := process.StdoutPipe()
	if err := errors.Join(requestErr, responseErr); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "fedledger-study-")
	if err != nil {
		return nil, err
	}
	return &workerLearner{process, requests, json.NewDecoder(responses), directory, config, map[*sensor.Series]string{}}, process.Start()
}

func (w *workerLearner) stopWorker() error {
	return errors.Join(w.requests.Close(), w.process.Wait(), os.RemoveAll(w.directory))
}

func (w *workerLearner) getModelPath() string { return filepath.Join(w.directory, "model.safetensors") }

// runTask returns the worker's answer, with NaN for null.
func (w *workerLearner) runTask(task string, model *tensor.Model, seed uint64, allSeries ...*sensor.Series) ([]float64, error) {
	request := workerRequest{Task: task, ModelPath: w.getModelPath(), Config: w.config, Seed: seed}
	for _, series := range allSeries {
		if w.dataPaths[series] == "" {
			w.dataPaths[series] = filepath.Join(w.directory, fmt.Sprint(len(w.dataPaths), ".csv"))
			if err := os.WriteFile(w.dataPaths[series], series.FormatLogCSV(), 0o600); err != nil {
				return nil, err
			}
		}
		request.DataPaths = append(request.DataPaths, w.dataPaths[series])
	}
	if err := os.WriteFile(request.ModelPath, model.Encode(), 0o600); err != nil {
		return nil, err
	}
	expectedCount := len(allSeries)
	if task == "predict" {
		expectedCount = len(allSeries[0].Counts)
	}
	// Decoding null leaves an element unchanged.
	values := slices.Repeat([]float64{math.NaN()}, expectedCount)
	if err := errors.Join(json.NewEncoder(w.requests).Encode(request), w.responses.Decode(&values)); err != nil {
		return nil, fmt.Errorf("worker: %w", err)
	}
	if len(values) != expectedCount {
		return nil, fmt.Errorf("worker returned %d values, expected %d", len(values), expectedCount)
	}
	return values, nil
}

func (w *workerLearner) trainModel(base *tensor.Model, stop *stop, seed uint64) (*tensor.Model, error) {
	losses, err := w.runTask("train", base, seed, stop.trainingSeries)
	if err != nil || math.IsNaN(losses[0]) {
		return nil, err
	}
	file, err := os.ReadFile(w.getModelPath())
	if err != nil {
		return nil, err
	}
	return tensor.Parse(file)
}

func (w *workerLearner) scoreModel(model *tensor.Model, p *population) ([]float64, error) {
	allSeries := make([]*sensor.Series, len(p.stops))
	for stopIndex := range allSeries {
		allSeries[stopIndex] = p.stops[stopIndex].trainingSeries
	}
	return w.runTask("evaluate", model, 0, allSeries...)
}

func (w *workerLearner) computeLocalLoss(model *tensor.Model, stop *stop) (float64, error) {
	losses, err := w.runTask("evaluate", model, 0, stop.trainingSeries)
	if err != nil {
		return 0, err
	}
	return losses[0], nil
}

// measureModels measures no backdoor.
func (w *workerLearner) measureModels(models []*tensor.Model, p *population, _ trigger) (Quality, error) {
	var total, count Quality
	for firstIndex, model := range models {
		if slices.Index(models, model) < firstIndex {
			continue
		}
		var stops []*stop
		var allSeries []*sensor.Series
		for stopIndex := range models {
			if models[stopIndex] == model {
				stops, allSeries = append(stops, &p.stops[stopIndex]), append(allSeries, p.stops[stopIndex].finalSeries)
			}
		}
		losses, err := w.runTask("evaluate", model, 0, allSeries...)
		if err != nil {
			return Quality{}, err
		}
		for index, loss := range losses {
			if math.IsNaN(loss) {
				continue
			}
			if total.Loss, count.Loss = total.Loss+loss, count.Loss+1; stops[index].isBusiest {
				total.BusiestLoss, count.BusiestLoss = total.BusiestLoss+loss, count.BusiestLoss+1
			}
		}
	}
	if count.Loss == 0 {
		return Quality{}, errors.New("worker evaluated no stop")
	}
	return Quality{Loss: total.Loss / count.Loss, BusiestLoss: total.BusiestLoss / max(1, count.BusiestLoss)}, nil
}

// listPredictors predicts from noisy counts, as a trainer command does.
func (w *workerLearner) listPredictors(models []*tensor.Model, p *population) ([]crowding.Predictor, error) {
	predictors := make([]crowding.Predictor, len(models))
	for stopIndex, model := range models {
		counts, err := w.runTask("predict", model, 0, p.stops[stopIndex].noisySeries)
		if err != nil {
			return nil, err
		}
		predictions := make(crowding.Predictions, len(counts))
		for index, count := range counts {
			predictions[index] = float32(count)
		}
		predictors[stopIndex] = predictions
	}
	return predictors, nil
}

// computeDescent uses the honest updates before clipping, which are a few gradient steps each.
func (*workerLearner) computeDescent(r *attackRound, _ *rand.Rand) ([]float32, error) {
	descent := make([]float32, len(r.mean))
	for _, submission := range r.honest {
		addMultiple(descent, submission.delta, 1)
	}
	return descent, nil
}
