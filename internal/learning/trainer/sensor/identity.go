package sensor

import "cmp"

// notation is what a timestamp states about its clock. Written times are comparable only within one
// notation. No setting changes it. Zero states nothing. Records store these values.
type notation int64

const (
	// notationLegacyLocal and notationLegacyInstant mark the hours of a record of version 1, which has no written times.
	notationLegacyLocal notation = iota + 1
	notationLegacyInstant
	// notationWrittenTotal marks the total of the rows whose written times are in one hour, in any notation.
	notationWrittenTotal
	// notationWrittenRowCount marks the number of those rows.
	notationWrittenRowCount
	// notationRecordSize marks the number of entries that the record of noisy counts had when a snapshot was taken.
	notationRecordSize
	// The first letter of an abbreviation, the offset in seconds, or a checksum of the header's zone is added to these.
	notationAbbreviation notation = 1 << 8
	notationOffset       notation = 1 << 20
	notationHeader       notation = 1 << 32
	// notationRevision is added once for each rewrite that has moved the written times of recorded rows. No file states it.
	notationRevision notation = 1 << 40
)

// getRevision returns the multiple of notationRevision in n.
func (n notation) getRevision() notation { return n - n%notationRevision }

// getFamily returns one notation for all that state an offset, because their instants are comparable.
func (n notation) getFamily() notation {
	if stated := n % notationRevision; stated > notationOffset/2 && stated < notationHeader {
		return notationOffset + n.getRevision()
	}
	return n
}

// isInstant reports whether timestamps in n tell their instant whatever the settings.
func (n notation) isInstant() bool {
	return n == notationLegacyInstant || n.getFamily()%notationRevision >= notationOffset
}

// hasUnknownShift reports whether only a time zone, which may be wrong, or a correction of the sensor's clock
// relates recorded timestamps in n to rows in rowNotation.
func (n notation) hasUnknownShift(rowNotation notation) bool {
	if n.getRevision() != rowNotation.getRevision() {
		return true
	} else if n == notationLegacyInstant && rowNotation >= notationAbbreviation {
		return false // Version 1 recorded the instants of abbreviations too.
	}
	return n.isInstant() != rowNotation.isInstant()
}

// occurrenceSet tells apart the two hours that have one written time when the clock is set back.
type occurrenceSet uint8

const (
	firstOccurrence occurrenceSet = 1 << iota
	secondOccurrence
	// bothOccurrences also applies to an hour that is not known to repeat.
	bothOccurrences = firstOccurrence | secondOccurrence
)

// hourKey identifies rows by their timestamps as the file writes them, so that no time zone, zone
// rule or interval label changes it. It covers the written times of one hour from writtenStart.
type hourKey struct {
	notation     notation
	writtenStart int64
	occurrences  occurrenceSet
}

func (k hourKey) compare(other hourKey) int {
	return cmp.Or(cmp.Compare(k.notation, other.notation), cmp.Compare(k.writtenStart, other.writtenStart), cmp.Compare(k.occurrences, other.occurrences))
}

// quarterHourSeconds divides the offset of every time zone.
const quarterHourSeconds = 900

// getLabelDelay returns the seconds by which the written times are after the times at which they count.
func (k hourKey) getLabelDelay() int64 { return k.writtenStart % quarterHourSeconds }

// hasSameForm reports whether equal written times of k and other mean the same rows. After a change between
// start and end labels, the file may have kept its times or moved them by one interval.
func (k hourKey) hasSameForm(other hourKey) bool {
	return k.notation == other.notation && k.hasEndLabels() == other.hasEndLabels()
}

func (k hourKey) hasEndLabels() bool { return k.getLabelDelay() != 0 }

// hourIdentity adds the start of the hour in seconds, as the settings of the time gave it. That
// finds the hour in a file with another notation.
type hourIdentity struct {
	hourKey
	localStart, utcStart int64
}

func (h hourIdentity) addHours(hourCount int64) hourIdentity {
	seconds := hourCount * secondsPerHour
	h.writtenStart, h.localStart, h.utcStart = h.writtenStart+seconds, h.localStart+seconds, h.utcStart+seconds
	return h
}

// rowTime is the time at which a row counts, with its timestamp as written.
type rowTime struct {
	zonedTime
	notation                   notation
	writtenSeconds, labelDelay int64
	occurrences                occurrenceSet
	hasTimeOfDay               bool
}

// writtenRows describes timestamps that one hourKey covers. It is zero if there are none.
type writtenRows struct {
	hourIdentity
	firstSeconds, lastSeconds int64
}

// addRow fails for a row outside the key of the first one.
func (w *writtenRows) addRow(row *rowTime) (isAdded bool) {
	if w.occurrences == 0 {
		second := row.localSeconds % secondsPerHour
		w.hourKey, w.localStart = hourKey{notation: row.notation, writtenStart: row.writtenSeconds - second}, row.localSeconds-second
		w.utcStart, w.firstSeconds, w.lastSeconds = w.localStart-int64(row.offsetSeconds), row.writtenSeconds, row.writtenSeconds
	}
	if distance := row.writtenSeconds - w.writtenStart; row.notation != w.notation || distance < 0 || distance >= secondsPerHour {
		return false
	}
	w.firstSeconds, w.lastSeconds = min(w.firstSeconds, row.writtenSeconds), max(w.lastSeconds, row.writtenSeconds)
	w.occurrences |= row.occurrences
	return true
}

// isBefore reports whether some row may be earlier than limit.
func (w *writtenRows) isBefore(limit *hourIdentity) bool {
	return w.firstSeconds < limit.writtenStart || !w.hasSameForm(limit.hourKey) && (w.localStart < limit.localStart || w.utcStart < limit.utcStart)
}
