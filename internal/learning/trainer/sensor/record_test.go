package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// simulatedSensor generates the rows of a stop in Chicago, from two weeks before the clock is set back.
type simulatedSensor struct {
	random   *rand.Rand
	interval time.Duration
	times    []time.Time
	counts   []int
	endTime  time.Time
	// firstServiceHour is the first hour of the day with rows.
	firstServiceHour int
}

func newSimulatedSensor(seed uint64, interval time.Duration, firstServiceHour int) *simulatedSensor {
	startTime := time.Date(2025, 10, 19, 0, 0, 0, 0, testutil.RequireValue(LoadLocation("America/Chicago")))
	return &simulatedSensor{random: rand.New(rand.NewPCG(seed, 0)), interval: interval, endTime: startTime, firstServiceHour: firstServiceHour}
}

func (s *simulatedSensor) advanceHours(hourCount int) {
	for endTime := s.endTime.Add(time.Duration(hourCount) * time.Hour); s.endTime.Before(endTime); s.endTime = s.endTime.Add(s.interval) {
		if s.endTime.Hour() >= s.firstServiceHour {
			s.times, s.counts = append(s.times, s.endTime), append(s.counts, int(math.Exp(6*s.random.Float64())))
		}
	}
}

// formatFile returns the rows from firstRow. A layout that ends in Z is in UTC.
func (s *simulatedSensor) formatFile(layout string, firstRow int) []byte {
	file := []byte("timestamp,boardings\n")
	for index := firstRow; index < len(s.times); index++ {
		rowTime := s.times[index]
		if layout[len(layout)-1] == 'Z' {
			rowTime = rowTime.UTC()
		}
		file = fmt.Appendf(file, "%s,%d\n", rowTime.Format(layout), s.counts[index])
	}
	return file
}

// getClock returns a time at which all rows are in the past under any time zone.
func (s *simulatedSensor) getClock(timeZone string) trainer.Clock {
	return trainer.Clock{Now: s.endTime.Add(20 * time.Hour), TimeZone: timeZone}
}

var testLayouts = []string{time.DateTime, time.DateTime + " MST", time.RFC3339, "2006-01-02T15:04:05Z"}

// disclosureChecker follows which rows of a simulatedSensor have entered which noisy count.
type disclosureChecker struct {
	rowsByCount    map[float32][]int
	isRowDisclosed map[int]bool
}

// listRowsOfHour returns row indexes. Without a time zone, the rows of an hour that ends at the
// repeated time surround those of the next.
func listRowsOfHour(totals map[int64]*hourTotal, hour int64, firstRow int) (rows []int) {
	const firstDataLine = 2
	total, previous, next := totals[hour], totals[hour-1], totals[hour+1]
	for line := total.firstLine; line <= total.lastLine; line++ {
		if (previous == nil || line != previous.lastLine) && (next == nil || line < next.firstLine || line == total.lastLine) {
			rows = append(rows, firstRow+line-firstDataLine)
		}
	}
	return rows
}

// isOwnDraw reports whether source derives count for hour, which can equal the count of other rows by chance.
func isOwnDraw(source *FileSource, clock trainer.Clock, hour int64, count float32) bool {
	exact, key := testutil.RequireValue(source.LoadExactSeries(clock)), privacy.DeriveNoiseKey(testutil.RequireValue(source.LoadKey()))
	return slices.ContainsFunc([]int64{hour, source.follower.rows.hours[hour].written.writtenStart}, func(label int64) bool {
		return key.DrawCount(label, exact.Counts[hour-exact.StartHour]) == count
	})
}

// checkTraining returns the share of the hours that have a noisy count. The file of source starts at firstRow.
func (c *disclosureChecker) checkTraining(source *FileSource, clock trainer.Clock, firstRow int) (usedFraction float64, err error) {
	noisy, err := source.LoadTrainingSeries(clock)
	if err != nil {
		return 0, err
	}
	for index, count := range noisy.Counts {
		if IsGap(count) {
			continue
		}
		rows := listRowsOfHour(source.follower.rows.hours, noisy.StartHour+int64(index), firstRow)
		earlierRows := c.rowsByCount[count]
		// A rotation may have removed the common rows from the first hour.
		isTruncated := rows[0] == firstRow && len(rows) < len(earlierRows) && slices.Contains(earlierRows, firstRow-1)
		if isTruncated || slices.ContainsFunc(rows, func(row int) bool { return slices.Contains(earlierRows, row) }) {
			continue
		} else if len(earlierRows) > 0 && !isOwnDraw(source, clock, noisy.StartHour+int64(index), count) {
			return 0, fmt.Errorf("rows %v at %v have the noisy count of the rows %v", rows, noisy.GetTime(index), earlierRows)
		}
		for _, row := range rows {
			if c.isRowDisclosed[row] {
				return 0, fmt.Errorf("row %d has a second noisy count at %v", row, noisy.GetTime(index))
			}
			c.isRowDisclosed[row] = true
		}
		c.rowsByCount[count] = append(c.rowsByCount[count], rows...)
	}
	return float64(noisy.CountReadings()) / float64(testutil.RequireValue(source.LoadExactSeries(clock)).CountReadings()), nil
}

var seedCount = flag.Uint64("noise-seeds", 24, "number of sequences of each property test of the noise record")

func TestEachRowEntersOneNoisyCountInAnySequenceOfChanges(t *testing.T) {
	for seed := range *seedCount {
		for _, isUnrestricted := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed %d unrestricted %t", seed, isUnrestricted), func(t *testing.T) {
				t.Parallel()
				runRandomChanges(t, seed, isUnrestricted)
			})
		}
	}
}

// In this sequence, a few hours are drawn in a wrong zone, and then a network without a zone reads local times.
func TestCountsFromAWrongZoneStayAtTheirRows(t *testing.T) { runRandomChanges(t, 129, false) }

// In these sequences, an hour of a half-hour zone or with end labels spans the time at which the clock is set back.
func TestCountsAcrossAClockChangeStayAtTheirRows(t *testing.T) {
	runRandomChanges(t, 105, true)
	runRandomChanges(t, 445, false)
}

// runRandomChanges requires that three quarters of the hours have a noisy count. With isUnrestricted, notations
// change in wrong zones, with other labels and beside a change of the clock, so any hour may be withheld.
func runRandomChanges(t *testing.T, seed uint64, isUnrestricted bool) {
	type simulatedUnit struct {
		source           *FileSource
		layout, timeZone string
		firstRow         int
	}
	stop := newSimulatedSensor(seed, []time.Duration{time.Hour, 15 * time.Minute}[seed%2], 5*int(seed/2%2))
	random, checker := stop.random, disclosureChecker{map[float32][]int{}, map[int]bool{}}
	timeZones := []string{"America/Chicago", "America/Chicago", "", "America/Denver", "Europe/Berlin", "Asia/Kolkata"}
	layouts, minUsedFraction := testLayouts, 0.75
	switch group := seed / 4 % 3; {
	case isUnrestricted:
		timeZones, minUsedFraction = append(timeZones, "America/Bogota", "Pacific/Auckland"), 0
		if group == 0 { // The clock is set forward after two weeks.
			stop.endTime = stop.endTime.AddDate(0, 0, 18*7)
		}
	case group == 0:
		layouts = []string{layouts[random.IntN(len(layouts))]}
	case group == 1:
		timeZones = timeZones[:3]
	default:
		stop.interval, stop.endTime = time.Hour, stop.endTime.AddDate(0, 1, 0)
	}
	selectValue := func(values ...string) string { return values[random.IntN(len(values))] }
	stop.advanceHours(12 * HoursPerDay)
	units := []*simulatedUnit{{source: newTestSource(t, nil), layout: selectValue(layouts...), timeZone: selectValue(timeZones...)}}
	units[0].source.Options.IntervalLabel = labelStart
	history := ""
	for step := range 30 {
		unit := units[random.IntN(len(units))]
		change := selectValue("rows", "rows", "rows", "zone", "zone", "label", "layout", "correction", "rotation", "swap", "network", "forecast without zone")
		switch change {
		case "rows":
			stop.advanceHours(1 + random.IntN(30))
		case "zone":
			unit.timeZone = selectValue(timeZones...)
		case "label":
			unit.source = restartSource(unit.source, Options{IntervalLabel: selectValue(labelStart, labelEnd)})
		case "layout":
			unit.layout = selectValue(layouts...)
		case "correction":
			stop.counts[random.IntN(len(stop.counts))]++
		case "rotation":
			writeFile(t, unit.source.Path, stop.formatFile(unit.layout, len(stop.times)-5))
			if _, err := unit.source.LoadTrainingSeries(stop.getClock("America/Chicago")); !errors.Is(err, trainer.ErrNoData) {
				t.Fatalf("error of a short file is %v, expected ErrNoData", err)
			}
			unit.firstRow = random.IntN(2 * HoursPerDay)
		case "swap":
			record, err := os.ReadFile(filepath.Join(unit.source.Directory, noiseRecordFileNames[0]))
			unit.source = joinOtherNetwork(t, unit.source, byte(10+step), unit.source.Options)
			if err == nil && len(units) == 1 {
				unit.source.DeviceDirectory = t.TempDir()
				writeFile(t, filepath.Join(unit.source.Directory, noiseRecordFileNames[0]), record)
			}
		case "network":
			unit = &simulatedUnit{joinOtherNetwork(t, unit.source, byte(10+step), Options{IntervalLabel: selectValue(labelStart, labelEnd)}), selectValue(layouts...), selectValue(timeZones...), 0}
			unit.source.Path, units = filepath.Join(t.TempDir(), "copy.csv"), append(units, unit)
		default:
			unit.source = restartSource(unit.source, unit.source.Options)
			_, _ = unit.source.LoadExactSeries(stop.getClock("")) // A file in UTC is refused.
		}
		if unit.layout == testLayouts[3] && unit.timeZone == "" {
			unit.timeZone = timeZones[0]
		}
		history += fmt.Sprintf("\n%s: unit %d, %q, zone %q, label %s", change, slices.Index(units, unit), unit.layout, unit.timeZone, unit.source.Options.IntervalLabel)
		writeFile(t, unit.source.Path, stop.formatFile(unit.layout, unit.firstRow))
		usedFraction, err := checker.checkTraining(unit.source, stop.getClock(unit.timeZone), unit.firstRow)
		if err != nil && !errors.Is(err, ErrWithheldHistory) || usedFraction < minUsedFraction {
			t.Fatalf("error is %v and %.2f of the hours have a noisy count, after:%s", err, usedFraction, history)
		}
	}
}

// writeVersion1Record stores counts as release 0.3.0 did.
func writeVersion1Record(t *testing.T, directory, timeZone string, hasLocalTimes bool, startHour int64, counts []float32) {
	record := recordVersion1{TimeZone: timeZone, HasLocalTimes: hasLocalTimes, StartHour: startHour}
	for _, count := range counts {
		record.Counts = append(record.Counts, math.Float32bits(count))
	}
	content := append(binary.BigEndian.AppendUint64(nil, 1), protocol.Encode(&record)...)
	hash := protocol.HashBytes(content)
	writeFile(t, filepath.Join(directory, noiseRecordFileNames[0]), append(hash[:], content...))
}

func hasEqualCounts(a, b []float32) bool {
	return slices.EqualFunc(a, b, func(a, b float32) bool { return a == b || IsGap(a) && IsGap(b) })
}

func TestVersion1RecordKeepsItsCountsAtTheirRows(t *testing.T) {
	const chicago = "America/Chicago"
	for name, testCase := range map[string]struct {
		// readZone gave the UTC hours, which are then moved by shift. The record names recordedZone.
		readZone, recordedZone string
		shift                  int64
		// maxWithheldCount allows for the hours at which the shift changes.
		maxWithheldCount int
	}{
		"same settings":                {chicago, chicago, 0, 0},
		"first time zone":              {"", "", 0, 0},
		"other rules":                  {"America/Denver", chicago, 0, 12},
		"other rules after the autumn": {"America/Bogota", chicago, 0, 12},
		"shifted by an earlier swap":   {chicago, chicago, 6, 12},
	} {
		for _, layout := range testLayouts[:3] {
			stop := newSimulatedSensor(1, time.Hour, 5)
			stop.advanceHours(3 * HoursPerWeek)
			source := newTestSource(t, stop.formatFile(layout, 0))
			old := privacy.NoiseKey{7}.AddNoise(testutil.RequireValue(source.LoadExactSeries(stop.getClock(testCase.readZone))))
			writeVersion1Record(t, source.Directory, testCase.recordedZone, source.follower.rows.instantCount == 0, old.StartHour+testCase.shift, old.Counts)
			stop.advanceHours(HoursPerDay)
			writeFile(t, source.Path, stop.formatFile(layout, 0))
			expected := slices.DeleteFunc(old.Counts, IsGap)
			for range 2 {
				source = restartSource(source, Options{})
				exact, noisy := testutil.RequireValue(source.LoadExactSeries(stop.getClock(chicago))), testutil.RequireValue(source.LoadTrainingSeries(stop.getClock(chicago)))
				row, withheldCount := 0, 0
				for index := range exact.Counts {
					if IsGap(exact.Counts[index]) {
						continue
					}
					if count := noisy.Counts[index+int(exact.StartHour-noisy.StartHour)]; IsGap(count) {
						withheldCount++
					} else if row < len(expected) && count != expected[row] {
						t.Fatalf("%s, layout %q: row %d has the noisy count %v, expected %v", name, layout, row, count, expected[row])
					}
					row++
				}
				if withheldCount > testCase.maxWithheldCount {
					t.Errorf("%s, layout %q: %d hours are withheld, expected at most %d", name, layout, withheldCount, testCase.maxWithheldCount)
				}
			}
		}
	}
}

func TestVersion1RecordKeepsItsCountsAfterAChangeOfTheAggregation(t *testing.T) {
	stop := newSimulatedSensor(1, 15*time.Minute, 0)
	stop.advanceHours(3 * HoursPerWeek)
	source, clock := newTestSource(t, stop.formatFile(time.DateTime, 0)), stop.getClock("America/Chicago")
	old := privacy.NoiseKey{7}.AddNoise(testutil.RequireValue(source.LoadExactSeries(clock)))
	writeVersion1Record(t, source.Directory, clock.TimeZone, true, old.StartHour, old.Counts)
	testutil.RequireEqual(t, "counts are equal", hasEqualCounts(loadNoisyCounts(t, restartSource(source, Options{Aggregation: AggregationMean}), clock), old.Counts), true)
}

func TestRecordWithYearsOfGapsOpens(t *testing.T) {
	source, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	old := privacy.NoiseKey{7}.AddNoise(testutil.RequireValue(source.LoadExactSeries(clock)))
	earlierCounts := append([]float32{3}, slices.Repeat([]float32{gap}, protocol.MaxArrayLength)...)
	writeVersion1Record(t, source.Directory, "UTC", true, old.StartHour-int64(len(earlierCounts)), append(earlierCounts, old.Counts...))
	for range 2 {
		testutil.RequireEqual(t, "counts are equal", slices.Equal(loadNoisyCounts(t, restartSource(source, Options{}), clock), old.Counts), true)
	}
}

func TestCopyIsRecognizedAfterTheOriginalWasRotated(t *testing.T) {
	stop := newSimulatedSensor(1, time.Hour, 0)
	stop.advanceHours(300)
	first, clock := newTestSource(t, stop.formatFile(time.DateTime, 0)), stop.getClock("America/Chicago")
	expected, second := loadNoisyCounts(t, first, clock), joinOtherNetwork(t, first, 2, Options{})
	second.Path = filepath.Join(t.TempDir(), "copy.csv")
	writeFile(t, second.Path, stop.formatFile(time.DateTime, 0))
	writeFile(t, first.Path, stop.formatFile(time.DateTime, 298))
	if _, err := first.LoadTrainingSeries(clock); !errors.Is(err, trainer.ErrNoData) {
		t.Fatalf("error is %v, expected ErrNoData", err)
	}
	testutil.RequireEqual(t, "counts are equal", slices.Equal(loadNoisyCounts(t, second, clock), expected), true)
}

func TestReplacementDrawsNoNoiseForHoursThatAreFilledInLater(t *testing.T) {
	source := newTestSource(t, buildFile(time.DateTime, 200, getRampCount))
	source.MayUseEarlierHours = func(trainer.Clock) bool { return false }
	if _, err := source.LoadTrainingSeries(newClock(250, "UTC")); !errors.Is(err, ErrWithheldHistory) {
		t.Fatalf("error is %v, expected ErrWithheldHistory", err)
	}
	writeFile(t, source.Path, buildFile(time.DateTime, 450, getRampCount))
	testutil.RequireEqual(t, "noisy hours", len(loadNoisyCounts(t, source, newClock(450, "UTC"))), 200)
}

func TestRowsWithOffsetsAreInTheFutureWithoutATimeZone(t *testing.T) {
	stop := newSimulatedSensor(1, time.Hour, 0)
	stop.advanceHours(210)
	source := newTestSource(t, stop.formatFile(time.RFC3339, 0))
	testutil.RequireEqual(t, "noisy hours", len(loadNoisyCounts(t, source, trainer.Clock{Now: stop.times[200]})), 200)
}

func TestGoldenNoiseRecordsOpenWhole(t *testing.T) {
	for _, name := range []string{"golden-v2", "golden-v3"} {
		directory := filepath.Join("..", "..", "..", "..", "testdata", name, "unit")
		old := testutil.RequireValue(protocol.Decode[recordVersion1](testutil.RequireValue(os.ReadFile(filepath.Join(directory, noiseRecordFileNames[0])))[40:]))
		var expected, actual []float32
		for _, bits := range old.Counts {
			expected = append(expected, math.Float32frombits(bits))
		}
		var migrated noiseRecord
		testutil.RequireNoError(t, migrated.decode(testutil.RequireValue(openRecord(newTestSource(t, nil).FS, directory, noiseRecordFileNames)).encode()))
		for _, entry := range migrated.entries {
			actual = append(actual, entry.count)
		}
		if expected = slices.DeleteFunc(expected, IsGap); len(actual) < privacy.MinTrainingHours || !slices.Equal(actual, expected) {
			t.Errorf("%s has %d counts after the migration, expected the same %d", name, len(actual), len(expected))
		}
	}
}

func TestUnverifiedClockRecordsNoOpenHours(t *testing.T) {
	source, wrongClock := newTestSource(t, buildFile(time.DateTime, 210, func(index int) int { return index * min(1, max(0, 200-index)) })), newClock(220, "UTC")
	wrongClock.IsUnverified = true
	testutil.RequireEqual(t, "noisy hours", len(loadNoisyCounts(t, source, wrongClock)), 199)
	writeFile(t, source.Path, buildFile(time.DateTime, 210, getRampCount))
	if counts := loadNoisyCounts(t, source, newClock(210, "UTC")); slices.Min(counts[199:]) < 100 {
		t.Errorf("noisy counts of the later rows are %v, expected about 400", counts[199:])
	}
}

func TestSourceThatOnlyUsesTheRecordDrawsNothing(t *testing.T) {
	source, clock := newTestSource(t, buildFile(time.DateTime, 210, getRampCount)), newClock(210, "UTC")
	checker := restartSource(source, Options{})
	checker.IsReadOnly, checker.UsesOnlyRecord = true, true
	if _, err := checker.LoadTrainingSeries(clock); !errors.Is(err, ErrUnrecordedHistory) || HasUsedNoise(source.FS, source.Directory) {
		t.Errorf("error is %v, expected ErrUnrecordedHistory and no marker", err)
	}
	expected := loadNoisyCounts(t, source, newClock(200, "UTC"))
	testutil.RequireEqual(t, "counts are the recorded ones", slices.Equal(loadNoisyCounts(t, checker, clock), expected), true)
	testutil.RequireEqual(t, "marker exists", HasUsedNoise(source.FS, source.Directory), true)
}

func TestCopyOfAFileWithVersion1RecordsSharesItsCounts(t *testing.T) {
	source, clock := newTestSource(t, buildFile(time.DateTime, 200, getRampCount)), newClock(200, "UTC")
	exact := testutil.RequireValue(source.LoadExactSeries(clock))
	old, directory := privacy.NoiseKey{7}.AddNoise(exact), filepath.Join(source.DeviceDirectory, protocol.Hash{1}.String())
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	writeVersion1Record(t, directory, "UTC", true, exact.StartHour, exact.Counts)
	testutil.RequireNoError(t, os.Rename(filepath.Join(directory, noiseRecordFileNames[0]), filepath.Join(directory, "recent-totals.bin")))
	writeVersion1Record(t, directory, "UTC", true, old.StartHour, old.Counts)
	testutil.RequireEqual(t, "counts are equal", slices.Equal(loadNoisyCounts(t, source, clock), old.Counts), true)
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(source.DeviceDirectory, "*", "recent-totals*"))) {
		readVersion1Record(t, path) // Release 0.3.0 reads those of every stop.
	}
}

// readVersion1Record accepts what release 0.3.0 did.
func readVersion1Record(t *testing.T, path string) *recordVersion1 {
	data := testutil.RequireValue(os.ReadFile(path))
	testutil.RequireEqual(t, "checksum of "+path, protocol.Hash(data), protocol.HashBytes(data[32:]))
	testutil.RequireEqual(t, "version of "+path, binary.BigEndian.Uint64(data[32:]), 1)
	return testutil.RequireValue(protocol.Decode[recordVersion1](data[40:]))
}

func TestUnitOfRelease030CanRecognizeACopyBeforeItsFirstDraw(t *testing.T) {
	const hourCount = 3 * HoursPerWeek
	source, clock := newTestSource(t, buildFile(time.DateTime, hourCount, getRampCount)), newClock(hourCount+20, "America/Chicago")
	loadNoisyCounts(t, source, clock)
	paths := testutil.RequireValue(filepath.Glob(filepath.Join(source.DeviceDirectory, "*", "totals.bin")))
	testutil.RequireEqual(t, "files with totals of the unit's own label", len(paths), 1)
	exact := testutil.RequireValue(source.LoadExactSeries(clock)).Slice(hourCount-maxComparedHours, hourCount)
	expected := recordVersion1{TimeZone: clock.TimeZone, HasLocalTimes: true, StartHour: exact.StartHour}
	for _, count := range exact.Counts {
		expected.Counts = append(expected.Counts, math.Float32bits(count))
	}
	testutil.RequireEqual(t, "hash of the totals", protocol.HashValue(readVersion1Record(t, filepath.Join(filepath.Dir(paths[0]), "recent-totals.bin"))), protocol.HashValue(&expected))
}
