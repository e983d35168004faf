package chain_test

import (
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newMetricSpec(name string, low, high float32) protocol.MetricSpec {
	return protocol.MetricSpec{Name: name, Min: protocol.NewFloat32(low), Max: protocol.NewFloat32(high)}
}

// encodeMetrics takes NaN for an absent value.
func encodeMetrics(values ...float64) protocol.MetricValues {
	encoded := slices.Repeat([]protocol.Float32{protocol.AbsentMetricValue}, len(values))
	for index, value := range values {
		if !math.IsNaN(value) {
			encoded[index] = protocol.NewFloat32(float32(value))
		}
	}
	return protocol.NewMetricValues(encoded)
}

func newMetricsLedger(specs ...protocol.MetricSpec) *testchain.Ledger {
	config := testchain.NewConfig(8)
	config.Parameters.Metrics = specs
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Config: config}))
	ledger.AppendNext()
	return ledger
}

func TestRoundRecordsStatisticsOfIncludedValues(t *testing.T) {
	specs := []protocol.MetricSpec{newMetricSpec("a", -10, 100), newMetricSpec("b", 0, 1), newMetricSpec("c", 0, 1)}
	ledger, absent := newMetricsLedger(specs...), math.NaN()
	entries := ledger.CertifyUpdates(8)
	entries[6].Update.SquaredNorms[0] = protocol.MaxSquaredNorm + 1
	for index, values := range [][]float64{
		{7, 1, absent}, {-10, absent, absent}, {100, 0, absent}, {-1, absent, absent}, {3, absent, absent},
		{6, absent, absent}, {50, 0.5, 0.5}, {},
	} {
		entries[index] = ledger.AddMetrics(entries[index], encodeMetrics(values...))
	}
	ledger.AppendNext(entries...)
	ledger.AppendCutoff()
	summary := ledger.AppendNext(ledger.CertifyModel(testchain.DeriveModel(1))).AllSummaries[0]
	actual, err := protocol.LoadObject[[]protocol.MetricStatistics](ledger.GetObject, summary.Metrics)
	testutil.RequireNoError(t, err)
	newFloat := protocol.NewFloat32
	testutil.RequireEqual(t, "statistics", *actual, []protocol.MetricStatistics{
		{Spec: specs[0], Count: 6, Mean: newFloat(17.5), LowerQuartile: newFloat(-1), Median: newFloat(3),
			UpperQuartile: newFloat(6)},
		{Spec: specs[1], Count: 2, Mean: newFloat(0.5)},
		{Spec: specs[2]},
	})

	ledger.AppendNext(ledger.AddMetrics(ledger.CertifyUpdates(1)[0], encodeMetrics(1, 1, 1)))
	testutil.RequireEqual(t, "metrics of a void round", ledger.AppendCutoff().AllSummaries[0].Metrics, protocol.Hash{})
}

func TestUndeclaredAndOutOfRangeValuesAreRefused(t *testing.T) {
	ledger := newMetricsLedger(newMetricSpec("a", 0, 1), newMetricSpec("b", -1, 1))
	for name, values := range map[string]protocol.MetricValues{
		"above":      encodeMetrics(float64(math.Nextafter32(1, 2)), 0),
		"below":      encodeMetrics(-math.SmallestNonzeroFloat32, 0),
		"infinite":   encodeMetrics(0, math.Inf(-1)),
		"other NaN":  protocol.NewMetricValues([]protocol.Float32{0, 0x7fc00000}),
		"too few":    encodeMetrics(0),
		"undeclared": encodeMetrics(0, 0, 0),
		"truncated":  encodeMetrics(0, 0)[:7],
	} {
		t.Run(name, func(t *testing.T) {
			entry := ledger.AddMetrics(ledger.CertifyUpdates(1)[0], values)
			testchain.RequireCode(t, checkNextEntry(ledger, entry), protocol.CodeInvalidValue)
		})
	}
}

func TestEachTaskHasItsOwnMetrics(t *testing.T) {
	ledger, first, second := newExperiment()
	parameters := first.GetView().Config.Parameters
	parameters.Metrics = []protocol.MetricSpec{newMetricSpec("a", 0, 1)}
	ledger.AppendNext(first.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	checkTask := func(task *testchain.Ledger) error {
		return checkNextEntry(ledger, task.AddMetrics(task.CertifyUpdates(1)[0], encodeMetrics(1)))
	}
	testchain.RequireCode(t, checkTask(first), protocol.CodeInvalidValue) // The change awaits the next round.
	ledger.AppendRound(2)
	testutil.RequireNoError(t, checkTask(first))
	testchain.RequireCode(t, checkTask(second), protocol.CodeInvalidValue)
	testchain.RequireCode(t, checkTask(ledger), protocol.CodeInvalidValue)
}

func TestVersion4RefusesMetricsAndExampleCounts(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version4}))
	ledger.AppendNext()
	entries := ledger.CertifyUpdates(2)
	entries[0].Update.Envelope.Envelope.ExampleCount = 1
	ledger.RenewSignatures(&entries[0])
	entries[1] = ledger.AddMetrics(entries[1], encodeMetrics(1))
	for _, extension := range []protocol.ParametersExtension{
		{Metrics: testchain.NewMetricSpecs(1)}, {HasUnmaskedExampleCounts: true},
	} {
		parameters := ledger.GetView().Config.Parameters
		parameters.ParametersExtension = extension
		entries = append(entries, ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	}
	for _, entry := range entries {
		testchain.RequireCode(t, checkNextEntry(ledger, entry), protocol.CodeUnsupportedVersion)
	}
}

// The certificates are unsigned, because Build trusts the signatures of its entries.
func TestLargestRoundWithMetricsStaysWithinTheLimits(t *testing.T) {
	const updateCount = 30_000
	config := testchain.NewConfig(updateCount)
	config.Parameters.Metrics = testchain.NewMetricSpecs(protocol.MaxMetricCount)
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{
		DepotCount: protocol.MaxDepotCount, ExtraUnitCount: updateCount, Config: config,
	}))
	snapshot, template := ledger.AppendNext().Snapshot, protocol.AvailabilityCertificate{SquaredNorms: []uint64{1 << 32}}
	holderCount := snapshot.Config.Parameters.WriteQuorum
	template.Attestations = protocol.MultiSignature{Signers: 1<<holderCount - 1, Signatures: make([]protocol.Signature, holderCount)}
	var entries []protocol.Entry
	for index, unit := range snapshot.Sample {
		certificate := template
		envelope := &certificate.Envelope.Envelope
		envelope.Round, envelope.Unit, envelope.Blob = 1, unit, protocol.HashValue(index)
		envelope.Score, envelope.ExampleCount = protocol.LastLevelScore, math.MaxUint32
		envelope.Metrics = encodeMetrics(slices.Repeat([]float64{math.MaxFloat32}, protocol.MaxMetricCount)...)
		if unit.CheckSignerStrength() == nil {
			entries = append(entries, protocol.Entry{Update: &certificate})
		}
	}
	t.Logf("%d updates of %d bytes", len(entries), len(protocol.Encode(&entries[0])))
	for batch := range slices.Chunk(entries, protocol.MaxBlockEntries) { // Full blocks still hold all their entries.
		testutil.RequireValue(protocol.Decode[protocol.Block](protocol.Encode(ledger.AppendNext(batch...).Block)))
	}
	manifest := ledger.AppendCutoff().Snapshot.Manifest
	statistics := *testutil.RequireValue(protocol.LoadObject[[]protocol.MetricStatistics](ledger.GetObject, manifest.Metrics))
	t.Logf("block of %d, manifest of %d and statistics of %d bytes", len(protocol.Encode(ledger.Blocks[2])),
		len(protocol.Encode(manifest)), len(protocol.Encode(statistics)))
	last := statistics[protocol.MaxMetricCount-1]
	testutil.RequireEqual(t, "count", last.Count, updateCount)
	testutil.RequireEqual(t, "mean", last.Mean.ToFloat(), math.MaxFloat32)
}
