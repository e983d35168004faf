package round_test

import (
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func BenchmarkComputeMetrics(b *testing.B) {
	specs, updates := testchain.NewMetricSpecs(protocol.MaxMetricCount), make([]round.Update, 30_000)
	random := rand.New(rand.NewPCG(1, 1))
	for index := range updates {
		values := make([]protocol.Float32, len(specs))
		for metricIndex := range values {
			values[metricIndex] = protocol.NewFloat32(random.Float32())
		}
		updates[index].Certificate = &protocol.AvailabilityCertificate{}
		updates[index].Certificate.Envelope.Envelope.Metrics = protocol.NewMetricValues(values)
	}
	for b.Loop() {
		round.ComputeMetrics(specs, updates)
	}
}
