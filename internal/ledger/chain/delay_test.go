package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var delayedModel = testchain.DeriveModel(1000)

// signReplacement returns a replacement with another schema and a sample of 3.
func signReplacement(ledger *testchain.Ledger, delayRounds uint32) protocol.Entry {
	config := *testchain.NewConfig(4)
	config.Parameters = ledger.GetView().GetNextSettings().Config.Parameters
	config.Schema.Tensors[0].Shape, config.Parameters.SampleSize = []uint32{7, 9}, 3
	action := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: delayedModel}}
	return ledger.SignDelayedProposal(action, delayRounds)
}

func changeParameters(ledger *testchain.Ledger, change func(*protocol.Parameters)) {
	parameters := ledger.GetView().GetNextSettings().Config.Parameters
	change(&parameters)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
}

func TestDelayedReplacementWaitsAndKeepsLaterParameters(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version5)
	ledger.AppendNext(signReplacement(ledger.Ledger, 2))
	changeParameters(ledger.Ledger, func(parameters *protocol.Parameters) { parameters.ReplayWindow = 77 })
	for _, remainingCount := range []uint32{1, 0} {
		ledger.AppendRound(4)
		view := ledger.GetView()
		testutil.RequireEqual(t, "base model", view.State.Round.BaseModel, testchain.DeriveModel(view.State.Round.Number-1))
		testutil.RequireEqual(t, "remaining rounds", view.State.Delay.RemainingRounds, remainingCount)
	}
	restored := testutil.RequireValue(chain.Restore(ledger.Network, &ledger.GetView().Header, ledger.GetObject))
	result := ledger.AppendCutoff()
	testutil.RequireValue(restored.Verify(result.Block, chain.TrustEntrySignatures))
	state, parameters := &result.Snapshot.State, &result.Snapshot.Config.Parameters
	testutil.RequireEqual(t, "state", []any{state.Round.BaseModel, state.Release.ReplacedRound, state.Delay},
		[]any{delayedModel, uint64(4), protocol.Delay{}})
	testutil.RequireEqual(t, "parameters", []uint32{parameters.SampleSize, parameters.ReplayWindow}, []uint32{3, 77})
}

func TestRollbackPrecedesADelayedReplacement(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version5)
	ledger.AppendRound(4)
	ledger.AppendNext(signReplacement(ledger.Ledger, 2))
	for range 3 { // The replacement is due after the last.
		ledger.rollBackModel(1)
		ledger.AppendRound(4)
		testutil.RequireEqual(t, "base model", ledger.GetView().State.Round.BaseModel, testchain.DeriveModel(1))
	}
	testutil.RequireEqual(t, "base model", ledger.AppendCutoff().Snapshot.State.Round.BaseModel, delayedModel)
}

func TestCancelledOrInvalidReplacementNeverTakesEffect(t *testing.T) {
	for name, intervene := range map[string]func(releaseLedger){
		"cancellation": func(l releaseLedger) {
			signCancellation := func(hash protocol.Hash) protocol.Entry {
				return l.SignProposal(protocol.Action{CancelReplacement: &protocol.CancelReplacement{Replacement: hash}})
			}
			testchain.RequireCode(t, checkNextEntry(l.Ledger, signCancellation(protocol.Hash{1})), protocol.CodeInvalidValue)
			l.AppendNext(signCancellation(l.GetView().State.Delay.Replacement))
			testchain.RequireCode(t, checkNextEntry(l.Ledger, signCancellation(protocol.Hash{})), protocol.CodeInvalidValue)
		},
		"min_updates above its sample": func(l releaseLedger) {
			changeParameters(l.Ledger, func(parameters *protocol.Parameters) { parameters.MinUpdates = 4 })
		},
		"immediate replacement": func(l releaseLedger) {
			action := protocol.ReplaceModel{Config: *l.GetView().Config, Model: testchain.DeriveModel(500)}
			l.AppendNext(l.SignProposal(protocol.Action{ReplaceModel: &action}))
		},
	} {
		ledger := newReleaseLedger(t, protocol.Version5)
		ledger.AppendNext(signReplacement(ledger.Ledger, 1))
		intervene(ledger)
		for range 3 {
			if ledger.AppendCutoff().Snapshot.State.Round.BaseModel == delayedModel {
				t.Errorf("%s: the replacement took effect", name)
			}
		}
		testutil.RequireEqual(t, name+": delay", ledger.GetView().State.Delay, protocol.Delay{})
	}
}

func TestDelayedTaskStartsUnlessOperatorsHaveSetItsStatus(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 60, Config: testchain.NewConfig(5)}))
	ledger.AppendNext()
	started, removed := ledger.SelectTask("started"), ledger.SelectTask("removed")
	for _, task := range []*testchain.Ledger{started, removed} {
		ledger.AppendNext(task.SignDelayedProposal(protocol.Action{AddTask: new(newAddTask(5, 0))}, 2))
	}
	ledger.AppendCutoff()
	testchain.RequireCode(t, checkNextEntry(ledger, signReplacement(started, 1)), protocol.CodeInvalidValue)
	ledger.AppendNext(removed.SignTaskStatus(protocol.TaskRemoved))
	for _, expected := range []protocol.Phase{protocol.PhaseIdle, protocol.PhaseIdle, protocol.PhaseOpen} {
		ledger.AppendCutoff()
		testutil.RequireEqual(t, "phase", started.GetView().State.Round.Phase, expected)
		testutil.RequireEqual(t, "status", removed.GetView().GetTaskSpec().Status, protocol.TaskRemoved)
	}
}

func TestPauseCancelsTheDelayedStartOfATask(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 60, Config: testchain.NewConfig(5)}))
	ledger.AppendNext()
	task := ledger.SelectTask("added")
	ledger.AppendNext(task.SignDelayedProposal(protocol.Action{AddTask: new(newAddTask(5, 0))}, 2))
	ledger.AppendCutoff()
	testutil.RequireNoError(t, checkNextEntry(ledger, task.SignTaskStatus(protocol.TaskPaused)))
	ledger.AppendNext(task.SignTaskStatus(protocol.TaskPaused))
	for range 4 {
		ledger.AppendCutoff()
		testutil.RequireEqual(t, "status", task.GetView().GetTaskSpec().Status, protocol.TaskPaused)
	}
	ledger.AppendNext(signReplacement(task, 5))
	testchain.RequireCode(t, checkNextEntry(ledger, task.SignTaskStatus(protocol.TaskPaused)), protocol.CodeInvalidValue)
}

func TestDelayNeedsVersion5AndANewModel(t *testing.T) {
	old, ledger := newReleaseLedger(t, protocol.Version4).Ledger, newReleaseLedger(t, protocol.Version5).Ledger
	testchain.RequireCode(t, checkNextEntry(old, signReplacement(old, 1)), protocol.CodeUnsupportedVersion)
	testutil.RequireNoError(t, checkNextEntry(ledger, signReplacement(ledger, protocol.MaxDelayRounds)))
	rollback := protocol.RollBack{Schema: ledger.GetView().Config.Schema.HashWithoutEncodings()}
	testutil.RequireNoError(t, checkNextEntry(ledger, ledger.SignProposal(protocol.Action{RollBackModel: &rollback})))
	for _, entry := range []protocol.Entry{
		signReplacement(ledger, protocol.MaxDelayRounds+1),
		ledger.SignDelayedProposal(protocol.Action{RollBackModel: &rollback}, 1),
	} {
		testchain.RequireCode(t, checkNextEntry(ledger, entry), protocol.CodeInvalidValue)
	}
}
