// Package study measures the quality of learning, with the product's trainer, update encoding,
// sampling, bound rules, aggregation, release rule, prediction guard and suspect report, but
// without a network or a ledger. docs/learning.md has the method and the results.
//
// CompareForecasts, MeasureAttacks and MeasureRecovery each run their simulations on all cores.
// The results depend only on the arguments and the processor architecture.
package study

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

const (
	// minHourCount leaves two weeks for training before the held-out week.
	minHourCount = 3 * series.HoursPerWeek
	// validationStride thins the held-out examples that the attack studies use. It is coprime to the
	// hours of a week, so every hour occurs equally often.
	validationStride = 11
	// smoothingHours is the number of counts that scrambleSeries adds.
	smoothingHours = 4
)

// stop is the data of one unit. No training sees its final week.
type stop struct {
	*simulator.Stop
	index int
	// training and scoring are the examples of the built-in trainer.
	training, scoring []crowding.Example
	// history and heldOut divide the exact examples. validation is a part of heldOut.
	history, heldOut, validation []crowding.Example
	// isBusiest marks the tenth of the stops with the most passengers.
	isBusiest bool
}

// population is read-only, so simulations share it.
type population struct {
	seed  uint64
	stops []stop
	// hubs holds the one in hubDivisor stops with the most passengers.
	hubs []*stop
}

// buildPopulations returns the stops for each seed. Real stops get a random order, because the
// first ones are compromised.
func buildPopulations(settings *Settings, isScrambled bool) (populations []*population) {
	for _, seed := range settings.Seeds {
		p, allSeries := &population{seed: uint64(seed)}, slices.Clone(settings.Stops)
		rand.New(rand.NewPCG(p.seed, 0)).Shuffle(len(allSeries), func(a, b int) { allSeries[a], allSeries[b] = allSeries[b], allSeries[a] })
		if len(allSeries) == 0 {
			for stopIndex := range settings.StopCount {
				allSeries = append(allSeries, series.GenerateSeries(p.seed, stopIndex))
			}
		}
		for stopIndex, timeSeries := range allSeries {
			if isScrambled {
				timeSeries = scrambleSeries(timeSeries, rand.New(rand.NewPCG(p.seed, uint64(stopIndex))))
			}
			p.stops = append(p.stops, newStop(settings, timeSeries, p.seed, stopIndex))
		}
		p.markBusiest()
		populations = append(populations, p)
	}
	return populations
}

func newStop(settings *Settings, timeSeries *series.Series, seed uint64, stopIndex int) stop {
	splitHour, examples := len(timeSeries.Counts)-series.HoursPerWeek, crowding.BuildExamples(timeSeries)
	split, _ := slices.BinarySearchFunc(examples, splitHour, func(example crowding.Example, index int) int { return example.Index - index })
	var key *privacy.NoiseKey
	if settings.hasDefense(defenseNoise) {
		key = simulator.NewNoiseKey(seed, stopIndex)
	}
	s := stop{Stop: simulator.NewStop(fmt.Sprint("stop ", stopIndex), timeSeries, splitHour, key), index: stopIndex, history: examples[:split:split], heldOut: examples[split:]}
	for index := stopIndex % validationStride; index < len(s.heldOut); index += validationStride {
		s.validation = append(s.validation, s.heldOut[index])
	}
	// The only error is a history that is too short, which minHourCount excludes.
	if inputs, err := crowding.LoadInputs(s.History, trainer.Clock{}); err == nil {
		s.training, s.scoring = inputs.Training, inputs.HeldOut
	}
	return s
}

func (p *population) listUnits() (units []*simulator.Stop) {
	for _, stop := range p.stops {
		units = append(units, stop.Stop)
	}
	return units
}

func sumCounts(counts []float32) (total float32) {
	for _, count := range counts {
		if !series.IsGap(count) {
			total += count
		}
	}
	return total
}

func (p *population) markBusiest() {
	totals := make([]float32, len(p.stops))
	for stopIndex := range totals {
		totals[stopIndex] = sumCounts(p.stops[stopIndex].Series.Counts)
	}
	sorted := slices.Sorted(slices.Values(totals))
	for stopIndex, total := range totals {
		p.stops[stopIndex].isBusiest = total >= sorted[len(totals)*9/10]
		if total >= sorted[len(totals)-max(1, len(totals)/hubDivisor)] {
			p.hubs = append(p.hubs, &p.stops[stopIndex])
		}
	}
}

// scrambleSeries returns the counts of a stop without a timetable, whose traffic changes slowly and
// peaks at another hour each day. A model that has learned them ignores the usual readings.
func scrambleSeries(timeSeries *series.Series, random *rand.Rand) *series.Series {
	var rotated []float32
	for day := range slices.Chunk(timeSeries.Counts, series.HoursPerDay) {
		offset := random.IntN(len(day))
		rotated = append(append(rotated, day[offset:]...), day[:offset]...)
	}
	scrambled := *timeSeries
	scrambled.Counts = make([]float32, len(rotated))
	for index := range rotated {
		scrambled.Counts[index] = sumCounts(rotated[max(0, index+1-smoothingHours) : index+1])
	}
	return &scrambled
}

// ParseStops parses a CSV file with a header and a row per hour from start. The first column is
// the index of the hour, and each other column holds the counts of one stop.
func ParseStops(data []byte, start time.Time) ([]*series.Series, error) {
	rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) <= minHourCount || len(rows[0]) < 2 {
		return nil, fmt.Errorf("file has %d rows, expected a header and at least %d hours of at least one stop", len(rows), minHourCount)
	}
	allSeries := make([]*series.Series, len(rows[0])-1)
	for stopIndex := range allSeries {
		allSeries[stopIndex] = &series.Series{StartHour: start.Unix() / int64(time.Hour/time.Second)}
	}
	for hourIndex, row := range rows[1:] {
		if row[0] != strconv.Itoa(hourIndex) {
			return nil, fmt.Errorf("row %d: hour index is %q, expected %d", hourIndex+2, row[0], hourIndex)
		}
		for stopIndex, timeSeries := range allSeries {
			count, err := strconv.ParseUint(row[stopIndex+1], 10, 20)
			if err != nil {
				return nil, fmt.Errorf("row %d, column %d: %w", hourIndex+2, stopIndex+2, err)
			}
			timeSeries.Counts = append(timeSeries.Counts, float32(count))
		}
	}
	return allSeries, nil
}
