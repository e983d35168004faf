// Command unit is a complete unit on the public packages. Its model estimates the mean of a value
// that each stop measures.
//
//	go run . -genesis genesis.json -key unit.key -value 0.5
//
// Unlike "fedledger unit", it adds no noise, keeps its copy of the model only in memory, and loses
// the round in which it restarts.
package main

import (
	"bytes"
	"context"
	"flag"
	"log"
	"math"
	"os"
	"os/signal"
	"path/filepath"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

var (
	genesisPath    = flag.String("genesis", "genesis.json", "genesis file")
	keyPath        = flag.String("key", "unit.key", "private key of an enrolled unit")
	stateDirectory = flag.String("state", "unit-data", "directory for the checkpoint and model.safetensors")
	localValue     = flag.Float64("value", 0.5, "the value that this stop measures")
)

// meanTrainer moves its estimate, the sum of the first tensor, toward value.
type meanTrainer struct{ value float32 }

func (t meanTrainer) computeError(model *training.Model) float32 {
	var estimate float32
	for _, weight := range model.Tensors[0].Floats {
		estimate += weight
	}
	return estimate - t.value
}

func (t meanTrainer) Train(ctx context.Context, request *training.Request) (*training.Result, error) {
	trained := request.Model.Clone()
	weights := trained.Tensors[0].Floats
	step := t.computeError(request.Model) / float32(10*len(weights))
	for index := range weights {
		weights[index] -= step
	}
	loss, err := t.Evaluate(ctx, request)
	result := &training.Result{Model: trained, Loss: float32(loss), ExampleCount: 1}
	if len(request.Metrics) > 0 {
		result.Metrics = map[string]float64{"bias": float64(t.computeError(request.Model))}
	}
	return result, err
}

func (meanTrainer) CanEvaluate() bool { return true }

// Evaluate would use held-out data in a real trainer.
func (t meanTrainer) Evaluate(_ context.Context, request *training.Request) (float64, error) {
	return math.Abs(float64(t.computeError(request.Model))), nil
}

type unit struct {
	client    *client.Client
	key       *protocol.PrivateKey
	trainer   training.Trainer
	scorer    training.Scorer
	copies    training.CopyCache
	installed protocol.RoundModel
}

func main() {
	flag.Parse()
	if err := runUnit(); err != nil {
		log.Fatal(err)
	}
}

func runUnit() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	genesis, err := os.ReadFile(*genesisPath)
	if err != nil {
		return err
	}
	network, err := protocol.ParseNetwork(genesis)
	if err != nil {
		return err
	}
	u := &unit{trainer: meanTrainer{float32(*localValue)}}
	if u.key, err = training.ReadKey(*keyPath); err != nil {
		return err
	}
	if u.client, err = client.Open(network, client.Options{StateDirectory: *stateDirectory, UnitKey: u.key}); err != nil {
		return err
	}
	defer u.client.Close()
	u.copies.Task = u.client.SelectTask(protocol.DefaultTask)
	u.scorer = training.Scorer{Client: u.client, Trainer: u.trainer, LoadCopy: u.copies.LoadCopy}

	for round := uint64(0); ; {
		result, err := u.client.WaitForCheckIn(ctx, round)
		if err != nil {
			return err
		}
		round = result.View.GetRound().Number
		view, err := u.copies.Task.LoadView(ctx, result.View)
		if err != nil {
			return err
		}
		for _, runStep := range []func(context.Context, *client.View) error{u.submitUpdate, u.scoreCandidate, u.installRelease} {
			if err := runStep(ctx, view); err != nil {
				log.Printf("round %d: %v", round, err)
			}
		}
		u.client.RunUntilSampled(ctx, round, func(ctx context.Context) {
			if err := u.copies.Prefetch(ctx); err != nil {
				log.Printf("round %d: %v", round, err)
			}
		})
		log.Printf("round %d ended", round)
	}
}

func (u *unit) submitUpdate(ctx context.Context, view *client.View) error {
	round, networkID := view.GetRound(), u.client.GetNetwork().ID
	// This unit has a trainer only for the task "default", and a round samples a unit for at most one task.
	if task, isSampled, err := u.client.FindSampledTask(ctx, view); !isSampled || task != protocol.DefaultTask {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, u.client.GetTimeLeft())
	defer cancel()
	config, err := u.client.GetConfig(ctx, view.GetState().Config)
	if err != nil {
		return err
	}
	base, err := u.copies.LoadCopy(ctx, view.SelectTrainingFile(u.key.GetPublicKey()), &config.Schema)
	if err != nil {
		return err
	}
	result, err := u.trainer.Train(ctx, training.NewRequest(view, config, base, u.client.GetTimeLeft()/2))
	if err != nil {
		return err
	}
	blob, err := training.EncodeUpdate(config, base, result.Model, round, u.key.GetPublicKey())
	if err != nil {
		return err
	}
	envelope := view.NewEnvelope(u.key.GetPublicKey(), result.Loss)
	envelope.Score = u.scorer.GetScore(view)
	if err := training.AddMetrics(&envelope, u.key, config, round, result); err != nil {
		log.Printf("round %d: not published: %v", round.Number, err)
	}
	update, err := client.SignUpdate(networkID, u.key, envelope, bytes.NewReader(blob), int64(len(blob)))
	if err == nil {
		_, err = u.client.Submit(ctx, u.key, update)
	}
	return err
}

func (u *unit) scoreCandidate(ctx context.Context, view *client.View) error {
	if !u.scorer.NeedsScore(view) {
		return nil
	}
	return u.scorer.ComputeScore(ctx, view)
}

func (u *unit) installRelease(ctx context.Context, view *client.View) error {
	released := view.GetReleasedModel()
	if released == u.installed {
		return nil
	}
	config, err := u.client.GetConfig(ctx, released.Config)
	if err != nil {
		return err
	}
	model, err := u.copies.LoadCopy(ctx, client.GetCopyFile(released), &config.Schema)
	if err != nil {
		return err
	}
	path := filepath.Join(*stateDirectory, "model.safetensors")
	if err := os.WriteFile(path+".tmp", model.Encode(), 0o644); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	u.installed = released
	return nil
}
