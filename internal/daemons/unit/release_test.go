package unit

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// scoringTrainer has a held-out loss of 100 plus slope times the sum of the weights, which
// training increases. Without a slope it has no held-out data.
type scoringTrainer struct {
	countingTrainer
	slope atomic.Int32
}

func (*scoringTrainer) CanEvaluate() bool { return true }

func (s *scoringTrainer) Evaluate(_ context.Context, request *trainer.Request) (float64, error) {
	if s.slope.Load() == 0 {
		return 0, trainer.ErrNoData
	}
	loss := 100.0
	for _, weight := range request.Model.Tensors[0].Floats {
		loss += float64(s.slope.Load()) * float64(weight)
	}
	return loss, nil
}

// onlyUnitOptions enrolls only the unit of the test. The network nominates after rounds 4, 8, and
// so on, and decides two rounds later.
var onlyUnitOptions = mockstore.Options{ReleaseInterval: 4, Units: []protocol.Unit{{Key: testchain.DeriveKey("unit", 0).GetPublicKey(), Name: "stop"}}}

func (u *testUnit) installScoringTrainer(slope int32) *scoringTrainer {
	scoring := &scoringTrainer{}
	scoring.slope.Store(slope)
	u.config.Trainer = scoring
	return scoring
}

// runUntil finishes the rounds up to lastRound, and returns once the unit is done with the next.
func (u *testUnit) runUntil(lastRound uint64) protocol.Release {
	for ; ; u.network.FinishRounds(1) {
		state := u.network.GetHead().Last.State
		u.waitForLog(fmt.Sprintf(`"round ended" round=%d`+"\n", state.Round.Number))
		if state.Round.Number > lastRound {
			return state.Release
		}
	}
}

func (u *testUnit) requireRelease(state protocol.Release, round uint64, verdict protocol.Verdict) {
	u.Helper()
	if installed := u.readStatus().Model.Round; state.Released.Round != round || installed != round || state.LastVerdict != verdict {
		u.Fatalf("round %d is released and round %d installed after verdict %q, expected round %d and %q; log:\n%s",
			state.Released.Round, installed, state.LastVerdict, round, verdict, u.getLog())
	}
	schema := &u.network.Network.Genesis.Config.Schema
	u.requireModel(testutil.RequireValue(aggregate.DecodeQuantized(schema, u.network.GetContent(state.Released.Model.Quantized))).Encode())
}

func TestUnitInstallsOnlyReleasedModel(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		scoring := u.installScoringTrainer(-10)
		var downloadCount atomic.Int32
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			downloadCount.Add(1)
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/models/"))
		u.startDaemon()
		u.requireRelease(u.runUntil(5), 0, "")
		u.requireRelease(u.runUntil(6), 4, protocol.VerdictNoWorse)
		scoring.slope.Store(1000)
		u.requireRelease(u.runUntil(10), 4, protocol.VerdictClearlyWorse)
		scoring.slope.Store(0)
		u.requireRelease(u.runUntil(14), 4, protocol.VerdictTooFewScores)
		if count := downloadCount.Load(); count != 15 {
			t.Errorf("unit downloaded %d models, expected 15 base models, which include the initial model and 3 candidates", count)
		}
		if names := testutil.RequireValue(u.fs.List("/unit/" + copyDirectoryName)); len(names) != 1 {
			t.Errorf("unit keeps the copies %q, expected only the released one", names)
		}
	})
}

func TestUnitWithoutEvaluationFollowsUngatedRelease(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.startDaemon()
		u.requireRelease(u.runUntil(6), 4, protocol.VerdictUngated)
	})
}

func TestExactModelIsReleasedModel(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.installScoringTrainer(-10)
		u.config.IsModelExact = true
		u.startDaemon()
		u.runUntil(5)
		u.requireModel(u.network.GetContent(u.network.Network.Genesis.Model.Model))
		u.requireModel(u.network.GetContent(u.runUntil(7).Released.Model.Model))
	})
}

func TestUnitKeepsReleasedModelAfterReplacement(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.installScoringTrainer(-10)
		u.startDaemon()
		u.runUntil(10)
		genesis := &u.network.Network.Genesis
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: genesis.Config, Model: genesis.Model}}))
		})
		u.requireRelease(u.runUntil(11), 8, protocol.VerdictNoWorse)
	})
}

func TestDamagedCopyIsFetchedAgain(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.installScoringTrainer(-10)
		u.startDaemon()
		path := "/unit/" + copyDirectoryName + "/" + u.runUntil(5).Candidate.Model.Model.Quantized.String()
		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, path, []byte("damaged")))
		if u.requireRelease(u.runUntil(6), 4, protocol.VerdictNoWorse); !strings.Contains(u.getLog(), "repairing a damaged file") {
			t.Errorf("the damage was not reported; log:\n%s", u.getLog())
		}
	})
}

func TestUnitDeclinesReleaseThatHarmsItsStopUnlessHeld(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		scoring := u.installScoringTrainer(-10)
		u.startDaemon()
		u.runUntil(5)
		initial := testutil.RequireValue(vfs.ReadFile(u.fs, "/unit/"+modelFileName))
		scoring.slope.Store(1000)
		if state, model := u.runUntil(6), u.readStatus().Model; state.Released.Round != 4 || model.DeclinedRound != 4 {
			t.Fatalf("round %d is released and the unit records %+v, expected that it declines round 4", state.Released.Round, model)
		}
		u.cutPower()
		scoring.slope.Store(0)
		u.startDaemon()
		u.runUntil(7)
		u.requireModel(initial)
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
		})
		u.requireRelease(u.runUntil(8), 4, protocol.VerdictNoWorse)
	})
}
