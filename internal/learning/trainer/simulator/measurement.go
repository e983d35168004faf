package simulator

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/evaluation"
)

// modelSource returns the model of a stop, or nil if it has none.
type modelSource func(ctx context.Context, stopIndex int) (*tensor.Model, error)

func useModel(model *tensor.Model) modelSource {
	return func(context.Context, int) (*tensor.Model, error) { return model, nil }
}

// measurement holds the output of one predictor.
type measurement struct {
	name string
	// values is indexed by stop. It holds the count predicted for each held-out hour, or with
	// Report.UsesTrainerLoss one loss. NaN marks a missing value.
	values [][]float32
}

// measurePredictor runs the models of getModel on the stops of s at stopIndexes, as "fedledger evaluate" does.
func (c *Comparison) measurePredictor(ctx context.Context, name string, s *Simulation, stopIndexes []int, getModel modelSource) (measurement, error) {
	measured := measurement{name, make([][]float32, len(s.Stops))}
	isGuarded := name == ForecastAtStops || name == EachStopAlone || name == LocalLinearModel
	measureStop := func(ctx context.Context, stop *Stop, model *tensor.Model) (_ []float32, err error) {
		if loss := math.NaN(); c.report.UsesTrainerLoss {
			if model != nil {
				loss, err = s.evaluateModel(ctx, stop, model, false)
			}
			return []float32{float32(min(loss, math.MaxFloat32))}, err
		}
		predictor, err := s.NewPredictor(ctx, stop, model)
		if err != nil {
			return nil, err
		}
		return slices.Clone(crowding.PredictSeries(predictor, stop.Series, stop.HeldOutIndex, isGuarded)[stop.HeldOutIndex:len(stop.Series.Counts)]), nil
	}
	_, err := RunParallel(ctx, len(stopIndexes), s.Pool.config.JobCount, func(ctx context.Context, order int) (_ struct{}, err error) {
		stopIndex := stopIndexes[order]
		model, err := getModel(ctx, stopIndex)
		if err == nil {
			measured.values[stopIndex], err = measureStop(ctx, s.Stops[stopIndex], model)
		}
		return struct{}{}, err
	})
	return measured, err
}

// scoreStops compares measurements on the hours, or the stops, for which all of them have a value.
func (c *Comparison) scoreStops(stopIndexes []int, measurements ...measurement) (*evaluation.Result, error) {
	var comparison evaluation.Comparison
	trainerLosses, stopCount := make([]evaluation.Metrics, len(measurements)), 0.0
	for index, measured := range measurements {
		comparison.ModelNames, trainerLosses[index].Predictor = append(comparison.ModelNames, measured.name), measured.name
	}
	values := make([]float32, len(measurements))
	for _, stopIndex := range stopIndexes {
		for offset := range measurements[0].values[stopIndex] {
			for index, measured := range measurements {
				values[index] = measured.values[stopIndex][offset]
			}
			if stop := c.federated.Stops[stopIndex]; !c.report.UsesTrainerLoss {
				comparison.AddHour(stop.Series, stop.HeldOutIndex+offset, values...)
			} else if !slices.ContainsFunc(values, series.IsGap) {
				stopCount++
				for index, loss := range values {
					trainerLosses[index].Loss += (float64(loss) - trainerLosses[index].Loss) / stopCount
				}
			}
		}
	}
	if !c.report.UsesTrainerLoss {
		return comparison.ComputeResult()
	} else if stopCount == 0 {
		return nil, errors.New("trainer command returned no held-out loss for any stop")
	}
	return &evaluation.Result{Metrics: trainerLosses}, nil
}
