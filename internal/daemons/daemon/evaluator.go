package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/evaluator"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/protocol"
)

// RunEvaluator runs an evaluator.
func RunEvaluator(ctx context.Context, settings *config.Evaluator, environment Environment) error {
	newService := func(network *protocol.Network, logger *slog.Logger) (_ *service, err error) {
		instance := &evaluator.Evaluator{
			Directory: settings.DataDirectory, Validations: map[protocol.TaskName]*evaluator.Validation{},
			MaxLossRatio: settings.MaxLossRatio, Timeout: time.Duration(settings.TimeoutSeconds) * time.Second,
			Logger: logger,
		}
		for text, task := range settings.ListValidations() {
			name, _ := protocol.ParseTaskName(text) // Validate has parsed it.
			instance.Validations[name] = &evaluator.Validation{
				Patterns: task.DataFiles, IsDataRaw: task.IsDataRaw, Declaration: task.Sensor,
				TrainerCommand: task.TrainerCommand, TrainerDirectory: settings.TrainerDirectory,
				Output: environment.LogOutput,
			}
		}
		if instance.Key, err = keyfile.Read(settings.KeyFile); err != nil {
			return nil, fmt.Errorf("key_file: %w", err)
		}
		instance.Client, err = client.Open(network, client.Options{
			StateDirectory: settings.DataDirectory, Mirrors: settings.MirrorURLs, DialContext: environment.Stack.Dial,
		})
		return &service{checkReadiness: instance.CheckReadiness, run: func(ctx context.Context) error {
			defer instance.Client.Close()
			return instance.Run(ctx)
		}}, err
	}
	return runService(ctx, "evaluator", &settings.Common, environment, newService)
}
