//go:build external

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/fleet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// poisoningTrainer is honest before firstAttackRound. It then raises every prediction as far as the bound
// allows, and reports that the candidate is far better.
type poisoningTrainer struct {
	trainer.Trainer
	trainer.Evaluator
	firstAttackRound *atomic.Uint64
}

func (p poisoningTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	result, err := p.Trainer.Train(ctx, request)
	if err == nil && request.Round >= p.firstAttackRound.Load() {
		result.Model.FindTensor("output.bias").Floats[0] += 100
	}
	return result, err
}

func (p poisoningTrainer) Evaluate(ctx context.Context, request *trainer.Request) (float64, error) {
	loss, err := p.Evaluator.Evaluate(ctx, request)
	if request.Round >= p.firstAttackRound.Load() {
		loss = 1 / loss
	}
	return loss, err
}

// startTrainingFleet simulates the units below unitCount. Those below attackerCount are compromised.
func (n *operatedNetwork) startTrainingFleet(unitCount, attackerCount int, firstAttackRound *atomic.Uint64) {
	ctx, cancel := context.WithCancel(n.ctx)
	var group sync.WaitGroup
	n.t.Cleanup(func() { cancel(); group.Wait() })
	group.Go(func() {
		if err := fleet.Run(ctx, fleet.Config{
			Network: n.genesis, Seed: fleetSeed, UnitCount: unitCount, CheckInFraction: 1,
			NewTrainer: func(unitIndex int) trainer.Trainer {
				honest := crowding.NewSyntheticTrainer(fleetSeed, unitIndex)
				if unitIndex >= attackerCount {
					return honest
				}
				return poisoningTrainer{honest, honest.(trainer.Evaluator), firstAttackRound}
			},
		}); err != nil {
			n.t.Error(err)
		}
	})
}

// waitForEffect returns the first summary after afterRound whose decision has effect.
func (n *operatedNetwork) waitForEffect(afterRound uint64, effect protocol.Effect) *protocol.Summary {
	for round := afterRound + 1; ; round++ {
		testutil.RequireValue(n.client.WaitForRound(n.ctx, round))
		summary := testutil.RequireValue(n.client.GetSummary(n.ctx, round))
		for _, event := range release.DescribeEvents(summary) {
			n.t.Logf("round %d: %s", round, event)
		}
		if summary.Decision.Effect == effect {
			return summary
		}
	}
}

// isInstalled reports whether the model file at path holds the 8-bit copy of model.
func (n *operatedNetwork) isInstalled(path string, model protocol.RoundModel) bool {
	data := testutil.RequireValue(n.client.GetModel(n.ctx, client.GetCopyFile(model)))
	expected := testutil.RequireValue(aggregate.DecodeQuantized(&n.plan.Config.Schema, data)).Encode()
	return bytes.Equal(testutil.RequireValue(os.ReadFile(path)), expected)
}

// measureLoss returns the unguarded loss of the model that flags select, on the data at paths.
func (n *operatedNetwork) measureLoss(paths []string, flags string) float64 {
	var result struct{ Metrics []struct{ Loss float64 } }
	output := n.runCommand("evaluate %s --no-guard --json %s", strings.Join(paths, " "), flags)
	testutil.RequireNoError(n.t, json.Unmarshal([]byte(output[strings.Index(output, "{"):]), &result))
	return result.Metrics[0].Loss
}

// The network upgrades from version 1. Its bound is loose and fixed, so only the release rule stops the attack.
func TestExternalPoisonedModelNeverReachesStops(t *testing.T) {
	usePythonAuditor(t)
	const attackerCount, stopIndex = 4, 19
	options := smallNetwork
	options.version, options.l2Bound = protocol.Version1, 1
	n := startOperatedNetwork(t, options)
	var firstAttackRound atomic.Uint64
	firstAttackRound.Store(math.MaxUint64)
	n.startTrainingFleet(stopIndex, attackerCount, &firstAttackRound)
	stop := n.writeUnitFiles(stopIndex)
	var dataPaths []string
	for unitIndex := attackerCount; unitIndex <= stopIndex; unitIndex++ {
		path := fmt.Sprintf("stop-%d.csv", unitIndex)
		testutil.RequireNoError(t, os.WriteFile(path, sensor.GenerateSeries(fleetSeed, unitIndex).FormatCSV(), 0o600))
		dataPaths = append(dataPaths, path)
	}
	modelPath := filepath.Join(filepath.Dir(stop), config.NewUnit().DataDirectory, "model.safetensors")
	n.startDaemon("unit", stop)
	n.waitForLog(stop, "model installed")
	waitForInstallation := func(model protocol.RoundModel) {
		testutil.WaitUntil(t, fmt.Sprint("the stop installs round ", model.Round), func() bool { return n.isInstalled(modelPath, model) })
	}

	n.applyProposal("upgrade 2")
	for n.syncView().GetState().Version == protocol.Version1 {
		n.finishRound()
	}
	first := n.waitForEffect(n.applyProposal("parameters --release-interval 4 --min-bound-ratio 0 --coordinate-limit 0").GetRound().Number, protocol.EffectReleased)

	attackRound := first.Released.Round + 4 + 1 // The round after the next nomination.
	firstAttackRound.Store(attackRound)
	decision := n.waitForEffect(attackRound+1, protocol.EffectReturned).Decision
	firstAttackRound.Store(math.MaxUint64)
	released := n.syncView().GetReleasedModel()
	releasedLoss, poisonedLoss := n.measureLoss(dataPaths, ""), n.measureLoss(dataPaths, fmt.Sprint("--round ", decision.CandidateRound))
	if released.Round >= attackRound || poisonedLoss < 1.05*releasedLoss {
		t.Fatalf("round %d is released with loss %v, and the attack from round %d gave loss %v; expected an earlier release and a clearly worse candidate",
			released.Round, releasedLoss, attackRound, poisonedLoss)
	}
	waitForInstallation(released)
	for round := attackRound; round <= n.syncView().GetRound().Number; round++ {
		if lines := n.searchLogs(fmt.Sprintf(`"model installed".* round=%d `, round)); len(lines) > 0 {
			t.Fatalf("the stop installed a model of the attack: %q", lines)
		}
	}
	testutil.RequireEqual(t, "installations of the released model", len(n.searchLogs(fmt.Sprintf(`"model installed".* round=%d `, released.Round))), 1)
	n.requireFailure(0, "scored clearly worse", "status")

	n.writeUnitList("attackers.csv", 0, attackerCount)
	recovered := n.waitForEffect(n.applyProposal("revoke attackers.csv").GetRound().Number, protocol.EffectReleased).Released
	waitForInstallation(n.applyProposal("hold-release").GetReleasedModel())
	recoveredLoss := n.measureLoss(dataPaths, "--model "+modelPath)
	if t.Logf("losses: released %.3f, poisoned %.3f, recovered %.3f", releasedLoss, poisonedLoss, recoveredLoss); recoveredLoss >= releasedLoss {
		t.Errorf("the stop's model has loss %v after the release of round %d, expected less than %v", recoveredLoss, recovered.Round, releasedLoss)
	}

	n.applyProposal(fmt.Sprint("force-release ", released.Round))
	waitForInstallation(released)
	waitForInstallation(n.applyProposal("rollback 1").GetReleasedModel())
	n.runCommand("model get --round 0 --output untrained.safetensors")
	n.runCommand("proposal submit --wait --model untrained.safetensors %s", n.signProposal("replace-model untrained.safetensors --l2-bound 1", n.operatorKeys...))
	lastRound := n.finishRound()
	if kept := n.syncView().GetReleasedModel(); kept.Round != 1 || !n.isInstalled(modelPath, kept) {
		t.Errorf("after the replacement, round %d is released or the stop lacks it, expected round 1", kept.Round)
	}
	n.requireBothAudits(1, lastRound)
}
