package study

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/evaluation"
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

// CompareForecasts trains with one unit per stop and without the final week, and
// evaluates federated training and its baselines on that week.
func CompareForecasts(ctx context.Context, settings Settings) (*ForecastReport, error) {
	if err := settings.validate(); err != nil {
		return nil, err
	}
	populations := buildPopulations(&settings, false)
	runs, err := runParallel(ctx, len(settings.Seeds), func(ctx context.Context, index int) (forecastRun, error) {
		return runSimulation(ctx, &settings, populations[index], func(s *simulation) (forecastRun, error) { return runForecasts(ctx, s, settings.RoundCount) })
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

func runForecasts(ctx context.Context, federated *simulation, roundCount int) (run forecastRun, err error) {
	population, seed, product := federated.population, federated.seed, &federated.product
	reference := federated.cloneSimulation()
	reference.reference, reference.hasRelease = newFloatAggregator(federated.config, seed), false
	findings, err := federated.auditUntil(ctx, roundCount)
	if err == nil {
		err = reference.runUntil(ctx, roundCount)
	}
	if err != nil {
		return run, err
	}
	var pooled []crowding.Example
	for _, stop := range population.stops {
		pooled = append(pooled, stop.history...)
	}
	getReleased := func(*stop) (*tensor.Model, error) { return tensor.Parse(federated.getReleasedFiles().Model) }
	methods := []forecastMethod{
		{name: "at stops", isGuarded: true, trainModel: getReleased},
		{name: "released model", trainModel: getReleased},
		{name: "training model", trainModel: func(*stop) (*tensor.Model, error) { return product.getModel() }},
		{name: "unquantized FedAvg", trainModel: func(*stop) (*tensor.Model, error) { return reference.reference.getModel() }},
		{name: "central", trainModel: func(*stop) (*tensor.Model, error) { return trainBaseline(pooled, seed) }},
		{name: "each stop alone", isPerStop: true, trainModel: func(stop *stop) (*tensor.Model, error) { return trainBaseline(stop.history, seed) }},
	}
	var pooledMetrics []evaluation.Metrics
	for _, method := range methods {
		if pooledMetrics, err = population.evaluateMethod(method); err != nil {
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

type forecastMethod struct {
	name string
	// trainModel is called once, or for each stop if isPerStop.
	trainModel           func(*stop) (*tensor.Model, error)
	isPerStop, isGuarded bool
}

// evaluateMethod returns the metrics of the model, and then of the naive predictors, over the
// held-out hours of all stops.
func (p *population) evaluateMethod(method forecastMethod) ([]evaluation.Metrics, error) {
	var network *crowding.Network
	comparison := evaluation.Comparison{ModelNames: []string{"model"}}
	for stopIndex := range p.stops {
		stop := &p.stops[stopIndex]
		if network == nil || method.isPerStop {
			model, err := method.trainModel(stop)
			if err == nil {
				network, err = crowding.NewNetwork(model)
			}
			if err != nil {
				return nil, err
			}
		}
		predictCount := network.PredictCount
		if method.isGuarded {
			predictCount = crowding.NewGuard(network, stop.history).PredictCount
		}
		for _, example := range stop.heldOut {
			comparison.AddHour(stop.series, example.Index, float32(predictCount(&example)))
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
