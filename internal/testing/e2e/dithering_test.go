//go:build external

package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalUpgradedNetworkServesDitheredCopies(t *testing.T) {
	usePythonAuditor(t)
	options := smallNetwork
	options.version = protocol.Version2
	n := startOperatedNetwork(t, options)
	testutil.RequireNoError(t, os.WriteFile("large.safetensors", mockstore.NewModel(70_000).Encode(), 0o600))
	n.runCommand("proposal submit --wait --model large.safetensors %s", n.signProposal("replace-model large.safetensors --l2-bound 1", n.operatorKeys...))
	stopFleet := n.startFleet(0, options.unitCount)
	n.finishRound() // The fleet has missed a part of it.
	plain := n.requireAggregation()
	n.runCommand("proposal submit %s", n.signProposal("upgrade 3", n.operatorKeys...))
	for n.syncView().GetState().Version == protocol.Version2 {
		n.finishRound()
	}
	n.applyProposal("parameters --dithered-copies")
	for _, target := range []*protocol.Summary{plain, n.requireAggregation()} {
		firstRound := n.applyProposal(fmt.Sprint("rollback ", target.Round)).GetRound().Number
		n.requireBothAudits(firstRound, n.requireAggregation().Round)
	}
	stopFleet() // The base model then stays in use.
	n.requireBothAudits(plain.Round, n.finishRound())

	reader := n.openClient(client.Options{})
	view := testutil.RequireValue(reader.SyncAll(n.ctx)).View
	schema := &testutil.RequireValue(reader.GetConfig(n.ctx, view.GetState().Config)).Schema
	source := testutil.RequireValue(reader.GetModel(n.ctx, view.GetQuantizedFile()))
	for _, unit := range []protocol.PublicKey{{0}, {1}} {
		file := view.SelectTrainingFile(unit)
		testutil.RequireEqual(t, "variant", file.Variant, protocol.CopyVariant(1+unit[0]))
		deriveCopy := func(variant protocol.CopyVariant) []byte {
			return aggregate.DeriveCopy(schema, source, protocol.HashBytes(source), variant)
		}
		damaged := deriveCopy(file.Variant)
		damaged[100]++
		for name, test := range map[string]struct {
			base    []byte
			isPatch bool
		}{"missing": {}, "damaged": {damaged, false}, "other": {deriveCopy(3 - file.Variant), false}, "8-bit": {source, true}, "dithered": {deriveCopy(file.Variant), true}} {
			file.Base = client.NewPatchBase(schema, test.base)
			startBytes := reader.GetTraffic().ReceivedBytes
			testutil.RequireValue(reader.GetModel(n.ctx, file))
			testutil.RequireEqual(t, "patched from the "+name+" copy", int(reader.GetTraffic().ReceivedBytes-startBytes) < len(source), test.isPatch)
		}
		// One bit per value is missing, which is an eighth of the file.
		plainFile, startBytes := view.GetQuantizedFile(), reader.GetTraffic().ReceivedBytes
		plainFile.Base = client.NewPatchBase(schema, deriveCopy(file.Variant))
		testutil.RequireValue(reader.GetModel(n.ctx, plainFile))
		testutil.RequireEqual(t, "8-bit copy patched from a dithered one", int(reader.GetTraffic().ReceivedBytes-startBytes) < len(source)/4, true)
	}
}
