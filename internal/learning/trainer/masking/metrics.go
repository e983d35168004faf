package masking

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// maxNamedMetricCount limits the undeclared metrics that an error names.
const maxNamedMetricCount = 8

// AddMetrics sets the metrics and the example count of envelope to those of result that parameters publish, masked
// unless declared otherwise. The error names the values that it has omitted, but no value, and envelope is valid.
func (k Key) AddMetrics(envelope *protocol.Envelope, parameters *protocol.Parameters, round *protocol.Round,
	result *trainer.Result,
) error {
	var errs []error
	undeclared := maps.Clone(result.Metrics)
	values := slices.Repeat([]protocol.Float32{protocol.AbsentMetricValue}, len(parameters.Metrics))
	for index, spec := range parameters.Metrics {
		value, isReturned := result.Metrics[spec.Name]
		delete(undeclared, spec.Name)
		switch {
		case !isReturned:
		case !spec.Contains(float32(value)):
			errs = append(errs, fmt.Errorf("metric %s is not a number from %s to %s", spec.Name, spec.Min, spec.Max))
		case spec.IsUnmasked:
			values[index] = protocol.NewFloat32(float32(value))
		default:
			values[index] = protocol.NewFloat32(k.maskMetric(&spec, round, float32(value)))
		}
	}
	envelope.Metrics = protocol.NewMetricValues(values)
	if names := slices.Sorted(maps.Keys(undeclared)); len(names) > 0 {
		errs = append(errs, fmt.Errorf("the task does not declare %d of the metrics: %.40q",
			len(names), names[:min(len(names), maxNamedMetricCount)]))
	}
	if count := float64(result.ExampleCount); count < 0 {
		errs = append(errs, errors.New("example count is not a non-negative integer"))
	} else if count > 0 && parameters.MaxExampleCount > 0 {
		if !parameters.HasUnmaskedExampleCounts {
			count = max(1, math.Round(count*k.drawFactor("example count", round)))
		}
		envelope.ExampleCount = uint32(min(count, float64(parameters.MaxExampleCount)))
	}
	return errors.Join(errs...)
}

// maskMetric multiplies the odds (value - Min) / (Max - value) by a secret factor. The result stays in the range,
// and far from Max it is masked exactly as a loss is. See journal/metrics.md.
func (k Key) maskMetric(spec *protocol.MetricSpec, round *protocol.Round, value float32) float32 {
	low, high := float64(spec.Min.ToFloat()), float64(spec.Max.ToFloat())
	// A factor that two metrics or ranges shared would cancel in their ratio.
	lowDistance := (float64(value) - low) * k.drawFactor(spec, round)
	highDistance := high - float64(value)
	return float32(min(max((low*highDistance+high*lowDistance)/(lowDistance+highDistance), low), high))
}

// drawFactor returns the product of a permanent factor and one for round, with the distributions of those on a loss.
func (k Key) drawFactor(label any, round *protocol.Round) float64 {
	permanent := lossNoiseScale * k.DrawLaplace(protocol.Encode([]any{"permanent metric factor", label}))
	variate := k.DrawLaplace(protocol.Encode([]any{"round metric factor", label, round.Number}))
	return math.Exp(permanent + getRoundNoiseScale(round)*variate)
}
