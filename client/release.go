package client

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// GetReleasedModel returns the model that stops serve. In protocol version 1, that is the base
// model of the current round.
func (v *View) GetReleasedModel() protocol.RoundModel {
	if state := v.GetState(); state.Version != protocol.Version1 {
		return state.Release.Released
	}
	return v.GetTrainingModel()
}

// GetTrainingModel returns the base model of the current round, with the number of the round
// before it. FindModelRound returns the number to show to users.
func (v *View) GetTrainingModel() protocol.RoundModel {
	round := v.getModelRound()
	return protocol.RoundModel{Round: max(round.Number, 1) - 1, Model: round.BaseModel, Config: v.GetState().Config}
}

// SelectTrainingFile is GetTrainingFile with the dithered copy of unit, if the base model has one.
// Its patches are smaller, but it suits only training, and stores serve it only during its round.
func (v *View) SelectTrainingFile(unit protocol.PublicKey) ModelFile {
	file, model := v.GetTrainingFile(), &v.GetRound().BaseModel
	file.Variant = model.SelectCopyVariant(unit)
	file.Hash = model.GetCopyHash(file.Variant)
	return file
}

// GetRoundModel returns the model after a finished round. Round 0 is the genesis, or the proposal that added the task.
func (t *Task) GetRoundModel(ctx context.Context, round uint64) (protocol.RoundModel, error) {
	if round == 0 {
		return t.getInitialModel(ctx)
	}
	summary, err := t.GetSummary(ctx, round)
	if err != nil {
		return protocol.RoundModel{}, err
	}
	return protocol.RoundModel{Round: round, Model: summary.Model, Config: summary.Config}, nil
}

func (t *Task) getInitialModel(ctx context.Context) (protocol.RoundModel, error) {
	if genesis := &t.network.Genesis; t.name == protocol.DefaultTask {
		return protocol.RoundModel{Model: genesis.Model, Config: protocol.HashValue(&genesis.Config)}, nil
	}
	view, err := t.requireView(ctx)
	if err != nil {
		return protocol.RoundModel{}, err
	}
	directory, err := t.ListTasks(ctx, view)
	if err != nil {
		return protocol.RoundModel{}, err
	}
	index, _ := directory.FindTask(t.name) // requireView has found it.
	return directory.Tasks[index].Initial, nil
}

// GetExactFile returns the safetensors file of model.
func GetExactFile(model protocol.RoundModel) ModelFile {
	return ModelFile{Hash: model.Model.Model, Round: model.Round, Config: model.Config}
}

// GetCopyFile returns the 8-bit copy of model.
func GetCopyFile(model protocol.RoundModel) ModelFile {
	return ModelFile{Hash: model.Model.Quantized, Round: model.Round, Config: model.Config}
}

// findModelInUse returns the base model, released model or candidate of state that has a file
// with hash, or nil. These models do not expire.
func findModelInUse(state *protocol.State, hash protocol.Hash) *protocol.ModelHashes {
	for _, model := range []*protocol.ModelHashes{&state.Round.BaseModel, &state.Release.Released.Model, &state.Release.Candidate.Model.Model} {
		if slices.Contains(model.ListFiles(), hash) {
			return model
		}
	}
	return nil
}

// SetScore adds a held-out score to u, and signs it again. It is for rounds whose state has
// Release.IsScoring, and must precede the first Submit of u.
func (u *Update) SetScore(networkID protocol.Hash, key *protocol.PrivateKey, score protocol.Score) {
	envelope := u.Envelope.Envelope
	envelope.Score = score
	u.Envelope = protocol.SignEnvelope(networkID, key, envelope)
}
