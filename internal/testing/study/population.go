// Package study measures the quality of learning, with the product's trainer, update encoding,
// sampling, bound rules, aggregation and suspect report, but without a network or a ledger.
// docs/learning.md has the method and the results.
//
// CompareForecasts, MeasureAttacks and MeasureRecovery each run their simulations on all cores.
// The results depend only on the arguments and the processor architecture.
package study

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

const (
	// minHourCount leaves two weeks for training before the held-out week.
	minHourCount = 3 * sensor.HoursPerWeek
	// validationStride thins the held-out examples that a loss curve uses. It is coprime to the
	// hours of a week, so every hour occurs equally often.
	validationStride = 11
)

// stop is the data of one unit.
type stop struct {
	series *sensor.Series
	// heldOut holds the examples of the final week, and training the earlier ones.
	training, heldOut []crowding.Example
}

// population is read-only, so simulations share it.
type population struct {
	stops      []stop
	validation []crowding.Example
}

func newPopulation(allSeries []*sensor.Series) *population {
	p := &population{stops: make([]stop, len(allSeries))}
	heldOutCount := 0
	for stopIndex, series := range allSeries {
		examples := crowding.BuildExamples(series)
		split, _ := slices.BinarySearchFunc(examples, len(series.Counts)-sensor.HoursPerWeek,
			func(example crowding.Example, index int) int { return example.Index - index })
		p.stops[stopIndex] = stop{series: series, training: examples[:split:split], heldOut: examples[split:]}
		for _, example := range examples[split:] {
			if heldOutCount++; heldOutCount%validationStride == 0 {
				p.validation = append(p.validation, example)
			}
		}
	}
	return p
}

func generatePopulation(seed uint64, stopCount int) *population {
	allSeries := make([]*sensor.Series, stopCount)
	for stopIndex := range allSeries {
		allSeries[stopIndex] = sensor.GenerateSeries(seed, stopIndex)
	}
	return newPopulation(allSeries)
}

// computeLoss returns the held-out loss of model.
func (p *population) computeLoss(model *tensor.Model) (float64, error) {
	network, err := crowding.NewNetwork(model)
	if err != nil {
		return 0, err
	}
	return network.ComputeLoss(p.validation), nil
}

// ParseStops parses a CSV file with a header and a row per hour from start. The first column is
// the index of the hour, and each other column holds the counts of one stop.
func ParseStops(data []byte, start time.Time) ([]*sensor.Series, error) {
	rows, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) <= minHourCount || len(rows[0]) < 2 {
		return nil, fmt.Errorf("file has %d rows, expected a header and at least %d hours of at least one stop", len(rows), minHourCount)
	}
	allSeries := make([]*sensor.Series, len(rows[0])-1)
	for stopIndex := range allSeries {
		allSeries[stopIndex] = &sensor.Series{StartHour: start.Unix() / int64(time.Hour/time.Second)}
	}
	for hourIndex, row := range rows[1:] {
		if row[0] != strconv.Itoa(hourIndex) {
			return nil, fmt.Errorf("row %d: hour index is %q, expected %d", hourIndex+2, row[0], hourIndex)
		}
		for stopIndex, series := range allSeries {
			count, err := strconv.ParseUint(row[stopIndex+1], 10, 20)
			if err != nil {
				return nil, fmt.Errorf("row %d, column %d: %w", hourIndex+2, stopIndex+2, err)
			}
			series.Counts = append(series.Counts, float32(count))
		}
	}
	return allSeries, nil
}
