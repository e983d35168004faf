package crowding_test

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newConfig() *protocol.Config {
	parameters := protocol.NewParameters(time.Minute, []protocol.Float32{protocol.NewFloat32(crowding.DefaultL2Bound)})
	parameters.MinUpdates = 1
	return &protocol.Config{Parameters: parameters, Schema: *crowding.NewSchema()}
}

// runRound trains stopCount new synthetic stops and returns the next model and the mean loss.
func runRound(t testing.TB, config *protocol.Config, base *aggregate.Files, round, stopCount int) (*aggregate.Files, float32) {
	model, err := aggregate.DecodeQuantized(&config.Schema, base.Quantized)
	testutil.RequireNoError(t, err)
	sum, updates := aggregate.NewSum(&config.Schema), make([]protocol.CommittedUpdate, stopCount)
	var totalLoss float32
	for index := range stopCount {
		result, err := crowding.NewSyntheticTrainer(1, round*stopCount+index).Train(t.Context(), &trainer.Request{Model: model, Round: uint64(round)})
		testutil.RequireNoError(t, err)
		blob, err := update.EncodeModel(config, model, result.Model, &protocol.Round{Number: uint64(round), BaseModel: base.Hashes}, protocol.PublicKey{byte(index)})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, sum.AddBlobs(protocol.Summand{Weight: 1}, blob))
		updates[index].SquaredNorms = testutil.RequireValue(update.ComputeSquaredNorms(&config.Schema, blob))
		totalLoss += result.Loss
	}
	next, err := aggregate.ComputeNextModel(config, 1, base, sum, updates)
	testutil.RequireNoError(t, err)
	return next, totalLoss / float32(stopCount)
}

func measureLosses(t *testing.T, config *protocol.Config, roundCount int) []float32 {
	files, err := aggregate.NewInitialFiles(&config.Schema, crowding.NewInitialModel(1).Encode())
	testutil.RequireNoError(t, err)
	losses := make([]float32, roundCount)
	for round := range losses {
		files, losses[round] = runRound(t, config, files, round, 200)
	}
	return losses
}

func TestLossFallsWithoutAggregationLimits(t *testing.T) {
	config := newConfig()
	config.Parameters.ParametersExtension = protocol.ParametersExtension{}
	losses := measureLosses(t, config, 20)
	for round := 1; round < 5; round++ {
		if losses[round] >= losses[round-1] {
			t.Errorf("loss does not fall in round %d: %v", round, losses)
		}
	}
	if losses[4] > losses[0]/2 || losses[19] > losses[0]/4 {
		t.Errorf("losses are %v, expected a half after 4 rounds and a quarter after 19", losses)
	}
}

func TestLossFallsWithDefaultBound(t *testing.T) {
	losses := measureLosses(t, newConfig(), 25)
	for round := 2; round < 16; round++ {
		if losses[round] >= losses[round-2] {
			t.Errorf("loss does not fall in round %d: %v", round, losses)
		}
	}
	if losses[10] > losses[0]/2 || losses[24] > losses[0]/4 {
		t.Errorf("losses are %v, expected a half after 10 rounds and a quarter after 24", losses)
	}
}

func BenchmarkUnitRound(b *testing.B) {
	config, model := newConfig(), crowding.NewInitialModel(1)
	for stopIndex := 0; b.Loop(); stopIndex++ {
		result, err := crowding.NewSyntheticTrainer(1, stopIndex).Train(b.Context(), &trainer.Request{Model: model})
		testutil.RequireNoError(b, err)
		_, err = update.EncodeModel(config, model, result.Model, &protocol.Round{Number: 1}, protocol.PublicKey{})
		testutil.RequireNoError(b, err)
	}
}
