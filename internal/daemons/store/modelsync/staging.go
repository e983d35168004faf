package modelsync

import (
	"io"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// StageModel returns the attestation that this store keeps the model with hash that signed installs.
// It derives the missing files of a replacement from the safetensors file in content. The caller has
// checked the signatures of three operators. The proposal must be valid, or its model pending or current.
func (s *Syncer) StageModel(signed *protocol.SignedProposal, hash protocol.Hash, content io.Reader) (*protocol.Signature, error) {
	model := signed.Proposal.Action.GetInstalledModel()
	if model == nil || model.Model != hash {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "proposal does not install the model %s", hash)
	}
	snapshot := s.config.Mirror.GetSnapshot()
	// A committed proposal gets no attestation, but its request can restore files that were lost.
	refusal := snapshot.CheckStaging(signed)
	var schema *protocol.Schema
	var err error
	replacement := signed.Proposal.Action.ReplaceModel
	switch {
	case refusal == nil:
		err = s.config.Models.AddPin(modelfiles.Pin{Model: *model, Sequence: signed.Proposal.Sequence, ExpiryRound: snapshot.ComputeLastValidRound(&signed.Proposal)})
		if replacement != nil {
			schema = &replacement.Config.Schema
		}
	case *model == snapshot.State.Round.BaseModel:
		schema = &snapshot.Config.Schema
	case snapshot.PendingModel != nil && *model == *snapshot.PendingModel:
		schema, err = s.loadNextSchema(snapshot)
	default:
		err = refusal
	}
	if schema != nil && replacement != nil && schema.HashWithoutEncodings() == replacement.Config.Schema.HashWithoutEncodings() {
		schema = &replacement.Config.Schema // Its encodings, which may have changed since, determine the 8-bit copy.
	}
	if err == nil && !s.hasIntactModel(*model) {
		err = s.receiveModel(schema, *model, content)
	}
	if err == nil && replacement != nil && model.HasDitheredCopies() {
		err = protocol.Errorf(protocol.CodeInvalidValue, "replacement model %s has dithered copies, which only a round computes", hash)
	}
	if err != nil || refusal != nil {
		return nil, err
	}
	return new(s.config.Key.Sign(signed.Proposal.BuildStagingMessage(snapshot.NetworkID))), nil
}

func (s *Syncer) hasIntactModel(model protocol.ModelHashes) bool {
	for _, hash := range []protocol.Hash{model.Model, model.Quantized, model.Optimizer} {
		if file, _, err := s.config.Models.OpenFile(hash); err != nil || file.Close() != nil {
			return false
		}
	}
	return true
}

// receiveModel stores the files of model. schema is nil if they cannot be derived from a model file.
func (s *Syncer) receiveModel(schema *protocol.Schema, model protocol.ModelHashes, content io.Reader) error {
	errMissing := protocol.Errorf(protocol.CodeNotYetAvailable, "store lacks a file of model %s", model.Model)
	if schema == nil {
		return errMissing
	}
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	safetensors, err := transport.ReadLimited(content, modelSize)
	if err != nil {
		return err
	}
	if len(safetensors) == 0 {
		return errMissing
	}
	// Anyone can repeat a signed proposal, so only a sender of the right file takes a slot, and only once it is complete.
	if err := protocol.CheckHash("model file", protocol.HashBytes(safetensors), model.Model); err != nil {
		return err
	}
	defer s.stagingCount.Add(-1)
	if s.stagingCount.Add(1) > maxConcurrentStagings {
		return protocol.Errorf(protocol.CodeOverloaded, "store is already writing %d models", maxConcurrentStagings)
	}
	files, err := deriveModelFiles(schema, safetensors, model)
	if err != nil {
		return err
	}
	return s.PutModel(files)
}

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

// StoreInitialModel checks the file in every case, and stores it unless it has expired.
func (s *Syncer) StoreInitialModel(safetensors []byte) error {
	genesis := &s.config.Mirror.GetNetwork().Genesis
	files, err := deriveModelFiles(&genesis.Config.Schema, safetensors, genesis.Model)
	if err != nil {
		return err
	}
	state := &s.config.Mirror.GetSnapshot().State
	if s.config.Models.HasModel(genesis.Model) || s.config.Mirror.GetRetainedRounds().ModelsFrom > 0 && state.Round.BaseModel != genesis.Model && state.Release.Released.Model != genesis.Model {
		return nil
	}
	return s.PutModel(files)
}
