package history

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReplacementBeforeTheEndOfItsDelayIsFound(t *testing.T) {
	ledger := testhistory.New(testchain.Options{UnitCount: 12, Config: testchain.NewConfig(3)})
	ledger.AppendRounds(1)
	config := *ledger.GetView().Config
	replacement := protocol.ReplaceModel{Config: config, Model: ledger.AddZeroModel(&config.Schema)}
	result := ledger.AppendNext(ledger.SignDelayedProposal(protocol.Action{ReplaceModel: &replacement}, 1))
	ledger.AppendRounds(3)
	run := recordRun(t, ledger, nil, time.Minute)
	prefetch := run.listEvents(KindDownload)[0]
	prefetch.Round, prefetch.Hash = 3, replacement.Model.Quantized
	if violations := Check(run.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
	prefetch.Round = 2
	requireViolation(t, run, RuleDownload, "base model of round 2")
	run.editBlock(result.Block.Header.Height, func(committed *committedBlock) {
		fields := &committed.Block.Entries[0].Proposal.Proposal.Extension
		*fields = fields.copyFields(extension(encode(map[int]int{proposalDelayKey: 5})), []int{proposalDelayKey})
	})
	requireViolation(t, run, RuleModel, "has the delay")
}
