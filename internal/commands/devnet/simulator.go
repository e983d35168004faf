package devnet

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// SimulatorCommandName is the subcommand of `fedledger devnet` that calls RunSimulator.
const SimulatorCommandName = "simulate"

// simulatorMessage is one line of a simulator's standard output. The first line, which is
// empty, tells that the simulator is waiting for a round. Each later one reports a verified receipt.
type simulatorMessage struct {
	Round       uint64    `json:"round,omitzero"`
	ReceiptTime time.Time `json:"receipt_time,omitzero"`
}

// simulator runs many units in one process. Each has its own key, light client and connections.
// They share their signature checks, and the watcher tells them of the rounds that sample them.
type simulator struct {
	settings   *Settings
	logger     *slog.Logger
	signatures client.SignatureCache
	watcher    *client.Client

	outputMutex sync.Mutex
	output      io.Writer
}

type simulatedUnit struct {
	index int
	key   *protocol.PrivateKey

	// mutex is held during a round. The other fields are set in the first one.
	mutex  sync.Mutex
	client *client.Client
	scorer training.Scorer
	copies training.CopyCache
}

// RunSimulator runs shard of the simulated units of the devnet in directory, until ctx ends.
func RunSimulator(ctx context.Context, directory string, shard Shard, output, logOutput io.Writer) error {
	settings, err := ReadSettings(directory)
	if err != nil {
		return err
	}
	network, err := daemon.ReadNetwork(filepath.Join(directory, GenesisFileName))
	if err != nil {
		return err
	}
	s := &simulator{settings: settings, logger: slog.New(slog.NewTextHandler(logOutput, nil)), output: output}
	s.watcher, err = client.Open(network, client.Options{SignatureCache: &s.signatures})
	if err != nil {
		return err
	}
	firstUnit, unitCount := shard.GetUnitRange(settings.SimulatedUnitCount)
	units := make([]*simulatedUnit, unitCount)
	for offset := range units {
		units[offset] = &simulatedUnit{index: firstUnit + offset, key: DeriveUnitKey(fleetSeed, firstUnit+offset)}
	}
	s.sendMessage(simulatorMessage{})
	err = FollowRounds(ctx, s.watcher, func(result *client.SyncResult) (bool, error) {
		for _, unit := range units {
			go s.runRound(ctx, unit, result.View.GetState())
		}
		return false, nil
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *simulator) sendMessage(message simulatorMessage) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	_ = json.NewEncoder(s.output).Encode(message) // The pipe closes only when the launcher exits.
}

// runRound performs the round of state for unit, and the prefetch for the next one.
func (s *simulator) runRound(ctx context.Context, unit *simulatedUnit, state *protocol.State) {
	unit.mutex.Lock()
	defer unit.mutex.Unlock()
	if state.Round.IsSampled(unit.key.GetPublicKey()) {
		s.contributeUpdate(ctx, unit, &state.Round)
	} else if unit.client != nil {
		unit.client.CloseIdleConnections()
	}
	if !state.IsSampledNext(unit.key.GetPublicKey()) {
		return
	}
	if _, err := s.syncUnit(ctx, unit, state.Round.Number); err == nil {
		unit.client.RunUntilSampled(ctx, state.Round.Number, func(ctx context.Context) {
			_ = unit.copies.Prefetch(ctx) // After a failure, the download continues in the next round.
		})
	}
}

// contributeUpdate submits an update after a random delay, unless unit drops out.
func (s *simulator) contributeUpdate(ctx context.Context, unit *simulatedUnit, round *protocol.Round) {
	arrivalDelay := time.Duration(rand.Float64() * arrivalWindowFraction * float64(s.settings.RoundPeriod))
	if rand.Float64() < s.settings.DropoutFraction || notify.WaitForDuration(ctx, arrivalDelay) != nil {
		return
	}
	err := s.submitUpdate(ctx, unit, round.Number)
	if err == nil {
		s.sendMessage(simulatorMessage{Round: round.Number, ReceiptTime: time.Now()})
	} else if ctx.Err() == nil {
		s.logger.Warn("no update saved", "unit", unit.index, "round", round.Number, "error", err)
	}
}

// syncUnit returns the unit's own view of round. A new unit starts from the view of the watcher,
// because the first syncs of a real fleet do not compete with one round.
func (s *simulator) syncUnit(ctx context.Context, unit *simulatedUnit, round uint64) (*client.View, error) {
	if unit.client == nil {
		lightClient, err := client.Open(s.watcher.GetNetwork(), client.Options{
			UnitKey: unit.key, PreferredDepots: []int{unit.index % protocol.DefaultDepotCount}, SignatureCache: &s.signatures, Predecessor: s.watcher,
		})
		if err != nil {
			return nil, err
		}
		unit.client, unit.copies.Client = lightClient, lightClient
		unit.scorer = training.Scorer{
			Client: lightClient, Trainer: crowding.NewSyntheticTrainer(fleetSeed, unit.index), LoadCopy: unit.copies.LoadCopy,
		}
	}
	result, err := unit.client.WaitForRound(ctx, round-1)
	if err != nil {
		return nil, err
	}
	if result.View.GetRound().IsClosed(round) {
		return nil, client.ErrRoundClosed
	}
	return result.View, nil
}

func (s *simulator) submitUpdate(ctx context.Context, unit *simulatedUnit, round uint64) error {
	view, err := s.syncUnit(ctx, unit, round)
	if err != nil {
		return err
	}
	untilDeadline, cancel := context.WithTimeout(ctx, unit.client.GetTimeLeft())
	defer cancel()
	blob, loss, err := unit.trainUpdate(untilDeadline, view)
	if err != nil {
		return err
	}
	if unit.index < s.settings.CompromisedUnitCount {
		// The multiplier and the first value of the first chunk exceed the L2 bound.
		copy(blob, []byte{math.MaxUint8, math.MaxUint8, math.MaxInt8})
	}
	if view.GetState().Release.IsScoring() && unit.scorer.NeedsScore(view) {
		_ = unit.scorer.ComputeScore(untilDeadline, view) // After a failure, GetScore returns an abstention.
	}
	networkID := unit.client.GetNetwork().ID
	update := client.NewUpdate(networkID, unit.key, view.GetRound(), blob, loss)
	update.SetScore(networkID, unit.key, unit.scorer.GetScore(view))
	_, err = unit.client.Submit(ctx, unit.key, update)
	return err
}

func (u *simulatedUnit) trainUpdate(ctx context.Context, view *client.View) (blob []byte, loss float32, err error) {
	config, err := u.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return nil, 0, err
	}
	base, err := u.copies.LoadCopy(ctx, view.SelectTrainingFile(u.key.GetPublicKey()), &config.Schema)
	if err != nil {
		return nil, 0, err
	}
	result, err := u.scorer.Trainer.Train(ctx, training.NewRequest(view, config, base, u.client.GetTimeLeft()))
	if err != nil {
		return nil, 0, err
	}
	blob, err = training.EncodeUpdate(config, base, result.Model, view.GetRound(), u.key.GetPublicKey())
	return blob, result.Loss, err
}
