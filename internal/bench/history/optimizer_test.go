package history

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestModelsAreRecomputedWithEveryOptimizerAndWeights(t *testing.T) {
	config := newTestConfig()
	table := &config.Schema.Tensors[len(config.Schema.Tensors)-1]
	table.Shape, table.IsLookupTable = []uint32{700, 5}, true
	report := Check(recordRun(t, testhistory.NewOptimizerHistory(testUnitCount, config), nil, time.Minute).Record)
	if len(report.Violations) > 0 || report.Coverage.RecomputedModelCount < 9 {
		t.Errorf("%d models were recomputed with the violations %q, expected at least 9 and none",
			report.Coverage.RecomputedModelCount, report.Violations)
	}
	config = newTestConfig()
	config.Parameters.ServerOptimizer.Name, config.Parameters.MaxExampleCount = protocol.OptimizerAdam, 50
	recomputeInEveryEncoding(t, config)
}

func TestWrongOptimizerStateWeightAndFrozenBaseAreDetected(t *testing.T) {
	newLedger := func(editModel func(*protocol.ModelHashes)) *testhistory.History {
		config := newTestConfig()
		config.Parameters.ServerOptimizer.Name, config.Parameters.MaxExampleCount = protocol.OptimizerAdam, 50
		config.Schema.FrozenBase = &protocol.FrozenBase{Hash: protocol.Hash{1}, Size: 9, Pieces: []protocol.Hash{{1}},
			Architecture: config.Schema.GetArchitecture()}
		ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: config})
		ledger.AppendRound(testhistory.Round{EditModel: editModel})
		return ledger
	}
	honest := recordRun(t, newLedger(nil), nil, time.Minute)
	if violations := Check(honest.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
	for _, editModel := range []func(*protocol.ModelHashes){
		func(hashes *protocol.ModelHashes) { hashes.Optimizer = honest.ledger.Network.Genesis.Model.Optimizer },
		func(hashes *protocol.ModelHashes) { hashes.FrozenBase[0]++ },
	} {
		requireViolation(t, recordRun(t, newLedger(editModel), nil, time.Minute), RuleModel, "its blobs give")
	}
	honest.editFirstUpdate(func(update *availabilityCertificate) {
		count := getField[uint32](update.Signed.Envelope.Extension, envelopeExampleCountKey)
		update.Signed.Envelope.Extension = extension(encode(map[int]uint32{envelopeExampleCountKey: 1 + (count+25)%49}))
	})
	requireViolation(t, honest, RuleModel, "its blobs give")
}
