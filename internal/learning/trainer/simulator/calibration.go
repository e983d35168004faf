package simulator

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// highNormFraction is the bound of a group with momentum, over the 95th percentile of its norms.
	// At the norm itself, momentum overshoots and the loss oscillates. The median would be that of
	// a nearly empty stop in a city with a few busy ones. See journal/bounds.md.
	highNormFraction = 0.5
	// statisticsMargin is the bound of a group without momentum, over its largest norm. Clipping
	// would make statistics lag behind the weights and counters wrong.
	statisticsMargin = 1.5
)

// Recommendation holds the measured norms of a group and its recommended bound.
type Recommendation struct {
	Group      string  `json:"group"`
	MinNorm    float64 `json:"min_norm"`
	MedianNorm float64 `json:"median_norm"`
	HighNorm   float64 `json:"p95_norm"`
	MaxNorm    float64 `json:"max_norm"`
	// L2Bound has two significant digits.
	L2Bound protocol.Float32 `json:"l2_bound"`
}

// Calibrate recommends a bound for each group of the schema, from the norms of the updates before
// clipping. It ignores the bounds of settings. The first half of the roundCount rounds is not
// measured, because the first updates of an untrained model are much larger than later ones.
//
// onRound receives the number of sampled stops that had data, and their median loss.
func Calibrate(ctx context.Context, settings Settings, roundCount int, onRound func(round uint64, updateCount int, medianLoss float32)) ([]Recommendation, error) {
	// Each round has its own bounds, and without the coordinate limit few rounds suffice.
	parameters := &settings.Config.Parameters
	parameters.MinUpdates, parameters.MinBoundRatio, parameters.CoordinateLimit, settings.HasNoReleases = 1, 0, 0, true
	// The recommendation does not depend on the optimizer, whose default rates follow the bound.
	parameters.ServerOptimizer, parameters.MaxExampleCount = protocol.ServerOptimizer{}, 0
	s, err := New(settings)
	if err != nil {
		return nil, err
	}
	var measuredNorms [][]float64
	for s.Round < uint64(roundCount) {
		sample := s.StartRound()
		updates, err := RunParallel(ctx, len(sample), s.Pool.config.JobCount, func(ctx context.Context, index int) (Update, error) {
			return s.TrainStop(ctx, s.Training.Copy, sample[index])
		})
		if err != nil {
			return nil, err
		}
		updates = slices.DeleteFunc(updates, func(trained Update) bool { return trained.Delta == nil })
		if len(updates) == 0 {
			continue
		}
		norms, losses := measureUpdates(&s.Config.Schema, updates)
		onRound(s.Round, len(updates), losses[len(losses)/2])
		if s.Round > uint64(roundCount/2) {
			measuredNorms = append(measuredNorms, norms...)
		}
		if err := s.finishCalibrationRound(updates, norms); err != nil {
			return nil, err
		}
	}
	if len(measuredNorms) == 0 {
		return nil, fmt.Errorf("%w at the sampled stops, of %d", trainer.ErrNoData, len(s.Stops))
	}
	return recommendBounds(&s.Config.Schema, measuredNorms), nil
}

func (s *Simulation) finishCalibrationRound(updates []Update, norms [][]float64) error {
	s.Config.Parameters.L2Bounds = ListBounds(recommendBounds(&s.Config.Schema, norms))
	if err := s.Config.Validate(protocol.DefaultCommittee); err != nil {
		return fmt.Errorf("the norms of round %d give an invalid bound: %w", s.Round, err)
	}
	for index := range updates {
		if err := s.EncodeUpdate(&updates[index]); err != nil {
			return err
		}
	}
	manifest, _, err := s.FinishRound(updates)
	if err == nil && len(manifest.Updates) == 0 {
		return update.ErrZeroUpdate
	}
	return err
}

// measureUpdates returns the norm of each group of each update, and the sorted losses.
func measureUpdates(schema *protocol.Schema, updates []Update) (norms [][]float64, losses []float32) {
	offsets := update.ComputeLayout(schema).GroupOffsets
	norms = make([][]float64, len(updates))
	for index, trained := range updates {
		for groupIndex := range schema.Groups {
			norms[index] = append(norms[index], update.ComputeNorm(trained.Delta[offsets[groupIndex]:offsets[groupIndex+1]]))
		}
		losses = append(losses, trained.Loss)
	}
	slices.Sort(losses)
	return norms, losses
}

// ListBounds returns the bound of each recommendation.
func ListBounds(recommendations []Recommendation) (bounds []protocol.Float32) {
	for _, recommendation := range recommendations {
		bounds = append(bounds, recommendation.L2Bound)
	}
	return bounds
}

// recommendBounds keeps the default bound of a group that the trainer does not change.
func recommendBounds(schema *protocol.Schema, norms [][]float64) []Recommendation {
	recommendations := make([]Recommendation, len(schema.Groups))
	for groupIndex, defaultBound := range update.GetDefaultBounds(schema) {
		groupNorms := make([]float64, len(norms))
		for index := range norms {
			groupNorms[index] = norms[index][groupIndex]
		}
		slices.Sort(groupNorms)
		recommendation := Recommendation{
			Group: schema.Groups[groupIndex].Name, L2Bound: defaultBound,
			MinNorm: groupNorms[0], MedianNorm: groupNorms[len(norms)/2], HighNorm: groupNorms[max(len(norms)/2, (len(norms)-1)*19/20)], MaxNorm: groupNorms[len(norms)-1],
		}
		bound := highNormFraction * recommendation.HighNorm
		if !schema.Groups[groupIndex].HasMomentum {
			bound = statisticsMargin * recommendation.MaxNorm
		}
		if rounded, err := strconv.ParseFloat(strconv.FormatFloat(bound, 'g', 2, 64), 32); err == nil && rounded > 0 {
			recommendation.L2Bound = protocol.NewFloat32(float32(rounded))
		}
		recommendations[groupIndex] = recommendation
	}
	return recommendations
}
