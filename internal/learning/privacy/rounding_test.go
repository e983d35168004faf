package privacy

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

func TestRoundingRestoresWholeCountsAndTheShareOfZeros(t *testing.T) {
	const hourCount = 4000
	for _, test := range []struct{ rate, maxErrorRatio float64 }{{0, 0.05}, {0.05, 0.4}, {0.5, 0.9}, {3, 1.2}, {100, 1.01}} {
		exact, random := &series.Series{Counts: make([]float32, hourCount)}, rand.New(rand.NewPCG(1, 0))
		for index := range exact.Counts {
			exact.Counts[index] = float32(series.SamplePoisson(random, test.rate))
		}
		noisy := NoiseKey{1}.AddNoise(exact)
		var surplusZeroCount, noisyError, roundedError float64
		for index, count := range RoundNoisyCounts(noisy).Counts {
			if count != float32(uint32(count)) {
				t.Fatalf("rate %v: hour %d has count %v, expected a whole number", test.rate, index, count)
			}
			computeError := func(count float32) float64 {
				return math.Pow(math.Log1p(float64(count))-math.Log1p(float64(exact.Counts[index])), 2)
			}
			surplusZeroCount += float64(min(exact.Counts[index], 1) - min(count, 1))
			noisyError, roundedError = noisyError+computeError(noisy.Counts[index]), roundedError+computeError(count)
		}
		if math.Abs(surplusZeroCount) > 0.015*hourCount || roundedError > test.maxErrorRatio*noisyError {
			t.Errorf("rate %v: rounding adds %v zeros and leaves %v of the squared error, expected at most 1.5%% of the hours and %v",
				test.rate, surplusZeroCount, roundedError/noisyError, test.maxErrorRatio)
		}
	}
}

func TestRoundingKeepsGapsAndAcceptsExtremeCounts(t *testing.T) {
	counts := RoundNoisyCounts((&series.Series{Counts: []float32{series.Gap, -1, math.MaxFloat32}})).Counts
	if !series.IsGap(counts[0]) || counts[1] != 0 || counts[2] != math.MaxFloat32 {
		t.Errorf("counts are %v, expected a gap, 0 and the largest float32", counts)
	}
	if counts := RoundNoisyCounts((&series.Series{Counts: []float32{series.Gap}})).Counts; !series.IsGap(counts[0]) {
		t.Errorf("counts are %v, expected a gap", counts)
	}
}
