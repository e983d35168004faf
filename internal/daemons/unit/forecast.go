package unit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// ForecastFileName is the default ForecastPath of the task "default" in Config.Directory.
const ForecastFileName = "forecast.json"

const (
	forecastVersion = 1
	forecastHours   = 24
	// forecastHistoryHours limits the readings from which a forecast is made.
	forecastHistoryHours = 9 * series.HoursPerWeek
	// forecastInterval is the time between two looks at the sensor file and the model file, and
	// maxForecastWait the time after which the file gets an interim forecast. Their sum is below a minute.
	forecastInterval, maxForecastWait = 30 * time.Second, 20 * time.Second
	// forecastTimeout limits a trainer command, and forecastRetryInterval follows its failure.
	forecastTimeout, forecastRetryInterval = time.Minute, 10 * time.Minute
	// minOffset and maxOffset are those of the westernmost and the easternmost local time.
	minOffset, maxOffset = -12 * time.Hour, 14 * time.Hour
)

// forecastFile is the content of Config.ForecastPath. docs/units.md describes it.
type forecastFile struct {
	Version int    `json:"version"`
	Status  string `json:"status"`
	Reason  string `json:"reason,omitempty"`
	// MissingSensorKey is the key of the section [sensor] without which the sensor file is refused.
	MissingSensorKey string         `json:"missing_sensor_key,omitempty"`
	Hours            []forecastHour `json:"hours"`
}

type forecastHour struct {
	Start string   `json:"start"`
	Count *float64 `json:"count"`
}

// forecastInputs determines a forecast.
type forecastInputs struct {
	series               protocol.Hash
	firstIndex, endIndex int
	// isOutsideService starts at firstIndex.
	isOutsideService     [forecastHours + (maxOffset-minOffset)/time.Hour]bool
	modelTime, modelSize int64
	canPredict           bool
	// isClockUnverified tells that a trainer command gets no noisy count of the latest hour.
	isClockUnverified bool
}

// forecastWriter keeps the forecast file current. It has its own goroutine, because a stop needs
// forecasts also while its link is down.
type forecastWriter struct {
	task       *task
	forecaster trainer.Forecaster
	// hasPredicted tells that the forecaster could predict before a restart. A trainer command
	// declares its tasks only when it runs.
	hasPredicted bool
	// lastRun has ended, and after a failure expires at retryTime. pendingRun has not. Both may be nil.
	lastRun, pendingRun *forecastRun
	retryTime           time.Time
}

// writeForecasts runs until ctx ends. couldPredict is the stored state.CanPredict, which release 0.3.0 did not write.
func (t *task) writeForecasts(ctx context.Context, couldPredict bool) {
	forecaster, isForecaster := t.config.Trainer.(trainer.Forecaster)
	if !isForecaster || t.config.Source == nil || t.config.ForecastPath == "" {
		return
	}
	writer := &forecastWriter{task: t, forecaster: forecaster, hasPredicted: couldPredict}
	if data, err := vfs.ReadFile(t.config.FS, t.config.ForecastPath); err == nil && !couldPredict {
		var previous forecastFile
		writer.hasPredicted = json.Unmarshal(data, &previous) == nil && previous.Reason == ""
	}
	for ctx.Err() == nil {
		if err := writer.updateFile(ctx); err != nil {
			t.logger.Warn("writing the forecast failed", "error", err)
		}
		var runEnded <-chan struct{}
		if writer.pendingRun != nil {
			runEnded = writer.pendingRun.ended
		}
		select {
		case <-ctx.Done():
		case <-runEnded:
			writer.finishRun()
		case <-t.forecastRequests:
		case <-time.After(forecastInterval):
		}
	}
	if writer.pendingRun != nil {
		<-writer.pendingRun.ended
	}
}

func (d *Daemon) requestForecasts() {
	for _, t := range d.configuredTasks {
		notify.Wake(t.forecastRequests)
	}
}

func (w *forecastWriter) updateFile(ctx context.Context) error {
	config := &w.task.config
	previous, _ := vfs.ReadFile(config.FS, config.ForecastPath) // An unreadable file is replaced.
	// A trainer command declares its tasks when it first runs, so until then a forecast without it is no fault.
	hasRun := w.hasPredicted || w.task.hasDeclaredTasks()
	forecast, level := *w.getForecast(ctx), slog.LevelWarn
	if !hasRun && forecast.Status == "ok" && forecast.Reason != "" {
		forecast.Reason, level = "local model only: trainer command has not trained yet", slog.LevelInfo
	}
	if w.task == w.task.defaultTask {
		w.task.reporter.missingSensorKey.Store(forecast.MissingSensorKey)
	}
	content, err := json.Marshal(forecast)
	if content = append(content, '\n'); err != nil || ctx.Err() != nil || bytes.Equal(content, previous) {
		return err
	}
	if forecast.Reason != "" {
		w.task.logger.Log(ctx, level, "no forecast from the shared model", "status", forecast.Status, "cause", forecast.Reason)
	}
	if err := w.task.makeModelDirectory(config.FS.PathDir(config.ForecastPath)); err != nil {
		return err
	}
	defer w.task.addPermissions(config.ForecastPath, modelPermissions)
	return vfs.WriteFileAtomic(config.FS, config.ForecastPath, content)
}

func newEmptyForecast(err error) *forecastFile {
	forecast := &forecastFile{Version: forecastVersion, Status: "no_data", Reason: err.Error(), Hours: []forecastHour{}}
	if missing, isMissing := errors.AsType[*sensorfile.MissingKeyError](err); isMissing {
		forecast.MissingSensorKey = missing.Key
	}
	return forecast
}

func (w *forecastWriter) getForecast(ctx context.Context) *forecastFile {
	config, request := &w.task.config, w.task.buildForecastRequest()
	timeSeries, err := config.Source.LoadExactSeries(request.Clock)
	if err != nil {
		return newEmptyForecast(err)
	}
	whole, omittedCount := timeSeries, max(0, len(timeSeries.Counts)-forecastHistoryHours)
	timeSeries = timeSeries.Slice(omittedCount, len(timeSeries.Counts))
	inputs := forecastInputs{
		series:     protocol.HashValue([]any{timeSeries.FormatCSV(), request.Clock.TimeZone, request.Config}),
		canPredict: w.hasPredicted && !w.task.hasDeclaredTasks() || w.forecaster.CanPredict(), isClockUnverified: request.Clock.IsUnverified,
	}
	inputs.firstIndex, inputs.endIndex = findForecastRange(timeSeries, request.Clock.Now)
	for offset := range inputs.endIndex - inputs.firstIndex {
		inputs.isOutsideService[offset] = whole.IsOutsideService(omittedCount + inputs.firstIndex + offset)
	}
	if info, err := config.FS.Stat(config.ModelPath); err == nil {
		inputs.modelTime, inputs.modelSize = info.ModTime().UnixNano(), info.Size()
	}
	if last := w.lastRun; last != nil && last.inputs == inputs && (last.forecast.Reason == "" || time.Now().Before(w.retryTime)) {
		return last.forecast
	}
	if w.pendingRun == nil {
		w.pendingRun = w.startRun(ctx, request, timeSeries, inputs)
		select {
		case <-w.pendingRun.ended:
			w.finishRun()
			return w.lastRun.forecast
		case <-time.After(maxForecastWait):
		}
	}
	if w.lastRun != nil && w.lastRun.inputs == inputs {
		return w.lastRun.forecast
	}
	return w.lastRun.adaptForecast(timeSeries, &inputs)
}

func (w *forecastWriter) finishRun() {
	w.lastRun, w.pendingRun, w.retryTime = w.pendingRun, nil, time.Now().Add(forecastRetryInterval)
}

// findForecastRange returns the indexes of the hours after series that have not ended, up to
// forecastHours from now. Without a zone, that holds for every possible local time.
func findForecastRange(timeSeries *series.Series, now time.Time) (firstIndex, endIndex int) {
	findIndex := func(localTime time.Time) int {
		index := len(timeSeries.Counts)
		for !timeSeries.GetTime(index + 1).After(localTime) {
			index++
		}
		return index
	}
	if len(timeSeries.Zone) == 0 {
		return findIndex(now.Add(minOffset)), findIndex(now.Add(maxOffset)) + forecastHours
	}
	return findIndex(now), findIndex(now) + forecastHours
}

// newForecast formats the counts of the hours after series. After err, it uses the guard's local model alone.
func newForecast(timeSeries *series.Series, inputs *forecastInputs, counts []float32, err error) *forecastFile {
	firstIndex, elapsedHours := inputs.firstIndex, inputs.firstIndex-len(timeSeries.Counts)
	forecast, layout := &forecastFile{Version: forecastVersion, Status: "ok"}, time.RFC3339
	if err != nil {
		counts, forecast.Reason = crowding.ForecastSeries(nil, timeSeries, inputs.endIndex-len(timeSeries.Counts)), "local model only: "+err.Error()
	}
	if len(timeSeries.Zone) == 0 {
		layout = "2006-01-02T15:04:05"
	}
	for offset, count := range counts[elapsedHours:] {
		hour := forecastHour{Start: timeSeries.GetTime(firstIndex + offset).Format(layout)}
		if !inputs.isOutsideService[offset] {
			hour.Count = new(math.Round(100*float64(max(count, 0))) / 100)
		}
		forecast.Hours = append(forecast.Hours, hour)
	}
	return forecast
}
