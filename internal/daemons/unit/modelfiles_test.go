package unit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// lazyTrainer passes models to a scoringTrainer through files, as a trainer command does.
type lazyTrainer struct {
	*scoringTrainer
	test *testing.T
}

func (lazyTrainer) AcceptLazyModels() {}

func (l lazyTrainer) loadRequest(request *trainer.Request) *trainer.Request {
	if !request.Model.IsLazy() {
		l.test.Errorf("the unit loaded the model of round %d", request.Round)
	}
	loaded, file := *request, &bytes.Buffer{}
	writeErr := request.Model.WriteFile(file)
	model, parseErr := tensor.Parse(file.Bytes())
	testutil.RequireNoError(l.test, errors.Join(writeErr, parseErr))
	loaded.Model = model
	return &loaded
}

func (l lazyTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	result, err := l.scoringTrainer.Train(ctx, l.loadRequest(request))
	if err == nil {
		result.Model, err = tensor.OpenTrained(bytes.NewReader(result.Model.Encode()), request.Model)
	}
	return result, err
}

func (l lazyTrainer) Evaluate(ctx context.Context, request *trainer.Request) (float64, error) {
	return l.scoringTrainer.Evaluate(ctx, l.loadRequest(request))
}

func TestUnitWithATrainerCommandTrainsScoresAndInstallsWithoutLoadingAModel(t *testing.T) {
	for _, isExact := range []bool{false, true} {
		t.Run(fmt.Sprint("exact=", isExact), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				u.config.Trainer, u.config.IsModelExact = lazyTrainer{u.installScoringTrainer(-10), t}, isExact
				u.startDaemon()
				if state := u.runUntil(7); isExact {
					testutil.RequireEqual(t, "released round", state.Released.Round, 4)
					u.requireModel(u.network.GetContent(state.Released.Model.Model))
				} else {
					u.requireRelease(state, 4, protocol.VerdictNoWorse)
				}
			})
		})
	}
}
