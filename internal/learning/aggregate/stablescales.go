package aggregate

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
)

// A scale that follows the largest weight of its block changes many values in every round. The
// copy of a group with compact updates therefore has stable scales: powers of two that a block
// keeps from its base model while they fit. See journal/model-patches.md.

// stableMaxValues holds the largest magnitude of a value for the code widths of the encodings with stable scales.
var stableMaxValues = map[int]float32{1: 31, 2: 127}

// minScaleUsePercent is the share of its range below which a block gives up a scale.
const minScaleUsePercent = 35

// selectStableScale returns the scale of a block. All its products are exact in float64.
func selectStableScale(maxMagnitude, maxValue, baseScale float64) float32 {
	_, exponent := math.Frexp(max(maxMagnitude/(maxValue+1), float64(minBlockScale)/2))
	scale := math.Ldexp(1, exponent)
	if maxMagnitude > maxValue*scale {
		scale *= 2
	}
	if baseScale == 2*scale && 100*maxMagnitude >= minScaleUsePercent*maxValue*baseScale {
		scale = baseScale
	}
	return float32(min(scale, 0x1p128/(maxValue+1)))
}

// quantizeStableBlock fills block, which starts with its scale in the base model or with zero.
func quantizeStableBlock(block, floats []byte, maxValue float32) {
	maxMagnitude := findMaxMagnitude(floats)
	scale := selectStableScale(float64(maxMagnitude), float64(maxValue), float64(tensor.LoadFloat(block)))
	if limit := maxValue * scale; maxMagnitude > limit { // A larger scale would decode to infinity.
		floats = slices.Clone(floats)
		for element := range slices.Chunk(floats, floatSize) {
			tensor.StoreFloat(element, min(max(tensor.LoadFloat(element), -limit), limit))
		}
	}
	storeBlock(block, floats, scale)
}
