package privacy

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/masking"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrWithheldHistory reports a unit that has enough readings only with hours that its log has skipped.
var ErrWithheldHistory = errors.New("an earlier unit may have trained on the older readings")

// ErrUnloggedHistory reports a source with UsesOnlyLog whose log has too few hours.
var ErrUnloggedHistory = errors.New("too few hours have a logged noisy count")

// LogSource is the Source of a unit. It takes every noisy count from the log of its sensor.
type LogSource struct {
	// Read reads the sensor file. Calls are sequential.
	Read func(trainer.Clock) (*Readings, error)
	// SensorID names the log, together with the count column and the stop of the readings.
	SensorID string
	// LoadKey returns the private key of the unit.
	LoadKey func() (*protocol.PrivateKey, error)
	// DeviceDirectory, in FS, holds the logs that all units of the device share. Directory holds this unit's copies.
	FS                         vfs.FS
	DeviceDirectory, Directory string
	// MayUseEarlierHours reports whether no unit can have trained on the hours from before the log began.
	// Otherwise they never get a noisy count, because they may have had another.
	MayUseEarlierHours func(trainer.Clock) bool
	// IsEnrolled, unless nil, postpones the beginning of a log until it returns true, because an earlier unit
	// may train until this one replaces it.
	IsEnrolled func() bool
	// IsReadOnly leaves the log unchanged. The caller must then publish nothing.
	IsReadOnly bool
	// UsesOnlyLog draws no new noisy count. With IsReadOnly, it is for a trainer that could keep its input.
	UsesOnlyLog bool
	Logger      *slog.Logger

	mutex      sync.Mutex
	writes     writeObserver
	hasStarted bool
	// lastUse describes the device's log after this process last wrote it.
	lastUse struct {
		name       protocol.Hash
		entryCount int
	}
}

// LoadExactSeries implements Source.
func (s *LogSource) LoadExactSeries(clock trainer.Clock) (*series.Series, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	readings, err := s.readCompleteHours(clock)
	if err != nil {
		return nil, err
	}
	// The forecast calls this at the start and for each update. The unit thus restores a lost log of the device, or
	// reports that it cannot write there, long before its next sampled round.
	if !s.hasStarted || s.hasLostEntries() {
		s.hasStarted = true
		if err := s.useLog(readings, clock, func(*unitLog) error { return nil }); err != nil {
			s.Logger.Warn("the unit cannot train", "error", err)
		}
	}
	return readings.Series, nil
}

// LoadTrainingSeries implements Source. It appends the hours that have settled, and returns the logged counts of the
// hours for which the file has a reading. Each is durable before it is returned.
func (s *LogSource) LoadTrainingSeries(clock trainer.Clock) (noisy *series.Series, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	readings, err := s.readCompleteHours(clock)
	if err != nil {
		return nil, err
	}
	err = s.useLog(readings, clock, func(log *unitLog) error {
		lastHour, err := s.findLastClosedHour(log, clock)
		if err == nil {
			noisy, err = s.appendSettledHours(log, lastHour, clock)
		}
		return err
	})
	return noisy, err
}

func (s *LogSource) readCompleteHours(clock trainer.Clock) (*Readings, error) {
	readings, err := s.Read(clock)
	if err != nil {
		return nil, err
	}
	writeTime := s.writes.estimateWriteTime(readings.ModificationTime, clock.Now)
	readings.settledEnd = readings.findSettledEnd(clock.Now)
	readings.Series = readings.cutAfter(readings.findCompleteEnd(clock.Now, writeTime))
	if cause := findSensorFault(readings.Series, clock.Now); cause != "" {
		return nil, fmt.Errorf("%w: %s (%s: %s)", trainer.ErrNoData, cause, readings.Path, readings.Report)
	}
	return readings, nil
}

func (s *LogSource) useLog(readings *Readings, clock trainer.Clock, use func(*unitLog) error) error {
	lock, err := s.lockDeviceDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := s.openLog(readings, clock.Now)
	if err != nil {
		return err
	}
	return use(log)
}

// findLastClosedHour returns the hour above which new counts may be drawn. It begins an empty log.
func (s *LogSource) findLastClosedHour(log *unitLog, clock trainer.Clock) (int64, error) {
	lastHour, startHour := log.findLastHour(kindCount, kindSkip), log.findLastHour(kindStart)
	// Skipped hours do not show that the log is complete: they may come from a unit that has left another stop.
	hasBegun := startHour != noHour || log.findLastHour(kindCount) != noHour
	switch {
	case hasBegun && startHour <= lastHour || s.MayUseEarlierHours(clock):
		return lastHour, nil
	case hasBegun:
		return startHour, nil
	case clock.IsUnverified:
		return 0, fmt.Errorf("%w: the unit has no noise log, and no verified time yet", trainer.ErrNoData)
	case s.IsEnrolled != nil && !s.IsEnrolled():
		return 0, fmt.Errorf("%w: the unit has no noise log, and the stores have not confirmed its enrollment yet",
			trainer.ErrNoData)
	}
	startHour = log.readings.findLastEndedHour(clock.Now)
	return max(lastHour, startHour), log.addEntries([]entry{log.readings.newEntry(kindStart, startHour, 0)})
}

// appendSettledHours draws the hours above lastHour, and returns the noisy series. It appends nothing while that
// series is too short to train on, so that until then a correction of the file or its settings takes effect.
func (s *LogSource) appendSettledHours(log *unitLog, lastHour int64, clock trainer.Clock) (*series.Series, error) {
	readings, exact := log.readings, log.readings.Series
	if err := checkHistory(exact); err != nil {
		return nil, err
	}
	privateKey, err := s.LoadKey()
	if err != nil {
		return nil, err
	}
	key, loggedCounts := NoiseKey(masking.DeriveKey(privateKey)), readings.indexCounts(log.entries)
	noisy := &series.Series{StartHour: exact.StartHour, Counts: slices.Clone(exact.Counts), Zone: exact.Zone}
	var drawn []entry
	var skippedCount int
	for index, count := range exact.Counts {
		hour := exact.StartHour + int64(index)
		loggedCount, isLogged := loggedCounts[hour]
		switch noisy.Counts[index] = series.Gap; {
		case series.IsGap(count):
		case isLogged:
			noisy.Counts[index] = loggedCount
		case hour <= lastHour:
			skippedCount++
		// The unit's own clock settles no hour, because it may share an error with the sensor's.
		case !s.UsesOnlyLog && !clock.IsUnverified && !exact.GetTime(index+1).After(readings.settledEnd):
			noisy.Counts[index] = key.drawCount(hour, count)
			drawn = append(drawn, readings.newEntry(kindCount, hour, noisy.Counts[index]))
		}
	}
	switch err := checkHistory(noisy); {
	case err == nil:
	case exact.CountReadings()-skippedCount < MinTrainingHours:
		advice := "if this sensor had another sensor_id or data_file, set sensor_id to that value"
		if lastHour > log.findLastHour(kindCount, kindSkip) {
			advice = "copy its noisy-hours.bin, or set train_on_earlier_readings = true if there was none"
		}
		return nil, fmt.Errorf("%w: %w; %s", err, ErrWithheldHistory, advice)
	case s.UsesOnlyLog:
		return nil, ErrUnloggedHistory
	default:
		return nil, fmt.Errorf("%w; the latest hours have not settled by a verified time", err)
	}
	if len(drawn) > 0 {
		if err := log.addEntries(drawn); err != nil {
			return nil, err
		}
	}
	return noisy.TrimGaps(), nil
}
