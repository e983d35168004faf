package sensor

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const noiseRecordVersion = 1

// noiseRecordFileNames hold equal copies of the record, as SHA-256 of the rest, the version as a
// big-endian uint64, and CBOR.
var noiseRecordFileNames = [2]string{"noisy-hours.bin", "noisy-hours.backup.bin"}

// noiseRecord holds each noisy count that a trainer has seen, so that no later count of the same
// hour gets noise of its own. See journal/privacy.md.
type noiseRecord struct {
	_ struct{} `cbor:",toarray"`
	// TimeZone and HasLocalTimes tell how the timestamps of the file became UTC hours.
	TimeZone      string
	HasLocalTimes bool
	// FloorHour is the first hour that the record covers. An earlier one may have had a noisy count
	// in a lost record or a forgotten part of this one, and is not used again.
	FloorHour int64
	// StartHour is the UTC hour of Counts[0].
	StartHour int64
	// Counts holds float32 bits: a noisy count, withheld, or NaN for an hour that has none yet.
	Counts []uint32
}

// withheld marks an hour that never gets a noisy count, because another hour has used its rows.
const withheld = -2

func (r *noiseRecord) getEndHour() int64 { return r.StartHour + int64(len(r.Counts)) }

func (r *noiseRecord) getCount(hour int64) float32 {
	if hour < r.StartHour || hour >= r.getEndHour() {
		return gap
	}
	return math.Float32frombits(r.Counts[hour-r.StartHour])
}

func (r *noiseRecord) setCount(hour int64, count float32) {
	newGaps := func(hourCount int64) []uint32 {
		return slices.Repeat([]uint32{math.Float32bits(gap)}, int(max(hourCount, 0)))
	}
	if len(r.Counts) == 0 {
		r.StartHour = hour
	} else if hour < r.StartHour {
		r.StartHour, r.Counts = hour, append(newGaps(r.StartHour-hour), r.Counts...)
	}
	r.Counts = append(r.Counts, newGaps(hour+1-r.getEndHour())...)
	r.Counts[hour-r.StartHour] = math.Float32bits(count)
}

// applyNoise replaces each count of series with its noisy count, and records those that are new.
func (r *noiseRecord) applyNoise(series *Series, key *NoiseKey) {
	for index, count := range series.Counts {
		hour := series.StartHour + int64(index)
		if IsGap(count) {
			continue
		}
		if IsGap(r.getCount(hour)) && hour >= r.FloorHour {
			r.setCount(hour, key.addNoise(hour, count))
		}
		series.Counts[index] = r.getCount(hour)
		if series.Counts[index] == withheld {
			series.Counts[index] = gap
		}
	}
	r.forgetOldHours(maxHistoryHours)
}

// forgetOldHours keeps the last keptCount readings. It counts readings instead of time, so a wrong
// clock cannot raise FloorHour.
func (r *noiseRecord) forgetOldHours(keptCount int) {
	hour := r.getEndHour()
	for readingCount := 0; hour > r.StartHour && readingCount < keptCount; {
		hour--
		if !IsGap(r.getCount(hour)) {
			readingCount++
		}
	}
	if hour > r.StartHour {
		r.FloorHour, r.StartHour, r.Counts = max(r.FloorHour, hour), hour, r.Counts[hour-r.StartHour:]
	}
}

// changeTimeZone adapts the record to a file that is now read in timeZone.
func (r *noiseRecord) changeTimeZone(timeZone string) error {
	oldLocation, oldErr := LoadLocation(r.TimeZone)
	newLocation, newErr := LoadLocation(timeZone)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	old := *r
	r.TimeZone, r.Counts = timeZone, nil
	oldZone, zone := newZone(oldLocation, old.StartHour, old.getEndHour()), newZone(newLocation, old.StartHour, old.getEndHour())
	resolver := zoneResolver{location: cmp.Or(newLocation, time.UTC)}
	for hour := old.StartHour; hour < old.getEndHour(); hour++ {
		count := old.getCount(hour)
		switch moved, isValid := resolver.resolveTimestamp(timestamp{zonedTime: zonedTime{localSeconds: oldZone.getLocalHour(hour) * secondsPerHour}}, 0); {
		case IsGap(count):
		case !r.HasLocalTimes:
			r.setCount(hour, count)
			// If the offsets differ by a fraction of an hour, one neighbor takes over some rows.
			if neighbor := hour + int64(oldZone.getTime(hour).Compare(zone.getTime(hour))); IsGap(old.getCount(neighbor)) {
				r.setCount(neighbor, withheld)
			}
		case isValid:
			// Rows with local times move to another UTC hour, and their noisy count moves with them.
			r.setCount(moved.getHour(), count)
		}
	}
	if r.FloorHour != 0 {
		r.FloorHour += int64(2 * maxOffset / time.Hour)
		if len(r.Counts) > 0 {
			r.FloorHour = r.StartHour
		}
	}
	return nil
}

// storedRecord is a noiseRecord with the location of its copies.
type storedRecord struct {
	noiseRecord
	fs        vfs.FS
	directory string
	fileNames [2]string
	// savedHash is that of the record in the files, or zero if a copy is missing or differs.
	savedHash protocol.Hash
}

func openRecord(fileSystem vfs.FS, directory string, fileNames [2]string) (*storedRecord, error) {
	record, intactCount, err := readNoiseRecord(fileSystem, directory, fileNames)
	if err != nil {
		return nil, err
	}
	stored := &storedRecord{noiseRecord: *record, fs: fileSystem, directory: directory, fileNames: fileNames}
	if intactCount == len(fileNames) {
		stored.savedHash = protocol.HashValue(record)
	}
	return stored, nil
}

// readNoiseRecord returns an empty record if no copy is intact. Of two different copies it returns
// the first, which is written first, and which a technician copies from an earlier unit.
func readNoiseRecord(fileSystem vfs.FS, directory string, fileNames [2]string) (record *noiseRecord, intactCount int, err error) {
	const hashSize, versionSize = len(protocol.Hash{}), 8
	record = &noiseRecord{}
	var readErr error
	var firstHash protocol.Hash
	for _, name := range fileNames {
		path := fileSystem.PathJoin(directory, name)
		data, err := vfs.ReadFile(fileSystem, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			readErr = err
		}
		if len(data) < hashSize+versionSize || protocol.HashBytes(data[hashSize:]) != protocol.Hash(data) {
			continue
		}
		if err := protocol.CheckVersion(path, binary.BigEndian.Uint64(data[hashSize:]), noiseRecordVersion); err != nil {
			return nil, 0, err
		}
		if intactCount == 0 {
			if record, err = protocol.Decode[noiseRecord](data[hashSize+versionSize:]); err != nil {
				return nil, 0, fmt.Errorf("%s: %w", path, err)
			}
			firstHash = protocol.Hash(data)
		}
		if protocol.Hash(data) == firstHash {
			intactCount++
		}
	}
	if intactCount == 0 {
		// An unreadable copy may be intact.
		err = readErr
	}
	return record, intactCount, err
}

func (r *storedRecord) saveChanges() error {
	if protocol.HashValue(&r.noiseRecord) == r.savedHash {
		return nil
	}
	content := append(binary.BigEndian.AppendUint64(nil, noiseRecordVersion), protocol.Encode(&r.noiseRecord)...)
	hash := protocol.HashBytes(content)
	for _, name := range r.fileNames {
		if err := vfs.WriteFileAtomic(r.fs, r.fs.PathJoin(r.directory, name), append(hash[:], content...)); err != nil {
			return fmt.Errorf("record the noisy counts: %w", err)
		}
	}
	return nil
}
