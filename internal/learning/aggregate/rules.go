package aggregate

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// The rules of this file limit the harm of updates that are within the bound.
// journal/aggregation-rules.md has the gain of each, and the reasons for their constants.

// minSpreadLength is the number of elements over which the limit per coordinate spreads the bound
// of a smaller tensor. Spreading it over the whole group would freeze the biases of a large model.
const minSpreadLength = 1024

// computeBoundReduction moves the bound of base toward the one that clips four fifths of
// included, which is not empty: down by 16% if no update is clipped, and up by 4% if all are.
// Attackers are always at the bound, so they could keep a bound that follows the median high.
func computeBoundReduction(config *protocol.Config, base *protocol.ModelHashes, included []protocol.CommittedUpdate) uint16 {
	var clippedCount int64
	for index := range included {
		if isClipped(&config.Schema, included[index].SquaredNorms) {
			clippedCount++
		}
	}
	includedCount := int64(len(included))
	scale := config.Parameters.GetBoundScale(base) * (21*includedCount + 5*clippedCount) / (25 * includedCount)
	return uint16(protocol.FullBoundScale - min(max(scale, config.Parameters.GetMinBoundScale()), protocol.FullBoundScale))
}

// isClipped reports whether an update is at the bound of a group with momentum.
func isClipped(schema *protocol.Schema, squaredNorms []uint64) bool {
	for groupIndex, squaredNorm := range squaredNorms {
		if schema.Groups[groupIndex].HasMomentum && squaredNorm >= protocol.ClippedSquaredNorm {
			return true
		}
	}
	return false
}

// countUsedElements returns the number of elements of spec that training is assumed to change.
func countUsedElements(spec *protocol.TensorSpec) int {
	if spec.IsLookupTable {
		return int(min(spec.Shape[0], protocol.MaxLookupRowCount) * spec.Shape[1])
	}
	return spec.CountElements()
}

// computeCoordinateLimit returns the largest magnitude, in steps, of an element of the sum for the
// tensor spec in a group of groupLength elements. It does not depend on the updates, so attackers cannot move it.
func computeCoordinateLimit(parameters *protocol.Parameters, spec *protocol.TensorSpec, groupLength int, divisor float64) int32 {
	if parameters.CoordinateLimit == 0 {
		return math.MaxInt32
	}
	spreadLength := max(countUsedElements(spec), min(groupLength, minSpreadLength))
	limit := float64(parameters.CoordinateLimit.ToFloat()) * protocol.StepsPerBound * divisor / math.Sqrt(float64(spreadLength))
	return int32(min(math.Ceil(limit), math.MaxInt32))
}
