package unit

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// laggingSource has three weeks of readings in UTC that end three hours before the clock.
type laggingSource struct{ isStale atomic.Bool }

func (s *laggingSource) LoadExactSeries(clock trainer.Clock) (*series.Series, error) {
	if s.isStale.Load() {
		return nil, fmt.Errorf("%w: sensor is stale", trainer.ErrNoData)
	}
	file := series.GenerateRecentSeries(1, 0, clock.Now.UTC().Add(-3*time.Hour)).FormatCSV()
	timeSeries, _, err := sensorfile.Read(strings.NewReader(string(file)), sensorfile.Declaration{TimeZone: "UTC"})
	return timeSeries, err
}

func (s *laggingSource) LoadTrainingSeries(clock trainer.Clock) (*series.Series, error) {
	return s.LoadExactSeries(clock)
}

// waitForForecast matches the status and the reason, joined by a comma, against pattern.
func (u *testUnit) waitForForecast(pattern string) (forecast forecastFile) {
	u.Helper()
	u.waitUntil("a forecast that matches "+pattern, func() bool {
		data, err := vfs.ReadFile(u.fs, "/unit/"+ForecastFileName)
		forecast = forecastFile{}
		return err == nil && json.Unmarshal(data, &forecast) == nil && regexp.MustCompile(pattern).MatchString(forecast.Status+","+forecast.Reason)
	})
	return forecast
}

func TestForecastNeedsNoLink(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime().Add(20 * time.Minute)))
		source, startTime := &laggingSource{}, time.Now()
		u.config.Source, u.config.Trainer = source, crowding.NewTrainer(source)
		u.config.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		u.startDaemon()
		hours := u.waitForForecast("ok").Hours
		testutil.RequireEqual(t, "hour count", len(hours), forecastHours)
		firstTime, err := time.Parse(time.RFC3339, hours[0].Start)
		if err != nil || firstTime.Before(startTime.Truncate(time.Hour)) || firstTime.After(time.Now()) || hours[forecastHours-1].Count == nil {
			t.Errorf("forecast is %+v with error %v, expected counts from the hour of %v", hours, err, startTime)
		}
	})
}

func TestTrainerCommandForecastsBehindTheGuardUntilTheSensorIsStale(t *testing.T) {
	const script = `cd "$0"; row_count=$(($(wc -l < trainer-counts.csv) - 1))
if grep -q predict trainer-request.json; then result="\"predictions\": [$(yes 1e6, | head -n $((row_count + 26))) 1e6]"; else result='"no_data": true'; fi
echo "{$result, \"tasks\": [\"predict\"]}" > trainer-result.json`
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		source, directory := &laggingSource{}, t.TempDir()
		program, err := command.New(command.Config{Arguments: []string{"sh", "-c", script, directory}, Source: source, WorkDirectory: directory})
		testutil.RequireNoError(t, err)
		u.config.Source, u.config.Trainer = source, program
		u.startDaemon()
		first := u.waitForForecast("^ok,$").Hours[0]
		testutil.RequireEqual(t, "first hour", first.Start, testchain.StartTime.ToTime().UTC().Truncate(time.Hour).Format(time.RFC3339))
		timeSeries := testutil.RequireValue(source.LoadExactSeries(trainer.Clock{Now: testchain.StartTime.ToTime()}))
		if local := float64(crowding.ForecastSeries(nil, timeSeries, 4)[3]); math.Abs(math.Log1p(*first.Count)-math.Log1p(local)) > 0.1 {
			t.Errorf("first count is %v, expected about the %v of the local model", *first.Count, local)
		}
		source.isStale.Store(true)
		u.network.FinishRounds(1)
		if forecast := u.waitForForecast("no_data"); len(forecast.Hours) != 0 || !strings.Contains(forecast.Reason, "stale") {
			t.Errorf("forecast is %+v, expected no hours and the cause", forecast)
		}
	})
}

func TestLocalModelForecastsWithoutTheTrainerCommand(t *testing.T) {
	for tasks, expectedCause := range map[string]string{"": "has not declared the task predict", `"predict"`: "no training data"} {
		t.Run(expectedCause, func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				source, directory := &laggingSource{}, t.TempDir()
				script := `echo '{"no_data": true, "tasks": [` + tasks + `]}' > "$0/trainer-result.json"`
				u.config.Source = source
				u.config.Trainer = testutil.RequireValue(command.New(command.Config{Arguments: []string{"sh", "-c", script, directory}, Source: source, WorkDirectory: directory}))
				u.startDaemon()
				testutil.RequireEqual(t, "hour count", len(u.waitForForecast("^ok,local model only: .*"+expectedCause).Hours), forecastHours)
			})
		})
	}
}

func TestPublishedLossHasAPermanentSecretFactor(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.config.Source = &laggingSource{}
		u.startDaemon()
		expected := masking.DeriveKey(u.config.Key).MaskLoss(1)
		for round := uint64(1); round <= 2; round++ {
			u.waitForLog(fmt.Sprintf(`"update saved" round=%d`, round))
			var receipt protocol.Receipt
			data, err := vfs.ReadFile(u.fs, u.readStatus().LastReceiptPath)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, json.Unmarshal(data, &receipt))
			if actual := receipt.Certificate.Envelope.Envelope.Loss.ToFloat(); actual == expected || math.Abs(float64(actual/expected-1)) > 0.2 || math.Abs(float64(actual-1)) < 0.01 {
				t.Errorf("round %d publishes the loss 1 as %v, expected a small perturbation of %v", round, actual, expected)
			}
			u.network.FinishRounds(1)
		}
	})
}

// fixedSource has the same series at every time.
type fixedSource struct{ series atomic.Pointer[series.Series] }

func (s *fixedSource) LoadExactSeries(trainer.Clock) (*series.Series, error) {
	return s.series.Load(), nil
}

func (s *fixedSource) LoadTrainingSeries(trainer.Clock) (*series.Series, error) {
	return s.series.Load(), nil
}

// newHourlySource returns hourCount hours that end before endTime in local time. isMissing selects gaps by their age in hours.
func newHourlySource(endTime time.Time, timeZone string, hourCount int, isMissing func(age int) bool) *fixedSource {
	file, source := []byte("interval_start,boardings\n"), &fixedSource{}
	for age := hourCount; age > 0; age-- {
		if isMissing == nil || !isMissing(age) {
			file = fmt.Appendf(file, "%s,%d\n", endTime.UTC().Truncate(time.Hour).Add(-time.Duration(age)*time.Hour).Format("2006-01-02 15:04"), 10+age%7)
		}
	}
	timeSeries, _, err := sensorfile.Read(strings.NewReader(string(file)), sensorfile.Declaration{TimeZone: timeZone})
	source.series.Store(testutil.RequireValue(timeSeries, err))
	return source
}

func (u *testUnit) startForecasts(source privacy.Source) {
	u.config.Source, u.config.Trainer = source, crowding.NewTrainer(source)
	u.startDaemon()
}

func TestSensorOutageMakesNoHourNull(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()))
		u.startForecasts(newHourlySource(time.Now(), "UTC", 72+17*series.HoursPerWeek, func(age int) bool {
			return age > 72 && age <= 72+9*series.HoursPerWeek || age%series.HoursPerDay == 20
		}))
		for index, hour := range u.waitForForecast("^ok,").Hours {
			testutil.RequireEqual(t, fmt.Sprint("absence of count ", index), hour.Count == nil, index == 4)
		}
	})
}

func TestForecastWithoutAZoneHasTheNext24HoursAtEveryOffset(t *testing.T) {
	for _, offset := range []time.Duration{-12 * time.Hour, 0, 9 * time.Hour, 14 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				time.Sleep(time.Until(testchain.StartTime.ToTime()))
				localTime := time.Now().UTC().Add(offset).Truncate(time.Hour)
				u.startForecasts(newHourlySource(localTime.Add(-20*time.Hour), "", 3*series.HoursPerWeek, nil))
				hours := u.waitForForecast("^ok,").Hours
				first, last := localTime.Format("2006-01-02T15:04:05"), localTime.Add(23*time.Hour).Format("2006-01-02T15:04:05")
				if hours[0].Start > first || hours[len(hours)-1].Start < last {
					t.Errorf("forecast covers %s to %s, expected %s to %s", hours[0].Start, hours[len(hours)-1].Start, first, last)
				}
			})
		})
	}
}

// serialPredictor runs one task at a time, like a trainer command, and trains for as long as it may.
type serialPredictor struct {
	countingTrainer
	lock            chan struct{}
	isSlow          atomic.Bool
	predictionCount atomic.Int32
}

func (*serialPredictor) CanPredict() bool { return true }

func (s *serialPredictor) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	s.lock <- struct{}{}
	defer func() { <-s.lock }()
	if s.isSlow.Load() {
		_ = notify.WaitForDuration(ctx, request.TimeLeft-time.Second)
	}
	return s.countingTrainer.Train(ctx, request)
}

func (s *serialPredictor) Predict(_ context.Context, _ *trainer.Request, timeSeries *series.Series, hourCount int) (crowding.Predictions, error) {
	s.lock <- struct{}{}
	defer func() { <-s.lock }()
	s.predictionCount.Add(1)
	return slices.Repeat([]float32{12}, len(timeSeries.Counts)+hourCount), nil
}

func (s *serialPredictor) Forecast(ctx context.Context, request *trainer.Request, timeSeries *series.Series, hourCount int) ([]float32, error) {
	shared, err := s.Predict(ctx, request, timeSeries, hourCount)
	return crowding.ForecastSeries(shared, timeSeries, hourCount), err
}

func TestTrainingNeitherDelaysNorDegradesTheForecast(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()))
		source, predictor := newHourlySource(time.Now(), "UTC", 3*series.HoursPerWeek, nil), &serialPredictor{lock: make(chan struct{}, 1)}
		complete := source.series.Load()
		source.series.Store(complete.Slice(0, len(complete.Counts)-1))
		u.config.Source, u.config.Trainer = source, predictor
		u.startDaemon()
		time.Sleep(time.Minute)
		previous, predictionCount := u.waitForForecast("^ok,$"), predictor.predictionCount.Load()
		predictor.isSlow.Store(true)
		u.network.FinishRounds(1)
		time.Sleep(time.Second)
		complete.Counts[len(complete.Counts)-1] = 900
		source.series.Store(complete)
		time.Sleep(59 * time.Second)
		if current := u.waitForForecast("^ok,"); current.Reason != "" || reflect.DeepEqual(current, previous) {
			t.Errorf("a minute after a reading the forecast is unchanged, or has the reason %q", current.Reason)
		}
		time.Sleep(mockstore.RoundPeriod)
		testutil.RequireEqual(t, "predictions after the training", predictor.predictionCount.Load(), predictionCount+1)
	})
}

func TestNewStopHasNoCountOutsideItsService(t *testing.T) {
	for _, dayCount := range []int{2, 3, 6, 8, 13, 15} {
		t.Run(fmt.Sprint(dayCount, " days"), func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				time.Sleep(time.Until(testchain.StartTime.ToTime()))
				u.startForecasts(newHourlySource(time.Now(), "UTC", dayCount*series.HoursPerDay, func(age int) bool { return age%series.HoursPerDay == 20 }))
				for index, hour := range u.waitForForecast("^ok,").Hours {
					testutil.RequireEqual(t, fmt.Sprint("absence of count ", index), hour.Count == nil, index == 4)
				}
			})
		})
	}
}

func TestTaskPredictIsKnownAfterARestartWithoutAForecast(t *testing.T) {
	const script = `cd "$0"; row_count=$(($(wc -l < trainer-counts.csv) - 1))
if grep -q predict trainer-request.json; then result="\"predictions\": [$(yes 5, | head -n $((row_count + 26))) 5]"; else result='"no_data": true'; fi
echo "{$result, \"tasks\": [\"predict\"]}" > trainer-result.json`
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		source, directory := &laggingSource{}, t.TempDir()
		startDaemon := func() {
			u.config.Source = source
			u.config.Trainer = testutil.RequireValue(command.New(command.Config{Arguments: []string{"sh", "-c", script, directory}, Source: source, WorkDirectory: directory}))
			u.startDaemon()
		}
		startDaemon()
		u.waitForForecast("^ok,$")
		source.isStale.Store(true)
		u.network.FinishRounds(1)
		u.waitForForecast("no_data")
		u.cutPower()
		source.isStale.Store(false)
		u.config.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
		startDaemon()
		testutil.RequireEqual(t, "reason", u.waitForForecast("^ok,").Reason, "")
	})
}
