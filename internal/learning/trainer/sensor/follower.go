package sensor

import (
	"hash/crc32"
	"io"
	"maps"
	"os"
)

// follower reads a file that grows. It reads each appended line once, and the whole file again
// only if that was rewritten.
type follower struct {
	rows *rowReader
	// file is open during readFile, and offset is the number of bytes that rows has read from it.
	file   *os.File
	offset int64
	// fingerprint and info describe the file at the end of the previous readFile.
	fingerprint uint32
	info        os.FileInfo
}

// Read continues at offset, also after io.EOF.
func (f *follower) Read(buffer []byte) (int, error) {
	size, err := f.file.ReadAt(buffer, f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *follower) computeFingerprint() (uint32, error) {
	checksum, size := crc32.NewIEEE(), min(f.offset, fingerprintSize)
	_, err := io.Copy(checksum, io.MultiReader(io.NewSectionReader(f.file, 0, size), io.NewSectionReader(f.file, f.offset-size, size)))
	return checksum.Sum32(), err
}

// isAppended reports whether the bytes before offset appear to be those that rows has read.
func (f *follower) isAppended(info os.FileInfo) bool {
	fingerprint, err := f.computeFingerprint()
	return err == nil && fingerprint == f.fingerprint && (info.Size() > f.offset || info.Size() == f.offset && info.ModTime().Equal(f.info.ModTime()))
}

// readFile returns the UTC hours of file from minHour to maxHour.
func (f *follower) readFile(file *os.File, options Options, minHour, maxHour int64) (*hourlyData, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	rows := f.rows
	if f.file, f.rows = file, nil; rows != nil && (rows.options != options || minHour+HoursPerDay < rows.minHour || !f.isAppended(info)) {
		rows = nil
	}
	rows, err = readWithConventions(rows, func() (*rowReader, error) {
		f.offset = 0
		opened, err := newRowReader(f, options, true)
		if err == nil {
			opened.minHour, opened.writtenTotals = minHour, map[int64]float64{}
		}
		return opened, err
	})
	if err != nil {
		return nil, err
	}
	if f.fingerprint, err = f.computeFingerprint(); err != nil {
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
	deleteHoursBefore(rows.writtenTotals, minHour)
	return rows.buildHourlyData(maxHour)
}

func deleteHoursBefore[T any](values map[int64]T, minHour int64) {
	maps.DeleteFunc(values, func(hour int64, _ T) bool { return hour < minHour })
}
