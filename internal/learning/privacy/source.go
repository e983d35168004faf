package privacy

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
)

// Source provides the series of one stop. Its errors wrap trainer.ErrNoData if the stop has no
// usable readings.
type Source interface {
	// LoadTrainingSeries returns the complete hours with their permanent noise. Everything that
	// leaves the unit derives from this series.
	LoadTrainingSeries(clock trainer.Clock) (*series.Series, error)
	// LoadExactSeries returns the complete hours without noise, for predictions at the stop.
	LoadExactSeries(clock trainer.Clock) (*series.Series, error)
}

// StaticSource is a Source for simulations and commands, whose series does not age.
type StaticSource struct {
	GetSeries func() *series.Series
	NoiseKey  NoiseKey
	// AllowsShortHistory lifts MinTrainingHours, for a caller that only predicts.
	AllowsShortHistory bool
	// IsExact omits the noise, for a simulation that measures its cost.
	IsExact bool
}

// NewStaticSource returns the Source of the series.
func NewStaticSource(timeSeries *series.Series, key NoiseKey) *StaticSource {
	return &StaticSource{GetSeries: func() *series.Series { return timeSeries }, NoiseKey: key}
}

// LoadTrainingSeries implements Source.
func (s *StaticSource) LoadTrainingSeries(trainer.Clock) (*series.Series, error) {
	timeSeries := *s.GetSeries()
	timeSeries.Counts = slices.Clone(timeSeries.Counts)
	timeSeries.RemoveStuckRuns()
	if err := checkHistory(&timeSeries); err != nil && !s.AllowsShortHistory {
		return nil, err
	} else if s.IsExact {
		return &timeSeries, nil
	}
	return s.NoiseKey.AddNoise(&timeSeries), nil
}

// LoadExactSeries implements Source.
func (s *StaticSource) LoadExactSeries(trainer.Clock) (*series.Series, error) {
	return s.GetSeries(), nil
}

func checkHistory(timeSeries *series.Series) error {
	if readingCount := timeSeries.CountReadings(); readingCount < MinTrainingHours {
		return fmt.Errorf("%w: %d complete hours have a reading, and training needs %d",
			trainer.ErrNoData, readingCount, MinTrainingHours)
	}
	return nil
}
