package devnet

import (
	"bytes"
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
	tasks  map[protocol.TaskName]*simulatedTask
}

// simulatedTask is the state that a unit has for each task.
type simulatedTask struct {
	scorer training.Scorer
	copies training.CopyCache
}

// getTask returns the state for the task with name, which the built-in trainer trains if it has its schema.
func (u *simulatedUnit) getTask(name protocol.TaskName) *simulatedTask {
	if u.tasks[name] == nil {
		task := &simulatedTask{copies: training.CopyCache{Task: u.client.SelectTask(name)}}
		task.scorer = training.Scorer{
			Client: u.client, Trainer: crowding.NewSyntheticTrainer(fleetSeed, u.index), LoadCopy: task.copies.LoadCopy,
		}
		u.tasks[name] = task
	}
	return u.tasks[name]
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
		state, source := result.View.GetState(), protocol.CacheObjects(s.watcher.NewObjectSource(ctx))
		for _, unit := range units { // After a failure, the unit is not sampled.
			var current, next sample
			current.task, current.isSampled, _ = state.FindSampledTask(unit.key.GetPublicKey(), source)
			next.task, next.isSampled, _ = state.FindNextSampledTask(unit.key.GetPublicKey(), source)
			go s.runRound(ctx, unit, state.Round.Number, current, next)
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

// sample tells whether a round samples a unit, and for which task.
type sample struct {
	task      protocol.TaskName
	isSampled bool
}

// runRound performs round for unit, and the prefetch for the next one.
func (s *simulator) runRound(ctx context.Context, unit *simulatedUnit, round uint64, current, next sample) {
	unit.mutex.Lock()
	defer unit.mutex.Unlock()
	if current.isSampled {
		s.contributeUpdate(ctx, unit, current.task, round)
	} else if unit.client != nil {
		unit.client.CloseIdleConnections()
	}
	if !next.isSampled {
		return
	}
	if _, err := s.syncUnit(ctx, unit, round); err == nil {
		unit.client.RunUntilSampled(ctx, round, func(ctx context.Context) {
			_ = unit.getTask(next.task).copies.Prefetch(ctx) // After a failure, the download continues in the next round.
		})
	}
}

// contributeUpdate submits an update after a random delay, unless unit drops out.
func (s *simulator) contributeUpdate(ctx context.Context, unit *simulatedUnit, name protocol.TaskName, round uint64) {
	arrivalDelay := time.Duration(rand.Float64() * arrivalWindowFraction * float64(s.settings.RoundPeriod))
	if rand.Float64() < s.settings.DropoutFraction || notify.WaitForDuration(ctx, arrivalDelay) != nil {
		return
	}
	err := s.submitUpdate(ctx, unit, name, round)
	if err == nil {
		s.sendMessage(simulatorMessage{Round: round, ReceiptTime: time.Now()})
	} else if ctx.Err() == nil {
		s.logger.Warn("no update saved", "unit", unit.index, "round", round, "error", err)
	}
}

// syncUnit returns the unit's own view of round. A new unit starts from the view of the watcher,
// because the first syncs of a real fleet do not compete with one round.
func (s *simulator) syncUnit(ctx context.Context, unit *simulatedUnit, round uint64) (*client.View, error) {
	if unit.client == nil {
		lightClient, err := client.Open(s.watcher.GetNetwork(), client.Options{
			UnitKey: unit.key, PreferredDepots: []int{unit.index % s.watcher.GetCommittee().Len()},
			SignatureCache: &s.signatures, Predecessor: s.watcher,
		})
		if err != nil {
			return nil, err
		}
		unit.client, unit.tasks = lightClient, map[protocol.TaskName]*simulatedTask{}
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

func (s *simulator) submitUpdate(ctx context.Context, unit *simulatedUnit, name protocol.TaskName, round uint64) error {
	view, err := s.syncUnit(ctx, unit, round)
	if err != nil {
		return err
	}
	task := unit.getTask(name)
	if view, err = task.copies.Task.LoadView(ctx, view); err != nil {
		return err
	}
	untilDeadline, cancel := context.WithTimeout(ctx, unit.client.GetTimeLeft())
	defer cancel()
	blob, envelope, err := unit.trainUpdate(untilDeadline, task, view)
	if err != nil {
		return err
	}
	if unit.index < s.settings.CompromisedUnitCount {
		// The multiplier and the first value of the first chunk exceed the L2 bound.
		copy(blob, []byte{math.MaxUint8, math.MaxUint8, math.MaxInt8})
	}
	if view.GetState().Release.IsScoring() && task.scorer.NeedsScore(view) {
		_ = task.scorer.ComputeScore(untilDeadline, view) // After a failure, GetScore returns an abstention.
	}
	envelope.Score = task.scorer.GetScore(view)
	update, err := client.SignUpdate(unit.client.GetNetwork().ID, unit.key, envelope, bytes.NewReader(blob), int64(len(blob)))
	if err == nil {
		_, err = unit.client.Submit(ctx, unit.key, update)
	}
	return err
}

func (u *simulatedUnit) trainUpdate(ctx context.Context, task *simulatedTask, view *client.View,
) (blob []byte, envelope protocol.Envelope, err error) {
	config, err := u.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return nil, envelope, err
	}
	base, err := task.copies.LoadCopy(ctx, view.SelectTrainingFile(u.key.GetPublicKey()), &config.Schema)
	if err != nil {
		return nil, envelope, err
	}
	result, err := task.scorer.Trainer.Train(ctx, training.NewRequest(view, config, base, u.client.GetTimeLeft()))
	if err != nil {
		return nil, envelope, err
	}
	blob, err = training.EncodeUpdate(config, base, result.Model, view.GetRound(), u.key.GetPublicKey())
	envelope = view.NewEnvelope(u.key.GetPublicKey(), result.Loss)
	_ = training.AddMetrics(&envelope, u.key, config, view.GetRound(), result) // The unit processes log the same error.
	return blob, envelope, err
}
