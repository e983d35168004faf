package publication

import (
	"io"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// StageModel stores the files of the ReplaceModel action in signed, whose model has hash, from
// the safetensors file in content. The proposal must be valid, or its model must already be
// pending or current, so only operators can make a store keep a file.
func (p *Publisher) StageModel(signed *protocol.SignedProposal, hash protocol.Hash, content io.Reader) error {
	replacement := signed.Proposal.Action.ReplaceModel
	if replacement == nil || replacement.Model.Model != hash {
		return protocol.Errorf(protocol.CodeInvalidValue, "proposal does not replace the model with %s", hash)
	}
	schema, err := p.authorizeStaging(signed)
	if err != nil {
		return err
	}
	if p.hasModel(replacement.Model) { // A replayed request then occupies no staging slot.
		return nil
	}
	if p.stagingCount.Add(1) > maxConcurrentStagings {
		err = protocol.Errorf(protocol.CodeOverloaded, "store is already receiving %d models", maxConcurrentStagings)
	}
	defer p.stagingCount.Add(-1)
	if err != nil {
		return err
	}
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	safetensors, err := transport.ReadLimited(content, modelSize)
	if err != nil {
		return err
	}
	files, err := deriveModelFiles(schema, safetensors, replacement.Model)
	if err != nil {
		return err
	}
	return p.putModel(files)
}

// authorizeStaging returns the schema of a replacement that operators have approved, and
// protects its files from expiry.
func (p *Publisher) authorizeStaging(signed *protocol.SignedProposal) (*protocol.Schema, error) {
	snapshot, replacement := p.config.Mirror.GetSnapshot(), signed.Proposal.Action.ReplaceModel
	switch {
	case replacement.Model == snapshot.State.Round.BaseModel:
		return &snapshot.Config.Schema, nil
	case snapshot.PendingModel != nil && replacement.Model == *snapshot.PendingModel:
		return p.loadNextSchema(snapshot)
	}
	if err := p.config.Mirror.CheckProposal(signed); err != nil {
		return nil, err
	}
	p.stagedModel.Store(&replacement.Model)
	return &replacement.Config.Schema, nil
}

// GetStagedModel returns the last staged model whose round has not opened, or nil. Its files
// may equal those of an expiring model, as zero momentum does, and must then be kept.
func (p *Publisher) GetStagedModel() *protocol.ModelHashes { return p.stagedModel.Load() }

func deriveModelFiles(schema *protocol.Schema, safetensors []byte, expected protocol.ModelHashes) (*aggregate.Files, error) {
	files, err := aggregate.NewInitialFiles(schema, safetensors)
	if err != nil {
		return nil, err
	}
	return files, checkModelHashes(files.Hashes, expected)
}

func checkModelHashes(actual, expected protocol.ModelHashes) error {
	if actual == expected {
		return nil
	}
	return protocol.Errorf(protocol.CodeHashMismatch,
		"model, 8-bit copy and optimizer state have the hashes %s, %s and %s, expected %s, %s and %s",
		actual.Model, actual.Quantized, actual.Optimizer, expected.Model, expected.Quantized, expected.Optimizer)
}

// storeInitialModel checks the file in every case, and stores it unless it has expired.
func (p *Publisher) storeInitialModel(safetensors []byte) error {
	genesis := &p.config.Mirror.GetNetwork().Genesis
	files, err := deriveModelFiles(&genesis.Config.Schema, safetensors, genesis.Model)
	if err != nil {
		return err
	}
	state := &p.config.Mirror.GetSnapshot().State
	if p.hasModel(genesis.Model) || p.config.Mirror.GetRetainedRounds().ModelsFrom > 0 && state.Round.BaseModel != genesis.Model && state.Release.Released.Model != genesis.Model {
		return nil
	}
	return p.putModel(files)
}

func (p *Publisher) hasModel(model protocol.ModelHashes) bool {
	files := p.config.Models
	return files.HasFile(model.Model) && files.HasFile(model.Quantized) && files.HasFile(model.Optimizer)
}
