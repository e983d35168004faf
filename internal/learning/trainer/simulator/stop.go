package simulator

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// Stop is the data of one unit. It is read-only, so simulations share it.
type Stop struct {
	// Name identifies the stop in errors. Without a Series, it is the path of raw data.
	Name string
	// Series is exact. No training or score sees its hours from HeldOutIndex on.
	Series       *series.Series
	HeldOutIndex int
	// Trainer runs unless a simulation has a trainer command.
	Trainer trainer.Trainer
	// History provides the hours before HeldOutIndex, and whole all of them.
	History, whole privacy.Source
}

// NewStop returns a stop with the built-in trainer. A nil key gives every trainer exact counts.
func NewStop(name string, timeSeries *series.Series, heldOutIndex int, key *privacy.NoiseKey) *Stop {
	newSource := func(part *series.Series) *privacy.StaticSource {
		source := privacy.NewStaticSource(part, *cmp.Or(key, &privacy.NoiseKey{}))
		source.IsExact = key == nil
		return source
	}
	history := newSource(timeSeries.Slice(max(0, heldOutIndex-series.MaxHistoryHours), heldOutIndex))
	return &Stop{Name: name, Series: timeSeries, HeldOutIndex: heldOutIndex, Trainer: crowding.NewStaticTrainer(history), History: history, whole: newSource(timeSeries)}
}

// NewNoiseKey returns the key of a simulated unit. Nothing is published, so it needs no secret.
func NewNoiseKey(seed uint64, stopIndex int) *privacy.NoiseKey {
	return new(privacy.NoiseKey(protocol.HashValue([]any{seed, stopIndex})))
}

// NewStops returns a stop for each series, and holds out the same hourCount hours at all of them,
// so that no stop trains on a time at which another is measured. Those hours end with the median
// series. Later readings are dropped, as are those that no unit would read.
func NewStops(names []string, allSeries []*series.Series, hourCount int, seed uint64) []*Stop {
	stops, endHours := make([]*Stop, len(allSeries)), make([]int64, len(allSeries))
	for index, timeSeries := range allSeries {
		endHours[index] = timeSeries.StartHour + int64(len(timeSeries.Counts))
	}
	slices.Sort(endHours)
	for index, timeSeries := range allSeries {
		endIndex := int(endHours[len(endHours)/2] - timeSeries.StartHour)
		clampIndex := func(hourIndex int) int { return min(max(hourIndex, 0), len(timeSeries.Counts)) }
		startIndex := clampIndex(endIndex - hourCount - series.MaxHistoryHours)
		stops[index] = NewStop(names[index], timeSeries.Slice(startIndex, clampIndex(endIndex)), clampIndex(endIndex-hourCount)-startIndex, NewNoiseKey(seed, index))
	}
	return stops
}

func removeNoise(stops []*Stop) []*Stop {
	exact := make([]*Stop, len(stops))
	for index, stop := range stops {
		exact[index] = NewStop(stop.Name, stop.Series, stop.HeldOutIndex, nil)
	}
	return exact
}
