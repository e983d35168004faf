package mockstore

import (
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// ReplaceModel abandons the current round, and opens the next one with model and trainerConfig.
func (h *History) ReplaceModel(model *tensor.Model, trainerConfig string) {
	h.ReplaceModelWithSchema(model, testutil.RequireValue(tensor.InferSchema(model, tensor.SchemaOptions{})), trainerConfig)
}

// ReplaceModelWithSchema is ReplaceModel with a schema that need not be the inferred one.
func (h *History) ReplaceModelWithSchema(model *tensor.Model, schema *protocol.Schema, trainerConfig string) {
	h.Modify(func(ledger *testchain.Ledger) {
		snapshot := ledger.Chain.GetSnapshot()
		config := *snapshot.Config
		config.Schema, config.Parameters.TrainerConfig = *schema, trainerConfig
		h.installFiles(testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode())))
		ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: h.files.Hashes}}))
		ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: snapshot.State.Round.Number}}))
	})
}

// RollBackModel abandons the current round, and opens the next one with model, the result of round.
func (h *History) RollBackModel(round uint64, model protocol.ModelHashes) {
	h.Modify(func(ledger *testchain.Ledger) {
		snapshot := ledger.Chain.GetSnapshot()
		h.installFiles(testutil.RequireValue(aggregate.NewInitialFiles(&snapshot.Config.Schema, h.content[model.Model])))
		ledger.AppendNext(ledger.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{Round: round, Model: h.files.Hashes, Schema: protocol.HashValue(&snapshot.Config.Schema)}}))
		ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: snapshot.State.Round.Number}}))
	})
}

// AnnounceModel commits a replacement with model after delayRounds. schema is inferred if it is nil.
func (h *History) AnnounceModel(model *tensor.Model, schema *protocol.Schema, delayRounds uint32) {
	if schema == nil {
		schema = testutil.RequireValue(tensor.InferSchema(model, tensor.SchemaOptions{}))
	}
	h.Modify(func(ledger *testchain.Ledger) {
		config, current := *ledger.Chain.GetSnapshot().Config, h.files
		config.Schema = *schema
		h.installFiles(testutil.RequireValue(aggregate.NewInitialFiles(schema, model.Encode())))
		action := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: h.files.Hashes}}
		ledger.AppendNext(ledger.SignDelayedProposal(action, delayRounds))
		h.files = current
	})
}
