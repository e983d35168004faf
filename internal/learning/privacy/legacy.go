package privacy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// decodeLegacyRecord decodes a record of noisy counts or of totals of releases 0.2.0 to 0.4.0 into f.
func (f *logFile) decodeLegacyRecord(version uint64, content []byte) (err error) {
	if f.isLegacy = true; version == 1 {
		return f.decodeVersion1(content)
	}
	f.entries, err = decodeVersion4(content)
	return err
}

// recordVersion1 is the CBOR format of releases 0.2.0 and 0.3.0.
type recordVersion1 struct {
	_             struct{} `cbor:",toarray"`
	TimeZone      string
	HasLocalTimes bool
	// FloorHour is the first hour that may get a count, or zero.
	FloorHour int64
	// Counts holds float32 bits from StartHour, with NaN for an hour without a count.
	StartHour int64
	Counts    []uint32
}

func (f *logFile) decodeVersion1(content []byte) error {
	// Gaps can make Counts longer than the limit of protocol.Decode. Those releases accepted times of 100 years.
	mode, err := cbor.DecOptions{MaxArrayElements: 100 * 366 * series.HoursPerDay}.DecMode()
	if err != nil {
		return err
	}
	var record recordVersion1
	if err := mode.Unmarshal(content, &record); err != nil {
		return err
	}
	location, err := series.LoadLocation(record.TimeZone)
	if err != nil {
		return err
	}
	location = cmp.Or(location, time.UTC)
	addEntry := func(kind entryKind, hour int64, count float32) {
		instant := (hour+1)*series.SecondsPerHour - 1
		key := entryKey{int32(hour), int16(series.GetOffset(location, instant) / 60), kind}
		logged := entry{key, record.HasLocalTimes, count}
		f.entries = append(f.entries, logged)
		_, offsetSeconds := time.Unix(instant, 0).In(location).Zone()
		logged.offsetMinutes = int16(offsetSeconds / 60)
		f.uncorrectedEntries = append(f.uncorrectedEntries, logged)
	}
	if record.FloorHour != 0 {
		addEntry(kindStart, record.FloorHour-1, 0)
	}
	for index, bits := range record.Counts {
		if count := math.Float32frombits(bits); isValidCount(count) {
			addEntry(kindCount, record.StartHour+int64(index), count)
		}
	}
	return nil
}

// selectZoneRules takes uncorrectedEntries if they fit readings better. Version 1 has no offsets, and release 0.2.0
// derived its hours from a database that may lack a recent change of the zone, whereas 0.3.0 corrected that.
func (f *logFile) selectZoneRules(readings *Readings) {
	if f.uncorrectedEntries == nil {
		return
	}
	counts, uncorrectedCounts := readings.indexCounts(f.entries), readings.indexCounts(f.uncorrectedEntries)
	computeError := func(noisy, exact float32) float64 { return math.Abs(math.Log(float64((1 + noisy) / (1 + exact)))) }
	var errorDifference float64
	for index, exactCount := range readings.Series.Counts {
		count, exists := counts[readings.Series.StartHour+int64(index)]
		uncorrectedCount, hasUncorrected := uncorrectedCounts[readings.Series.StartHour+int64(index)]
		if exists && hasUncorrected && !series.IsGap(exactCount) {
			errorDifference += computeError(count, exactCount) - computeError(uncorrectedCount, exactCount)
		}
	}
	if errorDifference > 0 {
		f.entries = f.uncorrectedEntries
	}
}

// Release 0.4.0 keyed a count by the notation of its timestamps, and kept an alias for each further notation.
const (
	// notationInstant marks an instant from version 1, and notationWrittenTotal a total that belongs to no UTC hour.
	notationInstant, notationWrittenTotal = 2, 3
	// Notations above minOffsetNotation state an offset or a zone.
	minOffsetNotation = 1 << 19
	// revisionNotation was added to the notation for each correction of the sensor's clock.
	revisionNotation = 1 << 40
	aliasFlag        = 4
)

// entryVersion4 is an entry with the form of the timestamps for which release 0.4.0 used it.
type entryVersion4 struct {
	entry
	form       timestampForm
	aliasFlags int64
}

type timestampForm struct {
	notation     int64
	hasEndLabels bool
}

// decodeVersion4 decodes the floor and the entries. Each has five varint differences from the fields of the previous
// one: the notation, the written start, the distances of the local and the UTC start from it, and flags. The
// big-endian float32 bits of its count follow. A count of -2 withholds its hour.
func decodeVersion4(content []byte) ([]entry, error) {
	const countSize, quarterHourSeconds = 4, 900
	var fields [5]int64
	var decoded []entryVersion4
	for len(content) > 0 || len(decoded) == 0 {
		for index := range fields {
			difference, size := binary.Varint(content)
			if size <= 0 || len(content) < size+countSize {
				return nil, errors.New("record ends inside an entry")
			}
			fields[index], content = fields[index]+difference, content[size:]
		}
		utcStart := fields[1] + fields[3]
		key := entryKey{int32(utcStart / series.SecondsPerHour), int16((fields[2] - fields[3]) / 60), kindCount}
		notation, count := fields[0]%revisionNotation, math.Float32frombits(binary.BigEndian.Uint32(content))
		if content = content[countSize:]; notation != notationWrittenTotal || len(decoded) == 0 {
			decoded = append(decoded, entryVersion4{
				entry{key, notation != notationInstant && notation <= minOffsetNotation, count},
				timestampForm{fields[0], fields[1]%quarterHourSeconds != 0}, fields[4] & aliasFlag,
			})
		}
	}
	entries := selectCurrentEntries(decoded[1:])
	if floor := decoded[0].entry; floor.hour != 0 {
		floor.hour, floor.kind, floor.count = floor.hour-1, kindStart, 0
		entries = append(entries, floor)
	}
	return entries, nil
}

// selectCurrentEntries returns the counts of the latest revision, and a skip entry at the last hour of the others.
// Of two counts for one hour, that of the form which was in use last comes first, and so wins.
func selectCurrentEntries(decoded []entryVersion4) (entries []entry) {
	lastHours, lastRevision := map[timestampForm]int32{}, int64(0)
	for _, current := range decoded {
		lastHours[current.form] = max(lastHours[current.form], current.hour)
		lastRevision = max(lastRevision, current.form.notation/revisionNotation)
	}
	slices.SortStableFunc(decoded, func(a, b entryVersion4) int {
		return cmp.Or(cmp.Compare(lastHours[b.form], lastHours[a.form]), cmp.Compare(b.aliasFlags, a.aliasFlags))
	})
	var skip entry
	for _, current := range decoded {
		if current.form.notation/revisionNotation == lastRevision && isValidCount(current.count) {
			entries = append(entries, current.entry)
		} else if current.hour > skip.hour {
			skip = entry{entryKey{current.hour, current.offsetMinutes, kindSkip}, current.isLocal, 0}
		}
	}
	if skip.kind == kindSkip {
		entries = append(entries, skip)
	}
	return mergeEntries(nil, entries)
}
