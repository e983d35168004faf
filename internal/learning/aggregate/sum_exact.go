package aggregate

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// AddValues adds values*scale, rounded to whole steps, to the elements from offset of a group
// with the encoding int8. A simulation measures the cost of the encodings against such a sum.
func (s *Sum) AddValues(offset int, values []float32, scale float64) {
	for index, value := range values {
		index += offset
		s.getWritableTotals(index / protocol.ChunkLength)[index%protocol.ChunkLength] += int32(math.Round(float64(value) * scale))
	}
}
