package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitTask is a section [tasks.NAME]. Its keys mean what they do in Unit. Without data_file and raw_data the task has
// the data of the top level, and without trainer_command its trainer.
type UnitTask struct {
	DataFile               string                  `toml:"data_file,omitempty"`
	IsDataRaw              bool                    `toml:"raw_data,omitempty"`
	SensorID               string                  `toml:"sensor_id,omitempty"`
	TrainOnEarlierReadings bool                    `toml:"train_on_earlier_readings,omitempty"`
	TrainerCommand         *[]string               `toml:"trainer_command,omitempty"`
	TrainerDirectory       string                  `toml:"trainer_directory,omitempty"`
	ModelFile              string                  `toml:"model_file,omitempty"`
	ForecastFile           string                  `toml:"forecast_file,omitempty"`
	IsModelExact           bool                    `toml:"exact_model,omitempty"`
	PinnedRound            *int64                  `toml:"pinned_round,omitempty"`
	Sensor                 *sensorfile.Declaration `toml:"sensor,omitempty"`
}

// ListTaskNames returns the names of the sections [tasks.NAME] in ascending order.
func (u *Unit) ListTaskNames() (names []protocol.TaskName) {
	for _, name := range slices.Sorted(maps.Keys(u.Tasks)) {
		names = append(names, protocol.TaskName(name))
	}
	return names
}

// SelectTask returns a copy of u whose trainer, data and outputs are those of "default" or of one of ListTaskNames.
func (u *Unit) SelectTask(name protocol.TaskName) *Unit {
	selected, task := new(*u), u.Tasks[string(name)]
	if selected.Tasks = nil; name == protocol.DefaultTask {
		return selected
	}
	if task.DataFile != "" || task.IsDataRaw {
		selected.DataFile, selected.IsDataRaw, selected.SensorID = task.DataFile, task.IsDataRaw, task.SensorID
		selected.Declaration, selected.Sensor = sensorfile.Declaration{}, task.Sensor
		selected.TrainOnEarlierReadings = task.TrainOnEarlierReadings
		selected.NoiseDirectory = filepath.Join(u.DataDirectory, "sensors", string(name))
	}
	selected.TrainerCommand = *cmp.Or(task.TrainerCommand, &u.TrainerCommand)
	selected.TrainerDirectory = cmp.Or(task.TrainerDirectory, u.TrainerDirectory)
	selected.ModelFile = cmp.Or(task.ModelFile, unit.GetDefaultModelPath(u.DataDirectory, name))
	selected.ForecastFile, selected.IsModelExact = task.ForecastFile, task.IsModelExact
	selected.PinnedRound = *cmp.Or(task.PinnedRound, new(int64(UnpinnedRound)))
	return selected
}

// validateTasks refuses an invalid section, two outputs at one path, and two ways to read one sensor file.
func (u *Unit) validateTasks() (err error) {
	if len(u.Tasks) > protocol.MaxTaskCount {
		return fmt.Errorf("the file has %d sections [tasks.NAME], expected at most %d", len(u.Tasks), protocol.MaxTaskCount)
	}
	clean := filepath.Clean
	// keys maps each path in use to its key.
	keys := map[string]string{
		clean(u.GenesisFile): "genesis_file", clean(u.DataFile): "data_file",
		clean(cmp.Or(u.ModelFile, unit.GetDefaultModelPath(u.DataDirectory, protocol.DefaultTask))): "model_file",
		clean(cmp.Or(u.ForecastFile, filepath.Join(u.DataDirectory, unit.ForecastFileName))):        "forecast_file",
	}
	rawPaths := map[string]bool{clean(u.DataFile): u.IsDataRaw}
	for _, name := range u.ListTaskNames() {
		if parsed, nameErr := protocol.ParseTaskName(string(name)); nameErr != nil {
			return fmt.Errorf("[tasks]: %w", nameErr)
		} else if parsed == protocol.DefaultTask {
			return errors.New("the keys of [tasks.default] belong at the top level")
		}
		task, selected := u.Tasks[string(name)], u.SelectTask(name)
		errs := []error{selected.validateTrainerKeys()}
		hasSensorKeys := task.Sensor != nil || task.SensorID != "" || task.TrainOnEarlierReadings
		if hasSensorKeys && (task.DataFile == "" || task.IsDataRaw) {
			errs = append(errs, errors.New("sensor, sensor_id and train_on_earlier_readings require a sensor file as data_file"))
		}
		// Raw data gets no noise, so a second task could publish the exact counts of the first.
		if isRaw, isRead := rawPaths[clean(task.DataFile)]; isRead && task.DataFile != "" && isRaw != task.IsDataRaw {
			errs = append(errs, errors.New("another task reads data_file with the opposite raw_data"))
		} else if key := keys[clean(task.DataFile)]; !isRead && key != "" && task.DataFile != "" {
			errs = append(errs, fmt.Errorf("data_file has the path of %s", key))
		}
		rawPaths[clean(task.DataFile)], keys[clean(task.DataFile)] = task.IsDataRaw, fmt.Sprintf("tasks.%s.data_file", name)
		for key, path := range map[string]string{"model_file": selected.ModelFile, "forecast_file": task.ForecastFile} {
			if other := keys[clean(path)]; other != "" && path != "" {
				errs = append(errs, fmt.Errorf("%s would overwrite %s", key, other))
			}
			keys[clean(path)] = fmt.Sprintf("tasks.%s.%s", name, key)
		}
		if taskErr := errors.Join(errs...); taskErr != nil {
			err = errors.Join(err, fmt.Errorf("[tasks.%s]: %w", name, taskErr))
		}
	}
	return err
}
