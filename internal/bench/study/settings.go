package study

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// dropoutPercent of the sampled honest units do not report. Attackers always report.
	dropoutPercent = 30
	// curvePeriod is the number of rounds between two measurements of the training model.
	curvePeriod = 10
	// auditRoundCount is the number of rounds that one suspect report covers.
	auditRoundCount = 100
	// trainerTimeout limits one request to a trainer command.
	trainerTimeout = 4 * time.Minute
)

// The defaults that a study can disable. The prediction guard does not affect training, so
// reports have results with and without it.
const (
	defenseAdaptiveBound   = "adaptive-bound"
	defenseCoordinateLimit = "coordinate-limit"
	defenseWeightDecay     = "weight-decay"
	defenseNoise           = "noise"
	defenseRelease         = "release"
)

// ListDefenseNames returns the values of Settings.DisabledDefenses. Without all of them, a study
// has the rules of protocol version 1.
func ListDefenseNames() []string {
	return []string{defenseAdaptiveBound, defenseCoordinateLimit, defenseWeightDecay, defenseNoise, defenseRelease}
}

// Settings holds what all simulations of a study have in common.
type Settings struct {
	// Seeds holds a seed per repetition. It determines the synthetic stops, the compromised units,
	// the noise, the initial built-in model, the samples and the dropouts.
	Seeds []uint
	// Stops holds real stops. If it is empty, a study has StopCount synthetic ones.
	Stops      []*series.Series
	StopCount  int
	SampleSize uint32
	// RoundCount is a multiple of curvePeriod.
	RoundCount int
	// L2Bounds has an element per tensor group.
	L2Bounds []float32
	// EncodingName is the argument of Schema.SelectEncodings.
	EncodingName     string
	TrainerConfig    string
	DisabledDefenses []string
	// Model and TrainerCommand, if set, replace the built-in network and trainer.
	Model          *tensor.Model
	TrainerCommand string
	Validation     Validation

	// lookupPatterns is that of tensor.SchemaOptions.
	lookupPatterns []string
	// pool is set by openPool.
	pool *simulator.Pool
}

// NewSettings returns the settings of docs/learning.md: a tenth of a full-size network, with
// the product's defaults.
func NewSettings() Settings {
	return Settings{Seeds: []uint{1, 2, 3}, StopCount: 2000, SampleSize: 200, RoundCount: 1000, L2Bounds: []float32{crowding.DefaultL2Bound},
		Validation: Validation{MaxLossRatio: release.DefaultMaxLossRatio}}
}

func (s *Settings) hasDefense(name string) bool { return !slices.Contains(s.DisabledDefenses, name) }

func (s *Settings) buildConfig() (config *protocol.Config, err error) {
	schema := builtInSchema
	if s.Model != nil {
		options := tensor.SchemaOptions{LookupPatterns: s.lookupPatterns, Version: protocol.LatestVersion}
		if schema, err = tensor.InferSchema(s.Model, options); err != nil {
			return nil, err
		}
	}
	config = &protocol.Config{Parameters: protocol.NewParameters(5*time.Minute, nil), Schema: *schema}
	parameters := &config.Parameters
	for _, bound := range s.L2Bounds {
		parameters.L2Bounds = append(parameters.L2Bounds, protocol.NewFloat32(bound))
	}
	parameters.SampleSize, parameters.MinUpdates, parameters.TrainerConfig = s.SampleSize, max(1, s.SampleSize/4), s.TrainerConfig
	if err := config.Schema.SelectEncodings(s.EncodingName, config.SelectDefaultEncoding(cmp.Or(len(s.Stops), s.StopCount))); err != nil {
		return nil, err
	}
	config.SelectDefaultCopies()
	if s.Model == nil && !s.hasDefense(defenseWeightDecay) {
		options, err := crowding.ParseOptions(s.TrainerConfig)
		options.WeightDecay = 0
		encoded, encodeErr := json.Marshal(options)
		if err := cmp.Or(err, encodeErr); err != nil {
			return nil, err
		}
		parameters.TrainerConfig = string(encoded)
	}
	if !s.hasDefense(defenseAdaptiveBound) {
		parameters.MinBoundRatio = 0
	}
	if !s.hasDefense(defenseCoordinateLimit) {
		parameters.CoordinateLimit = 0
	}
	return config, config.Validate(protocol.DefaultCommittee)
}

// openPool starts the trainers of a study, which the result ends.
func (s *Settings) openPool() (closePool func()) {
	s.pool = simulator.NewPool(simulator.PoolConfig{Command: s.TrainerCommand, JobCount: runtime.GOMAXPROCS(0), Output: os.Stderr})
	return func() { _ = s.pool.Close() } // Only the removal of temporary files can fail.
}

func (s *Settings) buildSimulatorSettings(p *population) (simulator.Settings, error) {
	config, err := s.buildConfig()
	if err != nil {
		return simulator.Settings{}, err
	}
	return simulator.Settings{
		Config: *config, InitialModel: cmp.Or(s.Model, crowding.NewInitialModel(p.seed)), Stops: p.listUnits(), Pool: s.pool, Timeout: trainerTimeout,
		Seed: p.seed, DropoutFraction: dropoutPercent / 100.0, HasNoReleases: !s.hasDefense(defenseRelease),
	}, nil
}

func (s *Settings) validate() error {
	switch {
	case len(s.Seeds) == 0:
		return fmt.Errorf("seeds is %v, expected at least one seed", s.Seeds)
	case s.StopCount < 1 || s.StopCount > protocol.MaxUnitCount:
		return fmt.Errorf("stop count is %d, expected 1 to %d", s.StopCount, protocol.MaxUnitCount)
	case s.RoundCount < curvePeriod || s.RoundCount%curvePeriod != 0:
		return fmt.Errorf("round count is %d, expected a positive multiple of %d", s.RoundCount, curvePeriod)
	}
	_, err := s.buildConfig()
	return cmp.Or(err, s.Validation.validate(cmp.Or(len(s.Stops), s.StopCount)),
		checkNames("defense", s.DisabledDefenses, ListDefenseNames()))
}

func checkNames(kind string, names, validNames []string) error {
	for _, name := range names {
		if !slices.Contains(validNames, name) {
			return fmt.Errorf("%s is %q, expected one of %q", kind, name, validNames)
		}
	}
	return nil
}
