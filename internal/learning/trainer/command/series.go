package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

const countsFileName, logCountsFileName = "trainer-counts.csv", "trainer-log-counts.csv"

// Forecast implements sensor.Forecaster, for a trainer with a Config.Source.
func (t *Trainer) Forecast(ctx context.Context, request *trainer.Request, series *sensor.Series, hourCount int) (counts []float32, err error) {
	if request.Model == nil {
		return nil, errors.New("the unit has no model yet")
	}
	content := t.template
	content.Version, content.Task, content.HorizonHours, content.series = contractVersion, taskPredict, hourCount, series
	err = t.runTask(ctx, request, content, func(result *resultFile, _ int) error {
		predictions := result.listPredictions()
		if len(predictions) != len(series.Counts)+hourCount {
			return fmt.Errorf("trainer command returned %d predictions, expected %d rows and %d horizon_hours", len(predictions), len(series.Counts), hourCount)
		}
		for _, prediction := range predictions[len(series.Counts):] {
			counts = append(counts, float32(prediction))
		}
		return nil
	})
	return counts, err
}

// loadSeries returns exact counts only for results that stay at the stop.
func (t *Trainer) loadSeries(clock trainer.Clock, content *requestFile) (*sensor.Series, error) {
	switch {
	case content.series != nil:
		return content.series, nil
	case content.Task == taskPredict || content.isLocal:
		return t.config.Source.LoadExactSeries(clock)
	default:
		return t.config.Source.LoadTrainingSeries(clock)
	}
}

func (t *Trainer) writeSeries(clock trainer.Clock, content *requestFile) error {
	if t.config.Source == nil {
		return nil
	}
	series, err := t.loadSeries(clock, content)
	if errors.Is(err, sensor.ErrNotSensorFile) {
		return fmt.Errorf("%w; for other data, set raw_data = true", err)
	} else if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(t.config.WorkDirectory, 0o700),
		os.WriteFile(t.template.DataPath, series.FormatCSV(), 0o600), os.WriteFile(t.template.LogCountsPath, series.FormatLogCSV(), 0o600))
}

func (t *Trainer) removeSeries() error {
	directory := t.config.WorkDirectory
	return errors.Join(os.RemoveAll(filepath.Join(directory, countsFileName)), os.RemoveAll(filepath.Join(directory, logCountsFileName)))
}
