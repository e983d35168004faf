package privacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// A log file has a header and then records of a fixed size, all big-endian:
//
//	header: SHA-256 of the next two fields (32) | version (8) | name of the log (32)
//	record: hour (4) | offsetMinutes (2) | kind (1) | isLocal (1) | float32 count (4) | CRC-32 of those (4)
//
// Damage thus costs only the records that it touches. The next append overwrites the remainder of a torn one.
const (
	// logVersion is the number of the release that introduces the format, which an older release names
	// in its refusal.
	logVersion                 = 5
	hashSize, versionSize      = len(protocol.Hash{}), 8
	headerSize                 = 2*hashSize + versionSize
	recordSize, checksumOffset = 16, 12
)

// logFile is the content of one copy of a log.
type logFile struct {
	path string
	// name identifies the sensor. It is zero without an intact header of logVersion.
	name protocol.Hash
	// isLegacy tells that entries come from a record of an earlier release, which names no sensor.
	isLegacy bool
	entries  []entry
	// uncorrectedEntries is another interpretation of a record of version 1. See selectZoneRules.
	uncorrectedEntries []entry
	// appendOffset is the end of the last whole record.
	appendOffset int64
}

func encodeHeader(name protocol.Hash) []byte {
	content := append(binary.BigEndian.AppendUint64(nil, logVersion), name[:]...)
	hash := protocol.HashBytes(content)
	return append(hash[:], content...)
}

func appendRecords(data []byte, entries []entry) []byte {
	for _, logged := range entries {
		start, isLocal := len(data), byte(0)
		if logged.isLocal {
			isLocal = 1
		}
		data = binary.BigEndian.AppendUint32(data, uint32(logged.hour))
		data = append(binary.BigEndian.AppendUint16(data, uint16(logged.offsetMinutes)), byte(logged.kind), isLocal)
		data = binary.BigEndian.AppendUint32(data, math.Float32bits(logged.count))
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
	}
	return data
}

// parseLogFile skips whatever is damaged. It fails only for an intact file that this release cannot interpret.
func parseLogFile(path string, data []byte) (*logFile, error) {
	file := &logFile{path: path}
	// The hash of a record of an earlier release covers the whole file.
	for _, size := range []int{min(headerSize, len(data)), len(data)} {
		if size < hashSize+versionSize || protocol.HashBytes(data[hashSize:size]) != protocol.Hash(data) {
			continue
		}
		version, content := binary.BigEndian.Uint64(data[hashSize:]), data[hashSize+versionSize:size]
		if err := protocol.CheckVersion(path, version, logVersion); err != nil {
			return nil, err
		} else if version == logVersion {
			copy(file.name[:], content)
			break
		}
		if err := file.decodeLegacyRecord(version, content); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return file, nil
	}
	offset := headerSize
	for ; offset+recordSize <= len(data); offset += recordSize {
		record := data[offset : offset+recordSize]
		hour, offsetMinutes := binary.BigEndian.Uint32(record), binary.BigEndian.Uint16(record[4:])
		key := entryKey{int32(hour), int16(offsetMinutes), entryKind(record[6])}
		count := math.Float32frombits(binary.BigEndian.Uint32(record[8:]))
		isIntact := crc32.ChecksumIEEE(record[:checksumOffset]) == binary.BigEndian.Uint32(record[checksumOffset:])
		if isIntact && key.kind <= kindStart && isValidCount(count) {
			file.entries = append(file.entries, entry{key, record[7] != 0, count})
		}
	}
	file.appendOffset = int64(offset)
	return file, nil
}

// isValidCount reports whether the mechanism can return count. It is false for NaN.
func isValidCount(count float32) bool { return count >= -1 && count <= math.MaxFloat32 }

// readLogFile returns a file without entries if path does not exist. It syncs what it has read, because the
// writer may have been killed before its own sync, and a count must not vanish after a trainer has seen it.
func readLogFile(fileSystem vfs.FS, path string) (*logFile, error) {
	opened, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &logFile{path: path}, nil
	} else if err != nil {
		return nil, err
	}
	defer opened.Close()
	data, err := io.ReadAll(opened)
	if err = errors.Join(err, opened.Sync(), vfs.SyncDirectory(fileSystem, fileSystem.PathDir(path))); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return parseLogFile(path, data)
}

// addEntries durably appends those of entries whose keys the file lacks. A file that is not yet a copy of the log
// with name is replaced atomically instead, and then holds only entries.
func (f *logFile) addEntries(fileSystem vfs.FS, name protocol.Hash, entries []entry) error {
	if f.name != name {
		data := appendRecords(encodeHeader(name), entries)
		if err := vfs.WriteFileAtomic(fileSystem, f.path, data); err != nil {
			return err
		}
		*f = logFile{path: f.path, name: name, entries: entries, appendOffset: int64(len(data))}
		return nil
	}
	merged := mergeEntries(f.entries, entries)
	data := appendRecords(nil, merged[len(f.entries):])
	if len(data) == 0 {
		return nil
	}
	opened, err := fileSystem.OpenReadWrite(f.path, vfs.Category)
	if err != nil {
		return err
	}
	if _, err = opened.WriteAt(data, f.appendOffset); err == nil {
		err = opened.Sync()
	}
	if err = errors.Join(err, opened.Close()); err != nil {
		return fmt.Errorf("append to %s: %w", f.path, err)
	}
	f.entries, f.appendOffset = merged, f.appendOffset+int64(len(data))
	return nil
}
