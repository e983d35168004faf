package config

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// Evaluator is the file of `fedledger evaluator`.
type Evaluator struct {
	Common
	KeyFile          string   `toml:"key_file" comment:"The key that the parameter evaluators lists for this depot."`
	MirrorURLs       []string `toml:"mirror_urls" comment:"Stores to use instead of the stores on the ledger."`
	MaxLossRatio     float64  `toml:"max_loss_ratio" comment:"Highest loss of an approved candidate, relative to the best earlier release."`
	TimeoutSeconds   uint32   `toml:"timeout_seconds" comment:"Time after which trainer_command is killed, for one model and one stop or raw file."`
	TrainerDirectory string   `toml:"trainer_directory" comment:"Working directory of trainer_command."`
	Validation
	// Tasks holds the sections [tasks.NAME], which inherit no key of the top level.
	Tasks map[string]Validation `toml:"tasks,omitempty"`
}

// Validation holds the keys that each task of an evaluator has.
type Validation struct {
	DataFiles      []string               `toml:"data_files" comment:"Sensor CSV files, each of one stop or several. * matches any characters of a name."`
	IsDataRaw      bool                   `toml:"raw_data" comment:"Passes each of data_files to trainer_command as it is."`
	TrainerCommand []string               `toml:"trainer_command" comment:"Program and arguments of the units' trainer. Empty selects the built-in trainer."`
	Sensor         sensorfile.Declaration `toml:"sensor,omitempty" comment:"Format of data_files, as 'fedledger sensor init' proposes it."`
}

// NewEvaluator returns the default configuration of an evaluator. It is valid once a task has DataFiles.
func NewEvaluator() *Evaluator {
	return &Evaluator{Common: newCommon("evaluator-data", "127.0.0.1:9702", 0), KeyFile: "evaluator.key",
		MaxLossRatio: release.DefaultMaxLossRatio, TimeoutSeconds: 600, TrainerDirectory: "."}
}

// ListValidations returns the sections [tasks.NAME], and the top level as "default" unless that has no data.
func (e *Evaluator) ListValidations() map[string]Validation {
	validations := map[string]Validation{}
	if maps.Copy(validations, e.Tasks); len(e.DataFiles)+len(e.TrainerCommand) > 0 || len(e.Tasks) == 0 {
		validations[protocol.DefaultTask.String()] = e.Validation
	}
	return validations
}

// Validate implements File.
func (e *Evaluator) Validate() error {
	errs := []error{e.validate(), e.validateListeners(), requireValue("key_file", e.KeyFile)}
	if !(e.MaxLossRatio >= 1 && e.MaxLossRatio <= 2) || e.TimeoutSeconds == 0 {
		errs = append(errs, fmt.Errorf("max_loss_ratio is %v and timeout_seconds is %d, expected 1 to 2 and at least 1",
			e.MaxLossRatio, e.TimeoutSeconds))
	}
	if _, hasDefault := e.Tasks[protocol.DefaultTask.String()]; hasDefault {
		errs = append(errs, errors.New("the keys of [tasks.default] belong at the top level"))
	}
	for name, task := range e.ListValidations() {
		_, err := protocol.ParseTaskName(name)
		err = errors.Join(err, requireValue("data_files", strings.Join(task.DataFiles, "")), task.Sensor.Validate())
		if task.IsDataRaw && len(task.TrainerCommand) == 0 {
			err = errors.Join(err, errors.New("raw_data is true, but trainer_command is empty"))
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("task %.64s: %w", name, err))
		}
	}
	return errors.Join(errs...)
}

func (e *Evaluator) resolvePaths(directory string) {
	ResolvePaths(directory, &e.GenesisFile, &e.DataDirectory, &e.KeyFile, &e.TrainerDirectory)
	// The name of the directory is no pattern.
	escaped := strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`).Replace(directory)
	for _, task := range e.ListValidations() {
		for index := range task.DataFiles {
			ResolvePaths(escaped, &task.DataFiles[index])
		}
	}
}
