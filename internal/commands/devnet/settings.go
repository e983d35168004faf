package devnet

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// settingsVersion is the format version of the settings file.
const settingsVersion = 1

const (
	settingsFileName = "devnet.json"
	// fleetSeed determines the keys and data of the units, and the built-in initial model.
	fleetSeed = 1
	// storesPerDepot is the number of stores in each depot of a devnet.
	storesPerDepot = 1
	// arrivalWindowFraction is the part of a period over which the simulated units arrive.
	arrivalWindowFraction = 0.5
)

// Settings is fixed when a devnet is created, and stored in its directory. The flags of
// `fedledger devnet` document the fields; Complete replaces zero values with defaults.
type Settings struct {
	Version              uint64        `json:"version"`
	DepotCount           int           `json:"depot_count"`
	ModelFile            string        `json:"model_file"`
	TrainerCommand       string        `json:"trainer_command"`
	TrainerConfig        string        `json:"trainer_config"`
	TimeZone             string        `json:"time_zone"`
	UnitProcessCount     int           `json:"unit_process_count"`
	SimulatedUnitCount   int           `json:"simulated_unit_count"`
	CompromisedUnitCount int           `json:"compromised_unit_count"`
	DropoutFraction      float64       `json:"dropout_fraction"`
	SampleSize           uint32        `json:"sample_size"`
	MinUpdates           uint32        `json:"min_updates"`
	RoundPeriod          time.Duration `json:"round_period_ns"`
	L2Bound              float32       `json:"l2_bound"`
	FrozenPatterns       []string      `json:"frozen_patterns,omitempty"`
	TrainedPatterns      []string      `json:"trained_patterns,omitempty"`
	LookupPatterns       []string      `json:"lookup_patterns,omitempty"`
	TaskNames            []string      `json:"task_names,omitempty"`
	EncodingName         string        `json:"encoding,omitempty"`
	HasEvaluators        bool          `json:"evaluators,omitempty"`

	ServerOptimizer protocol.ServerOptimizer `json:"server_optimizer,omitzero"`
	MaxExampleCount uint32                   `json:"max_example_count,omitempty"`
	Tenure          uint32                   `json:"tenure,omitempty"`

	Metrics                  []protocol.MetricSpec `json:"metrics,omitempty"`
	HasUnmaskedExampleCounts bool                  `json:"unmasked_example_counts,omitempty"`
	// RawDataPaths is empty, or holds the absolute data_file of each unit process.
	RawDataPaths []string `json:"raw_data_paths,omitempty"`

	// TrainerDirectory is the working directory in which the devnet was created.
	TrainerDirectory string `json:"trainer_directory"`
	// KeySeed is random, so every devnet has its own network ID.
	KeySeed protocol.Hash `json:"key_seed"`
	// FirstPort is the start of the devnet's port range, or 0 before its first run.
	FirstPort int `json:"first_port"`
	// RecordingsHash identifies the series of AddRecording, and is zero for synthetic data.
	RecordingsHash protocol.Hash `json:"recordings_hash,omitzero"`

	// recordings holds the CSV file of each unit process of a new devnet, or none.
	recordings [][]byte
}

// NewSettings returns a fleet of 1,000 units. About 595 report in a round, which is 7
// standard deviations above the 500 that it needs.
func NewSettings() Settings {
	return Settings{
		Version: settingsVersion, DepotCount: protocol.DefaultDepotCount,
		UnitProcessCount: 3, SimulatedUnitCount: 997, CompromisedUnitCount: 4, DropoutFraction: 0.3,
	}
}

// ReadSettings returns the settings of the devnet in directory, or os.ErrNotExist.
func ReadSettings(directory string) (*Settings, error) {
	path := filepath.Join(directory, settingsFileName)
	data, err := durable.ReadFile(durable.OS, path, config.MaxFileSize)
	if err != nil {
		return nil, err
	}
	settings := Settings{DepotCount: protocol.DefaultDepotCount}
	if err := json.Unmarshal(data, &settings); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &settings, protocol.CheckVersion(path, settings.Version, settingsVersion)
}

func (s *Settings) write(directory string) error {
	data, err := json.MarshalIndent(s, "", " ")
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.Default, filepath.Join(directory, settingsFileName), append(data, '\n'))
}

func (s *Settings) countUnits() int { return s.SimulatedUnitCount + s.UnitProcessCount }

// Complete validates the settings of a new devnet and fills in the defaults.
func (s *Settings) Complete() (err error) {
	switch {
	case s.DepotCount < protocol.MinDepotCount || s.DepotCount > protocol.MaxDepotCount:
		return fmt.Errorf("--depots is %d, expected %d to %d", s.DepotCount, protocol.MinDepotCount, protocol.MaxDepotCount)
	case s.UnitProcessCount < 0 || s.UnitProcessCount > maxUnitProcessCount:
		return fmt.Errorf("--unit-processes is %d, expected 0 to %d", s.UnitProcessCount, maxUnitProcessCount)
	case s.SimulatedUnitCount < 0 || s.SimulatedUnitCount > maxSimulatedUnitCount:
		return fmt.Errorf("--simulated-units is %d, expected 0 to %d", s.SimulatedUnitCount, maxSimulatedUnitCount)
	case s.HasEvaluators && s.UnitProcessCount == 0:
		return errors.New("--evaluators needs the sensor files of at least one of --unit-processes")
	case s.countUnits() == 0:
		return errors.New("--unit-processes and --simulated-units are both 0")
	case s.RawDataPaths != nil && s.TrainerCommand == "":
		return errors.New("--raw-data needs --trainer")
	case s.CompromisedUnitCount < 0:
		return fmt.Errorf("--compromised-units is %d, expected 0 or more", s.CompromisedUnitCount)
	case !(s.DropoutFraction >= 0 && s.DropoutFraction < 1):
		return fmt.Errorf("--dropout is %v, expected at least 0 and less than 1", s.DropoutFraction)
	}
	const maxFullySampledUnitCount, defaultMinUpdates = 200, 500
	if err := s.validateTasks(); err != nil {
		return err
	}
	unitCount := uint32(s.countUnits() / s.countTasks())
	if s.SampleSize == 0 {
		s.SampleSize = min(max(unitCount*85/100, min(unitCount, maxFullySampledUnitCount)), protocol.MaxSampleSize)
	}
	s.MinUpdates = cmp.Or(s.MinUpdates, min((unitCount+1)/2, s.SampleSize*3/5+1, defaultMinUpdates))
	if s.MinUpdates > unitCount {
		return fmt.Errorf("--min-updates is %d, but the fleet has %d units, so every round would be void", s.MinUpdates, unitCount)
	}
	s.RoundPeriod = cmp.Or(s.RoundPeriod, s.chooseRoundPeriod(runtime.GOMAXPROCS(0)))
	_, _ = rand.Read(s.KeySeed[:]) // crypto/rand.Read never returns an error.
	if s.TrainerDirectory, err = os.Getwd(); err != nil {
		return err
	}
	_, _, err = s.buildConfig()
	return err
}

// chooseRoundPeriod returns a period in which coreCount cores finish a round with a margin.
func (s *Settings) chooseRoundPeriod(coreCount int) time.Duration {
	const (
		// basePeriod covers the latencies that do not shrink with more cores.
		basePeriod = 3000 * time.Millisecond
		// costPerSampledUnit is the CPU time of all processes of seven depots together: 17 ms were measured.
		costPerSampledUnit = 21 * time.Millisecond
		// costPerTrainerCommand allows for an interpreter that imports PyTorch.
		costPerTrainerCommand = 12 * time.Second
	)
	period := basePeriod + time.Duration(int(s.SampleSize)*s.countTasks())*costPerSampledUnit/time.Duration(coreCount)
	period = max(period, period*time.Duration(s.DepotCount)/protocol.DefaultDepotCount)
	if s.TrainerCommand != "" {
		period += costPerTrainerCommand * time.Duration((s.UnitProcessCount+coreCount-1)/coreCount)
	}
	return period.Round(500 * time.Millisecond)
}

// buildConfig returns the ledger configuration and the initial model.
func (s *Settings) buildConfig() (*protocol.Config, *modelfile.Source, error) {
	source, bounds, err := s.loadModel()
	if err != nil {
		return nil, nil, fmt.Errorf("--model: %w", err)
	}
	if s.L2Bound != 0 {
		bounds[0] = protocol.NewFloat32(s.L2Bound)
	}
	ledgerConfig := &protocol.Config{Schema: *source.Schema, Parameters: NewShortRoundParameters(s.RoundPeriod, bounds)}
	ledgerConfig.Parameters.SampleSize, ledgerConfig.Parameters.MinUpdates = s.SampleSize, s.MinUpdates
	committee := protocol.NewCommittee(s.DepotCount)
	ledgerConfig.Parameters.TimeZone, ledgerConfig.Parameters.WriteQuorum = s.TimeZone, uint8(committee.GetWriteQuorum())
	ledgerConfig.Parameters.ServerOptimizer = s.ServerOptimizer
	ledgerConfig.Parameters.MaxExampleCount, ledgerConfig.Parameters.Tenure = s.MaxExampleCount, s.Tenure
	ledgerConfig.Parameters.Metrics = s.Metrics
	ledgerConfig.Parameters.HasUnmaskedExampleCounts = s.HasUnmaskedExampleCounts
	ledgerConfig.Parameters.TrainerConfig, ledgerConfig.Parameters.Evaluators = s.TrainerConfig, s.listEvaluators()
	if err := ledgerConfig.Schema.SelectEncodings(s.EncodingName, ledgerConfig.SelectDefaultEncoding(s.SimulatedUnitCount+s.UnitProcessCount)); err != nil {
		return nil, nil, err
	}
	ledgerConfig.SelectDefaultCopies()
	return ledgerConfig, source, ledgerConfig.Validate(committee)
}

// NewShortRoundParameters returns the default parameters, except that publication may use
// a third of roundPeriod before a round number is skipped.
func NewShortRoundParameters(roundPeriod time.Duration, l2Bounds []protocol.Float32) protocol.Parameters {
	parameters := protocol.NewParameters(roundPeriod, l2Bounds)
	parameters.MinRoundDuration = parameters.RoundPeriod * 2 / 3
	return parameters
}

func (s *Settings) loadModel() (source *modelfile.Source, bounds []protocol.Float32, err error) {
	if s.ModelFile != "" && s.TrainerCommand != "" && s.SimulatedUnitCount == 0 {
		source, err = modelfile.ReadSource(s.ModelFile, tensor.SchemaOptions{
			FrozenPatterns: s.FrozenPatterns, TrainedPatterns: s.TrainedPatterns, LookupPatterns: s.LookupPatterns,
			Version: protocol.LatestVersion,
		})
		if err != nil {
			return nil, nil, err
		}
		return source, update.GetDefaultBounds(source.Schema), source.Model.CheckSchema(source.Schema)
	}
	if len(s.FrozenPatterns)+len(s.TrainedPatterns)+len(s.LookupPatterns) > 0 {
		return nil, nil, errors.New(
			"--train, --freeze or --lookup-table needs --model, --trainer and no simulated units")
	}
	source = &modelfile.Source{Schema: crowding.NewSchema(), Model: crowding.NewInitialModel(fleetSeed)}
	if s.ModelFile != "" {
		if source.Model, err = modelfile.Read(s.ModelFile); err != nil {
			return nil, nil, err
		}
	}
	if err := source.Model.CheckSchema(source.Schema); err != nil {
		return nil, nil, fmt.Errorf("the built-in trainer cannot train this model, "+
			"so it needs --trainer and no simulated units: %w", err)
	}
	return source, []protocol.Float32{protocol.NewFloat32(crowding.DefaultL2Bound)}, nil
}

// buildPlan returns the plan of the devnet on layout.
func (s *Settings) buildPlan(layout *Layout) (*Plan, error) {
	ledgerConfig, source, err := s.buildConfig()
	if err != nil {
		return nil, err
	}
	units := ListUnits(fleetSeed, s.countUnits())
	return &Plan{
		Name: "devnet", KeySeed: s.KeySeed, Layout: layout, Config: *ledgerConfig, Model: source.Model.Encode(),
		Units: units, source: *source,
	}, nil
}
