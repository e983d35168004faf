package unit

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// harmedTrainer finds each candidate better on noisy data, and each release 3% worse on exact data.
type harmedTrainer struct {
	scoringTrainer
	localCallCount atomic.Int32
	// isRestarted is the state of a trainer command that has not yet declared its tasks.
	isRestarted atomic.Bool
}

func (h *harmedTrainer) CanEvaluate() bool { return !h.isRestarted.Load() }

func (h *harmedTrainer) Evaluate(ctx context.Context, request *trainer.Request) (float64, error) {
	if !request.IsLocal {
		return h.scoringTrainer.Evaluate(ctx, request)
	} else if h.localCallCount.Add(1)%2 == 1 {
		return 100, nil
	}
	return 103, nil
}

func TestHarmOnExactDataDoesNotCompoundAcrossRestart(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		harmed := &harmedTrainer{}
		harmed.slope.Store(-10)
		u.config.Trainer = harmed
		u.startDaemon()
		u.requireRelease(u.runUntil(9), 4, protocol.VerdictNoWorse)
		u.cutPower()
		harmed.isRestarted.Store(true)
		u.network.FinishRounds(1)
		u.startDaemon()
		if state, model := u.runUntil(10), u.readStatus().Model; state.Released.Round != 8 || model.Round != 4 || model.DeclinedRound != 8 || model.LossRatio != 1.03 {
			t.Errorf("round %d is released and the unit records %+v, expected that it keeps round 4 at 1.03 and declines round 8", state.Released.Round, model)
		}
	})
}
