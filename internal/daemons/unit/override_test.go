package unit

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitThatWasOfflineDropsTheModelThatOperatorsWithdrew(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		scoring := u.installScoringTrainer(-10)
		u.startDaemon()
		initial, state := u.runUntil(0).Released, u.runUntil(8)
		testutil.RequireEqual(t, "installed round", u.readStatus().Model.Round, 4)
		u.cutPower()
		for _, model := range []protocol.RoundModel{initial, state.Candidate.Model} {
			u.network.Modify(func(ledger *testchain.Ledger) {
				ledger.AppendNext(ledger.SignProposal(protocol.Action{ForceRelease: &model}))
			})
			u.network.FinishRounds(1)
		}
		scoring.slope.Store(1000) // The stop now prefers round 4 to round 8, and the initial model to both.
		u.startDaemon()
		u.runUntil(10)
		u.requireInstalledRound(0, 8)
	})
}

func TestUnitThatMissedAHoldComparesTheNextRelease(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer = &commandLikeTrainer{}
		u.startDaemon()
		u.runUntil(2)
		u.cutPower()
		for _, isHeld := range []bool{true, false} {
			u.commitAction(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: isHeld}})
			u.network.FinishRounds(1)
		}
		released := u.releaseTrainingModel()
		u.startDaemon()
		u.runRounds(1)
		u.requireInstalledRound(0, released.Round)
	})
}

// missOverride stops the unit with the initial model. Operators then hold a later model, and release a still later one.
func (u *testUnit) missOverride(unitTrainer *commandLikeTrainer) (held, released protocol.RoundModel) {
	u.config.Trainer = unitTrainer
	u.startDaemon()
	u.runUntil(1)
	state := u.network.GetHead().Last.State
	held = protocol.RoundModel{Round: state.Round.Number - 1, Model: state.Round.BaseModel, Config: state.Config}
	u.runUntil(2)
	u.cutPower()
	for _, action := range []protocol.Action{{HoldRelease: &protocol.HoldRelease{IsHeld: true}}, {ForceRelease: &held}, {HoldRelease: &protocol.HoldRelease{}}} {
		u.commitAction(action)
		u.network.FinishRounds(1)
	}
	released = u.releaseTrainingModel()
	testutil.RequireNoError(u, u.fs.RemoveAll("/unit/"+lastCopyFileName))
	return held, released
}

func TestUnitComparesTheNextReleaseWithTheModelOfAMissedOverride(t *testing.T) {
	for _, isHelped := range []bool{false, true} {
		t.Run(fmt.Sprint("release is better ", isHelped), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				unitTrainer := &commandLikeTrainer{}
				held, released := u.missOverride(unitTrainer)
				unitTrainer.isHelped.Store(isHelped)
				u.setFaults(mockstore.RefuseWith(protocol.CodeNotFound).RestrictTo("/v1/models/" + held.Model.Quantized.String()))
				u.startDaemon()
				u.runRounds(1)
				u.requireInstalledRound(0, 0)
				u.setFaults(nil)
				if u.runRounds(1); isHelped {
					u.requireInstalledRound(released.Round, 0)
				} else {
					u.requireInstalledRound(held.Round, released.Round)
				}
			})
		})
	}
}

func TestUnavailableModelOfAMissedOverrideDoesNotBlockReleases(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		held, released := u.missOverride(&commandLikeTrainer{})
		u.setFaults(mockstore.RefuseWith(protocol.CodeNotFound).RestrictTo("/v1/models/" + held.Model.Quantized.String()))
		u.startDaemon()
		u.runRounds(maxOverrideFailureCount)
		u.waitForLog(fmt.Sprintf(`"model installed" round=%d`, released.Round))
	})
}
