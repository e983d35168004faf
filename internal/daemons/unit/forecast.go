package unit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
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
	canPredict           bool
}

// forecastWriter keeps the forecast file current. It has its own goroutine, because a stop needs
// forecasts also while its link is down.
type forecastWriter struct {
	daemon     *Daemon
	forecaster sensor.Forecaster
	// hasPredicted tells that the forecast before a restart used the forecaster. A trainer command
	// declares its tasks only when it runs.
	hasPredicted bool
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
	writer := &forecastWriter{daemon: d, forecaster: forecaster}
	if data, err := vfs.ReadFile(d.config.FS, d.config.ForecastPath); err == nil {
		var previous forecastFile
		writer.hasPredicted = json.Unmarshal(data, &previous) == nil && previous.Reason == ""
	}
	for ctx.Err() == nil {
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
	previous, _ := vfs.ReadFile(config.FS, config.ForecastPath) // An unreadable file is replaced.
	forecast := w.getForecast(ctx)
	content, err := json.Marshal(forecast)
	if content = append(content, '\n'); err != nil || ctx.Err() != nil || bytes.Equal(content, previous) {
		return err
	}
	if forecast.Reason != "" {
		w.daemon.logger.Warn("no forecast from the shared model", "status", forecast.Status, "cause", forecast.Reason)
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
	config, request := &w.daemon.config, w.daemon.buildForecastRequest()
	series, err := config.Source.LoadExactSeries(request.Clock)
	if err != nil {
		return newEmptyForecast(err)
	}
	series = series.Slice(max(0, len(series.Counts)-forecastHistoryHours), len(series.Counts))
	inputs := forecastInputs{
		series:     protocol.HashValue([]any{series.FormatCSV(), request.Clock.TimeZone, request.Config}),
		firstIndex: findFirstForecastIndex(series, request.Clock.Now),
		canPredict: w.hasPredicted || w.forecaster.CanPredict(),
	}
	if info, err := config.FS.Stat(config.ModelPath); err == nil {
		inputs.modelTime, inputs.modelSize = info.ModTime().UnixNano(), info.Size()
	}
	if inputs != w.inputs || w.forecast.Reason != "" && time.Now().After(w.retryTime) {
		w.forecast = w.computeForecast(ctx, request, series, &inputs)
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

// computeForecast uses the guard's local model alone if the forecaster fails.
func (w *forecastWriter) computeForecast(ctx context.Context, request *trainer.Request, series *sensor.Series, inputs *forecastInputs) *forecastFile {
	if data, err := vfs.ReadFile(w.daemon.config.FS, w.daemon.config.ModelPath); err == nil {
		request.Model, _ = tensor.Parse(data) // The next round replaces a damaged file.
	}
	request.TimeLeft = forecastTimeout
	firstIndex, elapsedHours := inputs.firstIndex, inputs.firstIndex-len(series.Counts)
	counts, err := []float32(nil), errors.New("trainer command has not declared the task predict")
	if inputs.canPredict {
		counts, err = w.forecaster.Forecast(ctx, request, series, elapsedHours+forecastHours)
	}
	forecast, layout := &forecastFile{Version: forecastVersion, Status: "ok"}, time.RFC3339
	if err != nil {
		counts, forecast.Reason = crowding.ForecastSeries(nil, series, elapsedHours+forecastHours), "local model only: "+err.Error()
	}
	if len(series.Zone) == 0 {
		layout = "2006-01-02T15:04:05"
	}
	for offset, count := range counts[elapsedHours:] {
		hour := forecastHour{Start: series.GetTime(firstIndex + offset).Format(layout)}
		if !series.IsOutsideService(firstIndex + offset) {
			hour.Count = new(math.Round(100*float64(max(count, 0))) / 100)
		}
		forecast.Hours = append(forecast.Hours, hour)
	}
	return forecast
}
