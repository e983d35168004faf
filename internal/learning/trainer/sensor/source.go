package sensor

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
)

// Source provides the series of one stop. Its errors wrap trainer.ErrNoData if the stop has no
// usable readings.
type Source interface {
	// LoadTrainingSeries returns the complete hours with their permanent noise. Everything that
	// leaves the unit derives from this series.
	LoadTrainingSeries(clock trainer.Clock) (*Series, error)
	// LoadExactSeries returns the complete hours without noise, for predictions at the stop.
	LoadExactSeries(clock trainer.Clock) (*Series, error)
}

// StaticSource is a Source for simulations and commands, whose series does not age.
type StaticSource struct {
	GetSeries func() *Series
	NoiseKey  NoiseKey
	// AllowsShortHistory lifts MinTrainingHours, for a caller that only predicts.
	AllowsShortHistory bool
	// IsExact omits the noise, for a simulation that measures its cost.
	IsExact bool
}

// NewStaticSource returns the Source of series.
func NewStaticSource(series *Series, key NoiseKey) *StaticSource {
	return &StaticSource{GetSeries: func() *Series { return series }, NoiseKey: key}
}

// LoadTrainingSeries implements Source.
func (s *StaticSource) LoadTrainingSeries(trainer.Clock) (*Series, error) {
	series := *s.GetSeries()
	series.Counts = slices.Clone(series.Counts)
	series.RemoveStuckRuns()
	if err := checkHistory(&series); err != nil && !s.AllowsShortHistory {
		return nil, err
	} else if s.IsExact {
		return &series, nil
	}
	return s.NoiseKey.AddNoise(&series), nil
}

// LoadExactSeries implements Source.
func (s *StaticSource) LoadExactSeries(trainer.Clock) (*Series, error) { return s.GetSeries(), nil }

func checkHistory(series *Series) error {
	if readingCount := series.CountReadings(); readingCount < MinTrainingHours {
		return fmt.Errorf("%w: %d complete hours have a reading, and training needs %d", trainer.ErrNoData, readingCount, MinTrainingHours)
	}
	return nil
}
