package command

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

const countsFileName, logCountsFileName = "trainer-counts.csv", "trainer-log-counts.csv"

// Forecast implements trainer.Forecaster, for a trainer with a Config.Source. The program predicts
// from noisy counts, and only the guard sees series.
func (t *Trainer) Forecast(ctx context.Context, request *trainer.Request, timeSeries *series.Series, hourCount int) ([]float32, error) {
	if request.Model == nil {
		return nil, errors.New("the unit has no model yet")
	}
	shared, err := t.Predict(ctx, request, timeSeries, hourCount)
	if err != nil {
		return nil, err
	}
	return crowding.ForecastSeries(shared, timeSeries, hourCount), nil
}

// Predict returns a count, or NaN, for each hour of the exact series and for hourCount after it. It
// needs a Config.Source, whose noisy series is all that the program receives in any task.
func (t *Trainer) Predict(ctx context.Context, request *trainer.Request, timeSeries *series.Series, hourCount int) (crowding.Predictions, error) {
	predictions, content := slices.Repeat([]float32{float32(math.NaN())}, len(timeSeries.Counts)+hourCount), t.template
	content.Version, content.Task, content.endHour = contractVersion, taskPredict, timeSeries.StartHour+int64(len(predictions))
	err := t.runTask(ctx, request, &content, func(result *resultFile) error {
		if expected := len(content.series.Counts) + content.HorizonHours; len(result.Predictions) != expected {
			return fmt.Errorf("trainer command returned %d predictions, expected %d: one for each row of the data and each of horizon_hours", len(result.Predictions), expected)
		}
		// The noisy series lacks the withheld hours at its start and end.
		for index, prediction := range result.listPredictions() {
			index += int(content.series.StartHour - timeSeries.StartHour)
			if index >= 0 && index < len(predictions) {
				predictions[index] = prediction
			}
		}
		return nil
	})
	return predictions, err
}

// writeSeries writes the series of Config.Source, if there is one, and describes it in content.
func (t *Trainer) writeSeries(clock trainer.Clock, content *requestFile) error {
	if t.config.Source == nil {
		return nil
	}
	timeSeries, err := t.config.Source.LoadTrainingSeries(clock)
	if errors.Is(err, sensorfile.ErrNotSensorFile) {
		return fmt.Errorf("%w; for other data, set raw_data = true", err)
	} else if err != nil {
		return err
	}
	content.series, content.HorizonHours = timeSeries, int(max(0, content.endHour-timeSeries.StartHour-int64(len(timeSeries.Counts))))
	content.DataPath, content.LogCountsPath = filepath.Join(t.config.WorkDirectory, countsFileName), filepath.Join(t.config.WorkDirectory, logCountsFileName)
	return errors.Join(os.MkdirAll(t.config.WorkDirectory, 0o700),
		os.WriteFile(content.DataPath, timeSeries.FormatCSV(), 0o600), os.WriteFile(content.LogCountsPath, timeSeries.FormatLogCSV(), 0o600))
}

func (t *Trainer) removeSeries() error {
	directory := t.config.WorkDirectory
	return errors.Join(os.RemoveAll(filepath.Join(directory, countsFileName)), os.RemoveAll(filepath.Join(directory, logCountsFileName)))
}

// SetData replaces Config.Source and Config.DataPath, so that one program serves many stops. No
// other call may be in progress.
func (t *Trainer) SetData(source privacy.Source, dataPath string) (err error) {
	t.config.Source = source
	t.template.DataPath, err = filepath.Abs(dataPath)
	return err
}
