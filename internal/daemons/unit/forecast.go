package unit

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	forecastFileName = "forecast.json"
	forecastVersion  = 1
	forecastHours    = 24
	// forecastHistoryHours limits the readings from which a forecast is made.
	forecastHistoryHours = 9 * sensor.HoursPerWeek
	// forecastInterval is the time between two looks at the sensor file and the model file.
	forecastInterval = time.Minute
	// forecastTimeout limits a trainer command, and forecastRetryInterval follows its failure.
	forecastTimeout, forecastRetryInterval = time.Minute, 10 * time.Minute
	// minOffset is that of the westernmost local time.
	minOffset = -12 * time.Hour
)

// forecastFile is the content of Config.ForecastPath. docs/units.md describes it.
type forecastFile struct {
	Version int            `json:"version"`
	Status  string         `json:"status"`
	Reason  string         `json:"reason,omitempty"`
	Hours   []forecastHour `json:"hours"`
}

type forecastHour struct {
	Start string   `json:"start"`
	Count *float64 `json:"count"`
}

// forecastInputs determines a forecast.
type forecastInputs struct {
	series               protocol.Hash
	firstIndex           int
	modelTime, modelSize int64
}

// forecastWriter keeps the forecast file current. It has its own goroutine, because a stop needs
// forecasts also while its link is down.
type forecastWriter struct {
	daemon     *Daemon
	forecaster sensor.Forecaster
	// forecast is the result for inputs. After a failure it expires at retryTime.
	inputs    forecastInputs
	forecast  *forecastFile
	retryTime time.Time
}

// writeForecasts runs until ctx ends.
func (d *Daemon) writeForecasts(ctx context.Context) {
	forecaster, isForecaster := d.config.Trainer.(sensor.Forecaster)
	if !isForecaster || d.config.Source == nil {
		return
	}
	for writer := (&forecastWriter{daemon: d, forecaster: forecaster}); ctx.Err() == nil; {
		if err := writer.updateFile(ctx); err != nil {
			d.logger.Warn("writing the forecast failed", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-d.forecastRequests:
		case <-time.After(forecastInterval):
		}
	}
}

func (d *Daemon) requestForecast() {
	select {
	case d.forecastRequests <- struct{}{}:
	default:
	}
}

func (w *forecastWriter) updateFile(ctx context.Context) error {
	config := &w.daemon.config
	// After a restart, the file shows that a trainer command has declared the task before.
	previous, err := vfs.ReadFile(config.FS, config.ForecastPath)
	if err != nil && !w.forecaster.CanPredict() {
		return nil
	}
	forecast := w.getForecast(ctx)
	content, err := json.Marshal(forecast)
	if content = append(content, '\n'); err != nil || ctx.Err() != nil || bytes.Equal(content, previous) {
		return err
	}
	if forecast.Reason != "" {
		w.daemon.logger.Warn("no forecast", "cause", forecast.Reason)
	}
	if err := w.daemon.makeModelDirectory(config.FS.PathDir(config.ForecastPath)); err != nil {
		return err
	}
	defer w.daemon.addPermissions(config.ForecastPath, modelPermissions)
	return vfs.WriteFileAtomic(config.FS, config.ForecastPath, content)
}

func newEmptyForecast(err error) *forecastFile {
	return &forecastFile{Version: forecastVersion, Status: "no_data", Reason: err.Error(), Hours: []forecastHour{}}
}

func (w *forecastWriter) getForecast(ctx context.Context) *forecastFile {
	config, request := &w.daemon.config, w.daemon.ledgerClock.Load().buildRequest()
	series, err := config.Source.LoadExactSeries(request.Clock)
	if err != nil {
		return newEmptyForecast(err)
	}
	series = series.Slice(max(0, len(series.Counts)-forecastHistoryHours), len(series.Counts))
	inputs := forecastInputs{
		series:     protocol.HashValue([]any{series.FormatCSV(), request.Clock.TimeZone, request.Config}),
		firstIndex: findFirstForecastIndex(series, request.Clock.Now),
	}
	if info, err := config.FS.Stat(config.ModelPath); err == nil {
		inputs.modelTime, inputs.modelSize = info.ModTime().UnixNano(), info.Size()
	}
	if inputs != w.inputs || w.forecast.Reason != "" && time.Now().After(w.retryTime) {
		if w.forecast, err = w.computeForecast(ctx, request, series, inputs.firstIndex); err != nil {
			w.forecast = newEmptyForecast(err)
		}
		w.inputs, w.retryTime = inputs, time.Now().Add(forecastRetryInterval)
	}
	return w.forecast
}

// findFirstForecastIndex returns the index of the first hour after series that has not ended.
func findFirstForecastIndex(series *sensor.Series, now time.Time) int {
	if len(series.Zone) == 0 {
		now = now.Add(minOffset)
	}
	index := len(series.Counts)
	for !series.GetTime(index + 1).After(now) {
		index++
	}
	return index
}

func (w *forecastWriter) computeForecast(ctx context.Context, request *trainer.Request, series *sensor.Series, firstIndex int) (*forecastFile, error) {
	if data, err := vfs.ReadFile(w.daemon.config.FS, w.daemon.config.ModelPath); err == nil {
		request.Model, _ = tensor.Parse(data) // The next round replaces a damaged file.
	}
	request.TimeLeft = forecastTimeout
	elapsedHours := firstIndex - len(series.Counts)
	counts, err := w.forecaster.Forecast(ctx, request, series, elapsedHours+forecastHours)
	if err != nil {
		return nil, err
	}
	forecast, layout := &forecastFile{Version: forecastVersion, Status: "ok"}, time.RFC3339
	if len(series.Zone) == 0 {
		layout = "2006-01-02T15:04:05"
	}
	for offset, count := range counts[elapsedHours:] {
		hour := forecastHour{Start: series.GetTime(firstIndex + offset).Format(layout)}
		if !sensor.IsGap(count) && !math.IsInf(float64(count), 0) && !series.IsOutsideService(firstIndex+offset) {
			hour.Count = new(math.Round(100*float64(max(count, 0))) / 100)
		}
		forecast.Hours = append(forecast.Hours, hour)
	}
	return forecast, nil
}
