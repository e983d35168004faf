package sensor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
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

// totalsFileNames hold a noiseRecord with the end of hourlyData.totals in place of noisy counts.
var totalsFileNames = [2]string{"recent-totals.bin", "recent-totals.backup.bin"}

// shareRecord calls update with the noisy counts in own that any unit of the device has drawn for
// the same readings, and then makes own durable for all of them.
func (s *FileSource) shareRecord(own *storedRecord, data *hourlyData, update func() error) error {
	lock, err := s.lockDeviceDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	path, err := filepath.Abs(s.Path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return err
	}
	directory := s.FS.PathJoin(s.DeviceDirectory, protocol.HashValue([][]byte{[]byte(path), []byte(data.countField), []byte(data.stop)}).String())
	device, deviceErr := openRecord(s.FS, directory, noiseRecordFileNames)
	totals, totalsErr := openRecord(s.FS, directory, totalsFileNames)
	if err := errors.Join(deviceErr, totalsErr); err != nil {
		return err
	}
	totals.noiseRecord, device.HasLocalTimes = data.totals, own.HasLocalTimes
	totals.forgetOldHours(maxComparedHours)
	if len(device.Counts) == 0 {
		device.TimeZone = own.TimeZone
	}
	if err := errors.Join(own.addMissingCounts(device.noiseRecord), s.addCountsOfCopies(&own.noiseRecord, &data.totals)); err != nil {
		return err
	}
	updateErr := update()
	if err := device.addMissingCounts(own.noiseRecord); err != nil {
		return err
	}
	if s.IsReadOnly {
		return updateErr
	}
	if err := vfs.MakeDirectory(s.FS, directory); err != nil {
		return err
	}
	device.forgetOldHours(maxHistoryHours)
	// In this order, a crash leaves no used count that another unit would draw again.
	for _, record := range []*storedRecord{totals, device, own} {
		if err := record.saveChanges(); err != nil {
			return err
		}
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

// addCountsOfCopies fills the gaps of own from each record of the device whose file has the same
// readings as ownTotals.
func (s *FileSource) addCountsOfCopies(own, ownTotals *noiseRecord) error {
	names, err := s.FS.List(s.DeviceDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if len(name) != 2*len(protocol.Hash{}) {
			continue
		}
		directory := s.FS.PathJoin(s.DeviceDirectory, name)
		totals, err := openRecord(s.FS, directory, totalsFileNames)
		if err == nil && totals.TimeZone != ownTotals.TimeZone {
			err = totals.changeTimeZone(ownTotals.TimeZone)
		}
		if err != nil {
			return err
		}
		if !ownTotals.hasSameReadings(&totals.noiseRecord) {
			continue
		}
		record, err := openRecord(s.FS, directory, noiseRecordFileNames)
		if err == nil {
			err = own.addMissingCounts(record.noiseRecord)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasSameReadings compares two records of totals. Hours that are empty in both are no evidence,
// because any two quiet stops have them.
func (r *noiseRecord) hasSameReadings(other *noiseRecord) bool {
	var commonCount, busyCount, equalCount int
	for hour := other.StartHour; hour < other.getEndHour(); hour++ {
		total, otherTotal := r.getCount(hour), other.getCount(hour)
		if IsGap(total) || IsGap(otherTotal) || otherTotal == withheld {
			continue
		}
		commonCount++
		if total > 0 || otherTotal > 0 {
			busyCount++
		}
		if total > 0 && total == otherTotal {
			equalCount++
		}
	}
	return commonCount >= minComparedHours && float64(equalCount) > minEqualFraction*float64(busyCount)
}

// addMissingCounts copies the noisy counts of source for the hours that have none in r.
func (r *noiseRecord) addMissingCounts(source noiseRecord) error {
	if source.TimeZone != r.TimeZone {
		// Each conversion between fractional offsets would otherwise withhold one more hour.
		source.Counts = slices.Clone(source.Counts)
		for index, bits := range source.Counts {
			if math.Float32frombits(bits) == withheld {
				source.Counts[index] = math.Float32bits(gap)
			}
		}
		if err := source.changeTimeZone(r.TimeZone); err != nil {
			return err
		}
	}
	for hour := source.StartHour; hour < source.getEndHour(); hour++ {
		if count := source.getCount(hour); !IsGap(count) && IsGap(r.getCount(hour)) {
			r.setCount(hour, count)
		}
	}
	return nil
}
