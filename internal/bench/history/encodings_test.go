package history

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestModelsAreRecomputedInEveryEncoding(t *testing.T) {
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: newTestConfig()})
	for _, encoding := range []protocol.Encoding{protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit, protocol.EncodingSliced2, protocol.EncodingSliced4, protocol.EncodingSliced8, protocol.EncodingInt8} {
		ledger.AppendRound(testhistory.Round{Proposals: []protocol.Action{{SetEncoding: &protocol.SetEncoding{Group: "weights", Encoding: encoding}}}})
	}
	ledger.AppendRounds(1)
	if report := Check(recordRun(t, ledger, nil, time.Minute).Record); len(report.Violations) > 0 || report.Coverage.RecomputedModelCount != 7 {
		t.Errorf("%d models were recomputed with the violations %q, expected 7 and none", report.Coverage.RecomputedModelCount, report.Violations)
	}
}
