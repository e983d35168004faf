package history

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestModelsAreRecomputedInEveryEncoding(t *testing.T) {
	recomputeInEveryEncoding(t, newTestConfig())
}

func TestModelsAreRecomputedWithAlignmentAndALookupTable(t *testing.T) {
	config := newTestConfig()
	table := &config.Schema.Tensors[len(config.Schema.Tensors)-1]
	table.Shape, table.IsLookupTable, config.Schema.Groups[0].IsAligned = []uint32{700, 5}, true, true
	config.Parameters.CoordinateLimit = protocol.NewFloat32(0x1p-8) // The limit binds for most elements.
	recomputeInEveryEncoding(t, config)
}

func TestModelsAreRecomputedWithSharedChunksAndAFrozenBase(t *testing.T) {
	config := newTestConfig()
	config.Schema.Tensors = append(config.Schema.Tensors, []protocol.TensorSpec{
		{Name: "x", DataType: protocol.DataTypeF32, Shape: []uint32{3}},
		{Name: "y", DataType: protocol.DataTypeF32, Shape: []uint32{5}},
		{Name: "z", DataType: protocol.DataTypeF32, Shape: []uint32{1500}},
	}...)
	config.Schema.Groups[0].IsAligned, config.Schema.Groups[0].MinAlignedLength = true, 1500
	config.Schema.FrozenBase = &protocol.FrozenBase{Hash: protocol.Hash{1}, Size: 9, Pieces: []protocol.Hash{{1}},
		Architecture: config.Schema.GetArchitecture()}
	recomputeInEveryEncoding(t, config)
}

func recomputeInEveryEncoding(t *testing.T, config *protocol.Config) {
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: config})
	for _, encoding := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8, protocol.EncodingInt8} {
		ledger.AppendRound(testhistory.Round{Proposals: []protocol.Action{{SetEncoding: &protocol.SetEncoding{Group: "weights", Encoding: encoding}}}})
	}
	ledger.AppendRounds(1)
	if report := Check(recordRun(t, ledger, nil, time.Minute).Record); len(report.Violations) > 0 || report.Coverage.RecomputedModelCount != 7 {
		t.Errorf("%d models were recomputed with the violations %q, expected 7 and none", report.Coverage.RecomputedModelCount, report.Violations)
	}
}
