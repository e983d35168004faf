package sensor

import (
	"hash/crc32"
	"io"
	"maps"
	"os"
	"slices"
)

// follower reads a file that grows. It reads each appended line once, and the whole file again
// only if that was rewritten.
type follower struct {
	rows *rowReader
	// file is open during readFile, and offset is the number of bytes that rows has read from it.
	file   *os.File
	offset int64
	// checksums holds one for each block of those bytes.
	checksums []uint32
	// uncheckedCount blocks from nextBlock have not been compared since the file last changed.
	nextBlock, uncheckedCount int
	// info describes the file at the start of the previous readFile.
	info os.FileInfo
}

// Read continues at offset, also after io.EOF.
func (f *follower) Read(buffer []byte) (int, error) {
	block := int(f.offset / checksumBlockSize)
	size, err := f.file.ReadAt(buffer[:min(int64(len(buffer)), checksumBlockSize-f.offset%checksumBlockSize)], f.offset)
	if size > 0 {
		if block == len(f.checksums) {
			f.checksums = append(f.checksums, 0)
		}
		f.checksums[block], f.offset = crc32.Update(f.checksums[block], crc32.IEEETable, buffer[:size]), f.offset+int64(size)
	}
	return size, err
}

func (f *follower) isBlockUnchanged(block int) bool {
	checksum, start := crc32.NewIEEE(), int64(block)*checksumBlockSize
	_, err := io.Copy(checksum, io.NewSectionReader(f.file, start, min(checksumBlockSize, f.offset-start)))
	return err == nil && checksum.Sum32() == f.checksums[block]
}

// isAppended reports whether the bytes before offset appear to be those that rows has read. In a large
// file, it finds an edit in the middle only after several calls.
func (f *follower) isAppended(info os.FileInfo) bool {
	isModified, blockCount := !info.ModTime().Equal(f.info.ModTime()), len(f.checksums)
	if info.Size() < f.offset || info.Size() == f.offset && isModified {
		return false
	} else if isModified || info.Size() > f.offset || !os.SameFile(info, f.info) {
		f.uncheckedCount = blockCount
	}
	for range min(f.uncheckedCount, maxCheckedBlockCount) {
		if f.nextBlock, f.uncheckedCount = (f.nextBlock+1)%blockCount, f.uncheckedCount-1; !f.isBlockUnchanged(f.nextBlock) {
			return false
		}
	}
	return f.isBlockUnchanged(0) && f.isBlockUnchanged(max(0, blockCount-2)) && f.isBlockUnchanged(blockCount-1)
}

// readFile returns the UTC hours of file from minHour to maxHour.
func (f *follower) readFile(file *os.File, options Options, minHour, maxHour int64) (*hourlyData, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	rows := f.rows
	if f.file, f.rows = file, nil; rows != nil && (rows.options != options || minHour+HoursPerDay < rows.minHour || !f.isAppended(info) || rows.hasOutdatedZone(minHour, maxHour)) {
		rows = nil
	}
	rows, err = readWithConventions(rows, func() (*rowReader, error) {
		f.offset, f.checksums, f.uncheckedCount = 0, nil, 0
		opened, err := newRowReader(f, options, true)
		if err == nil {
			opened.minHour, opened.writtenTotals, opened.endTotals = minHour, map[int64]float64{}, map[int64]float64{}
			opened.writtenRowCounts = map[int64]int{}
		}
		return opened, err
	})
	if err != nil {
		return nil, err
	}
	// A file that has no header yet is opened again.
	if f.info = info; rows.table.ColumnNames[countColumn] != "" {
		f.rows = rows
	}
	rows.minHour = max(rows.minHour, minHour)
	deleteHoursBefore(rows.hours, minHour)
	deleteHoursBefore(rows.subtotalHours, minHour)
	deleteHoursBefore(rows.damagedHours, minHour)
	deleteHoursBefore(rows.labelTotals, minHour)
	deleteHoursBefore(rows.writtenTotals, minHour)
	deleteHoursBefore(rows.endTotals, minHour)
	deleteHoursBefore(rows.writtenRowCounts, minHour)
	return rows.buildHourlyData(maxHour)
}

// hasOutdatedZone reports whether an update of the system's database has changed the offsets around those hours.
func (r *rowReader) hasOutdatedZone(minHour, maxHour int64) bool {
	location, err := LoadLocation(r.options.TimeZone)
	return err == nil && !slices.Equal(newZone(location, minHour, maxHour), newZone(r.resolver.location, minHour, maxHour))
}

func deleteHoursBefore[T any](values map[int64]T, minHour int64) {
	maps.DeleteFunc(values, func(hour int64, _ T) bool { return hour < minHour })
}
