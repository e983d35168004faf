package protocol_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The Python trainer package tests the same identifiers.
func TestArchitectureHashesNamesAndShapes(t *testing.T) {
	for expected, tensors := range map[protocol.Architecture][]protocol.TensorSpec{
		"ededefa2b0762de0": {{Name: "num_batches_tracked"}, {Name: "running_mean", Shape: []uint32{2}}, {Name: "running_var", Shape: []uint32{2}}},
		"757c7dd909548ce8": {{Name: "bias", Shape: []uint32{2}, Group: protocol.FrozenGroup}, {Name: "weight", Shape: []uint32{2, 3}}},
	} {
		testutil.RequireEqual(t, "architecture", (&protocol.Schema{Tensors: tensors}).GetArchitecture(), expected)
	}
}

func TestReportWithoutArchitecturesHasTheEncodingOfRelease02(t *testing.T) {
	report := protocol.UnitReport{Round: 7, Software: protocol.Software{Release: "v0.2.0", LatestVersion: 2}}
	released := protocol.Encode([]any{report.Unit, 7, []any{"v0.2.0", 2}, []any{0, ""}})
	testutil.RequireEqual(t, "encoding", protocol.Encode(&report), released)
	testutil.RequireEqual(t, "decoded report", *testutil.RequireValue(protocol.Decode[protocol.UnitReport](released)), report)
}

func TestReportWithAnInvalidArchitectureIsRefused(t *testing.T) {
	var report protocol.UnitReport
	report.Architectures[1] = "<script>"
	err := protocol.SignUnitReport(protocol.Hash{}, protocol.NewPrivateKey([32]byte{1}), report).Verify(protocol.Hash{})
	testutil.RequireEqual(t, "code", protocol.GetErrorCode(err), protocol.CodeInvalidValue)
}
