package simulator

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/evaluation"
	"github.com/ciderlane/fedledger/protocol"
)

// The predictors of a Report, besides the naive ones of package evaluation.
const (
	// ForecastAtStops is each stop's installed model behind its guard, and SharedModel the released one alone.
	ForecastAtStops, SharedModel = "forecast_at_stops", "shared_model"
	// EachStopAlone is a model of the stop's own data behind its guard, and LocalLinearModel the guard alone.
	EachStopAlone, LocalLinearModel = "each_stop_alone", "local_linear_model"
	CentralTraining                 = "central_training"
	// TrainingModel is the newest model. The other two are that of a run with one difference.
	TrainingModel, WithoutNoise, WithoutEncoding = "training_model", "without_noise", "without_encoding"
)

var predictorNames = []string{ForecastAtStops, SharedModel, EachStopAlone, LocalLinearModel, CentralTraining, TrainingModel, WithoutNoise, WithoutEncoding}

const (
	// curvePointCount models are measured during training. A trainer command predicts with them at
	// about curveStopCount stops.
	curvePointCount, curveStopCount = 15, 40
	// centralPassesPerRound matches the default momentum, with which a round moves as far as five unclipped updates.
	centralPassesPerRound = 5
	// maxSideRequestCount limits the training requests to a command for each of EachStopAlone,
	// WithoutNoise and WithoutEncoding. journal/simulator.md has its effect on the results.
	maxSideRequestCount = 7200
)

// Report is the result of a Comparison.
type Report struct {
	// Result covers the held-out hours. With UsesTrainerLoss it holds only losses, which are the
	// means of the task "evaluate", because the trainer command cannot predict.
	*evaluation.Result
	UsesTrainerLoss bool `json:"uses_trainer_loss"`
	// FederationGain is the fraction by which the forecast at stops has a lower loss than
	// GainBaseline, the best predictor without federation. It is lower at GainingStopCount of
	// ScoredStopCount stops.
	FederationGain   float64 `json:"federation_gain"`
	GainBaseline     string  `json:"gain_baseline"`
	GainingStopCount int     `json:"gaining_stop_count"`
	ScoredStopCount  int     `json:"scored_stop_count"`
	// NoiseCost and EncodingCost are the fractions by which each raises the loss of the training
	// model. NoiseCost is nil with UsesTrainerLoss.
	NoiseCost    *float64 `json:"noise_cost"`
	EncodingCost float64  `json:"encoding_cost"`
	// BranchRound is the last round that the runs without them share with the federation.
	BranchRound uint64 `json:"branch_round"`
	// ReleasedRound is that of the shared model, or zero if nothing was released.
	ReleasedRound  uint64              `json:"released_round"`
	VoidRoundCount int                 `json:"void_round_count"`
	Decisions      []protocol.Decision `json:"decisions"`
	// Curve holds the loss of the training model at CurveStopCount stops, and CurveMetrics
	// the Metrics of those stops.
	Curve          []CurvePoint         `json:"curve"`
	CurveStopCount int                  `json:"curve_stop_count"`
	CurveMetrics   []evaluation.Metrics `json:"curve_metrics"`
	// RoundMetrics holds what the ledger would record for each aggregated round, if metrics are declared.
	RoundMetrics []RoundMetrics `json:"round_metrics,omitempty"`
}

// RoundMetrics holds the statistics of one round.
type RoundMetrics struct {
	Round      uint64                      `json:"round"`
	Statistics []protocol.MetricStatistics `json:"statistics"`
}

// CurvePoint is the loss after one round.
type CurvePoint struct {
	Round uint64  `json:"round"`
	Loss  float64 `json:"loss"`
}

// Comparison measures a simulation against its baselines.
type Comparison struct {
	federated  *Simulation
	roundCount int
	// exactStops are the stops of the baselines and of WithoutNoise.
	exactStops []*Stop
	// allIndexes and curveIndexes select stops.
	allIndexes, curveIndexes []int
	// The pass counts are those of TrainBaseline.
	alonePassCount, centralPassCount int
	firstCallCount, callCount        int64

	report Report
	// measurements maps the name of a predictor to its measurement.
	measurements sync.Map
}

// NewComparison prepares roundCount rounds. A trainer command must have declared its tasks to
// settings.Pool, as it does in Calibrate.
func NewComparison(settings Settings, roundCount int) (*Comparison, error) {
	s, err := New(settings)
	if err != nil {
		return nil, err
	} else if !s.canPredict() && !s.canEvaluate() {
		return nil, errors.New("trainer command declares neither the task predict nor evaluate, so its models cannot " +
			"be measured; pass evaluate_model to run_trainer, or for hourly counts predict_counts")
	}
	c := &Comparison{federated: s, roundCount: roundCount, exactStops: s.Stops, firstCallCount: s.Pool.callCount.Load()}
	c.report.UsesTrainerLoss = !s.canPredict()
	if s.canPredict() {
		c.exactStops = removeNoise(s.Stops)
	}
	for index, stop := range s.Stops {
		if stop.Series == nil || stop.HeldOutIndex < len(stop.Series.Counts) {
			c.allIndexes = append(c.allIndexes, index)
		}
	}
	for order, index := range c.allIndexes {
		if !s.Pool.hasCommand() || order%max(1, len(c.allIndexes)/curveStopCount) == 0 {
			c.curveIndexes = append(c.curveIndexes, index)
		}
	}
	updateCount := int(math.Ceil(float64(roundCount*min(int(s.Config.Parameters.SampleSize), len(s.Stops))) * (1 - s.DropoutFraction)))
	sideCount := updateCount
	if s.Pool.hasCommand() {
		sideCount = min(updateCount, maxSideRequestCount)
	}
	c.alonePassCount, c.centralPassCount = max(1, sideCount/len(s.Stops)), min(updateCount, centralPassesPerRound*roundCount)
	c.report.BranchRound = uint64(min(roundCount*(updateCount-sideCount)/updateCount, roundCount/2))
	// Scores and local comparisons add about a quarter to the calls of the three federations.
	c.callCount = int64(updateCount * (3*roundCount - 2*int(c.report.BranchRound)) / roundCount * 5 / 4)
	if s.Pool.hasCommand() {
		c.callCount += int64(c.centralPassCount + len(s.Stops)*(c.alonePassCount+len(predictorNames)))
	}
	return c, nil
}

// EstimateProgress returns the fraction of Run that is done, below 1. It may be called concurrently.
func (c *Comparison) EstimateProgress() float64 {
	return min(0.99, float64(c.federated.Pool.callCount.Load()-c.firstCallCount)/float64(c.callCount))
}

// Run trains and measures all predictors, side by side.
func (c *Comparison) Run(ctx context.Context) (*Report, error) {
	baselines := c.federated.Clone()
	baselines.Stops = c.exactStops
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.runFederation(ctx, group) })
	if !c.report.UsesTrainerLoss {
		group.Go(func() error { return c.addPredictor(ctx, LocalLinearModel, baselines, useModel(nil)) })
	}
	group.Go(func() error {
		return c.addPredictor(ctx, EachStopAlone, baselines, func(ctx context.Context, stopIndex int) (*tensor.Model, error) {
			return baselines.TrainBaseline(ctx, c.exactStops[stopIndex:][:1], c.alonePassCount)
		})
	})
	group.Go(func() error {
		model, err := baselines.TrainBaseline(ctx, c.exactStops, c.centralPassCount)
		if err != nil {
			return err
		}
		return c.addPredictor(ctx, CentralTraining, baselines, useModel(model))
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &c.report, c.completeReport()
}

// runBranch runs the remaining rounds of s with the difference that name stands for.
func (c *Comparison) runBranch(ctx context.Context, name string, s *Simulation) (err error) {
	if name == WithoutNoise {
		s.Stops = c.exactStops
	} else {
		err = s.removeEncoding()
	}
	for err == nil && s.Round < uint64(c.roundCount) {
		_, _, err = s.RunRound(ctx)
	}
	if err != nil {
		return err
	}
	return c.addPredictor(ctx, name, s, useModel(s.Training.Copy))
}

// runFederation adds its branches to group.
func (c *Comparison) runFederation(ctx context.Context, group *errgroup.Group) error {
	s, report := c.federated, &c.report
	for {
		if s.Round == report.BranchRound {
			withoutEncoding, withoutNoise := s.Clone(), s.Clone()
			group.Go(func() error { return c.runBranch(ctx, WithoutEncoding, withoutEncoding) })
			if !report.UsesTrainerLoss {
				group.Go(func() error { return c.runBranch(ctx, WithoutNoise, withoutNoise) })
			}
		}
		if remainingCount := c.roundCount - int(s.Round); s.Round == 0 || remainingCount%max(1, c.roundCount/curvePointCount) == 0 {
			if err := c.addCurvePoint(ctx); err != nil {
				return err
			} else if remainingCount == 0 {
				break
			}
		}
		manifest, decision, err := s.RunRound(ctx)
		if err != nil {
			return err
		}
		if len(manifest.Updates) < int(s.Config.Parameters.MinUpdates) {
			report.VoidRoundCount++
		} else if len(s.statistics) > 0 {
			report.RoundMetrics = append(report.RoundMetrics, RoundMetrics{s.Round, s.statistics})
		}
		if decision.Verdict != "" {
			report.Decisions = append(report.Decisions, decision)
		}
	}
	report.ReleasedRound = s.GetReleased().Round
	err := errors.Join(c.addPredictor(ctx, TrainingModel, s, useModel(s.Training.Copy)), c.addPredictor(ctx, SharedModel, s, useModel(s.GetReleased().Copy)))
	if err != nil || report.UsesTrainerLoss {
		return err
	}
	return c.addPredictor(ctx, ForecastAtStops, s, func(ctx context.Context, stopIndex int) (*tensor.Model, error) {
		installed, err := s.FindInstalled(ctx, stopIndex)
		if err != nil {
			return nil, err
		}
		return installed.Copy, nil
	})
}

// addCurvePoint adds none for a model that cannot be scored at the stops of the curve.
func (c *Comparison) addCurvePoint(ctx context.Context) error {
	s := c.federated
	measured, err := c.measurePredictor(ctx, TrainingModel, s, c.curveIndexes, useModel(s.Training.Copy))
	if err != nil {
		return err
	}
	if result, err := c.scoreStops(c.curveIndexes, measured); err == nil {
		c.report.Curve = append(c.report.Curve, CurvePoint{s.Round, result.Metrics[0].Loss})
	}
	return nil
}

func (c *Comparison) addPredictor(ctx context.Context, name string, s *Simulation, getModel modelSource) error {
	measured, err := c.measurePredictor(ctx, name, s, c.allIndexes, getModel)
	c.measurements.Store(name, measured)
	return err
}

func (c *Comparison) completeReport() (err error) {
	var all []measurement
	for _, name := range predictorNames {
		if measured, isMeasured := c.measurements.Load(name); isMeasured {
			all = append(all, measured.(measurement))
		}
	}
	report := &c.report
	if report.Result, err = c.scoreStops(c.allIndexes, all...); err != nil {
		return err
	}
	if result, err := c.scoreStops(c.curveIndexes, all...); err == nil {
		report.CurveStopCount, report.CurveMetrics = len(c.curveIndexes), result.Metrics
	}
	findIndex := func(name string) int {
		return slices.IndexFunc(all, func(measured measurement) bool { return measured.name == name })
	}
	computeChange := func(name, baseline string) float64 {
		// Stops without any passengers have a loss of zero.
		const minLoss = 1e-9
		return max(minLoss, report.Metrics[findIndex(name)].Loss)/max(minLoss, report.Metrics[findIndex(baseline)].Loss) - 1
	}
	report.GainBaseline, report.EncodingCost = EachStopAlone, computeChange(TrainingModel, WithoutEncoding)
	if !report.UsesTrainerLoss {
		report.NoiseCost = new(computeChange(TrainingModel, WithoutNoise))
		if computeChange(LocalLinearModel, EachStopAlone) < 0 {
			report.GainBaseline = LocalLinearModel
		}
	}
	// The first predictor is the forecast at stops, or the shared model if there is no forecast.
	report.FederationGain = -computeChange(all[0].name, report.GainBaseline)
	for _, stopIndex := range c.allIndexes {
		if result, err := c.scoreStops([]int{stopIndex}, all[0], all[findIndex(report.GainBaseline)]); err == nil {
			report.ScoredStopCount++
			if result.Metrics[0].Loss < result.Metrics[1].Loss {
				report.GainingStopCount++
			}
		}
	}
	return nil
}
