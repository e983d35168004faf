package scenario

import (
	"bytes"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSteadyFleetDownloadsAtLeast333KBPerTwoMillionParameters(t *testing.T) {
	s := &Scenario{Model: ModelSettings{ParameterCount: 200_000, EncodingName: "1bit"}, Fleet: FleetSettings{Copies: copiesSteady}}
	target := testutil.RequireValue(aggregate.NewInitialFiles(s.buildSchema(), s.buildInitialModel().Encode())).Quantized
	chain := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(target), len(target)))
	meanSize, probability := 0.0, 0.1
	for content := range s.listPastCopies() {
		base := testutil.RequireValue(patch.NewBase(s.buildSchema(), protocol.HashBytes(content), content))
		meanSize += probability * float64(patch.SumRecordSizes(testutil.RequireValue(base.EncodeRecords(target, chain))))
		probability *= 0.9
	}
	if meanSize < 33_300 || meanSize > 34_500 {
		t.Errorf("mean patch of 200,000 parameters has %.0f bytes, expected 33,300 to 34,500", meanSize)
	}
}
