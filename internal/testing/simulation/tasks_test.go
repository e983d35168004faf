package simulation

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

const aggregationTimeout = roundPeriod / 5

// newTaskFixture returns a network whose default task leaves half of the units to others.
func newTaskFixture() *testchain.Fixture {
	config := getFixtures()[0].Network.Genesis.Config
	config.Parameters.SampleSize, config.Parameters.MinUpdates = unitCount/2, 1
	config.Parameters.AggregationTimeout = protocol.NewMilliseconds(aggregationTimeout)
	return testchain.NewFixture(testchain.Options{UnitCount: unitCount, Config: &config})
}

// startTaskWorkload adds the tasks "fast" and "slow" and submits the entries of all tasks. "slow" gets no model.
func (w *world) startTaskWorkload() {
	names := []protocol.TaskName{protocol.DefaultTask, "fast", "slow"}
	attestations := protocol.MultiSignature{Signers: testchain.FirstQuorum,
		Signatures: make([]protocol.Signature, testcommittee.Quorum)}
	signer := testchain.NewLedger(w.fixture)
	w.repeatEvent(viewTimeout/4, func() bool {
		root, name := w.checker.getSnapshot(), drawElement(w, names...)
		var entry protocol.Entry
		switch view := root.SelectTask(name); {
		case view == nil:
			signer.Chain = w.checker.chain
			action := protocol.AddTask{Config: *testchain.NewConfig(3)}
			action.Config.Parameters.MinUpdates = 1
			entry = signer.SignAddTask(name, action)
		case view.State.Round.Phase == protocol.PhaseOpen && len(view.Sample) > 0:
			entry.Update = &protocol.AvailabilityCertificate{SquaredNorms: []uint64{1}, Attestations: attestations}
			envelope := &entry.Update.Envelope.Envelope
			envelope.Round, envelope.Unit, envelope.Task = view.State.Round.Number, drawElement(w, view.Sample...), name
			envelope.BaseModel, envelope.Blob = view.State.Round.BaseModel.Model, protocol.HashValue(w.random.Uint64())
		case name != "slow":
			entry.Model = &protocol.ModelCertificate{Attestations: attestations}
			statement := &entry.Model.Statement
			statement.Round, statement.Manifest, statement.Task = view.State.Round.Number, view.State.Round.Manifest,
				name
		default:
			return true
		}
		for _, n := range w.nodes {
			n.submitEntry(entry)
		}
		return true
	})
}

func TestNextRoundOpensAtTheAggregationTimeout(t *testing.T) {
	runScenarioOnFixture(t, newTaskFixture(), func(w *world) {
		w.startTaskWorkload()
		w.runUntil("a task is overdue", 10*roundPeriod, func() bool {
			return len(w.checker.getSnapshot().State.Tasks.Overdue) > 0
		})
		if root := w.checker.getSnapshot(); w.err == nil {
			delay := time.Duration(root.State.Round.OpenTime-root.ListTasks()[root.State.Tasks.Overdue[0]].Manifest.CutoffTime) * time.Millisecond
			if delay < aggregationTimeout || delay > aggregationTimeout+viewTimeout/2 {
				t.Errorf("round opened %v after the cutoff, expected %v", delay, aggregationTimeout)
			}
		}
	})
}

func TestTasksProgressAfterRandomFaults(t *testing.T) {
	fixture := newTaskFixture()
	for seed := range uint64(24) {
		w := newWorld(seed, fixture)
		w.startTaskWorkload()
		if w.runFaultPhase(); w.err == nil {
			w.endFaults()
			w.waitForProgress(progressTimeout)
		}
		height := len(w.checker.results)
		w.runUntil("the fast task aggregates a round while another is overdue", progressTimeout+6*roundPeriod,
			func() bool {
				for ; height < len(w.checker.results); height++ {
					result := w.checker.results[height].SelectTask("fast")
					if result != nil && len(result.Summaries) > 0 && result.Summaries[0].IncludedCount > 0 &&
						len(result.Snapshot.State.Tasks.Overdue) > 0 {
						return true
					}
				}
				return false
			})
		if w.err != nil {
			t.Errorf("seed %d: %v", seed, w.err)
		}
	}
}
