package study

import (
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// dropoutFraction of the sampled honest units do not report. Attackers always report.
	dropoutFraction = 0.3
	// curvePeriod is the number of rounds between two points of a loss curve.
	curvePeriod = 10
	// auditRoundCount is the number of rounds that one suspect report covers.
	auditRoundCount = 100
)

// Settings holds what all simulations of a study have in common.
type Settings struct {
	// Seeds holds a seed per repetition. It determines the synthetic stops, the initial model,
	// the samples and the dropouts.
	Seeds []uint
	// StopCount is the number of synthetic stops.
	StopCount  int
	SampleSize uint32
	// RoundCount is a multiple of curvePeriod.
	RoundCount    int
	L2Bound       float32
	TrainerConfig string
}

// NewSettings returns the settings of docs/learning.md: a tenth of a full-size network, with
// the product's defaults.
func NewSettings() Settings {
	return Settings{Seeds: []uint{1, 2, 3}, StopCount: 2000, SampleSize: 200, RoundCount: 1000, L2Bound: crowding.DefaultL2Bound}
}

func (s *Settings) buildConfig() *protocol.Config {
	parameters := protocol.NewParameters(5*time.Minute, []protocol.Float32{protocol.NewFloat32(s.L2Bound)})
	parameters.SampleSize, parameters.MinUpdates, parameters.TrainerConfig = s.SampleSize, max(1, s.SampleSize/4), s.TrainerConfig
	return &protocol.Config{Parameters: parameters, Schema: *crowding.NewSchema()}
}

func (s *Settings) validate(minRoundCount int) error {
	switch {
	case len(s.Seeds) == 0:
		return fmt.Errorf("seeds is %v, expected at least one seed", s.Seeds)
	case s.StopCount < 1 || s.StopCount > protocol.MaxUnitCount:
		return fmt.Errorf("stop count is %d, expected 1 to %d", s.StopCount, protocol.MaxUnitCount)
	case s.RoundCount < minRoundCount || s.RoundCount%curvePeriod != 0:
		return fmt.Errorf("round count is %d, expected a multiple of %d that is at least %d", s.RoundCount, curvePeriod, minRoundCount)
	default:
		return s.buildConfig().Validate()
	}
}
