//go:build external

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/bench/study"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// implantTrainer trains honestly until isAttacking is set.
type implantTrainer struct {
	honest      trainer.Trainer
	isAttacking *atomic.Bool
}

func (i implantTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	result, err := i.honest.Train(ctx, request)
	if err == nil && i.isAttacking.Load() {
		result.Model = study.BuildImplant(request.Model)
	}
	return result, err
}

// runCommand runs fedledger with the genesis of n.
func (n *testNetwork) runCommand(arguments ...string) {
	n.t.Helper()
	requireCommand(n.t, 0, "", append(arguments, "--genesis", filepath.Join(n.cluster.Directory, devnet.GenesisFileName))...)
}

// applyProposal creates a proposal, signs it with a quorum and waits until it is in force.
func (n *testNetwork) applyProposal(arguments ...string) {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "proposal.json")
	n.runCommand(slices.Concat([]string{"proposal", "create"}, arguments, []string{"--output", path})...)
	for depotIndex := range testcommittee.Quorum {
		n.runCommand("proposal", "sign", path, "--key", filepath.Join(n.cluster.Directory, devnet.FormatDepotName(depotIndex), "operator.key"))
	}
	n.runCommand("proposal", "submit", path, "--wait")
}

// trainRounds waits for roundCount more aggregated rounds. It returns the number of the last, and
// the loss of its model on stops that are not units.
func (n *testNetwork) trainRounds(roundCount int) (roundNumber string, loss float64) {
	n.t.Helper()
	for round := n.waitForNewRound(); roundCount > 0; {
		nextRound := n.waitForNewRound()
		summary, err := n.client.GetSummary(n.ctx, round.Number)
		testutil.RequireNoError(n.t, err)
		if summary.Outcome == protocol.OutcomeAggregated {
			roundNumber, roundCount = strconv.FormatUint(round.Number, 10), roundCount-1
		}
		round = nextRound
	}
	path := filepath.Join(n.t.TempDir(), "model.safetensors")
	n.runCommand("model", "get", "--round", roundNumber, "--output", path)
	file, err := os.ReadFile(path)
	testutil.RequireNoError(n.t, err)
	model, err := tensor.Parse(file)
	testutil.RequireNoError(n.t, err)
	network, err := crowding.NewNetwork(model)
	testutil.RequireNoError(n.t, err)
	var heldOut []crowding.Example
	for stopIndex := range 100 {
		heldOut = append(heldOut, crowding.BuildExamples(series.GenerateSeries(fleetSeed+1, stopIndex))...)
	}
	return roundNumber, network.ComputeLoss(heldOut)
}

func TestExternalRevocationAndRollbackRestoreLoss(t *testing.T) {
	const unitCount, attackerCount = 50, 10
	// A loose bound lets the attack do in 25 rounds what takes hundreds with the default.
	n := startNetwork(t, networkOptions{unitCount: unitCount, sampleSize: unitCount, minUpdates: 35, period: 2 * time.Second, l2Bound: 0.5})
	// The default defenses neutralize this attack, which would leave operators nothing to repair.
	n.applyProposal("parameters", "--min-bound-ratio=0", "--coordinate-limit=0", "--release-interval=1000", `--trainer-config={"weight_decay": 0}`)
	var isAttacking atomic.Bool
	var group errgroup.Group
	fleetContext, stopFleet := context.WithCancel(n.ctx)
	defer func() {
		stopFleet()
		testutil.RequireNoError(t, group.Wait())
	}()
	group.Go(func() error {
		return fleet.Run(fleetContext, fleet.Config{Network: n.genesis, Seed: fleetSeed, UnitCount: unitCount, NewTrainer: func(unitIndex int) trainer.Trainer {
			honest := crowding.NewSyntheticTrainer(fleetSeed, unitIndex)
			if unitIndex < attackerCount {
				return implantTrainer{honest: honest, isAttacking: &isAttacking}
			}
			return honest
		}})
	})
	cleanRound, cleanLoss := n.trainRounds(20)
	isAttacking.Store(true)
	_, attackedLoss := n.trainRounds(25)

	suspectsPath := filepath.Join(t.TempDir(), "suspects.csv")
	n.runCommand("audit", "--first-round", cleanRound, "--suspects-file", suspectsPath)
	suspects, err := os.ReadFile(suspectsPath)
	testutil.RequireNoError(t, err)
	for unitIndex, key := range n.unitKeys {
		if actual := strings.Contains(string(suspects), key.GetPublicKey().String()); actual != (unitIndex < attackerCount) {
			t.Fatalf("unit %d is a suspect: %t, expected only the first %d units:\n%s", unitIndex, actual, attackerCount, suspects)
		}
	}
	n.applyProposal("revoke", suspectsPath)
	n.applyProposal("rollback", cleanRound)
	_, restoredLoss := n.trainRounds(10)

	losses := fmt.Sprintf("held-out loss is %.3f before the attack, %.3f after it and %.3f after the recovery", cleanLoss, attackedLoss, restoredLoss)
	if attackedLoss < 1.5*cleanLoss || restoredLoss > 1.1*cleanLoss {
		t.Errorf("%s, expected at least 1.5 and then at most 1.1 times the first", losses)
	}
	t.Log(losses)
	n.requireAudit()
}
