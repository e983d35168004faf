package sensor

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// DeviceDirectoryVariable names the environment variable that replaces DefaultDeviceDirectory, for
// a machine that stands for several devices.
const DeviceDirectoryVariable = "FEDLEDGER_NOISE_DIRECTORY"

// DefaultDeviceDirectory depends neither on the user nor on unit.toml, so that two networks cannot
// be separated by accident. It has a subdirectory for each file, count column and stop. See
// journal/privacy.md.
const DefaultDeviceDirectory = "/var/lib/fedledger/noise"

// totalsFileNames hold a noiseRecord with the end of buildTotalsRecord in place of noisy counts.
var totalsFileNames = [2]string{"totals.bin", "totals.backup.bin"}

// version1TotalsFileNames keep version 1, because a unit of release 0.3.0 reads those of every stop of its device.
var version1TotalsFileNames = [2]string{"recent-totals.bin", "recent-totals.backup.bin"}

func (s *FileSource) openTotals(directory string) (*storedRecord, error) {
	totals, err := openRecord(s.FS, directory, totalsFileNames)
	if err != nil || len(totals.entries) > 0 {
		return totals, err
	}
	earlier, err := openRecord(s.FS, directory, version1TotalsFileNames)
	if err == nil {
		totals.noiseRecord = earlier.noiseRecord
	}
	return totals, err
}

// saveVersion1Totals lets a unit of release 0.3.0 recognize that it reads a copy. It then refuses the record in
// directory, and draws no second noisy counts. That release compares only counted hours, so a second directory
// with an empty record has the totals of the other interval label.
func (s *FileSource) saveVersion1Totals(directory string, data *hourlyData) error {
	otherTotals := data.endTotals
	if data.report.HasEndLabels {
		otherTotals = data.writtenTotals
	}
	otherDirectory := s.getOtherLabelDirectory(directory)
	if err := vfs.MakeDirectory(s.FS, otherDirectory); err != nil {
		return err
	}
	emptyRecord, err := openRecord(s.FS, otherDirectory, noiseRecordFileNames)
	if err == nil {
		err = emptyRecord.saveChanges()
	}
	if err != nil {
		return err
	}
	return errors.Join(s.writeVersion1Totals(directory, data, func(hour int64) float64 { return data.totals[hour].total }),
		s.writeVersion1Totals(otherDirectory, data, func(hour int64) float64 { return otherTotals[data.totals[hour].written.writtenStart/secondsPerHour] }))
}

func (s *FileSource) writeVersion1Totals(directory string, data *hourlyData, getTotal func(hour int64) float64) error {
	hours := data.hours[max(0, len(data.hours)-maxComparedHours):]
	totals := recordVersion1{TimeZone: data.report.TimeZone, HasLocalTimes: data.hasLocalTimes, StartHour: hours[0]}
	totals.Counts = slices.Repeat([]uint32{math.Float32bits(gap)}, int(hours[len(hours)-1]+1-hours[0]))
	for _, hour := range hours {
		totals.Counts[hour-hours[0]] = math.Float32bits(float32(getTotal(hour)))
	}
	path, content := s.FS.PathJoin(directory, version1TotalsFileNames[0]), formatRecordFile(1, protocol.Encode(&totals))
	if saved, err := vfs.ReadFile(s.FS, path); err == nil && bytes.Equal(saved, content) {
		return nil
	}
	return vfs.WriteFileAtomic(s.FS, path, content)
}

// shareRecord calls update with the noisy counts in own that any unit of the device has drawn for
// the same readings, and then makes own durable for all of them. update also gets the stored rowSnapshot of the file.
func (s *FileSource) shareRecord(own *storedRecord, data *hourlyData, update func(snapshot *noiseRecord) error) error {
	lock, err := s.lockDeviceDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	directory, err := s.selectFileDirectory(data)
	if err != nil {
		return err
	}
	device, deviceErr := openRecord(s.FS, directory, noiseRecordFileNames)
	totals, totalsErr := s.openTotals(directory)
	snapshot, snapshotErr := openRecord(s.FS, directory, snapshotFileNames)
	if err := errors.Join(deviceErr, totalsErr, snapshotErr); err != nil {
		return err
	}
	// The earlier totals stay, so that a copy is recognized after the original was rotated.
	earlierTotals, ownTotals := totals.entries, data.buildTotalsRecord()
	totals.noiseRecord = ownTotals
	totals.addEntries(earlierTotals)
	totals.forgetOldHours(maxComparedHours)
	own.addEntries(device.entries)
	if err := s.addCountsOfCopies(&own.noiseRecord, &ownTotals, data); err != nil {
		return err
	}
	updateErr := update(&snapshot.noiseRecord)
	device.addEntries(own.entries)
	if s.IsReadOnly {
		return updateErr
	}
	if err := vfs.MakeDirectory(s.FS, directory); err != nil {
		return err
	}
	device.forgetOldHours(maxHistoryHours)
	if err := s.saveVersion1Totals(directory, data); err != nil {
		return err
	}
	// In this order, a crash leaves no used count that another unit would draw again.
	for _, record := range []*storedRecord{totals, device, own, snapshot} {
		if err := record.saveChanges(); err != nil {
			return err
		}
	}
	if len(own.entries) > 0 && !HasUsedNoise(s.FS, s.Directory) {
		return errors.Join(updateErr, vfs.WriteFileAtomic(s.FS, s.FS.PathJoin(s.Directory, markerFileName), nil))
	}
	return updateErr
}

// lockDeviceDirectory creates DeviceDirectory, and waits until no other unit has locked it. It fails
// if the directory belongs to another user. That includes root, whose files the owner could not read.
func (s *FileSource) lockDeviceDirectory() (lock io.Closer, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("cannot share the noise with other networks; run all units of this device as one user, and make that user the owner of %s: %w", s.DeviceDirectory, err)
		}
	}()
	userID := os.Geteuid()
	if s.IsReadOnly {
		// An administrator may check a unit that runs as the owner of its data.
		userID = s.findOwner(s.Directory, userID)
	}
	if ownerID := s.findOwner(s.DeviceDirectory, userID); ownerID != userID {
		return nil, fmt.Errorf("its owner has the ID %d, and this unit's user has %d", ownerID, userID)
	}
	if userID != os.Geteuid() {
		return io.NopCloser(nil), nil
	}
	if err := vfs.MakeDirectory(s.FS, s.DeviceDirectory); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		lock, err := vfs.ToDurable(s.FS).Lock(s.FS.PathJoin(s.DeviceDirectory, "lock"))
		if !errors.Is(err, syscall.EAGAIN) || time.Now().After(deadline) {
			return lock, err
		}
	}
}

// findOwner returns the user ID of the owner of path, or defaultID if that is unknown.
func (s *FileSource) findOwner(path string, defaultID int) int {
	info, err := s.FS.Stat(path)
	if err != nil {
		return defaultID
	}
	status, hasOwner := info.Sys().(*syscall.Stat_t)
	if !hasOwner {
		return defaultID
	}
	return int(status.Uid)
}

// addCountsOfCopies adds to own each record of the device whose file has the same readings as data, whose
// totals are ownTotals.
func (s *FileSource) addCountsOfCopies(own, ownTotals *noiseRecord, data *hourlyData) error {
	names, err := s.FS.List(s.DeviceDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if len(name) != 2*len(protocol.Hash{}) {
			continue
		}
		directory := s.FS.PathJoin(s.DeviceDirectory, name)
		totals, err := s.openTotals(directory)
		if err != nil {
			return err
		}
		if !ownTotals.hasSameReadings(data, &totals.noiseRecord) {
			continue
		}
		record, err := openRecord(s.FS, directory, noiseRecordFileNames)
		if err == nil && !s.IsReadOnly {
			// This migrates version 1, whose unit would not see the counts that are drawn from now on.
			err = record.saveChanges()
		}
		if err != nil {
			return err
		}
		own.addEntries(record.entries)
	}
	return nil
}
