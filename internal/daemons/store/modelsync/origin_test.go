package modelsync_test

import (
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStoresAttestOnlyTheHashesOfOneModelVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.SampleSize, config.Parameters.MinUpdates = 8, 1
		}})
		initial := cluster.Model.Hashes
		cluster.RunRound(cluster.NewBlobs(7, allHolderSets...))
		trained := cluster.Model.Hashes
		cluster.RunRound(cluster.NewBlobs(7, allHolderSets...))
		cluster.WaitForModel(testcommittee.AllDepots)
		other, config := cluster.Model.Hashes, *cluster.Task.GetView().Config
		stageAction := func(action protocol.Action) error {
			ledger := cluster.Task
			if action.AddTask != nil {
				ledger = cluster.SelectTask("added")
			}
			return cluster.StageModel(ledger.SignProposal(action).Proposal, nil)
		}
		for name, test := range map[string]struct {
			model       protocol.ModelHashes
			buildAction func(protocol.ModelHashes) protocol.Action
		}{
			"replacement": {initial, func(model protocol.ModelHashes) protocol.Action {
				return protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: model}}
			}},
			"task from a file": {initial, func(model protocol.ModelHashes) protocol.Action {
				return protocol.Action{AddTask: &protocol.AddTask{Config: config, Model: model}}
			}},
			"task from a source": {trained, func(model protocol.ModelHashes) protocol.Action {
				return protocol.Action{AddTask: &protocol.AddTask{Config: config, Model: model, Source: new(protocol.DefaultTask)}}
			}},
			"rollback": {trained, func(model protocol.ModelHashes) protocol.Action {
				schema := config.Schema.HashWithoutEncodings()
				return protocol.Action{RollBackModel: &protocol.RollBack{Round: 1, Model: model, Schema: schema}}
			}},
		} {
			testutil.RequireNoError(t, stageAction(test.buildAction(test.model)))
			for field, editModel := range map[string]func(*protocol.ModelHashes){
				"8-bit copy":      func(model *protocol.ModelHashes) { model.Quantized = other.Quantized },
				"optimizer state": func(model *protocol.ModelHashes) { model.Optimizer = other.Optimizer },
				"model file":      func(model *protocol.ModelHashes) { model.Model = other.Model },
				"second_moments":  func(model *protocol.ModelHashes) { model.HasSecondMoments = true },
				"bound_reduction": func(model *protocol.ModelHashes) { model.BoundReduction++ },
				"dithered":        func(model *protocol.ModelHashes) { model.Dithered[0] = other.Quantized },
			} {
				edited := test.model
				if editModel(&edited); stageAction(test.buildAction(edited)) == nil {
					t.Errorf("%s: stores attest a wrong %s", name, field)
				}
			}
		}

		schema := config.Schema.HashWithoutEncodings()
		if stageAction(protocol.Action{RollBackModel: &protocol.RollBack{Round: 2, Model: trained, Schema: schema}}) == nil {
			t.Error("stores attest the model of round 1 as that of round 2")
		}
		config.Schema.Tensors = []protocol.TensorSpec{config.Schema.Tensors[0]}
		config.Schema.Tensors[0].Name = "renamed"
		if stageAction(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: initial}}) == nil {
			t.Error("stores attest a model under another schema")
		}
	})
}

func TestStoresFetchAndKeepADelayedReplacement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}})
		config := *cluster.Task.GetView().Config
		model := tensor.NewModel(&config.Schema)
		model.Tensors[0].Floats[7] = 1
		files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode()))
		action := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: files.Hashes}}
		entry, late := cluster.SignDelayedProposal(action, 4), cluster.Nodes[3]
		late.Stop()
		testutil.RequireNoError(t, cluster.StageModel(entry.Proposal, files.Model))
		late.Start()
		cluster.CommitEntries(entry)
		for range 4 {
			cluster.RunRound(cluster.NewBlobs(42, allHolderSets...))
		}
		for _, node := range cluster.Nodes {
			testutil.WaitUntil(t, "the store has the delayed model", func() bool { return node.CountModelFiles(files.Hashes) == 3 })
		}
		cluster.CloseRound()
		cluster.Model = files
		cluster.RunRound(cluster.NewBlobs(42, allHolderSets...))
	})
}

func TestStoresAttestASourceModelOnceTheirLedgerHasRecordedIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.SampleSize, config.Parameters.MinUpdates = 8, 1
		}})
		config := *cluster.Task.GetView().Config
		model := tensor.NewModel(&config.Schema)
		model.Tensors[0].Floats[7] = 1
		files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode()))
		replacement := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: files.Hashes}}
		entry := cluster.SignDelayedProposal(replacement, 1)
		testutil.RequireNoError(t, cluster.StageModel(entry.Proposal, files.Model))
		cluster.CommitEntries(entry)
		// The stores have the files but no summary of the model, as do those that are one block behind.
		added := protocol.AddTask{Config: config, Model: files.Hashes, Source: new(protocol.DefaultTask)}
		addition := cluster.SignAddTask("added", added).Proposal
		if cluster.StageModel(addition, nil) == nil {
			t.Fatal("stores attest a source model that no summary has")
		}
		for range 3 {
			cluster.CloseRound()
		}
		testutil.WaitUntil(t, "the stores attest the model", func() bool { return cluster.StageModel(addition, nil) == nil })
	})
}
