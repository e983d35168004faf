package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// maxOffset is the largest distance of a local time from UTC.
const maxOffset = 14 * time.Hour

// ErrWithheldHistory reports a unit that has enough readings only with those from before its record
// of noisy counts.
var ErrWithheldHistory = errors.New("an earlier unit may have trained on the older readings; copy its noisy-hours.bin, or set train_on_earlier_readings = true if there was none")

// ErrUnrecordedHistory reports a source with UsesOnlyRecord whose record has too few hours.
var ErrUnrecordedHistory = errors.New("too few hours have a recorded noisy count")

// FileSource is the Source of a unit. It follows a sensor CSV file that another program writes.
// Its methods are safe for concurrent use.
type FileSource struct {
	Path    string
	Options Options
	// LoadKey returns the private key of the unit.
	LoadKey func() (*protocol.PrivateKey, error)
	// Directory, in FS, holds the record of noisy counts.
	FS        vfs.FS
	Directory string
	// DeviceDirectory, in FS, holds the records that all units of the device share.
	DeviceDirectory string
	// MayUseEarlierHours is asked if Directory has no noisy count yet. If it returns false, the
	// hours that are complete by then never get one, because they may have had another.
	MayUseEarlierHours func(trainer.Clock) bool
	// IsEnrolled, unless nil, postpones that until it returns true, because an earlier unit may train until this one replaces it.
	IsEnrolled func() bool
	// IsReadOnly leaves the record unchanged. The caller must then publish nothing.
	IsReadOnly bool
	// UsesOnlyRecord draws no new noisy count. With IsReadOnly, it is for a trainer that could keep its input.
	UsesOnlyRecord bool
	// Logger receives each new Report.
	Logger *slog.Logger

	mutex      sync.Mutex
	follower   follower
	report     Report
	firstShare sync.Once
	// The file had modificationTime at readTime, and an earlier one at minWriteTime.
	modificationTime, readTime, minWriteTime time.Time
	// shrinkTime is the first of consecutive trainings at which the file had lost rows of its latest hours, or zero.
	shrinkTime time.Time
}

// GetReport tells how the file was last read.
func (s *FileSource) GetReport() *Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.report)
}

// LoadExactSeries implements Source.
func (s *FileSource) LoadExactSeries(clock trainer.Clock) (*Series, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, err := s.loadCompleteHours(clock)
	if err != nil {
		return nil, err
	}
	// The forecast calls this at the start, long before the first sampled round would pass an existing
	// record to the device, or fail.
	s.firstShare.Do(func() {
		if err := s.shareExistingRecord(data); err != nil {
			s.Logger.Warn("the unit cannot train", "error", err)
		}
	})
	return data.series, nil
}

// shareExistingRecord leaves an empty record unchanged, because LoadTrainingSeries sets its floor.
func (s *FileSource) shareExistingRecord(data *hourlyData) error {
	record, err := openRecord(s.FS, s.Directory, noiseRecordFileNames)
	if err != nil {
		return err
	}
	if len(record.entries) > 0 {
		return s.shareRecord(record, data, func(*noiseRecord) error { return nil })
	}
	lock, err := s.lockDeviceDirectory()
	if err != nil {
		return err
	}
	return lock.Close()
}

// LoadTrainingSeries implements Source. Each noisy count is durable before it is returned.
func (s *FileSource) LoadTrainingSeries(clock trainer.Clock) (*Series, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, err := s.loadCompleteHours(clock)
	if err != nil {
		return nil, err
	}
	record, err := openRecord(s.FS, s.Directory, noiseRecordFileNames)
	if err != nil {
		return nil, err
	}
	if len(record.entries) == 0 {
		switch {
		case s.MayUseEarlierHours(clock):
			record.floor = hourIdentity{}
		case record.floor == hourIdentity{} && clock.IsUnverified:
			return nil, fmt.Errorf("%w: the unit has no record of noisy counts, and no verified time yet", trainer.ErrNoData)
		case record.floor == hourIdentity{} && s.IsEnrolled != nil && !s.IsEnrolled():
			return nil, fmt.Errorf("%w: the unit has no record of noisy counts, and the stores have not confirmed its enrollment yet", trainer.ErrNoData)
		default:
			record.floor = cmp.Or(record.floor, data.findFirstNewHour(clock.Now))
		}
	}
	var noisy *Series
	err = s.shareRecord(record, data, func(snapshot *noiseRecord) (err error) {
		noisy, err = s.applyNoise(&record.noiseRecord, snapshot, data, clock)
		return err
	})
	if err != nil {
		return nil, err
	}
	return noisy.TrimGaps(), nil
}

// findFirstNewHour returns the first hour on which no unit can have trained before now. The file may
// end earlier, and get the hours in between later.
func (d *hourlyData) findFirstNewHour(now time.Time) hourIdentity {
	lastHour := d.series.StartHour + int64(len(d.series.Counts)) - 1
	last := d.totals[lastHour].written.hourIdentity
	return last.addHours(max(1, (now.Add(d.uncertainty).Unix()-last.utcStart)/secondsPerHour))
}

// applyNoise returns the noisy series of data, adds its new counts to record, and updates snapshot.
func (s *FileSource) applyNoise(record, snapshot *noiseRecord, data *hourlyData, clock trainer.Clock) (*Series, error) {
	key, err := s.LoadKey()
	if err != nil {
		return nil, err
	}
	// Until the first training, a correction of the file or of the options still takes effect.
	if err := privacy.CheckHistory(data.series); err != nil {
		return nil, err
	}
	if s.isBeingRewritten(data, snapshot, clock.Now) {
		return nil, fmt.Errorf("%w: %s has just lost rows of its latest hours, so its export may be unfinished", trainer.ErrNoData, s.Path)
	}
	data.move = data.findMove(snapshot)
	data.move.isUnmoved, data.move.revision = record.hasUnmovedRows(snapshot, data), snapshot.floor.notation.getRevision()
	lookup := record.lookUpCounts(data)
	if err := privacy.CheckHistory(lookup.buildSeries(func(int) float32 { return 0 })); err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrWithheldHistory)
	}
	if s.UsesOnlyRecord {
		recorded := lookup.buildSeries(func(int) float32 { return gap })
		if err := privacy.CheckHistory(recorded); err != nil {
			return nil, ErrUnrecordedHistory
		}
		return recorded, nil
	}
	if clock.IsUnverified {
		if lookup.withholdLastHours(); privacy.CheckHistory(lookup.buildSeries(func(int) float32 { return 0 })) != nil {
			return nil, fmt.Errorf("%w: the latest hours may be incomplete, and the unit has no verified time yet", trainer.ErrNoData)
		}
	}
	noisy := record.drawMissingCounts(lookup, privacy.DeriveNoiseKey(key))
	data.updateSnapshot(snapshot, record, lookup.revision)
	return noisy, nil
}

func (s *FileSource) loadCompleteHours(clock trainer.Clock) (*hourlyData, error) {
	file, err := openRegularFile(s.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", trainer.ErrNoData, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	options, hour := s.Options, clock.Now.Unix()/secondsPerHour
	options.TimeZone = cmp.Or(options.TimeZone, clock.TimeZone)
	data, err := s.follower.readFile(file, options, hour-maxHistoryHours, hour+1)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Path, err)
	}
	s.logReport(&data.report)
	data.removeOpenHours(clock.Now, s.estimateWriteTime(clock.Now))
	if cause := findSensorFault(data.series, clock.Now); cause != "" {
		return nil, fmt.Errorf("%w: %s (%s: %s)", trainer.ErrNoData, cause, s.Path, &data.report)
	}
	return data, nil
}

func (s *FileSource) logReport(report *Report) {
	level := slog.LevelInfo
	if report.CountSkippedLines() > 0 {
		level = slog.LevelWarn
	}
	if *report != s.report {
		s.report = *report
		s.Logger.Log(context.Background(), level, "sensor file read", "path", s.Path, "skipped_lines", report.CountSkippedLines(), "detail", report.String())
	}
}

// estimateWriteTime returns the time, up to now, for which the file can have readings. The clock that set its modification
// time may be wrong, so this takes the latest of that time, the one that its age gives, and the last read before the change.
func (s *FileSource) estimateWriteTime(now time.Time) time.Time {
	if modificationTime := s.follower.info.ModTime(); !modificationTime.Equal(s.modificationTime) {
		s.modificationTime, s.minWriteTime = modificationTime, s.readTime
	}
	s.readTime = now
	age := min(time.Since(s.modificationTime), now.Sub(s.modificationTime))
	if age <= now.Sub(s.minWriteTime)+maxWriterClockLag { // An older file is a late copy.
		age = min(age, now.Sub(s.minWriteTime))
	}
	age -= maxEarlyWriteDuration
	if age > maxExportAge {
		return now
	}
	return now.Add(-max(0, age))
}

// isBeingRewritten reports whether the file may be the first part of an export that is sorted by door or route.
func (s *FileSource) isBeingRewritten(data *hourlyData, snapshot *noiseRecord, now time.Time) bool {
	if !data.hasLostLatestRows(snapshot) {
		s.shrinkTime = time.Time{}
		return false
	} else if s.shrinkTime.IsZero() {
		s.shrinkTime = now
	}
	age := min(time.Since(s.modificationTime), now.Sub(s.modificationTime))
	return age < maxRewritePause && now.Sub(s.shrinkTime) < maxRewriteDuration
}

// removeOpenHours removes the hours at the end to which the sensor may still add rows, and those that had not ended at
// writeTime. An export may have a partial count or a zero for them.
func (d *hourlyData) removeOpenHours(now, writeTime time.Time) {
	endIndex, uncertainty := len(d.series.Counts), d.uncertainty
	for index := endIndex - 1; index >= 0 && d.series.GetTime(index).After(writeTime.Add(uncertainty)); index-- {
		if d.series.Counts[index] > 0 { // Passengers after writeTime refute it.
			writeTime = now
			break
		}
	}
	if endIndex > 0 && !d.hasOneRowPerHour && (d.isLastHourPartial || d.series.GetTime(endIndex).After(now.Add(-uncertainty))) {
		endIndex--
	}
	// An export may lack its last line ending. If its rows ascend, that line belongs to unendedHour or a later one.
	if index := int(d.unendedHour - d.series.StartHour); !d.hasOneRowPerHour && index >= max(0, len(d.series.Counts)-maxUnendedHours) {
		endIndex = min(endIndex, index)
	}
	for endIndex > 0 && d.series.GetTime(endIndex).After(writeTime.Add(uncertainty)) {
		endIndex--
	}
	d.series = d.series.Slice(0, endIndex).TrimGaps()
}

// findSensorFault describes why series has no usable recent readings, or returns "". It also
// removes the earlier periods in which the sensor was stuck.
func findSensorFault(series *Series, now time.Time) string {
	silentHours, stuckHours := int(now.Sub(series.GetTime(len(series.Counts))).Hours()), series.RemoveStuckRuns()
	switch {
	case len(series.Counts) == 0:
		return fmt.Sprintf("sensor is stale or new: no complete hour of the last %d weeks has a reading", maxHistoryHours/HoursPerWeek)
	case silentHours >= maxSilentHours:
		return fmt.Sprintf("sensor is stale: its latest reading is %d hours old, and the limit is %d", silentHours, maxSilentHours)
	case stuckHours > 0:
		return fmt.Sprintf("sensor is stuck: its last %d hourly counts are equal", stuckHours)
	default:
		return ""
	}
}
