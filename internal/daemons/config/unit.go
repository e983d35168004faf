package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/protocol"
)

// Unit is the file of `fedledger unit`.
type Unit struct {
	Common
	DataFile string `toml:"data_file" comment:"Sensor CSV file of the stop, or any path with raw_data."`
	SensorID string `toml:"sensor_id" comment:"Names the noise log of this stop's sensor. Units of a device with the same value, count column and\nstop share one log. Empty means the absolute path of data_file (docs/privacy.md)."`
	sensorfile.Declaration
	IsDataRaw              bool     `toml:"raw_data" comment:"Passes data_file to trainer_command as it is, for data that is no sensor CSV file. The unit then\nadds no noise, so updates may reveal that data (journal/privacy.md)."`
	TrainOnEarlierReadings bool     `toml:"train_on_earlier_readings" comment:"Lets a unit that is enrolled after the genesis train on the history in data_file, instead of waiting\nfor a week of new readings. Set it only if no unit has trained on that history, which would\notherwise get a second noisy value (journal/privacy.md)."`
	TrainerCommand         []string `toml:"trainer_command" comment:"Program and arguments of an external trainer, for example ['python3', 'train.py']. It runs\nwithout a shell. Empty selects the built-in trainer."`
	TrainerDirectory       string   `toml:"trainer_directory" comment:"Working directory of trainer_command."`
	ModelFile              string   `toml:"model_file" comment:"Path at which the released model is replaced atomically.\nEmpty means model.safetensors in data_directory."`
	ForecastFile           string   `toml:"forecast_file" comment:"Path at which the forecast for the next 24 hours is replaced atomically.\nEmpty means forecast.json in data_directory."`
	IsModelExact           bool     `toml:"exact_model" comment:"Installs the float32 model whose hash is on the ledger, at four times the download. Otherwise\nmodel_file holds the weights of the verified 8-bit copy."`
	ModelRefreshHours      uint32   `toml:"model_refresh_hours" comment:"Protocol version 1 only: longest time between two updates of model_file."`
	SkipModelAfterTraining bool     `toml:"skip_model_after_training" comment:"Version 1 only: updates model_file only every model_refresh_hours, not after each training. With exact_model,\nthis saves one download per sampled round."`
	PinnedRound            int64    `toml:"pinned_round" comment:"Keeps model_file at the model of this round; 0 is the genesis model. -1 follows releases."`
	MonthlyLimitMB         uint32   `toml:"monthly_limit_mb" comment:"Megabytes that the unit may send and receive per calendar month. 0 means no limit."`
	PreferredDepots        []int    `toml:"preferred_depots" comment:"Indexes, from 0, of the depots to try first. Empty chooses at random."`
	MirrorURLs             []string `toml:"mirror_urls" comment:"Stores or caches to read from instead of the stores on the ledger. Uploads never go there."`

	// Sensor has the keys of Declaration. A generated file omits it, so that keys can be appended to that file.
	Sensor *sensorfile.Declaration `toml:"sensor,omitempty" comment:"Format of data_file, as 'fedledger sensor init' proposes it."`
	// Tasks holds the sections [tasks.NAME].
	Tasks map[string]UnitTask `toml:"tasks,omitempty"`
	// NoiseDirectory is empty unless SelectTask has selected a task with its own data. It has the copies of its noise log.
	NoiseDirectory string `toml:"-"`
}

// UnpinnedRound is the value of pinned_round that follows the released model.
const UnpinnedRound = -1

// NewUnit returns the default configuration of a unit. It is valid once DataFile or
// TrainerCommand is set.
func NewUnit() *Unit {
	return &Unit{
		Common:            newCommon("unit-data", "", defaultUnitMemoryLimitMiB),
		TrainerDirectory:  ".",
		ModelRefreshHours: 24,
		PinnedRound:       UnpinnedRound,
	}
}

// GetDeclaration returns the keys of the section [sensor] together with those at the top level.
func (u *Unit) GetDeclaration() sensorfile.Declaration {
	declaration, _ := u.Override(*cmp.Or(u.Sensor, &sensorfile.Declaration{}))
	return declaration
}

// ValidateSensorSection refuses a key that has one value at the top level and another in [sensor].
func (u *Unit) ValidateSensorSection() error {
	if _, keys := u.Override(*cmp.Or(u.Sensor, &sensorfile.Declaration{})); len(keys) > 0 {
		return fmt.Errorf("[sensor] and the top level have different values for %s; remove one", strings.Join(keys, ", "))
	}
	return nil
}

// Validate implements File.
func (u *Unit) Validate() error {
	errs := []error{u.validate(), u.validateListeners(), u.validateTrainerKeys(), u.validateTasks()}
	if u.ModelRefreshHours < 1 || u.ModelRefreshHours > maxModelRefreshHours {
		errs = append(errs, fmt.Errorf("model_refresh_hours is %d, expected 1 to %d", u.ModelRefreshHours, maxModelRefreshHours))
	}
	for _, depotIndex := range u.PreferredDepots {
		if depotIndex < 0 || depotIndex >= protocol.MaxDepotCount {
			errs = append(errs, fmt.Errorf("preferred_depots holds %d, expected 0 to %d", depotIndex, protocol.MaxDepotCount-1))
		}
	}
	return errors.Join(errs...)
}

// validateTrainerKeys checks the keys that each task has.
func (u *Unit) validateTrainerKeys() error {
	errs := []error{u.ValidateSensorSection(), u.GetDeclaration().Validate()}
	if u.IsDataRaw && len(u.TrainerCommand) == 0 {
		errs = append(errs, errors.New("raw_data is true, but trainer_command is empty"))
	}
	if u.DataFile == "" && len(u.TrainerCommand) == 0 {
		errs = append(errs, errors.New("data_file and trainer_command are both empty, but one is required"))
	}
	if u.ModelFile != "" && (u.ModelFile == u.DataFile || u.ModelFile == u.GenesisFile) {
		errs = append(errs, errors.New("model_file would overwrite data_file or genesis_file"))
	}
	if u.ForecastFile != "" && slices.Contains([]string{u.DataFile, u.GenesisFile, u.ModelFile}, u.ForecastFile) {
		errs = append(errs, errors.New("forecast_file would overwrite data_file, genesis_file or model_file"))
	}
	if u.PinnedRound < UnpinnedRound {
		errs = append(errs, fmt.Errorf("pinned_round is %d, expected a round number or %d", u.PinnedRound, UnpinnedRound))
	}
	return errors.Join(errs...)
}

func (u *Unit) resolvePaths(directory string) {
	ResolvePaths(directory, &u.GenesisFile, &u.DataDirectory, &u.DataFile, &u.TrainerDirectory, &u.ModelFile, &u.ForecastFile)
	for name, task := range u.Tasks {
		ResolvePaths(directory, &task.DataFile, &task.TrainerDirectory, &task.ModelFile, &task.ForecastFile)
		u.Tasks[name] = task
	}
}

// GetModelDirectory returns the directory of the model file and of its frozen base.
func (u *Unit) GetModelDirectory() string {
	if u.ModelFile == "" {
		return u.DataDirectory
	}
	return filepath.Dir(u.ModelFile)
}
