package privacy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// DeviceDirectoryVariable names the environment variable that replaces DefaultDeviceDirectory, for
// a machine that stands for several devices.
const DeviceDirectoryVariable = "FEDLEDGER_NOISE_DIRECTORY"

// DefaultDeviceDirectory depends neither on the user nor on unit.toml, so that two networks cannot
// be separated by accident. It has a subdirectory for each log, with the name of the log in hexadecimal.
const DefaultDeviceDirectory = "/var/lib/fedledger/noise"

const (
	// A unit's directory has copies of the log in logFileName and backupFileName.
	logFileName, backupFileName = "noisy-hours.bin", "noisy-hours.backup.bin"
	// The device's has them in logFileName and copyFileName. Its backupFileName holds only the header, which an
	// earlier release refuses. That release would take a log for a damaged record, and draw its hours again.
	copyFileName = "noisy-hours.copy.bin"
	// markerFileName is an empty file in a unit's directory. It tells a lost log from one that never existed.
	markerFileName = "used-noise"
)

// fingerprintFileNames hold the exact counts of a sensor, in the format of this release, of 0.4.0 and of 0.3.0.
// They stay on the device, whereas technicians carry a unit's copy of the log.
var fingerprintFileNames = []string{"readings.bin", "totals.bin", "recent-totals.bin"}

// legacyCountFileNames hold the exact counts of releases 0.3.0 and 0.4.0.
var legacyCountFileNames = []string{
	"totals.bin", "totals.backup.bin", "recent-totals.bin", "recent-totals.backup.bin", "rows.bin", "rows.backup.bin",
}

// HasUsedNoise reports whether the unit in directory may have had a noisy count.
func HasUsedNoise(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, markerFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// deviceLog is the subdirectory of one log. Its user holds the lock of the device directory.
type deviceLog struct {
	fs          vfs.FS
	readings    *Readings
	directory   string
	name        protocol.Hash
	fingerprint *logFile
	// files is nil before readEntries. It is in the order of writing, which replaces the backup of a record of an
	// earlier release only after its counts are in the log.
	files []*logFile
	// entries is the union of files, so damage to one copy costs nothing.
	entries []entry
}

// openDeviceLog reads only the fingerprint. The log need not exist.
func (l *unitLog) openDeviceLog(name protocol.Hash) (log *deviceLog, err error) {
	s := l.source
	directory := s.FS.PathJoin(s.DeviceDirectory, name.String())
	log = &deviceLog{fs: s.FS, readings: l.readings, directory: directory, name: name}
	for _, fileName := range fingerprintFileNames {
		log.fingerprint, err = readLogFile(s.FS, s.FS.PathJoin(log.directory, fileName))
		if err != nil || len(log.fingerprint.entries) > 0 {
			break
		}
	}
	return log, err
}

// listOtherLogs opens all logs of the device that have another name.
func (l *unitLog) listOtherLogs() (logs []*deviceLog, err error) {
	fileNames, err := l.source.FS.List(l.source.DeviceDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, fileName := range slices.Sorted(slices.Values(fileNames)) {
		name, err := hex.DecodeString(fileName)
		if err != nil || len(name) != hashSize || protocol.Hash(name) == l.device.name {
			continue
		}
		log, err := l.openDeviceLog(protocol.Hash(name))
		if err != nil {
			return nil, err
		}
		logs = append(logs, log)
	}
	return logs, nil
}

func (l *deviceLog) readEntries() (err error) {
	if l.files == nil {
		l.files, err = readLogFiles(l.fs, l.readings, l.directory, copyFileName, backupFileName, logFileName)
		for _, file := range slices.Backward(l.files) {
			l.entries = mergeEntries(l.entries, file.entries)
		}
	}
	return err
}

// readLogFiles takes an unreadable copy for a damaged one if another has entries. Otherwise it may be the only one.
func readLogFiles(fileSystem vfs.FS, readings *Readings, directory string, fileNames ...string) ([]*logFile, error) {
	var files []*logFile
	var readErr error
	for _, fileName := range fileNames {
		path := fileSystem.PathJoin(directory, fileName)
		file, err := readLogFile(fileSystem, path)
		if _, isReadErr := errors.AsType[*fs.PathError](err); isReadErr {
			file, readErr = &logFile{path: path}, err
		} else if err != nil {
			return nil, err
		}
		file.selectZoneRules(readings)
		files = append(files, file)
	}
	if readErr != nil && !slices.ContainsFunc(files, func(file *logFile) bool { return len(file.entries) > 0 }) {
		return nil, readErr
	}
	return files, nil
}

// addEntries makes each copy durable with the entries of all copies, and then those of entries that are new.
func (l *deviceLog) addEntries(entries []entry) error {
	if err := errors.Join(l.readEntries(), vfs.MakeDirectory(l.fs, l.directory)); err != nil {
		return err
	}
	l.entries = mergeEntries(l.entries, entries)
	for _, file := range l.files {
		content := l.entries
		if l.fs.PathBase(file.path) == backupFileName {
			content = nil
		}
		if err := file.addEntries(l.fs, l.name, content); err != nil {
			return err
		}
	}
	return nil
}

func (l *deviceLog) saveFingerprint(entries []entry) error {
	if l.fingerprint.name == l.name && slices.Equal(entries, l.fingerprint.entries) {
		return nil
	} else if err := vfs.MakeDirectory(l.fs, l.directory); err != nil {
		return err
	}
	l.fingerprint = &logFile{path: l.fs.PathJoin(l.directory, fingerprintFileNames[0]), name: l.name, entries: entries}
	return vfs.WriteFileAtomic(l.fs, l.fingerprint.path, appendRecords(encodeHeader(l.name), entries))
}

// removeLegacyFiles deletes the exact counts that earlier releases left, except the fingerprint that is in use. It
// requires a migrated record, which stops any unit that would read them.
func (l *deviceLog) removeLegacyFiles() error {
	fileNames, err := l.fs.List(l.directory)
	if errors.Is(err, fs.ErrNotExist) { // It was the further directory of another log.
		return nil
	}
	for _, fileName := range fileNames {
		path := l.fs.PathJoin(l.directory, fileName)
		if slices.Contains(legacyCountFileNames, fileName) && path != l.fingerprint.path {
			err = errors.Join(err, l.fs.Remove(path))
		}
	}
	// Release 0.4.0 kept the totals of the other interval label, and no noisy count, in a further directory.
	otherName := protocol.HashBytes([]byte(l.name.String())).String()
	return errors.Join(err, l.fs.RemoveAll(l.fs.PathJoin(l.fs.PathDir(l.directory), otherName)))
}

// hasLostEntries reports whether the device's log is shorter than when this process last used it. The caller need not
// hold the lock of the device directory, because a log only grows.
func (s *LogSource) hasLostEntries() bool {
	if s.lastUse.entryCount == 0 {
		return false
	}
	info, err := s.FS.Stat(s.FS.PathJoin(s.DeviceDirectory, s.lastUse.name.String(), logFileName))
	minSize := int64(headerSize + s.lastUse.entryCount*recordSize)
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < minSize
}

// lockDeviceDirectory creates DeviceDirectory, and waits until no other unit has locked it. It fails
// if the directory belongs to another user. That includes root, whose files the owner could not read.
func (s *LogSource) lockDeviceDirectory() (lock io.Closer, err error) {
	if err := durable.CheckLocalPath(DeviceDirectoryVariable, s.DeviceDirectory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("cannot share the noise with other networks; run all units of this device as one user, "+
				"and make that user the owner of %s: %w", s.DeviceDirectory, err)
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
func (s *LogSource) findOwner(path string, defaultID int) int {
	if info, err := s.FS.Stat(path); err == nil {
		if status, hasOwner := info.Sys().(*syscall.Stat_t); hasOwner {
			return int(status.Uid)
		}
	}
	return defaultID
}
