package testchain

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/protocol"
)

// NewMetricSpecs returns count metrics with the widest range, whose names have the greatest length.
func NewMetricSpecs(count int) (specs []protocol.MetricSpec) {
	for index := range count {
		specs = append(specs, protocol.MetricSpec{
			Name: fmt.Sprintf("metric_%025d", index), IsUnmasked: index%2 == 1,
			Min: protocol.NewFloat32(-math.MaxFloat32), Max: protocol.NewFloat32(math.MaxFloat32),
		})
	}
	return specs
}

// DrawMetricValues returns values for NewMetricSpecs(count), many of them absent, extreme, subnormal or a zero.
func DrawMetricValues(random *rand.Rand, count int) protocol.MetricValues {
	values := make([]protocol.Float32, count)
	for index := range values {
		magnitudes := []uint32{0, 1, 0x7f7fffff, random.Uint32N(0x7f800000), math.Float32bits(random.Float32())}
		values[index] = protocol.Float32(magnitudes[random.IntN(len(magnitudes))] | random.Uint32N(2)<<31)
		if index%2 == 1 {
			values[index] = protocol.NewFloat32(float32(random.NormFloat64()))
		}
		if random.IntN(5) == 0 {
			values[index] = protocol.AbsentMetricValue
		}
	}
	return protocol.NewMetricValues(values)
}

// AddMetrics returns the update of entry with values, signed again by its unit and holders.
func (l *Ledger) AddMetrics(entry protocol.Entry, values protocol.MetricValues) protocol.Entry {
	entry.Update = new(*entry.Update)
	entry.Update.Envelope.Envelope.Metrics = values
	l.RenewSignatures(&entry)
	return entry
}
