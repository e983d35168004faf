package server

import (
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func indexResult(result *chain.Result) *modelIndex {
	return newModelIndex(result.Snapshot, func(state *protocol.State) []protocol.Summary {
		summaries := result.SelectTask(state.Task).Summaries
		return summaries[max(1, len(summaries))-1:]
	})
}

func TestResultOfARoundIsPublishedAlthoughAReplacementFollows(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	replaced, snapshot := ledger.Chain.GetSnapshot().State.Round.BaseModel, ledger.Chain.GetSnapshot()
	replacement := protocol.ModelHashes{Model: protocol.Hash{1}, Quantized: protocol.Hash{2}, Optimizer: protocol.Hash{3}}
	computed := protocol.ModelHashes{Model: protocol.Hash{4}, Quantized: protocol.Hash{5}, Optimizer: protocol.Hash{6}}
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *snapshot.Config, Model: replacement}}))
	ledger.AppendNext(ledger.CertifyUpdates(int(snapshot.Config.Parameters.MinUpdates))...)
	ledger.AppendCutoff()
	index := indexResult(ledger.AppendNext(ledger.CertifyModel(computed)))
	testutil.RequireEqual(t, "base model", index.snapshot.State.Round.BaseModel, replacement)
	for hash, expected := range map[protocol.Hash]bool{
		computed.Model: true, replacement.Model: true, replaced.Model: false, computed.Optimizer: false,
	} {
		testutil.RequireEqual(t, "readers have priority for "+hash.String(), index.published[hash], expected)
	}
}

// newDitheredIndex returns an index of openRound, and its base model, which has dithered copies.
func newDitheredIndex(openRound uint64) (*modelIndex, *protocol.ModelHashes) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	snapshot := *ledger.AppendNext().Snapshot
	model := &snapshot.State.Round.BaseModel
	snapshot.State.Round.Number, model.Quantized = openRound, protocol.Hash{9}
	model.Dithered = [protocol.DitheredCopyCount]protocol.Hash{{1}, {2}}
	return newModelIndex(&snapshot, func(*protocol.State) []protocol.Summary { return nil }), model
}

func TestOnlyBasesInUseAreFreeForAnyone(t *testing.T) {
	const openRound, recentCount = 1000, recentAgeFactor * referenceCopyAge
	index, model := newDitheredIndex(openRound)
	for name, test := range map[string]struct {
		base, target protocol.Hash
		age          uint64
		isSigned     bool
		expected     patchDemand
	}{
		"base in use":        {model.Quantized, model.Dithered[0], 0, false, patchDemand{freeCount: math.MaxInt, rank: openRound, isUrgent: true}},
		"recent base":        {protocol.Hash{3}, model.Dithered[1], recentCount, false, patchDemand{rank: openRound - recentCount}},
		"recent, signed":     {protocol.Hash{3}, model.Dithered[1], recentCount, true, patchDemand{freeCount: math.MaxInt, rank: openRound - recentCount}},
		"old base":           {protocol.Hash{3}, model.Dithered[1], recentCount + 1, false, patchDemand{rank: openRound - recentCount - 1}},
		"old base, signed":   {protocol.Hash{3}, model.Dithered[1], 900, true, patchDemand{freeCount: 4 * recentCount, rank: 100}},
		"8-bit copy":         {protocol.Hash{3}, model.Quantized, 1, false, patchDemand{}},
		"8-bit copy, signed": {protocol.Hash{3}, model.Quantized, 1, true, patchDemand{freeCount: 4 * recentCount}},
	} {
		target, _ := index.findCopy(test.target)
		test.expected.key = patchKey{patchBase{test.base, target.variant}, target}
		testutil.RequireEqual(t, name, index.assessDemand(test.expected.key, openRound-test.age, test.isSigned), test.expected)
	}
}
