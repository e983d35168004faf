package sensor

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// deviceRecord is the noise record of one sensor that all units of a device share. It is locked
// while it is open, so only one unit draws the noisy count of an hour. See journal/privacy.md.
type deviceRecord struct {
	*storedRecord
	lock io.Closer
}

// openDeviceRecord returns the record of the file, column and stop that data comes from.
func (s *FileSource) openDeviceRecord(data *hourlyData) (*deviceRecord, error) {
	if s.DeviceDirectory == "" {
		return nil, errors.New("the user has no home directory")
	}
	path, err := filepath.Abs(s.Path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, err
	}
	directory := s.FS.PathJoin(s.DeviceDirectory, protocol.HashValue([][]byte{[]byte(path), []byte(data.countField), []byte(data.stop)}).String())
	record := &deviceRecord{lock: io.NopCloser(nil)}
	if !s.IsReadOnly {
		if record.lock, err = lockDirectory(s.FS, directory); err != nil {
			return nil, err
		}
	}
	if record.storedRecord, err = openNoiseRecord(s.FS, directory); err != nil {
		return nil, errors.Join(err, record.lock.Close())
	}
	return record, nil
}

// lockDirectory creates directory, and waits until no other unit has locked it.
func lockDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if err := vfs.MakeDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryInterval) {
		lock, err := vfs.ToDurable(fileSystem).Lock(fileSystem.PathJoin(directory, "lock"))
		if !errors.Is(err, syscall.EAGAIN) || time.Now().After(deadline) {
			return lock, err
		}
	}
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

// shareRecord calls update with the noisy counts of all units of the device in own, and then makes
// own durable in both records.
func (s *FileSource) shareRecord(own *storedRecord, data *hourlyData, update func() error) error {
	device, err := s.openDeviceRecord(data)
	if err != nil {
		err = fmt.Errorf("open the device's record of noisy counts; set XDG_STATE_HOME to one writable directory for all its units: %w", err)
		if len(own.Counts) == 0 {
			return err
		}
		// A unit that trained before the device had a record keeps working after an upgrade.
		s.Logger.Warn("another network on this sensor file would draw its own noise", "error", err)
		return s.saveRecords(update(), own)
	}
	defer device.lock.Close()
	device.HasLocalTimes = own.HasLocalTimes
	if len(device.Counts) == 0 {
		device.TimeZone = own.TimeZone
	}
	if err := own.addMissingCounts(device.noiseRecord); err != nil {
		return err
	}
	updateErr := update()
	if err := device.addMissingCounts(own.noiseRecord); err != nil {
		return err
	}
	device.forgetOldHours()
	// The device's record comes first, so that a crash leaves no count that another unit would draw again.
	return s.saveRecords(updateErr, device.storedRecord, own)
}

// saveRecords returns the first error of a write, or else updateErr.
func (s *FileSource) saveRecords(updateErr error, records ...*storedRecord) error {
	for _, record := range records {
		if !s.IsReadOnly {
			if err := record.saveChanges(); err != nil {
				return err
			}
		}
	}
	return updateErr
}
