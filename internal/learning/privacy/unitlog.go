package privacy

import (
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// unitLog is the log of a sensor with one unit's copies of it. It is valid while the device directory is locked.
type unitLog struct {
	source   *LogSource
	readings *Readings
	now      time.Time
	device   *deviceLog
	copies   []*logFile
	// entries has those of copies first, so a unit that has used another count than the device's keeps it.
	entries []entry
}

// openLog returns the log of readings. Unless the source is read-only, all its entries are then durable in each copy.
func (s *LogSource) openLog(readings *Readings, now time.Time) (log *unitLog, err error) {
	log = &unitLog{source: s, readings: readings, now: now}
	// Earlier releases named a directory in the same way, after the path of the file.
	name := protocol.HashValue([][]byte{[]byte(s.SensorID), []byte(readings.CountColumn), []byte(readings.Stop)})
	if log.device, err = log.openDeviceLog(name); err != nil {
		return nil, err
	}
	others, err := log.listOtherLogs()
	if err != nil {
		return nil, err
	}
	log.selectDeviceLog(others)
	if log.copies, err = readLogFiles(s.FS, readings, s.Directory, logFileName, backupFileName); err != nil {
		return nil, err
	} else if err := log.device.readEntries(); err != nil {
		return nil, err
	}
	for _, file := range log.copies {
		if log.isOwnCopy(file) {
			log.entries = mergeEntries(log.entries, file.entries)
		}
	}
	log.entries = mergeEntries(log.entries, log.device.entries)
	// The lost entries may be followed by some of another unit, which this unit's copies lack.
	if log.device.name == s.lastUse.name && len(log.device.entries) < s.lastUse.entryCount {
		s.Logger.Warn("the device's noise log has lost entries; training skips the hours that no copy has",
			"path", log.device.directory)
		log.entries = mergeEntries(log.entries, []entry{readings.newEntry(kindSkip, readings.findLastEndedHour(now), 0)})
	}
	fingerprint := readings.buildFingerprint(log.device.fingerprint.entries)
	related, err := log.importRelatedLogs(others, readings.indexCounts(fingerprint))
	if err != nil {
		return nil, err
	} else if err := log.skipForeignCopies(); err != nil || s.IsReadOnly {
		return log, err
	}
	// The skip entries from the previous fingerprint are durable before that is replaced.
	if err := log.addEntries(nil); err != nil {
		return nil, err
	}
	for _, other := range related {
		// A unit of an earlier release would not see the counts that are drawn from now on, so its record is migrated.
		if slices.ContainsFunc(other.files, func(file *logFile) bool { return file.isLegacy }) {
			if err := other.addEntries(nil); err != nil {
				return nil, err
			}
		}
		if err := other.removeLegacyFiles(); err != nil {
			return nil, err
		}
	}
	// It precedes every draw, so that a unit that reads a copy of the file finds every count.
	if err := log.device.saveFingerprint(fingerprint); err != nil {
		return nil, err
	}
	return log, log.device.removeLegacyFiles()
}

func (l *unitLog) isOwnCopy(file *logFile) bool { return file.isLegacy || file.name == l.device.name }

// selectDeviceLog exchanges the log with one of others if the file no longer has the readings of its own log, but
// those of that one, as after an exchange of two files.
func (l *unitLog) selectDeviceLog(others []*deviceLog) {
	r := l.readings
	if len(others) == 0 || l.device.fingerprint.isLegacy {
		return
	}
	counts := r.indexCounts(r.buildFingerprint(nil))
	isComparable, isSame := compareCounts(counts, r.indexCounts(l.device.fingerprint.entries))
	if !isComparable || isSame {
		return
	}
	for index, other := range others {
		if !other.fingerprint.isLegacy && hasSameCounts(counts, r.indexCounts(other.fingerprint.entries)) {
			l.device, others[index] = other, l.device
			return
		}
	}
}

// importRelatedLogs returns those of others that belong to a copy of the file, whose readings are exactCounts, and
// closes their hours to new draws. It takes a noisy count only where both files have the same exact one, so a wrong
// match costs gaps, but gives no stop another stop's count.
func (l *unitLog) importRelatedLogs(others []*deviceLog, exactCounts map[int64]float32) ([]*deviceLog, error) {
	if len(others) == 0 {
		return nil, nil
	}
	r := l.readings
	usedCounts := r.indexCounts(slices.Concat(l.entries, l.copies[0].entries, l.copies[1].entries))
	hasLegacyCopy := l.copies[0].isLegacy || l.copies[1].isLegacy
	var related []*deviceLog
	previousCounts := r.indexCounts(l.device.fingerprint.entries)
	isRewritten := !hasSameCounts(exactCounts, previousCounts)
	for _, other := range others {
		otherCounts := r.indexCounts(other.fingerprint.entries)
		isSame := hasSameCounts(exactCounts, otherCounts)
		// An earlier release gave the record of this file another name if that is a link or has a column of stops.
		mayBeOwnRecord := hasLegacyCopy && other.fingerprint.isLegacy
		// The other unit may have read a copy before this unit's file changed. Shared noisy counts then show that.
		mayBeOutdated := isRewritten || hasSameCounts(previousCounts, otherCounts)
		if !isSame && !mayBeOwnRecord && !mayBeOutdated {
			continue
		} else if err := other.readEntries(); err != nil {
			return nil, err
		}
		hasShared := l.hasSharedCounts(usedCounts, other.entries)
		if !isSame && !hasShared {
			continue
		}
		isOwnRecord, loggedCounts := mayBeOwnRecord && hasShared, r.indexCounts(l.entries)
		l.entries = mergeEntries(l.entries, slices.DeleteFunc(slices.Clone(other.entries), func(logged entry) bool {
			hour, _ := r.findHour(logged)
			_, isLogged := loggedCounts[hour]
			exactCount, hasReading := exactCounts[hour]
			otherCount, hasOtherReading := otherCounts[hour]
			isEqual := isOwnRecord || isSame && hasReading && hasOtherReading && exactCount == otherCount
			return logged.kind != kindStart && (logged.kind != kindCount || isLogged || !isEqual)
		}))
		l.skipHoursOf(other.entries)
		related = append(related, other)
	}
	return related, nil
}

// hasSharedCounts reports whether entries have a day of the noisy usedCounts, which no two sensors have by chance.
func (l *unitLog) hasSharedCounts(usedCounts map[int64]float32, entries []entry) bool {
	sharedCount := 0
	for hour, count := range l.readings.indexCounts(entries) {
		if usedCount, isUsed := usedCounts[hour]; isUsed && usedCount == count {
			sharedCount++
		}
	}
	return sharedCount >= minComparedHours
}

// skipForeignCopies closes the hours of the unit's copies of another log or of an unknown one. Nothing tells another
// stop from a file that was both moved and recounted, so those hours get neither the old count nor a new one. It
// passes the entries to their own log, because the next write replaces such a copy.
func (l *unitLog) skipForeignCopies() error {
	for _, file := range l.copies {
		if l.isOwnCopy(file) || len(file.entries) == 0 {
			continue
		}
		if l.skipHoursOf(file.entries); file.name == (protocol.Hash{}) || l.source.IsReadOnly {
			continue
		}
		l.source.Logger.Warn("the noise log is of another sensor_id, count column or stop; "+
			"training skips its hours unless the readings are the same", "path", file.path)
		other, err := l.openDeviceLog(file.name)
		if err == nil {
			err = other.addEntries(file.entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// skipHoursOf closes the hours up to the last of entries to new draws.
func (l *unitLog) skipHoursOf(entries []entry) {
	hour, _ := l.readings.findLastHours(entries, l.now, kindCount, kindSkip)
	if ownHour, _ := l.readings.findLastHours(l.entries, l.now, kindCount, kindSkip); hour > ownHour {
		l.entries = mergeEntries(l.entries, []entry{l.readings.newEntry(kindSkip, hour, 0)})
	}
}

// findLastHour returns the last hour that an entry of one of kinds closes to new draws, or noHour. After a change of
// the time zone, a new entry thus has both later rows and a later UTC hour than all others.
func (l *unitLog) findLastHour(kinds ...entryKind) int64 {
	rowHour, loggedHour := l.readings.findLastHours(l.entries, l.now, kinds...)
	return max(rowHour, loggedHour)
}

// addEntries appends entries. The device's copies come first, so a crash leaves no count that only this unit knows.
func (l *unitLog) addEntries(entries []entry) error {
	s := l.source
	if l.entries = mergeEntries(l.entries, entries); s.IsReadOnly {
		return nil
	}
	err := l.device.addEntries(l.entries)
	for _, file := range l.copies {
		// A unit has no copies before the log has an entry.
		if err == nil && len(l.entries) > 0 {
			err = file.addEntries(s.FS, l.device.name, l.entries)
		}
	}
	if err == nil && l.findLastHour(kindCount) != noHour && !HasUsedNoise(s.FS, s.Directory) {
		err = vfs.WriteFileAtomic(s.FS, s.FS.PathJoin(s.Directory, markerFileName), nil)
	}
	if err != nil {
		return fmt.Errorf("record the noisy counts: %w", err)
	}
	s.lastUse.name, s.lastUse.entryCount = l.device.name, len(l.device.entries)
	return nil
}
