package privacy

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
)

// NoiseScale is the scale of the Laplace noise on log(1 + count). It gives epsilon 4 for a
// factor of two in 1 + count of one hour. See journal/privacy.md.
const NoiseScale = math.Ln2 / 4

// NoiseKey is the secret from which the noise of a unit derives.
type NoiseKey masking.Key

// drawCount returns the noisy value of count in the UTC hour. It is above -1, and negative for
// half of the zeros, because clamping would bias quiet stops upward.
//
// The noise also depends on count. If it did not, two values of one hour would reveal the exact
// ratio of their counts.
func (k NoiseKey) drawCount(hour int64, count float32) float32 {
	label := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(hour)), math.Float32bits(count))
	noise := masking.Key(k).DrawLaplace(label)
	return float32(math.Expm1(math.Log1p(float64(count)) + float64(NoiseScale*noise)))
}

// AddNoise returns a copy of s with the noise of k in each hour. Equal arguments give equal
// results.
func (k NoiseKey) AddNoise(s *series.Series) *series.Series {
	noisy := *s
	noisy.Counts = slices.Clone(s.Counts)
	for index, count := range s.Counts {
		if !series.IsGap(count) {
			noisy.Counts[index] = k.drawCount(s.StartHour+int64(index), count)
		}
	}
	return &noisy
}
