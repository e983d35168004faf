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
	h.Modify(func(ledger *testchain.Ledger) {
		snapshot := ledger.Chain.GetSnapshot()
		config := *snapshot.Config
		config.Schema, config.Parameters.TrainerConfig = *testutil.RequireValue(tensor.InferSchema(model, tensor.SchemaOptions{})), trainerConfig
		h.installFiles(testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode())))
		ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config, Model: h.files.Hashes}}))
		ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: snapshot.State.Round.Number}}))
	})
}
