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
	federated    *simulation
	suspectCount int
}

// CompareForecasts trains with one unit per stop and without the final week, and
// evaluates federated training and its baselines on that week.
func CompareForecasts(ctx context.Context, settings Settings) (*ForecastReport, error) {
	defer settings.openPool()()
	if err := settings.validate(); err != nil {
		return nil, err
	}
	populations := buildPopulations(&settings, false)
	runs, err := runParallel(ctx, len(settings.Seeds), func(ctx context.Context, index int) (forecastRun, error) {
		return runSimulation(&settings, populations[index], func(s *simulation) (forecastRun, error) { return runForecasts(ctx, s, settings.RoundCount) })
	})
	if err != nil {
		return nil, err
	}
	report := &ForecastReport{Forecasts: make([]Forecast, len(runs[0].metrics))}
	for _, run := range runs {
		report.SuspectCounts = append(report.SuspectCounts, run.suspectCount)
		report.HonestCount += run.federated.honestCount
		report.ExcludedCount += run.federated.honestExcludedCount
		for index, metrics := range run.metrics {
			report.Forecasts[index] = Forecast{Method: metrics.Predictor, Metrics: append(report.Forecasts[index].Metrics, metrics)}
		}
	}
	return report, nil
}

func runForecasts(ctx context.Context, federated *simulation, roundCount int) (run forecastRun, err error) {
	reference, err := federated.cloneSimulation().trainReference(ctx, roundCount)
	if err != nil {
		return run, err
	}
	findings, err := federated.auditUntil(ctx, roundCount)
	if err != nil {
		return run, err
	}
	// The built-in baselines need no pass count.
	central, err := federated.TrainBaseline(ctx, federated.Stops, 0)
	if err != nil {
		return run, err
	}
	var metrics []evaluation.Metrics
	for _, method := range []struct {
		name      string
		getModel  func(stopIndex int) (*tensor.Model, error)
		isGuarded bool
	}{
		{"at stops", federated.findInstalledModel(ctx), true},
		{"released model", useModel(federated.GetReleased().Copy), false},
		{"training model", useModel(federated.Training.Copy), false},
		{"unquantized FedAvg", useModel(reference), false},
		{"central", useModel(central), false},
		{"each stop alone", func(index int) (*tensor.Model, error) {
			return federated.TrainBaseline(ctx, federated.Stops[index:][:1], 0)
		}, false},
	} {
		predictors, err := federated.listPredictors(ctx, method.getModel)
		if err == nil {
			metrics, err = federated.population.evaluatePredictors(method.name, predictors, method.isGuarded)
		}
		if err != nil {
			return run, err
		}
		run.metrics = append(run.metrics, metrics[0])
	}
	return forecastRun{metrics: slices.Concat(run.metrics, metrics[1:]), federated: federated, suspectCount: len(findings)}, nil
}

// evaluatePredictors returns the metrics of one predictor per stop, and then of the naive
// predictors, over the held-out hours of all stops.
func (p *population) evaluatePredictors(name string, predictors []crowding.Predictor, isGuarded bool) ([]evaluation.Metrics, error) {
	comparison := evaluation.Comparison{ModelNames: []string{name}}
	for stopIndex, stop := range p.stops {
		predictions := crowding.PredictSeries(predictors[stopIndex], stop.Series, stop.HeldOutIndex, isGuarded)
		for _, example := range stop.heldOut {
			comparison.AddHour(stop.Series, example.Index, predictions[example.Index])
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
