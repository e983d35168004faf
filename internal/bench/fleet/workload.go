package fleet

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// inputCache holds the read-only inputs of the latest round.
type inputCache struct {
	mutex sync.Mutex
	// pools maps the hash of a config to its pool.
	pools map[protocol.Hash]*blobPool
	// models holds the 8-bit copies of the base model, the released model and the candidate.
	models map[protocol.Hash]*tensor.Model
}

func (s *simulator) getBlobPool(configHash protocol.Hash, schema *protocol.Schema) *blobPool {
	s.inputs.mutex.Lock()
	defer s.inputs.mutex.Unlock()
	if s.inputs.pools[configHash] == nil {
		if s.inputs.pools == nil || len(s.inputs.pools) >= protocol.MaxTaskCount {
			s.inputs.pools = map[protocol.Hash]*blobPool{}
		}
		s.inputs.pools[configHash] = newBlobPool(schema, s.config.Seed)
	}
	return s.inputs.pools[configHash]
}

// getModelCopy returns a decoded 8-bit copy, which the watcher downloads once.
func (s *simulator) getModelCopy(ctx context.Context, file client.ModelFile, schema *protocol.Schema) (*tensor.Model, error) {
	shared, err := s.getSharedCopy(ctx, file)
	if err != nil {
		return nil, err
	}
	s.inputs.mutex.Lock()
	defer s.inputs.mutex.Unlock()
	if model := s.inputs.models[file.Hash]; model != nil {
		return model, nil
	}
	model, err := training.DecodeModel(schema, shared.content)
	if err == nil {
		state, previous := s.watcher.GetView().GetState(), s.inputs.models
		s.inputs.models = map[protocol.Hash]*tensor.Model{}
		for _, used := range append(state.Release.ListModels(), protocol.RoundModel{Model: state.Round.BaseModel}) {
			s.inputs.models[used.Model.Quantized] = previous[used.Model.Quantized]
		}
		s.inputs.models[file.Hash] = model
	}
	return model, err
}

// produceBlob returns the update of the unit for the round of view, and its loss.
func (u *simulatedUnit) produceBlob(ctx context.Context, view *client.View, config *protocol.Config, random *rand.Rand,
) (*splitBlob, float32, error) {
	s, round := u.simulator, view.GetRound().Number
	if s.config.Workload == WorkloadRandom {
		return s.getBlobPool(view.GetState().Config, &config.Schema).drawBlob(random), random.Float32(), nil
	}
	base, err := s.getModelCopy(ctx, view.GetTrainingFile(), &config.Schema)
	if err != nil {
		return nil, 0, err
	}
	if err := s.trainingSlots.Acquire(ctx, 1); err != nil {
		return nil, 0, err
	}
	defer s.trainingSlots.Release(1)
	result, err := u.trainer.Train(ctx, &trainer.Request{
		Model: base, Round: round, TimeLeft: u.client.GetTimeLeft(), Config: config.Parameters.TrainerConfig,
	})
	if err != nil {
		return nil, 0, err
	}
	blob, err := training.EncodeUpdate(config, base, result.Model, view.GetRound(), u.key.GetPublicKey())
	return &splitBlob{head: blob}, result.Loss, err
}
