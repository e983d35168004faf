package store_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var taskSeedCount = flag.Uint64("task-seeds", 3, "number of seeds of TestRandomTaskHistoriesLoseNoContent")

// taskHistory runs random proposals, void rounds, late certificates and crashes on real stores.
type taskHistory struct {
	*teststores.Cluster
	random *rand.Rand
	tasks  map[protocol.TaskName]*teststores.Cluster
	models map[protocol.ModelHashes]*aggregate.Files
	blobs  []teststores.Blob
}

func (h *taskHistory) newModel(config *protocol.Config) protocol.ModelHashes {
	model := tensor.NewModel(&config.Schema).Encode()
	binary.LittleEndian.PutUint32(model[len(model)-4:], math.Float32bits(h.random.Float32()))
	files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model))
	h.models[files.Hashes] = files
	return files.Hashes
}

func (h *taskHistory) commitRandomProposal() {
	entry := h.DrawTaskProposal(h.random, h.newModel)
	if h.Chain.CheckEntry(&entry, h.Chain.GetSnapshot().Header.Time+1) != nil {
		return
	}
	// The stores refuse the target of a rollback that has expired.
	if model := entry.Proposal.Proposal.Action.GetInstalledModel(); model == nil || h.StageModel(entry.Proposal, h.models[*model].Model) == nil {
		h.CommitEntries(entry)
	}
}

func (h *taskHistory) runRound(lateShare float64) {
	for _, view := range h.Chain.GetSnapshot().ListTasks() {
		if name := view.State.Task; view.State.Round.Phase == protocol.PhaseOpen {
			task := h.ForkTask(name, h.models[view.State.Round.BaseModel])
			blobs := task.NewBlobs(min(len(view.Sample), 1+h.random.IntN(6)), taskHolderSets...)
			task.StoreBlobs(testcommittee.AllDepots, blobs)
			task.CommitBlobs(blobs)
			h.tasks[name], h.blobs = task, append(h.blobs, blobs...)
		}
	}
	round := h.Chain.GetSnapshot().State.Round.Number
	h.AppendCutoff()
	h.Publish()
	node := h.Nodes[h.random.IntN(len(h.Nodes))]
	node.Crash()
	node.Start()
	var lateCertificates []protocol.Entry
	for _, ledger := range h.ListTasks(protocol.PhaseAggregating) {
		task := h.tasks[ledger.Task]
		if ledger.GetView().State.Round.Number == round {
			task.ComputeModel()
			h.models[task.Model.Hashes] = task.Model
		}
		if certificate := task.WaitForCertificate(); h.random.Float64() >= lateShare {
			h.CommitEntries(certificate)
		} else {
			lateCertificates = append(lateCertificates, certificate)
		}
	}
	if snapshot := h.Chain.GetSnapshot(); snapshot.State.Round.Phase != protocol.PhaseOpen {
		h.Append(snapshot.Header.Time + 8000) // The aggregation timeout passes.
		h.Publish()
	}
	if h.Chain.GetSnapshot().State.Round.Phase != protocol.PhaseOpen { // No other task could run.
		h.CommitEntries(lateCertificates...)
	}
}

// hasExpired reports whether the ledger has expired blob.
func (h *taskHistory) hasExpired(blob teststores.Blob) bool {
	state := &h.SelectTask(blob.Entry.Update.Envelope.Envelope.Task).GetView().State
	for _, result := range h.Results {
		for _, summary := range result.AllSummaries {
			if summary.Task == state.Task && summary.Round == blob.Key.Round {
				return state.HasExpiredBlobs(&summary)
			}
		}
	}
	return false
}

func TestRandomTaskHistoriesLoseNoContent(t *testing.T) {
	for seed := range *taskSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, teststores.Options{
					Retention:    protocol.Retention{BlobRounds: 4, ModelRounds: 3},
					ChangeConfig: func(config *protocol.Config) { config.Parameters.SampleSize = 5 },
				})
				h := &taskHistory{
					Cluster: cluster, random: rand.New(rand.NewPCG(seed, 0)), tasks: map[protocol.TaskName]*teststores.Cluster{},
					models: map[protocol.ModelHashes]*aggregate.Files{cluster.Model.Hashes: cluster.Model},
				}
				h.StartDepots(testcommittee.AllDepots)
				for range 16 {
					for range 3 {
						h.commitRandomProposal()
					}
					h.runRound(0.3)
				}
				h.runRound(0)
				h.runRound(0)
				if h.random.IntN(2) == 0 {
					h.Nodes[0].Stop()
					h.Nodes[0].FS = crashfs.New()
					h.Nodes[0].Start()
				}
				retained := slices.DeleteFunc(slices.Clone(h.blobs), h.hasExpired)
				expired := slices.DeleteFunc(h.blobs, func(blob teststores.Blob) bool { return !h.hasExpired(blob) })
				t.Logf("%d tasks have %d retained and %d expired blobs", len(h.Chain.GetSnapshot().ListTasks()), len(retained), len(expired))
				waitForBlobs(t, cluster, "the expired blobs are deleted", false, expired)
				waitForBlobs(t, cluster, "the holders have the retained blobs", true, retained)
				for _, node := range h.Nodes {
					node.WaitForLedger()
					testutil.WaitUntil(t, "the store is complete", func() bool { return !node.Daemon.GetStatus().IsCatchingUp })
					status := node.Daemon.GetStatus()
					testutil.RequireEqual(t, "lost files", status.LostBlobCount+status.LostModelFileCount, 0)
					for _, view := range h.Chain.GetSnapshot().ListTasks() {
						for _, model := range []protocol.ModelHashes{view.State.Round.BaseModel, view.State.Release.Released.Model} {
							testutil.WaitUntil(t, "the store has the models in use", func() bool { return node.CountModelFiles(model) == 3 })
						}
					}
				}
			})
		})
	}
}
