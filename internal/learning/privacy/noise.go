package privacy

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/protocol"
)

// NoiseScale is the scale of the Laplace noise on log(1 + count). It gives epsilon 4 for a
// factor of two in 1 + count of one hour. See journal/privacy.md.
const NoiseScale = math.Ln2 / 4

// lossNoiseScale is the scale of the Laplace noise on the logarithm of a published loss.
const lossNoiseScale = 2

// fullLossNoiseSampleSize is the sample size from which each round adds noise of that scale too.
const fullLossNoiseSampleSize = 2000

// NoiseKey is the secret from which the noise of a unit derives.
type NoiseKey [sha256.Size]byte

// DeriveNoiseKey returns the noise key of the unit with key. It is the same in every network.
func DeriveNoiseKey(key *protocol.PrivateKey) NoiseKey {
	function := hmac.New(sha256.New, key.ToEd25519().Seed())
	function.Write([]byte("fedledger sensor noise"))
	return NoiseKey(function.Sum(nil))
}

// drawCount returns the noisy value of count in the UTC hour. It is above -1, and negative for
// half of the zeros, because clamping would bias quiet stops upward.
//
// The noise also depends on count. If it did not, two values of one hour would reveal the exact
// ratio of their counts.
func (k NoiseKey) drawCount(hour int64, count float32) float32 {
	label := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(hour)), math.Float32bits(count))
	noise := k.drawLaplace(label)
	return float32(math.Expm1(math.Log1p(float64(count)) + float64(NoiseScale*noise)))
}

// drawLaplace returns the variate of the standard Laplace distribution that label selects.
func (k NoiseKey) drawLaplace(label []byte) float64 {
	function := hmac.New(sha256.New, k[:])
	function.Write(label)
	bits := binary.BigEndian.Uint64(function.Sum(nil))
	uniform, sign := float64(bits>>11+1)/(1<<53), float64(bits&1)*2-1
	return sign * math.Log(uniform)
}

// MaskLoss multiplies loss by a secret factor, because the size of a loss tells the volume of a
// stop. The factor is permanent, so rounds do not average it out, and trends remain. Its median
// over the units is 1.
func (k NoiseKey) MaskLoss(loss float32) float32 {
	return scaleLoss(loss, lossNoiseScale*k.drawLaplace([]byte("loss")))
}

// PerturbLoss multiplies a masked loss by a new secret factor in each round, because the ratio of
// two losses also tells the volume. The factor varies the more, the more units share the median.
func (k NoiseKey) PerturbLoss(loss float32, round *protocol.Round) float32 {
	scale := lossNoiseScale * min(1, float64(round.SampledCount)/fullLossNoiseSampleSize)
	return scaleLoss(loss, scale*k.drawLaplace(binary.BigEndian.AppendUint64([]byte("round loss"), round.Number)))
}

func scaleLoss(loss float32, logFactor float64) float32 {
	return float32(min(max(float64(loss)*math.Exp(logFactor), -math.MaxFloat32), math.MaxFloat32))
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
