package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// RunUnit runs a unit.
func RunUnit(ctx context.Context, settings *config.Unit, environment Environment) error {
	damageErr, err := restoreGenesisFile(settings)
	if err != nil {
		return errors.Join(damageErr, err)
	}
	return runService(ctx, "unit", &settings.Common, environment, func(network *protocol.Network, logger *slog.Logger) (*service, error) {
		unitConfig, err := buildUnitConfig(network, settings, environment, logger)
		if err != nil {
			return nil, err
		}
		// A unit proves its membership without the unit list, which would fill its heap.
		network.Genesis.Units = nil
		instance, err := unit.New(unitConfig)
		if err != nil {
			return nil, err
		}
		// The unit now holds the lock of the directory, and has not started its trainer.
		if err := command.RemoveOrphans(getTrainerDirectory(settings)); err != nil {
			logger.Warn("deleting the files of an earlier trainer failed", "error", err)
		}
		for _, name := range settings.ListTaskNames() {
			if path := settings.SelectTask(name).NoiseDirectory; path != "" {
				if err := vfs.MakeDirectory(environment.FS, path); err != nil {
					logger.Error("the task cannot keep a noise log", "task", name, "error", err)
				}
			}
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

func getTrainerDirectory(settings *config.Unit) string {
	return filepath.Join(settings.DataDirectory, "trainer")
}

func buildUnitConfig(network *protocol.Network, settings *config.Unit, environment Environment, logger *slog.Logger,
) (unitConfig unit.Config, err error) {
	unitConfig = unit.Config{
		Network:                network,
		FS:                     environment.FS,
		DialContext:            environment.Stack.Dial,
		DialDatagram:           environment.Stack.Dial,
		Directory:              settings.DataDirectory,
		Tasks:                  map[protocol.TaskName]unit.TaskConfig{},
		Mirrors:                settings.MirrorURLs,
		PreferredDepots:        settings.PreferredDepots,
		ModelRefreshInterval:   time.Duration(settings.ModelRefreshHours) * time.Hour,
		SkipModelAfterTraining: settings.SkipModelAfterTraining,
		MonthlyByteLimit:       uint64(settings.MonthlyLimitMB) * 1e6,
		Logger:                 logger,
		Registerer:             environment.Registry,
	}
	defaultSource := NewSensorSource(settings, &network.Genesis, environment.FS, logger)
	if unitConfig.TaskConfig, err = buildTaskConfig(settings, defaultSource, environment.LogOutput); err != nil {
		return unitConfig, err
	}
	for _, name := range settings.ListTaskNames() {
		selected, source := settings.SelectTask(name), defaultSource
		if selected.NoiseDirectory != "" {
			source = NewSensorSource(selected, &network.Genesis, environment.FS, logger.With("task", name))
		}
		if unitConfig.Tasks[name], err = buildTaskConfig(selected, source, environment.LogOutput); err != nil {
			logger.Error("the task does not run until the unit restarts with a valid trainer", "task", name, "error", err)
		}
	}
	return unitConfig, nil
}

// buildTaskConfig returns a nil Trainer with an error.
func buildTaskConfig(settings *config.Unit, source *privacy.LogSource, output io.Writer) (unit.TaskConfig, error) {
	taskConfig := unit.TaskConfig{
		ForecastPath: settings.ForecastFile, ModelPath: settings.ModelFile, IsModelExact: settings.IsModelExact,
	}
	if settings.PinnedRound != config.UnpinnedRound {
		taskConfig.PinnedRound = new(uint64(settings.PinnedRound))
	}
	if source != nil {
		taskConfig.Source = source
	}
	taskTrainer, err := NewTrainer(settings, source, output)
	if err == nil {
		taskConfig.Trainer = taskTrainer
	}
	return taskConfig, err
}

// NewSensorSource returns the source that reads data_file, or nil if that is no sensor file.
func NewSensorSource(settings *config.Unit, genesis *protocol.Genesis, fileSystem vfs.FS, logger *slog.Logger) *privacy.LogSource {
	if settings.IsDataRaw || settings.DataFile == "" {
		return nil
	}
	keyPath := filepath.Join(settings.DataDirectory, unit.KeyFileName)
	key, err := keyfile.Read(keyPath)
	isInGenesis := err == nil && slices.ContainsFunc(genesis.Units, func(enrolled protocol.Unit) bool { return enrolled.Key == key.GetPublicKey() })
	directory := cmp.Or(settings.NoiseDirectory, settings.DataDirectory)
	return &privacy.LogSource{
		// Only the first units of a new network can presume that a missing log never existed.
		MayUseEarlierHours: func(clock trainer.Clock) bool {
			status, err := unit.ReadStatus(fileSystem, settings.DataDirectory)
			switch {
			case settings.TrainOnEarlierReadings:
				return true
			case err != nil || privacy.HasUsedNoise(fileSystem, directory):
				return false
			case status.LastReceiptPath != "":
				// Release 0.1.0 trained without noise, so its units have receipts but no noise log.
				return genesis.Version == protocol.Version1 && settings.NoiseDirectory == ""
			default:
				// A shorter period makes the rounds so far appear shorter.
				return isInGenesis && clock.IsNetworkNew && clock.Round <= uint64(trainer.MaxNewNetworkAge/max(1, genesis.Config.Parameters.RoundPeriod.ToDuration()))
			}
		},
		Read: newSensorReader(settings, logger), SensorID: cmp.Or(settings.SensorID, settings.DataFile),
		FS: fileSystem, Directory: directory, Logger: logger,
		DeviceDirectory: cmp.Or(os.Getenv(privacy.DeviceDirectoryVariable), privacy.DefaultDeviceDirectory),
		LoadKey:         func() (*protocol.PrivateKey, error) { return keyfile.Read(keyPath) },
	}
}

// newSensorReader returns a function that follows data_file, and logs each change of its interpretation.
func newSensorReader(settings *config.Unit, logger *slog.Logger) func(trainer.Clock) (*privacy.Readings, error) {
	follower := &sensorfile.Follower{Path: settings.DataFile, Declaration: settings.GetDeclaration()}
	var previousDetail string
	return func(clock trainer.Clock) (*privacy.Readings, error) {
		content, err := follower.Read(clock.Now, clock.TimeZone)
		if _, lacksKey := errors.AsType[*sensorfile.MissingKeyError](err); lacksKey || errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", trainer.ErrNoData, err)
		} else if err != nil {
			return nil, err
		}
		if detail, skippedCount := content.Report.String(), content.Report.CountSkippedLines(); detail != previousDetail {
			log := logger.Info
			if previousDetail = detail; skippedCount > 0 {
				log = logger.Warn
			}
			log("sensor file read", "path", follower.Path, "skipped_lines", skippedCount, "detail", detail)
		}
		return &privacy.Readings{
			Series: content.Series, ModificationTime: content.ModificationTime, SettleDelay: content.SettleDelay,
			ClockUncertainty: content.ClockUncertainty, HasLocalTimes: content.HasLocalTimes,
			HasOneRowPerHour: content.HasOneRowPerHour, CountColumn: content.CountColumn, Stop: content.Stop,
			Path: follower.Path, Report: content.Report,
		}, nil
	}
}

// NewTrainer returns the trainer that settings select, for the source of NewSensorSource.
func NewTrainer(settings *config.Unit, source *privacy.LogSource, output io.Writer) (trainer.Trainer, error) {
	if len(settings.TrainerCommand) == 0 {
		return crowding.NewTrainer(source), nil
	}
	// The suffix fails for a file, and without the permission to enter the directory.
	if _, err := os.Stat(settings.TrainerDirectory + "/."); err != nil {
		return nil, fmt.Errorf("trainer_directory: %w", err)
	}
	commandConfig := command.Config{
		Arguments: settings.TrainerCommand, ProgramDirectory: settings.TrainerDirectory,
		WorkDirectory: command.SelectWorkDirectory(getTrainerDirectory(settings)), Stderr: output,
		FrozenBaseDirectory: settings.GetModelDirectory(),
	}
	if source != nil {
		commandConfig.Source = source
	} else {
		commandConfig.DataPath = settings.DataFile
	}
	return command.New(commandConfig)
}
