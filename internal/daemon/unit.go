package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/ciderlane/fedledger/internal/config"
	"github.com/ciderlane/fedledger/internal/trainer"
	"github.com/ciderlane/fedledger/internal/trainer/command"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/unit"
	"github.com/ciderlane/fedledger/protocol"
)

// RunUnit runs a unit.
func RunUnit(ctx context.Context, settings *config.Unit, environment Environment) error {
	damageErr, err := restoreGenesisFile(settings)
	if err != nil {
		return errors.Join(damageErr, err)
	}
	return runService(ctx, "unit", &settings.Common, environment, func(network *protocol.Network, logger *slog.Logger) (*service, error) {
		// A unit proves its membership without the unit list, which would fill its heap.
		network.Genesis.Units = nil
		unitConfig, err := BuildUnitConfig(network, settings, environment)
		if err != nil {
			return nil, err
		}
		unitConfig.Logger = logger
		instance, err := unit.New(unitConfig)
		if err != nil {
			return nil, err
		}
		if damageErr != nil {
			logger.Warn("restored the genesis file from its copy", "error", damageErr)
		}
		if err := copyGenesisFile(getGenesisCopyPath(settings), settings.GenesisFile); err != nil {
			logger.Warn("copying the genesis file failed", "error", err)
		}
		return &service{hasFixedMemoryLimit: true, run: instance.Run, checkReadiness: func() error { return nil }}, nil
	})
}

// BuildUnitConfig converts settings and constructs the trainer that they select. For
// trainer_command it changes the working directory of the process.
func BuildUnitConfig(network *protocol.Network, settings *config.Unit, environment Environment) (unit.Config, error) {
	unitTrainer, err := newTrainer(settings, environment.LogOutput)
	unitConfig := unit.Config{
		Network:                network,
		FS:                     environment.FS,
		Directory:              settings.DataDirectory,
		Trainer:                unitTrainer,
		Mirrors:                settings.MirrorURLs,
		PreferredDepots:        settings.PreferredDepots,
		ModelPath:              settings.ModelFile,
		IsModelExact:           settings.IsModelExact,
		ModelRefreshInterval:   time.Duration(settings.ModelRefreshHours) * time.Hour,
		SkipModelAfterTraining: settings.SkipModelAfterTraining,
		MonthlyByteLimit:       uint64(settings.MonthlyLimitMB) * 1e6,
		Registerer:             environment.Registry,
	}
	if settings.PinnedRound != config.UnpinnedRound {
		unitConfig.PinnedRound = new(uint64(settings.PinnedRound))
	}
	return unitConfig, err
}

func newTrainer(settings *config.Unit, output io.Writer) (trainer.Trainer, error) {
	if len(settings.TrainerCommand) == 0 {
		return crowding.NewFileTrainer(settings.DataFile), nil
	}
	if err := os.Chdir(settings.TrainerDirectory); err != nil {
		return nil, fmt.Errorf("trainer_directory: %w", err)
	}
	return command.New(command.Config{
		Arguments:     settings.TrainerCommand,
		DataPath:      settings.DataFile,
		WorkDirectory: filepath.Join(settings.DataDirectory, "trainer"),
		Stderr:        output,
	})
}
