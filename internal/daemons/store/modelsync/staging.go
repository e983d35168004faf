package modelsync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/protocol"
)

// StageModel returns the attestation that this store keeps the model with hash that signed installs.
// It derives the missing files of a replacement from the safetensors file in content. The caller has
// checked the signatures of three operators. The proposal must be valid, or its model pending or current.
// If hash is that of the model's frozen base, content is that file, and the result is nil.
func (s *Syncer) StageModel(signed *protocol.SignedProposal, hash protocol.Hash, content io.Reader) (*protocol.Signature, error) {
	model := signed.Proposal.Action.GetInstalledModel()
	if model == nil || model.Model != hash && (model.FrozenBase != hash || hash == protocol.Hash{}) {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "proposal does not install the model %s", hash)
	}
	snapshot := s.config.Ledger.GetSnapshot()
	// A committed proposal gets no attestation, but its request can restore files that were lost.
	refusal := snapshot.CheckStaging(signed)
	var schema *protocol.Schema
	var err error
	replacement, task := signed.Proposal.Action.GetInstalledConfig(), snapshot.SelectTask(signed.Proposal.Task)
	addedIndex := slices.IndexFunc(snapshot.ListAddedTasks(), func(added *protocol.AddTask) bool { return added.Model == *model })
	switch {
	case refusal == nil:
		err = s.config.Models.AddPin(modelfiles.Pin{Model: *model, Sequence: signed.Proposal.Sequence, ExpiryRound: snapshot.ComputeLastValidRound(&signed.Proposal)})
		if replacement != nil {
			schema = &replacement.Schema
		}
	case addedIndex >= 0:
		schema = &snapshot.ListAddedTasks()[addedIndex].Config.Schema
	case task != nil && *model == task.State.Round.BaseModel:
		schema = &task.Config.Schema
	case task != nil && task.PendingModel != nil && *model == *task.PendingModel:
		schema = &task.GetNextSettings().Config.Schema
	case task != nil && task.State.Delay.HasReplacement() && *model == task.GetDelayed().Replacement.Model:
		schema = &task.GetDelayed().Config.Schema
	default:
		err = refusal
	}
	if schema != nil && replacement != nil && schema.HashWithoutEncodings() == replacement.Schema.HashWithoutEncodings() {
		schema = &replacement.Schema // Its encodings, which may have changed since, determine the 8-bit copy.
	}
	if err == nil && schema != nil && schema.FrozenBase.GetHash() != model.FrozenBase {
		err = protocol.Errorf(protocol.CodeInvalidValue, "model %s and its schema differ in their frozen base",
			model.Model)
	}
	if err == nil && schema != nil && hash == model.FrozenBase {
		return nil, s.StoreFrozenBase(schema.FrozenBase, content)
	}
	if err == nil && model.FrozenBase != (protocol.Hash{}) && !s.hasIntactFile(model.FrozenBase) {
		err = protocol.Errorf(protocol.CodeNotYetAvailable, "store lacks the frozen base %s", model.FrozenBase)
	}
	isReceived := err == nil && !s.hasIntactModel(*model)
	if isReceived {
		err = s.receiveModel(schema, *model, content)
	}
	if err != nil || refusal != nil {
		return nil, err
	} else if err := s.checkOriginOnce(snapshot, &signed.Proposal, isReceived); err != nil {
		return nil, err
	}
	return new(s.config.Key.Sign(signed.Proposal.BuildStagingMessage(snapshot.NetworkID))), nil
}

// hasIntactFile hashes the file unless the store has done so recently, and deletes a damaged one.
func (s *Syncer) hasIntactFile(hash protocol.Hash) bool {
	file, err := s.config.Models.OpenFile(hash)
	return err == nil && file.Close() == nil
}

func (s *Syncer) hasIntactModel(model protocol.ModelHashes) bool {
	_, closeFiles, err := s.config.Models.OpenModel(model)
	if err == nil {
		closeFiles()
	}
	return err == nil
}

// receiveModel stores the files of model. schema is nil if they cannot be derived from a model file.
func (s *Syncer) receiveModel(schema *protocol.Schema, model protocol.ModelHashes, content io.Reader) error {
	errMissing := protocol.Errorf(protocol.CodeNotYetAvailable, "store lacks a file of model %s", model.Model)
	if schema == nil {
		return errMissing
	}
	modelSize, _, _ := aggregate.GetFileSizes(schema)
	upload, err := s.config.Models.CreateDraft(modelSize)
	if err != nil {
		return err
	}
	defer upload.Discard()
	hasher := sha256.New()
	size, err := io.Copy(io.MultiWriter(hasher, upload), io.LimitReader(content, int64(modelSize)+1))
	switch {
	case err != nil:
		return err
	case size == 0:
		return errMissing
	case size > int64(modelSize):
		return protocol.Errorf(protocol.CodeTooLarge, "body exceeds the limit of %d bytes", modelSize)
	}
	// Anyone can repeat a signed proposal, so only a sender of the right file takes a slot, and only once it is complete.
	if err := protocol.CheckHash("model file", protocol.Hash(hasher.Sum(nil)), model.Model); err != nil {
		return err
	}
	return s.runDerivation(func() error {
		return s.storeModel(&protocol.Config{Schema: *schema}, model,
			newInitialModelWriter(schema, io.NewSectionReader(upload, 0, size)))
	})
}

// runDerivation calls derive, unless maxConcurrentStagings such calls are running.
func (s *Syncer) runDerivation(derive func() error) error {
	defer s.stagingCount.Add(-1)
	if s.stagingCount.Add(1) > maxConcurrentStagings {
		return protocol.Errorf(protocol.CodeOverloaded, "store is already writing %d models", maxConcurrentStagings)
	}
	return derive()
}

// newInitialModelWriter returns a function that nothing cancels: a sender that gives up finds the
// model stored when it repeats its request.
func newInitialModelWriter(
	schema *protocol.Schema, safetensors tensor.Content,
) func(aggregate.Outputs) (protocol.ModelHashes, error) {
	return func(outputs aggregate.Outputs) (protocol.ModelHashes, error) {
		return aggregate.WriteInitialModel(tiles.NewScheduler(context.Background()), schema, safetensors, outputs)
	}
}

func checkModelHashes(actual, expected protocol.ModelHashes) error {
	if actual == expected {
		return nil
	}
	return protocol.Errorf(protocol.CodeHashMismatch, "model has the hashes %+v, expected %+v", actual, expected)
}

// StoreInitialModel checks the file in every case, and stores it unless it has expired.
func (s *Syncer) StoreInitialModel(safetensors tensor.Content) error {
	genesis, state := &s.config.Ledger.GetNetwork().Genesis, &s.config.Ledger.GetSnapshot().State
	write := newInitialModelWriter(&genesis.Config.Schema, safetensors)
	hasExpired := s.config.Ledger.GetRetention()[protocol.DefaultTask].ModelsFrom > 0 &&
		state.Round.BaseModel != genesis.Model && state.Release.Released.Model != genesis.Model
	if !hasExpired && !s.config.Models.HasModel(genesis.Model) {
		return s.storeModel(&genesis.Config, genesis.Model, write)
	}
	hashes, err := write(aggregate.Outputs{})
	return cmp.Or(err, checkModelHashes(hashes, genesis.Model))
}
