package privacy

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// zeroShareIterations is the number of steps of estimateZeroShare.
const zeroShareIterations = 20

// RoundNoisyCounts returns a copy of the noisy series s with whole counts. It uses no exact count,
// so it costs no privacy.
//
// A model that learns from noisy counts and predicts from exact ones can tell the two apart, and
// attackers can make it fail only on the latter. Rounding removes that difference and about half of
// the noise at quiet stops. Plain rounding would turn 7% of all zeros into ones, so the lowest counts
// become zero, as many as the series is estimated to have. See journal/adaptive-attacks.md.
func RoundNoisyCounts(s *series.Series) *series.Series {
	rounded, sorted := *s, slices.DeleteFunc(slices.Clone(s.Counts), series.IsGap)
	rounded.Counts = slices.Clone(s.Counts)
	if len(sorted) == 0 {
		return &rounded
	}
	slices.Sort(sorted)
	zeroCount := int(math.Round(estimateZeroShare(sorted) * float64(len(sorted))))
	for index, count := range s.Counts {
		if zeroCount > 0 && count <= sorted[zeroCount-1] {
			rounded.Counts[index] = 0
		} else if !series.IsGap(count) {
			rounded.Counts[index] = max(1, float32(math.Round(float64(count))))
		}
	}
	return &rounded
}

// estimateZeroShare fits the shares of the exact counts 0, 1 and 2 to noisyCounts by expectation
// maximization. The last share includes all higher counts, which the noise rarely takes near zero.
func estimateZeroShare(noisyCounts []float32) float64 {
	shares, logCounts := [3]float64{1, 1, 1}, [3]float64{0, math.Ln2, math.Log(3)}
	likelihoods := make([][len(shares)]float64, len(noisyCounts))
	for index, noisyCount := range noisyCounts {
		noisyLogCount := math.Log1p(float64(min(max(noisyCount, 0), 2)))
		for count, logCount := range logCounts {
			likelihoods[index][count] = math.Exp(-math.Abs(noisyLogCount-logCount) / NoiseScale)
		}
	}
	for range zeroShareIterations {
		var next [len(shares)]float64
		for _, likelihood := range likelihoods {
			weight := 1 / (float64(len(likelihoods)) * (shares[0]*likelihood[0] + shares[1]*likelihood[1] + shares[2]*likelihood[2]))
			for count := range next {
				next[count] += weight * shares[count] * likelihood[count]
			}
		}
		shares = next
	}
	return shares[0]
}
