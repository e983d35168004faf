package privacy

import (
	"encoding/binary"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func readTestFile(path string) []byte { return testutil.RequireValue(os.ReadFile(path)) }

// readColumn returns the values of a CSV file by the hour as written.
func readColumn(path string) map[int]float32 {
	values := map[int]float32{}
	for _, line := range strings.Split(strings.TrimSpace(string(readTestFile(path))), "\n")[1:] {
		if timestamp, value, _ := strings.Cut(line, ","); value != "" {
			hour := testutil.RequireValue(time.Parse("2006-01-02 15", timestamp[:13])).Unix() / series.SecondsPerHour
			values[int(hour-firstHour)] = float32(testutil.RequireValue(strconv.ParseFloat(value, 32)))
		}
	}
	return values
}

func requireLogCounts(t *testing.T, counts map[int]float32, path string) {
	t.Helper()
	logCounts := map[int]float32{}
	for index, count := range counts {
		logCounts[index] = float32(math.Log1p(float64(count)))
	}
	testutil.RequireEqual(t, "log counts", logCounts, readColumn(path))
}

func encodeVersion1(floorIndex int, counts []float32) []byte {
	record := recordVersion1{TimeZone: "UTC", HasLocalTimes: true, FloorHour: int64(firstHour + floorIndex), StartHour: firstHour}
	for _, count := range counts {
		record.Counts = append(record.Counts, math.Float32bits(count))
	}
	return encodeRecordFile(1, protocol.Encode(&record))
}

// Release 0.4.0 wrote each record in two trainings, with the named change between them. log-counts.csv is what its
// second training used.
func TestRecordsOfRelease040MigrateWithoutADraw(t *testing.T) {
	for _, change := range []string{"first-zone", "corrected-clock", "corrected-label", "other-notation"} {
		t.Run(change, func(t *testing.T) {
			directory, unit := "testdata/release-0.4.0/"+change+"/", newUnit(newFile(210, 1000))
			unit.offsetHours, unit.keySeed = -5, 2
			unit.writeFile(t, unit.getPath(logFileName), readTestFile(directory+logFileName))
			for range 2 {
				requireLogCounts(t, unit.requireCounts(t, 230), directory+"log-counts.csv")
			}
			unit.file.setCounts(210, 220, 1000)
			if count := unit.requireCounts(t, 230)[219]; count < 100 {
				t.Errorf("a new hour has the noisy count %v, expected about 1000", count)
			}
		})
	}
}

// Each golden record has one entry for each hour.
func TestGoldenNoiseRecordsMigrateWhole(t *testing.T) {
	for name, hourCount := range map[string]int{"golden-v2": 504, "golden-v3": 459, "golden-v4": 480} {
		for _, fileName := range []string{logFileName, backupFileName} {
			data := readTestFile("../../../testdata/" + name + "/unit/" + fileName)
			entries, unit := testutil.RequireValue(parseLogFile(name, data)).entries, newUnit(newFile(0, 0))
			expected, lastIndex := map[int]float32{}, math.MinInt
			for _, logged := range entries {
				index := int(logged.hour) + int(logged.offsetMinutes)/60 - firstHour
				if !strings.Contains(string(data), string(binary.BigEndian.AppendUint32(nil, math.Float32bits(logged.count)))) {
					t.Fatalf("%s lacks the count %v", name, logged.count)
				}
				expected[index], unit.file.counts[index], lastIndex = logged.count, float32(index&15), max(lastIndex, index)
			}
			testutil.RequireEqual(t, "hours of "+name, len(expected), hourCount)
			unit.writeFile(t, unit.getPath(fileName), data)
			for range 2 {
				testutil.RequireEqual(t, "noisy counts of "+name, unit.requireCounts(t, lastIndex+1), expected)
			}
		}
	}
}

func TestVersion1RecordKeepsItsFloorAndYearsOfGaps(t *testing.T) {
	unit := newUnit(newFile(400, 10))
	unit.isLate = true
	unit.writeFile(t, unit.getPath(logFileName), encodeVersion1(150, nil))
	requireRange(t, unit.requireCounts(t, 400), 150, 400)
	counts := append(slices.Repeat([]float32{series.Gap}, protocol.MaxArrayLength), 3)
	entries := testutil.RequireValue(parseLogFile("record", encodeVersion1(0, counts))).entries
	testutil.RequireEqual(t, "last entry", entries[len(entries)-1], entry{entryKey{firstHour + protocol.MaxArrayLength, 0, kindCount}, true, 3})
}

// The device's record is ahead of the unit's, because the unit of another network has trained since.
func TestRecordOfTheDeviceMigratesAtAnyCrashAndStopsEarlierReleases(t *testing.T) {
	const directory = "testdata/release-0.4.0/first-zone/"
	record := readTestFile(directory + logFileName)
	var ownCounts []float32
	for _, logged := range testutil.RequireValue(parseLogFile("record", record)).entries[:100] {
		ownCounts = append(ownCounts, logged.count)
	}
	for name, test := range map[string]struct{ isRenamed, hasOwnRecord, isRecounted bool }{
		"same name": {false, false, true}, "copy of the file": {true, false, false}, "link to the file": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			for writeCount, isComplete := 0, false; !isComplete; writeCount++ {
				unit := newUnit(newFile(210, 1000))
				disk, backupPath := unit.fs.(*crashfs.FS), unit.getDevicePath(backupFileName)
				unit.offsetHours, unit.keySeed = -5, 2
				unit.writeFile(t, backupPath, record)
				unit.writeFile(t, unit.getDevicePath(logFileName), record[1:]) // Only the backup is intact.
				unit.writeFile(t, unit.getDevicePath("totals.bin"), readTestFile(directory+"totals.bin"))
				if test.isRenamed {
					unit.sensorID = "other.csv"
				}
				if test.hasOwnRecord {
					unit.writeFile(t, unit.getPath(logFileName), encodeVersion1(0, ownCounts))
				}
				if !test.isRecounted {
					unit.file.counts = readColumn(directory + "sensor.csv")
				}
				unit.fs = failWritesAfter(disk, writeCount)
				_, err := unit.loadCounts(newClock(230))
				unit.fs, isComplete = crashfs.Crash(disk), err == nil
				requireLogCounts(t, unit.requireCounts(t, 230), directory+"log-counts.csv")
				// Each earlier release refuses a file with an intact hash and a version above 4.
				backup := unit.readFile(backupPath)
				testutil.RequireEqual(t, "backup", backup, encodeRecordFile(logVersion, backup[hashSize+versionSize:]))
			}
		})
	}
}

// Vancouver has stayed at UTC-07:00 since November 2026. With a database from before that, the first case is the
// record of release 0.2.0.
func TestVersion1RecordKeepsItsCountsAtTheirRowsUnderOutdatedZoneRules(t *testing.T) {
	const timeZone, startIndex = "America/Vancouver", 80 * series.HoursPerWeek
	location := testutil.RequireValue(series.LoadLocation(timeZone))
	_, databaseOffset := getTime(startIndex).In(location).Zone()
	for _, offset := range []int{databaseOffset, -7 * series.SecondsPerHour} {
		unit, expected := newUnit(newFile(0, 0)), map[int]float32{}
		unit.offsetHours = -7
		unit.file.setCounts(startIndex, startIndex+200, 10)
		unit.file.modificationTime = getTime(startIndex + 220)
		record := recordVersion1{TimeZone: timeZone, HasLocalTimes: true, StartHour: int64(firstHour + startIndex - offset/series.SecondsPerHour)}
		for index := startIndex; index < startIndex+200; index++ {
			expected[index] = NoiseKey{7}.drawCount(int64(index), unit.file.counts[index])
			record.Counts = append(record.Counts, math.Float32bits(expected[index]))
		}
		unit.writeFile(t, unit.getPath(logFileName), encodeRecordFile(1, protocol.Encode(&record)))
		testutil.RequireEqual(t, "noisy counts", unit.requireCounts(t, startIndex+220), expected)
	}
}
