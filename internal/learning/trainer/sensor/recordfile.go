package sensor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// noiseRecordVersion is the number of the release that introduces the format, which an older release names in its refusal.
const noiseRecordVersion = 4

// noiseRecordFileNames hold equal copies of the record, as SHA-256 of the rest, the version as a
// big-endian uint64, and the result of noiseRecord.encode.
var noiseRecordFileNames = [2]string{"noisy-hours.bin", "noisy-hours.backup.bin"}

// markerFileName is an empty file beside the record of a unit. It tells a lost record from one that never existed.
const markerFileName = "used-noise"

// HasUsedNoise reports whether the unit in directory may have had a noisy count.
func HasUsedNoise(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, markerFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// storedRecord is a noiseRecord with the location of its copies.
type storedRecord struct {
	noiseRecord
	fs        vfs.FS
	directory string
	fileNames [2]string
	// savedHash is that of the files, or zero if a copy is missing or differs.
	savedHash protocol.Hash
}

// openRecord returns an empty record if no copy is intact. Of two different copies it returns the
// first, which is written first, and which a technician copies from an earlier unit.
func openRecord(fileSystem vfs.FS, directory string, fileNames [2]string) (*storedRecord, error) {
	const hashSize, versionSize = len(protocol.Hash{}), 8
	record, intactCount := &storedRecord{fs: fileSystem, directory: directory, fileNames: fileNames}, 0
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
		version := binary.BigEndian.Uint64(data[hashSize:])
		if err := protocol.CheckVersion(path, version, noiseRecordVersion); err != nil {
			return nil, err
		}
		if intactCount == 0 {
			decode := record.decode
			if version == 1 {
				decode = record.decodeVersion1
			}
			if err := decode(data[hashSize+versionSize:]); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			firstHash = protocol.Hash(data)
		}
		if protocol.Hash(data) == firstHash {
			intactCount++
		}
	}
	if intactCount == len(fileNames) {
		record.savedHash = firstHash
	} else if intactCount == 0 && readErr != nil {
		// An unreadable copy may be intact.
		return nil, readErr
	}
	return record, nil
}

func formatRecordFile(version uint64, encoded []byte) []byte {
	content := append(binary.BigEndian.AppendUint64(nil, version), encoded...)
	hash := protocol.HashBytes(content)
	return append(hash[:], content...)
}

func (r *storedRecord) saveChanges() error {
	content := formatRecordFile(noiseRecordVersion, r.encode())
	if protocol.Hash(content) == r.savedHash {
		return nil
	}
	for _, name := range r.fileNames {
		if err := vfs.WriteFileAtomic(r.fs, r.fs.PathJoin(r.directory, name), content); err != nil {
			return fmt.Errorf("record the noisy counts: %w", err)
		}
	}
	return nil
}

// identityFields holds the notation, the written start, the distances of the local and the UTC start
// from it, and the occurrences plus aliasFlag.
type identityFields [5]int64

const aliasFlag = 4

// encode returns the floor, with a count of zero, and then the entries. Each has its identityFields as
// varint differences from those of the previous one, and the big-endian float32 bits of its count.
func (r *noiseRecord) encode() (data []byte) {
	var previous identityFields
	for _, entry := range append([]recordEntry{{hourIdentity: r.floor}}, r.entries...) {
		fields := identityFields{int64(entry.notation), entry.writtenStart, entry.localStart - entry.writtenStart, entry.utcStart - entry.writtenStart, int64(entry.occurrences)}
		if entry.isAlias {
			fields[4] |= aliasFlag
		}
		for index, field := range fields {
			data = binary.AppendVarint(data, field-previous[index])
		}
		data, previous = binary.BigEndian.AppendUint32(data, math.Float32bits(entry.count)), fields
	}
	return data
}

func (r *noiseRecord) decode(data []byte) error {
	const countSize = 4
	errTruncated := errors.New("record ends inside an entry")
	var fields identityFields
	var entries []recordEntry
	for len(data) > 0 || len(entries) == 0 {
		for index := range fields {
			difference, size := binary.Varint(data)
			if size <= 0 || len(data) < size+countSize {
				return errTruncated
			}
			fields[index], data = fields[index]+difference, data[size:]
		}
		key := hourKey{notation(fields[0]), fields[1], occurrenceSet(fields[4]) & bothOccurrences}
		identity := hourIdentity{key, fields[1] + fields[2], fields[1] + fields[3]}
		entries, data = append(entries, recordEntry{identity, math.Float32frombits(binary.BigEndian.Uint32(data)), fields[4]&aliasFlag != 0}), data[countSize:]
	}
	r.floor = entries[0].hourIdentity
	r.addEntries(entries[1:])
	return nil
}

// recordVersion1 is the CBOR format of releases 0.2 and 0.3.0, which numbered the hours in UTC.
type recordVersion1 struct {
	_ struct{} `cbor:",toarray"`
	// TimeZone and HasLocalTimes tell how the timestamps of the file became UTC hours.
	TimeZone      string
	HasLocalTimes bool
	FloorHour     int64
	// Counts holds float32 bits from StartHour, with NaN for an hour without a count.
	StartHour int64
	Counts    []uint32
}

func (r *noiseRecord) decodeVersion1(data []byte) error {
	// Gaps can make Counts longer than the limit of protocol.Decode.
	mode, err := cbor.DecOptions{MaxArrayElements: (maxYear - minYear + 1) * 366 * HoursPerDay}.DecMode()
	if err != nil {
		return err
	}
	var old recordVersion1
	if err := mode.Unmarshal(data, &old); err != nil {
		return err
	}
	location, err := LoadLocation(old.TimeZone)
	if err != nil {
		return err
	}
	hasCount := func(hour int64) bool {
		return hour >= old.StartHour && hour < old.StartHour+int64(len(old.Counts)) && !IsGap(math.Float32frombits(old.Counts[hour-old.StartHour]))
	}
	identifyHour := func(hour int64, zone Zone) hourIdentity {
		identity := hourIdentity{localStart: zone.GetLocalHour(hour) * secondsPerHour, utcStart: zone.GetTime(hour).Unix()}
		if identity.hourKey = (hourKey{notationLegacyLocal, identity.localStart, bothOccurrences}); !old.HasLocalTimes {
			identity.notation, identity.writtenStart = notationLegacyInstant, identity.utcStart
		} else if zone.GetLocalHour(hour-1) == zone.GetLocalHour(hour) {
			identity.occurrences = secondOccurrence
		} else if zone.GetLocalHour(hour+1) == zone.GetLocalHour(hour) && hasCount(hour+1) {
			// Without a second count, this one may hold the rows of both hours.
			identity.occurrences = firstOccurrence
		}
		return identity
	}
	if old.FloorHour != 0 {
		r.floor = identifyHour(old.FloorHour, newZone(location, old.FloorHour, old.FloorHour))
	}
	var entries []recordEntry
	zone := newZone(location, old.StartHour, old.StartHour+int64(len(old.Counts)))
	for index, bits := range old.Counts {
		if count := math.Float32frombits(bits); !IsGap(count) {
			entries = append(entries, recordEntry{identifyHour(old.StartHour+int64(index), zone), count, false})
		}
	}
	r.addEntries(entries)
	return nil
}
