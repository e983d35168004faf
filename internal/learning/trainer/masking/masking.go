// Package masking multiplies the loss, the metrics and the example count that a unit publishes by secret factors.
// docs/privacy.md states what they hide. It has no dependency on sensor files, so public packages can link it.
package masking

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// lossNoiseScale is the scale of the Laplace noise on the logarithm of a published loss.
const lossNoiseScale = 2

// fullLossNoiseSampleSize is the sample size from which each round adds noise of that scale too.
const fullLossNoiseSampleSize = 2000

// Key is the secret from which the noise of a unit derives.
type Key [sha256.Size]byte

// DeriveKey returns the noise key of the unit with key. It is the same in every network.
func DeriveKey(key *protocol.PrivateKey) Key {
	function := hmac.New(sha256.New, key.ToEd25519().Seed())
	function.Write([]byte("fedledger sensor noise"))
	return Key(function.Sum(nil))
}

// DrawLaplace returns the variate of the standard Laplace distribution that label selects.
func (k Key) DrawLaplace(label []byte) float64 {
	function := hmac.New(sha256.New, k[:])
	function.Write(label)
	bits := binary.BigEndian.Uint64(function.Sum(nil))
	uniform, sign := float64(bits>>11+1)/(1<<53), float64(bits&1)*2-1
	return sign * math.Log(uniform)
}

// MaskLoss multiplies loss by a secret factor, because the size of a loss tells the volume of a
// stop. The factor is permanent, so rounds do not average it out, and trends remain. Its median
// over the units is 1.
func (k Key) MaskLoss(loss float32) float32 {
	return scaleLoss(loss, lossNoiseScale*k.DrawLaplace([]byte("loss")))
}

// PerturbLoss multiplies a masked loss by a new secret factor in each round, because the ratio of
// two losses also tells the volume. The factor varies the more, the more units share the median.
func (k Key) PerturbLoss(loss float32, round *protocol.Round) float32 {
	label := binary.BigEndian.AppendUint64([]byte("round loss"), round.Number)
	return scaleLoss(loss, getRoundNoiseScale(round)*k.DrawLaplace(label))
}

func getRoundNoiseScale(round *protocol.Round) float64 {
	return lossNoiseScale * min(1, float64(round.SampledCount)/fullLossNoiseSampleSize)
}

func scaleLoss(loss float32, logFactor float64) float32 {
	return float32(min(max(float64(loss)*math.Exp(logFactor), -math.MaxFloat32), math.MaxFloat32))
}
