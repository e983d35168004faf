// Package calibration recommends L2 bounds. It simulates rounds on sample data with the
// code of units and stores, and measures the norms of the updates before clipping.
package calibration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// medianFraction is the bound of a group with momentum, over its median norm. At the median
	// itself, momentum overshoots and the loss oscillates.
	medianFraction = 0.5
	// statisticsMargin is the bound of a group without momentum, over its largest norm. Clipping
	// would make statistics lag behind the weights and counters wrong.
	statisticsMargin = 1.5
)

// Sample is the trainer of one stop's data.
type Sample struct {
	// Name identifies the sample in errors.
	Name    string
	Trainer trainer.Trainer
}

// Config describes a calibration.
type Config struct {
	Schema  *protocol.Schema
	Model   *tensor.Model
	Samples []Sample
	// RoundCount is at least 1. The first half of the rounds is not measured, because the
	// first updates of an untrained model are much larger than later ones.
	RoundCount    int
	TrainerConfig string
	// Timeout limits each call of a trainer.
	Timeout time.Duration
	// OnRound receives the number of samples that had data, and their median loss.
	OnRound func(round, updateCount int, medianLoss float32)
}

// Recommendation holds the measured norms of a group and its recommended bound.
type Recommendation struct {
	Group      string  `json:"group"`
	MinNorm    float64 `json:"min_norm"`
	MedianNorm float64 `json:"median_norm"`
	MaxNorm    float64 `json:"max_norm"`
	// L2Bound has two significant digits.
	L2Bound protocol.Float32 `json:"l2_bound"`
}

// Run returns a recommendation for each group of the schema.
func Run(ctx context.Context, config Config) ([]Recommendation, error) {
	files, err := aggregate.NewInitialFiles(config.Schema, config.Model.Encode())
	if err != nil {
		return nil, err
	}
	var measuredNorms [][]float64
	for round := 1; round <= config.RoundCount; round++ {
		deltas, err := trainSamples(ctx, &config, files, round)
		if err != nil {
			return nil, err
		}
		norms := measureNorms(config.Schema, deltas)
		if round > config.RoundCount/2 {
			measuredNorms = append(measuredNorms, norms...)
		}
		if files, err = aggregateDeltas(config.Schema, files, deltas, recommendBounds(config.Schema, norms), round); err != nil {
			return nil, err
		}
	}
	return recommendBounds(config.Schema, measuredNorms), nil
}

func trainSamples(ctx context.Context, config *Config, files *aggregate.Files, round int) ([][]float32, error) {
	base, err := aggregate.DecodeQuantized(config.Schema, files.Quantized)
	if err != nil {
		return nil, err
	}
	request := &trainer.Request{Model: base, Round: uint64(round), TimeLeft: config.Timeout, Config: config.TrainerConfig}
	var deltas [][]float32
	var losses []float32
	for _, sample := range config.Samples {
		result, err := sample.Trainer.Train(ctx, request)
		if errors.Is(err, trainer.ErrNoData) {
			continue
		}
		var delta []float32
		if err == nil {
			delta, err = update.ComputeDelta(config.Schema, base, result.Model)
		}
		if err != nil {
			return nil, fmt.Errorf("train on %s in round %d: %w", sample.Name, round, err)
		}
		deltas, losses = append(deltas, delta), append(losses, result.Loss)
	}
	if len(deltas) == 0 {
		return nil, fmt.Errorf("%w in any of the %d samples", trainer.ErrNoData, len(config.Samples))
	}
	slices.Sort(losses)
	config.OnRound(round, len(deltas), losses[len(losses)/2])
	return deltas, nil
}

// measureNorms returns the norm of each group of each delta.
func measureNorms(schema *protocol.Schema, deltas [][]float32) [][]float64 {
	offsets := update.ComputeLayout(schema).GroupOffsets
	norms := make([][]float64, len(deltas))
	for index, delta := range deltas {
		for groupIndex := range schema.Groups {
			norms[index] = append(norms[index], update.ComputeNorm(delta[offsets[groupIndex]:offsets[groupIndex+1]]))
		}
	}
	return norms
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
			MinNorm: groupNorms[0], MedianNorm: groupNorms[len(norms)/2], MaxNorm: groupNorms[len(norms)-1],
		}
		bound := medianFraction * recommendation.MedianNorm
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

func aggregateDeltas(schema *protocol.Schema, base *aggregate.Files, deltas [][]float32, recommendations []Recommendation, round int) (*aggregate.Files, error) {
	config := &protocol.Config{Schema: *schema, Parameters: protocol.NewParameters(time.Minute, nil)}
	// Each round has its own bounds, and without the coordinate limit few rounds suffice.
	config.Parameters.MinUpdates, config.Parameters.MinBoundRatio, config.Parameters.CoordinateLimit = 1, 0, 0
	for _, recommendation := range recommendations {
		config.Parameters.L2Bounds = append(config.Parameters.L2Bounds, recommendation.L2Bound)
	}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("the norms of round %d give an invalid bound: %w", round, err)
	}
	sum, includedCount := aggregate.NewSum(schema), 0
	for index, delta := range deltas {
		blob, err := update.EncodeDelta(config, delta, &protocol.Round{Number: uint64(round)}, protocol.PublicKey{byte(index), byte(index >> 8)})
		if errors.Is(err, update.ErrZeroUpdate) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := sum.AddBlobs(blob); err != nil {
			return nil, err
		}
		includedCount++
	}
	if includedCount == 0 {
		return nil, update.ErrZeroUpdate
	}
	return aggregate.ComputeNextModel(config, uint64(round), base, sum, make([]protocol.CommittedUpdate, includedCount))
}
