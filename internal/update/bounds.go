package update

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// The root mean square change per element and round that a default bound allows.
const (
	defaultWeightChange    = 0.002
	defaultStatisticChange = 0.25
	defaultCounterChange   = 100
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
		change := defaultStatisticChange
		if schema.Groups[groupIndex].HasMomentum {
			change = defaultWeightChange
		} else if hasIntegers[groupIndex] {
			change = defaultCounterChange
		}
		bounds[groupIndex] = protocol.NewFloat32(float32(change * math.Sqrt(float64(elementCount))))
	}
	return bounds
}
