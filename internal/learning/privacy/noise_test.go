package privacy

import (
	"math"
	"slices"
	"testing"
)

func TestNoiseIsLaplaceAndDependsOnKeyAndCount(t *testing.T) {
	const hourCount = 40_000
	computeNoise := func(key NoiseKey, hour int64, count float32) float64 {
		return (math.Log1p(float64(key.drawCount(hour, count))) - math.Log1p(float64(count))) / NoiseScale
	}
	var actual [5]float64
	for hour := range int64(hourCount) {
		noise := computeNoise(NoiseKey{1}, hour, 0)
		for index, value := range []float64{noise, math.Abs(noise), noise * noise, noise * computeNoise(NoiseKey{2}, hour, 0), noise * computeNoise(NoiseKey{1}, hour, 1)} {
			actual[index] += value / hourCount
		}
	}
	if expected := []float64{0, 1, 2, 0, 0}; !slices.EqualFunc(actual[:], expected, func(a, b float64) bool { return math.Abs(a-b) < 0.06 }) {
		t.Errorf("mean, mean magnitude, variance and two covariances are %v, expected %v", actual, expected)
	}
}
