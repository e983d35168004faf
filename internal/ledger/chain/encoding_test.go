package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEncodingChangesWhenTheNextRoundOpens(t *testing.T) {
	config := testchain.NewConfig(4)
	config.Schema.Groups = append(config.Schema.Groups, protocol.GroupSpec{Name: "statistics"})
	config.Schema.Tensors = append(config.Schema.Tensors, protocol.TensorSpec{Name: "z.running_mean", DataType: protocol.DataTypeF32, Group: 1})
	config.Parameters.L2Bounds = append(config.Parameters.L2Bounds, protocol.NewFloat32(1))
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 4, Config: config}))
	opening := ledger.AppendNext().Snapshot
	for _, invalid := range []protocol.SetEncoding{{Group: "bias"}, {Group: "weights", Encoding: "int8"}, {Group: "statistics", Encoding: protocol.EncodingRotated2Bit}} {
		entry := ledger.SignProposal(protocol.Action{SetEncoding: &invalid})
		testchain.RequireCode(t, ledger.Chain.CheckEntry(&entry, opening.Header.Time+1), protocol.CodeInvalidValue)
	}
	committed := ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEncoding: &protocol.SetEncoding{Group: "weights", Encoding: protocol.EncodingRotated1Bit}})).Snapshot
	testutil.RequireEqual(t, "encoding of the open round", committed.Config.Schema.Groups[0].Encoding, protocol.EncodingInt8)
	next := ledger.AppendCutoff().Snapshot
	testutil.RequireEqual(t, "encoding of the next round", next.Config.Schema.Groups[0].Encoding, protocol.EncodingRotated1Bit)
	testutil.RequireEqual(t, "base model", next.State.Round.BaseModel, opening.State.Round.BaseModel)

	// A change of the bounds that was prepared earlier stays valid, and keeps the encoding.
	parameters := config.Parameters
	parameters.L2Bounds = []protocol.Float32{protocol.NewFloat32(2), protocol.NewFloat32(3)}
	earlier := protocol.Proposal{Version: protocol.Version2, Action: protocol.Action{ChangeParameters: &parameters}}
	earlier.SetBase(config)
	testutil.RequireEqual(t, "merged config", testutil.RequireValue(earlier.MergeConfig(next.Config)), protocol.Config{Parameters: parameters, Schema: next.Config.Schema})
}
