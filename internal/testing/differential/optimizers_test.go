//go:build external

package differential

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The state of adam is the largest file here, and the frozen tensor between the others has none.
func TestExternalAuditorsRecomputeEveryOptimizer(t *testing.T) {
	config := testchain.NewConfig(6)
	table := protocol.TensorSpec{Name: "y", DataType: protocol.DataTypeF32, Shape: []uint32{14000, 5}}
	table.IsLookupTable = true
	config.Schema.Tensors = append(config.Schema.Tensors,
		protocol.TensorSpec{Name: "x", DataType: protocol.DataTypeF32, Shape: []uint32{2000}, Group: protocol.FrozenGroup}, table)
	history := testhistory.NewOptimizerHistory(8, config)
	genesisPath := writeGenesis(t, history)
	runAudits := func() (goErr, pythonErr error) {
		url := history.StartServer(t, nil)
		reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{url}}))
		defer reader.Close()
		_, goErr = audit.Run(t.Context(), reader, audit.Options{})
		_, pythonErr = runPython(nil, "-m", "fedledger_audit", "--genesis", genesisPath, "--store", url)
		return goErr, pythonErr
	}
	goErr, pythonErr := runAudits()
	testutil.RequireEqual(t, "errors", []error{goErr, pythonErr}, []error{nil, nil})

	history.AppendRound(testhistory.Round{EditModel: func(hashes *protocol.ModelHashes) { hashes.HasSecondMoments = false }})
	goErr, pythonErr = runAudits()
	if goErr == nil || !strings.Contains(goErr.Error(), "second_moments") ||
		pythonErr == nil || !strings.Contains(pythonErr.Error(), "kind of state") {
		t.Errorf("a wrong second_moments gave the errors %v and %v", goErr, pythonErr)
	}
}
