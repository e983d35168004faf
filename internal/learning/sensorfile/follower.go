package sensorfile

import (
	"cmp"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// Follower reads a file that another program writes. It reads each appended line once, and the whole file again
// only if that was rewritten. It belongs to one goroutine.
type Follower struct {
	Path string
	// Declaration must not change after the first Read.
	Declaration Declaration

	tail fileTail
	// reader has read the file up to the offset of tail, or is nil.
	reader *reader
}

// Content is the content of a file at one time.
type Content struct {
	// Series belongs to the caller. It may end with hours that are still open.
	Series *series.Series
	Report *Report
	// ModificationTime is that of the file before it was read, so Series has at least the rows written by then.
	ModificationTime time.Time
	// SettleDelay is the declared time after the end of an hour within which its rows may change.
	SettleDelay time.Duration
	// ClockUncertainty is the largest distance of the times of Series from UTC. It is zero unless local times
	// without a known zone stand in for UTC.
	ClockUncertainty time.Duration
	// Stop is the declared stop, or else that of the latest row, or empty. CountColumn is the header of the counts.
	Stop, CountColumn string
	// HasLocalTimes tells that the UTC hours of Series depend on the time zone.
	HasLocalTimes bool
	// HasOneRowPerHour tells that the declaration gives each hour a single row, which completes it.
	HasOneRowPerHour bool
}

// Read returns the hours from series.MaxHistoryHours before now to the hour after it. networkTimeZone applies
// unless the declaration has a time zone.
func (f *Follower) Read(now time.Time, networkTimeZone string) (content *Content, err error) {
	declaration := f.Declaration
	declaration.TimeZone = cmp.Or(declaration.TimeZone, networkTimeZone)
	parsed, err := declaration.parse()
	if err != nil {
		return nil, err
	}
	hour := now.Unix() / secondsPerHour
	err = useFile(f.Path, func(file *os.File) error {
		content, err = f.readFile(file, parsed, hour-series.MaxHistoryHours, hour+1)
		return err
	})
	return content, err
}

func (f *Follower) readFile(file *os.File, declaration *parsedDeclaration, minHour, maxHour int64) (*Content, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	r := f.reader
	f.tail.file, f.reader = file, nil
	// An update of the system's database can change the offsets of a zone.
	if r != nil && (r.TimeZone != declaration.TimeZone || minHour+hoursPerDay < r.minHour || !f.tail.isAppended(info) ||
		!slices.Equal(series.NewZone(declaration.location, minHour, maxHour),
			series.NewZone(r.location, minHour, maxHour))) {
		r = nil
	}
	r, err = continueReading(r, func(previous *reader) (*reader, error) {
		f.tail = fileTail{file: file}
		return newReader(&f.tail, declaration, readerOptions{isGrowing: true, minHour: minHour}, previous)
	})
	if err != nil {
		return nil, err
	}
	// A file that has no header yet is opened again.
	if f.tail.info = info; r.table.ColumnNames[countColumn] != "" {
		f.reader = r
	}
	if minHour > r.minHour {
		r.minHour = minHour
		r.current.forgetHoursBefore(minHour)
	}
	content := &Content{
		ModificationTime: info.ModTime(), SettleDelay: r.settleDelay,
		Stop: cmp.Or(r.Stop, r.stopField), CountColumn: r.table.GetHeaderField(countColumn),
		HasLocalTimes: r.hasLocalTimes(), HasOneRowPerHour: r.countExpectedRows() == 1,
	}
	if r.location == nil && r.hasLocalTimes() {
		content.ClockUncertainty = maxZoneOffset
	}
	maxHour += int64(content.ClockUncertainty / time.Hour)
	if content.Series, content.Report, err = r.buildSeries(r.current, maxHour); err != nil {
		return nil, err
	}
	return content, nil
}

// fileTail reads the bytes that are appended to a file, and detects a change of the earlier ones.
type fileTail struct {
	// file is open during Follower.Read, and offset is the number of bytes that were read from it.
	file   *os.File
	offset int64
	// checksums holds one for each block of those bytes.
	checksums []uint32
	// uncheckedCount blocks from nextBlock have not been compared since the file last changed.
	nextBlock, uncheckedCount int
	// info describes the file at the start of the previous Follower.Read.
	info os.FileInfo
}

// Read continues at offset, also after io.EOF.
func (f *fileTail) Read(buffer []byte) (int, error) {
	block := int(f.offset / checksumBlockSize)
	size, err := f.file.ReadAt(buffer[:min(int64(len(buffer)), checksumBlockSize-f.offset%checksumBlockSize)], f.offset)
	if size > 0 {
		if block == len(f.checksums) {
			f.checksums = append(f.checksums, 0)
		}
		f.checksums[block] = crc32.Update(f.checksums[block], crc32.IEEETable, buffer[:size])
		f.offset += int64(size)
	}
	return size, err
}

func (f *fileTail) isBlockUnchanged(block int) bool {
	checksum, start := crc32.NewIEEE(), int64(block)*checksumBlockSize
	_, err := io.Copy(checksum, io.NewSectionReader(f.file, start, min(checksumBlockSize, f.offset-start)))
	return err == nil && checksum.Sum32() == f.checksums[block]
}

// isAppended reports whether the bytes before offset appear to be those that were read. In a large
// file, it finds an edit in the middle only after several calls.
func (f *fileTail) isAppended(info os.FileInfo) bool {
	isModified, blockCount := !info.ModTime().Equal(f.info.ModTime()), len(f.checksums)
	if info.Size() < f.offset || info.Size() == f.offset && isModified {
		return false
	} else if isModified || info.Size() > f.offset || !os.SameFile(info, f.info) {
		f.uncheckedCount = blockCount
	}
	for range min(f.uncheckedCount, maxCheckedBlockCount) {
		f.nextBlock, f.uncheckedCount = (f.nextBlock+1)%blockCount, f.uncheckedCount-1
		if !f.isBlockUnchanged(f.nextBlock) {
			return false
		}
	}
	return f.isBlockUnchanged(0) && f.isBlockUnchanged(max(0, blockCount-2)) && f.isBlockUnchanged(blockCount-1)
}
