package query

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEventsNameTheEndOfEachDelay(t *testing.T) {
	source := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(5)}))
	source.AppendNext()
	announceModel := func(sampleSize uint32) {
		config := *source.GetView().Config
		config.Parameters.SampleSize = sampleSize
		replacement := protocol.ReplaceModel{Config: config, Model: testchain.DeriveModel(1000 + uint64(sampleSize))}
		source.AppendNext(source.SignDelayedProposal(protocol.Action{ReplaceModel: &replacement}, 1))
	}
	closeRounds := func(count int) {
		for range count {
			source.AppendCutoff()
		}
	}
	announceModel(6)
	closeRounds(2)
	announceModel(7)
	cancellation := protocol.CancelReplacement{Replacement: source.GetView().State.Delay.Replacement}
	closeRounds(1)
	source.AppendNext(source.SignProposal(protocol.Action{CancelReplacement: &cancellation}))
	closeRounds(1)
	announceModel(2)
	parameters := source.GetView().Config.Parameters
	parameters.MinUpdates = 4
	source.AppendNext(source.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	closeRounds(2)
	for _, name := range []protocol.TaskName{"first", "second"} { // The units suffice for only one of them.
		addition := protocol.Action{AddTask: &protocol.AddTask{Config: *testchain.NewConfig(10)}}
		source.AppendNext(source.SelectTask(name).SignDelayedProposal(addition, 1))
	}
	closeRounds(3)

	root := openLedger(t, source)
	view, _ := root.ledger.Watch()
	var actual []string
	for _, ledger := range root.listLedgers(view) {
		for _, event := range testutil.RequireValue(ledger.getHistory()).events {
			if event.record == nil {
				actual = append(actual, fmt.Sprintf("%s %s %d: %s", ledger.task, event.Kind, event.Round, event.Description))
			}
		}
		testutil.RequireValue(ledger.ListEvents(newestPosition, "proposals"))
		incremental := historyIndex{}
		for _, result := range source.Results {
			if snapshot := result.Snapshot.SelectTask(ledger.task); snapshot != nil {
				testutil.RequireValue(incremental.advanceTo(ledger.db, snapshot))
			}
		}
		testutil.RequireEqual(t, "events indexed block by block", incremental.current.events,
			testutil.RequireValue(ledger.getHistory()).events)
	}
	testutil.RequireEqual(t, "events", actual, []string{
		fmt.Sprintf("default replacement 2: replace the model with %.16s after its delay", testchain.DeriveModel(1006).Model),
		"default proposal 6: drop the delayed replacement, which other proposals have superseded or made invalid",
		"first proposal 8: start the task after its delay",
		"second proposal 8: drop the delayed start, which other proposals have superseded or made invalid",
	})
}
