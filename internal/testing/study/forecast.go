package study

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/trainer/evaluation"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

// The baselines train at each of baselineLearningRates in turn.
var baselineLearningRates = []float32{0.01, 0.003, 0.001, 0.0003}

// Each stage has stepsPerExample steps for each example, up to the trainer's limit. Of 1, 4 and 12
// steps, 4 gave both baselines their lowest held-out loss.
const stepsPerExample, maxStageStepCount = 4, 1 << 20

// Forecast is the error of one method on the held-out week of all stops.
type Forecast struct {
	Method string
	// Metrics has an element per seed.
	Metrics []evaluation.Metrics
}

// ForecastReport is the result of CompareForecasts.
type ForecastReport struct {
	Forecasts []Forecast
	// HonestCount counts the committed updates of all seeds, and ExcludedCount the excluded ones.
	HonestCount, ExcludedCount int
	// SuspectCounts holds the length of each seed's suspect report at the last round.
	SuspectCounts []int
}

// forecastRun is the result of one seed.
type forecastRun struct {
	metrics      []evaluation.Metrics
	product      *productAggregator
	suspectCount int
}

// CompareForecasts trains on allSeries, with one unit per stop and without the final week, and
// evaluates federated training and its baselines on that week.
func CompareForecasts(ctx context.Context, settings Settings, allSeries []*sensor.Series) (*ForecastReport, error) {
	if err := settings.validate(curvePeriod); err != nil {
		return nil, err
	}
	population := newPopulation(allSeries)
	runs, err := runParallel(ctx, len(settings.Seeds), func(ctx context.Context, index int) (forecastRun, error) {
		return runForecasts(ctx, &settings, population, uint64(settings.Seeds[index]))
	})
	if err != nil {
		return nil, err
	}
	report := &ForecastReport{Forecasts: make([]Forecast, len(runs[0].metrics))}
	for _, run := range runs {
		report.SuspectCounts = append(report.SuspectCounts, run.suspectCount)
		report.HonestCount += run.product.honestCount
		report.ExcludedCount += run.product.honestExcludedCount
		for index, metrics := range run.metrics {
			report.Forecasts[index] = Forecast{Method: metrics.Predictor, Metrics: append(report.Forecasts[index].Metrics, metrics)}
		}
	}
	return report, nil
}

func runForecasts(ctx context.Context, settings *Settings, population *population, seed uint64) (run forecastRun, err error) {
	federated, product, err := newSimulation(settings, population, seed)
	if err != nil {
		return run, err
	}
	reference := *federated
	reference.aggregator = newFloatAggregator(federated.config, seed)
	findings, err := federated.auditUntil(ctx, product, settings.RoundCount)
	if err == nil {
		err = reference.runUntil(ctx, settings.RoundCount)
	}
	if err != nil {
		return run, err
	}
	var pooled []crowding.Example
	for _, stop := range population.stops {
		pooled = append(pooled, stop.training...)
	}
	methods := []struct {
		name       string
		isPerStop  bool
		trainModel func(*stop) (*tensor.Model, error)
	}{
		{"federated", false, func(*stop) (*tensor.Model, error) { return product.getModel() }},
		{referenceName, false, func(*stop) (*tensor.Model, error) { return reference.aggregator.getModel() }},
		{"central", false, func(*stop) (*tensor.Model, error) { return trainBaseline(pooled, seed) }},
		{"each stop alone", true, func(stop *stop) (*tensor.Model, error) { return trainBaseline(stop.training, seed) }},
	}
	var pooledMetrics []evaluation.Metrics
	for _, method := range methods {
		if pooledMetrics, err = population.evaluateMethod(method.trainModel, method.isPerStop); err != nil {
			return run, err
		}
		pooledMetrics[0].Predictor = method.name
		run.metrics = append(run.metrics, pooledMetrics[0])
	}
	return forecastRun{metrics: slices.Concat(run.metrics, pooledMetrics[1:]), product: product, suspectCount: len(findings)}, nil
}

func trainBaseline(examples []crowding.Example, seed uint64) (*tensor.Model, error) {
	stepCount := min(stepsPerExample*len(examples), maxStageStepCount)
	model := crowding.NewInitialModel(seed)
	for stage, learningRate := range baselineLearningRates {
		options := crowding.Options{LearningRate: learningRate, StepCount: stepCount, HistoryHours: len(examples)}
		result, err := crowding.TrainModel(model, examples, options, seed<<8|uint64(stage))
		if err != nil {
			return nil, err
		}
		model = result.Model
	}
	return model, nil
}

// evaluateMethod returns the metrics of the model, and then of the naive predictors, over the
// held-out hours of all stops. It calls trainModel once, or for each stop if isPerStop.
func (p *population) evaluateMethod(trainModel func(*stop) (*tensor.Model, error), isPerStop bool) ([]evaluation.Metrics, error) {
	var network *crowding.Network
	comparison := evaluation.Comparison{ModelNames: []string{"model"}}
	for stopIndex := range p.stops {
		stop := &p.stops[stopIndex]
		if network == nil || isPerStop {
			model, err := trainModel(stop)
			if err == nil {
				network, err = crowding.NewNetwork(model)
			}
			if err != nil {
				return nil, err
			}
		}
		for _, example := range stop.heldOut {
			comparison.AddHour(stop.series, example.Index, float32(network.PredictCount(&example)))
		}
	}
	result, err := comparison.ComputeResult()
	if err != nil {
		return nil, err
	}
	return result.Metrics, nil
}

// FormatMarkdown returns the report as a table.
func (r *ForecastReport) FormatMarkdown() string {
	table := newTable("Method", "Loss", "Mean absolute error", "Root mean squared error")
	for _, forecast := range r.Forecasts {
		table.addRow(strings.ReplaceAll(forecast.Method, "_", " "),
			formatRange("%.4f", forecast.Metrics, func(m evaluation.Metrics) float64 { return m.Loss }),
			formatRange("%.3f", forecast.Metrics, func(m evaluation.Metrics) float64 { return m.MeanAbsoluteError }),
			formatRange("%.3f", forecast.Metrics, func(m evaluation.Metrics) float64 { return m.RootMeanSquaredError }))
	}
	return fmt.Sprintf("%s\n%d of %d honest updates were excluded. Suspects per seed: %v.\n", table, r.ExcludedCount, r.HonestCount, r.SuspectCounts)
}
