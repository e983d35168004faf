package update

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	// defaultWeightBound does not depend on the size of the group, because the norm of a few
	// steps of gradient descent hardly does.
	defaultWeightBound = 0.05
	// The root mean square change per element and round that the other default bounds allow.
	defaultStatisticChange = 0.25
	defaultCounterChange   = 64
)

// GetDefaultBounds returns an L2 bound for each group of schema, based only on its size
// and kind. It is a starting point; "fedledger calibrate" measures better bounds.
func GetDefaultBounds(schema *protocol.Schema) []protocol.Float32 {
	hasIntegers := make([]bool, len(schema.Groups))
	for _, spec := range schema.Tensors {
		if spec.Group != protocol.FrozenGroup && spec.DataType == protocol.DataTypeI64 {
			hasIntegers[spec.Group] = true
		}
	}
	bounds := make([]protocol.Float32, len(schema.Groups))
	for groupIndex, elementCount := range schema.CountGroupElements() {
		switch rootCount := float32(math.Sqrt(float64(elementCount))); {
		case schema.Groups[groupIndex].HasMomentum:
			bounds[groupIndex] = protocol.NewFloat32(defaultWeightBound)
		case hasIntegers[groupIndex]:
			bounds[groupIndex] = protocol.NewFloat32(defaultCounterChange * rootCount)
		default:
			bounds[groupIndex] = protocol.NewFloat32(defaultStatisticChange * rootCount)
		}
	}
	return bounds
}
