package masking

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newSpec(name string, low, high float32, isUnmasked bool) protocol.MetricSpec {
	return protocol.MetricSpec{Name: name, Min: protocol.NewFloat32(low), Max: protocol.NewFloat32(high), IsUnmasked: isUnmasked}
}

func TestOnlyDeclaredAndValidValuesArePublished(t *testing.T) {
	var parameters protocol.Parameters
	for _, name := range []string{"valid", "high", "nan", "omitted"} {
		parameters.Metrics = append(parameters.Metrics, newSpec(name, 0, 0.1, true))
	}
	result := &trainer.Result{ExampleCount: 77, Metrics: map[string]float64{
		"valid": 0.1, "high": 12345, "nan": math.NaN(), "undeclared": 6789,
	}}
	var envelope protocol.Envelope
	message := Key{}.AddMetrics(&envelope, &parameters, &protocol.Round{}, result).Error()
	testutil.RequireEqual(t, "error", strings.Split(message, "\n"), []string{
		"metric high is not a number from 0 to 0.1", "metric nan is not a number from 0 to 0.1",
		`the task does not declare 1 of the metrics: ["undeclared"]`,
	})
	const absent = protocol.AbsentMetricValue
	testutil.RequireEqual(t, "extension", envelope.EnvelopeExtension, protocol.EnvelopeExtension{
		Metrics: protocol.NewMetricValues([]protocol.Float32{protocol.NewFloat32(0.1), absent, absent, absent}),
	})

	parameters.MaxExampleCount, parameters.HasUnmaskedExampleCounts = 100, true
	for count, expected := range map[int]uint32{-1: 0, 0: 0, 77: 77, math.MaxInt32: 100} {
		var envelope protocol.Envelope
		err := Key{}.AddMetrics(&envelope, &parameters, &protocol.Round{}, &trainer.Result{ExampleCount: count})
		testutil.RequireEqual(t, "extension", envelope.EnvelopeExtension, protocol.EnvelopeExtension{ExampleCount: expected})
		testutil.RequireEqual(t, "has an error", err != nil, count < 0)
	}
}

func TestMaskedValueStaysInAnyRange(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		numbers := rapid.SliceOfNDistinct(rapid.Float32(), 3, 3, rapid.ID).Draw(t, "numbers")
		slices.Sort(numbers)
		var parameters protocol.Parameters
		parameters.Metrics = []protocol.MetricSpec{newSpec("a", numbers[0], numbers[2], false)}
		result := &trainer.Result{Metrics: map[string]float64{"a": float64(rapid.SampledFrom(numbers).Draw(t, "value"))}}
		var envelope protocol.Envelope
		round := &protocol.Round{Number: rapid.Uint64().Draw(t, "round"), SampledCount: 2000}
		err := Key{1}.AddMetrics(&envelope, &parameters, round, result)
		if err != nil || envelope.Metrics == "" || envelope.Metrics.Check(parameters.Metrics) != nil {
			t.Fatalf("metrics are %x with error %v", envelope.Metrics, err)
		}
	})
}

// maskFleet returns the masked values of unitCount units, whose true value is value, in round.
func maskFleet(spec protocol.MetricSpec, unitCount int, round *protocol.Round, getValue func(int) float32) []float64 {
	masked := make([]float64, unitCount)
	for index := range masked {
		masked[index] = float64(Key(protocol.HashValue(index)).maskMetric(&spec, round, getValue(index)))
	}
	return masked
}

func TestMaskKeepsTheMedianAndHidesEachValue(t *testing.T) {
	const unitCount = 2000
	round, getValue := &protocol.Round{Number: 1, SampledCount: unitCount}, func(int) float32 { return 0.8 }
	first := maskFleet(newSpec("a", 0, 1, false), unitCount, round, getValue)
	sorted := slices.Sorted(slices.Values(first))
	if median := sorted[unitCount/2]; math.Abs(median-0.8) > 0.05 || sorted[unitCount/4] > 0.4 {
		t.Errorf("median is %v and lower quartile %v, expected 0.8 and a wide spread", median, sorted[unitCount/4])
	}
	// The sides of the true value agree by chance for independent factors, and more often for a permanent one.
	measureAgreement := func(other []float64) (fraction float64) {
		for index := range first {
			if first[index] < 0.8 == (other[index] < 0.8) {
				fraction += 1.0 / unitCount
			}
		}
		return fraction
	}
	for _, spec := range []protocol.MetricSpec{newSpec("b", 0, 1, false), newSpec("a", 0, 2, false)} {
		if agreement := measureAgreement(maskFleet(spec, unitCount, round, getValue)); math.Abs(agreement-0.5) > 0.04 {
			t.Errorf("%v agrees at %v of the units, expected an independent factor", spec, agreement)
		}
	}
	round.Number++
	agreement := measureAgreement(maskFleet(newSpec("a", 0, 1, false), unitCount, round, getValue))
	if agreement < 0.6 || agreement > 0.75 {
		t.Errorf("the next round agrees at %v of the units, expected two thirds", agreement)
	}
}

// BenchmarkMaskingError reports the figures of docs/privacy.md, for true values that are uniform from 0.7 to 0.9.
func BenchmarkMaskingError(b *testing.B) {
	for _, sampleSize := range []int{40, 200, 2000, 12000} {
		const roundCount = 200
		random, spec := rand.New(rand.NewPCG(1, 1)), newSpec("accuracy", 0, 1, false)
		var medians []float64
		var mean, lowerQuartile, upperQuartile float64
		for number := range uint64(roundCount) {
			round, values := &protocol.Round{Number: number, SampledCount: uint32(sampleSize)}, make([]float64, sampleSize*7/10)
			for index := range values {
				key := Key(protocol.HashValue(random.IntN(10 * sampleSize)))
				values[index] = float64(key.maskMetric(&spec, round, 0.7+0.2*random.Float32()))
				mean += values[index] / float64(len(values)) / roundCount
			}
			slices.Sort(values)
			medians = append(medians, values[(len(values)-1)/2])
			lowerQuartile += values[(len(values)-1)/4] / roundCount
			upperQuartile += values[(len(values)-1)*3/4] / roundCount
		}
		slices.Sort(medians)
		b.Logf("sample %d: median %.3f to %.3f in 90%% of the rounds, mean %.2f, quartiles %.2f and %.2f",
			sampleSize, medians[roundCount/20], medians[roundCount*19/20], mean, lowerQuartile, upperQuartile)
	}
}

func TestPerturbedLossHidesTheTrendOfAUnitButNotOfTheFleet(t *testing.T) {
	var logRatios []float64
	for unitIndex := range fullLossNoiseSampleSize {
		key := Key(protocol.HashValue(unitIndex))
		first := key.PerturbLoss(1, &protocol.Round{Number: 1, SampledCount: fullLossNoiseSampleSize})
		second := key.PerturbLoss(0.5, &protocol.Round{Number: 2, SampledCount: fullLossNoiseSampleSize})
		logRatios = append(logRatios, math.Log(float64(second/first)))
	}
	slices.Sort(logRatios)
	if median, upper := logRatios[len(logRatios)/2], logRatios[len(logRatios)*2/3]; math.Abs(median+math.Ln2) > 0.25 || upper < 0 {
		t.Errorf("the median log ratio is %v and its upper tercile %v, expected about -0.69 and above 0", median, upper)
	}
}
