package command

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
)

const countsFileName, logCountsFileName = "trainer-counts.csv", "trainer-log-counts.csv"

// Forecast implements sensor.Forecaster, for a trainer with a Config.Source. The program predicts
// from noisy counts, and only the guard sees series.
func (t *Trainer) Forecast(ctx context.Context, request *trainer.Request, series *sensor.Series, hourCount int) ([]float32, error) {
	if request.Model == nil {
		return nil, errors.New("the unit has no model yet")
	}
	noisy, err := t.config.Source.LoadTrainingSeries(request.Clock)
	if err != nil {
		return nil, err
	}
	// The noisy series lacks the withheld hours at its start and end.
	shared, startIndex := make(crowding.Predictions, len(series.Counts)+hourCount), int(noisy.StartHour-series.StartHour)
	predictions, err := t.Predict(ctx, request, noisy, max(0, len(shared)-startIndex-len(noisy.Counts)))
	if err != nil {
		return nil, err
	}
	for index := range shared {
		if shared[index] = float32(math.NaN()); index >= startIndex {
			shared[index] = predictions[index-startIndex]
		}
	}
	return crowding.ForecastSeries(shared, series, hourCount), nil
}

// writeSeries writes the series of content, if it has one, and sets its paths.
func (t *Trainer) writeSeries(clock trainer.Clock, content *requestFile) (err error) {
	series := content.series
	if series == nil && t.config.Source != nil {
		series, err = t.config.Source.LoadTrainingSeries(clock)
	}
	if errors.Is(err, sensor.ErrNotSensorFile) {
		return fmt.Errorf("%w; for other data, set raw_data = true", err)
	} else if err != nil || series == nil {
		return err
	}
	content.DataPath, content.LogCountsPath = filepath.Join(t.config.WorkDirectory, countsFileName), filepath.Join(t.config.WorkDirectory, logCountsFileName)
	return errors.Join(os.MkdirAll(t.config.WorkDirectory, 0o700),
		os.WriteFile(content.DataPath, series.FormatCSV(), 0o600), os.WriteFile(content.LogCountsPath, series.FormatLogCSV(), 0o600))
}

func (t *Trainer) removeSeries() error {
	directory := t.config.WorkDirectory
	return errors.Join(os.RemoveAll(filepath.Join(directory, countsFileName)), os.RemoveAll(filepath.Join(directory, logCountsFileName)))
}
