//go:build external

package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalStableScalesSurviveAnUpgradeAndRollbacks(t *testing.T) {
	usePythonAuditor(t)
	options := smallNetwork
	options.version = protocol.Version1
	n := startOperatedNetwork(t, options)
	// The built-in model has only exact tensors. Weights that start at zero change scales often.
	testutil.RequireNoError(t, os.WriteFile("large.safetensors", mockstore.NewModel(70_000).Encode(), 0o600))
	n.runCommand("proposal submit --wait --model large.safetensors %s", n.signProposal("replace-model large.safetensors --l2-bound 1", n.operatorKeys...))
	stopFleet := n.startFleet(0, options.unitCount)
	n.finishRound() // The fleet has missed a part of it.
	version1 := n.requireAggregation()
	n.runCommand("proposal submit %s", n.signProposal("upgrade 2", n.operatorKeys...))
	for n.syncView().GetState().Version == protocol.Version1 {
		n.finishRound()
	}
	n.applyProposal("encoding weights 1bit")
	n.requireAggregation()
	for _, target := range []*protocol.Summary{n.requireAggregation(), version1} {
		firstRound := n.applyProposal(fmt.Sprint("rollback ", target.Round)).GetRound().Number
		n.requireBothAudits(firstRound, n.requireAggregation().Round)
	}
	stopFleet() // The base model then stays in use.
	n.requireBothAudits(version1.Round, n.finishRound())

	file := n.syncView().GetQuantizedFile()
	oldCopy := testutil.RequireValue(n.client.GetModel(n.ctx, client.ModelFile{Hash: version1.Model.Quantized, Round: version1.Round, Config: version1.Config}))
	file.Base = client.NewPatchBase(&testutil.RequireValue(n.client.GetConfig(n.ctx, file.Config)).Schema, oldCopy)
	counter := &countingBase{PatchBase: file.Base}
	file.Base = counter
	reader := n.openClient(client.Options{})
	testutil.RequireValue(reader.SyncAll(n.ctx))
	testutil.RequireValue(reader.GetModel(n.ctx, file))
	testutil.RequireEqual(t, "segments patched from the copy of version 1", counter.patchCount, protocol.CountSegments(len(oldCopy)))
}

type countingBase struct {
	client.PatchBase
	patchCount int
}

func (b *countingBase) ApplyPatch(segment, patch []byte, segmentIndex int) error {
	b.patchCount++
	return b.PatchBase.ApplyPatch(segment, patch, segmentIndex)
}
