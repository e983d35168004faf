package history

import (
	"testing"
	"time"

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
