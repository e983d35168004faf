package sensorfile

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// export is one way in which a vendor writes known counts.
type export struct {
	// minutes is the interval, or zero for trips.
	minutes, doorCount                                                   int
	hasEndLabels, hasJitter, omitsZeros, hasSubtotals, hasServiceDates   bool
	isRunningTotal, isResetDaily, hasOffsets, isSortedByDoor, isReversed bool
	start                                                                time.Time
	hourCount                                                            int
}

// exportRow is a line with the index of the hour that it counts for.
type exportRow struct {
	hour, door int
	text       string
}

func drawExport(random *rand.Rand) export {
	drawBool := func() bool { return random.IntN(3) == 0 }
	chicago := testutil.RequireValue(series.LoadLocation("America/Chicago"))
	e := export{
		minutes: []int{0, 5, 6, 15, 30, 60}[random.IntN(6)], doorCount: []int{1, 2, 8}[random.IntN(3)], hourCount: 60 + random.IntN(100),
		hasOffsets: drawBool(), isSortedByDoor: drawBool(), isReversed: drawBool(),
		// Two of the periods include a change of the clock.
		start: []time.Time{time.Date(2026, 1, 5, 6, 0, 0, 0, chicago), time.Date(2026, 3, 6, 6, 0, 0, 0, chicago), time.Date(2026, 10, 30, 6, 0, 0, 0, chicago)}[random.IntN(3)],
	}
	if e.minutes > 0 {
		e.hasEndLabels, e.hasJitter, e.isRunningTotal = drawBool(), drawBool(), drawBool()
		e.omitsZeros, e.isResetDaily = !e.isRunningTotal && drawBool(), e.isRunningTotal && drawBool()
	}
	e.hasSubtotals, e.hasServiceDates = e.minutes > 0 && e.doorCount > 1 && !e.isRunningTotal && drawBool(), !e.hasOffsets && drawBool()
	return e
}

func (e export) buildDeclaration() Declaration {
	d := Declaration{TimeZone: "America/Chicago", IntervalLabel: labelStart}
	if e.minutes > 0 {
		d.Interval = fmt.Sprint(e.minutes, "m")
	}
	if e.doorCount > 1 {
		d.KeyColumns = []string{"door"}
		for door := range e.doorCount {
			d.ExpectedKeys = append(d.ExpectedKeys, fmt.Sprint("d", door))
		}
	}
	for value, setting := range map[*string]struct {
		isSet bool
		text  string
	}{
		&d.IntervalLabel: {e.hasEndLabels, labelEnd}, &d.MissingRow: {e.omitsZeros, missingRowZero}, &d.ServiceDayStart: {e.hasServiceDates, "04:00"},
		&d.Aggregation: {e.isRunningTotal, aggregationIncrease}, &d.CounterReset: {e.isResetDaily, "05:00"},
	} {
		if setting.isSet {
			*value = setting.text
		}
	}
	if e.hasSubtotals {
		d.Exclude = []string{"door=All"}
	}
	return d
}

// generateRows returns the header, the rows and the count of each hour.
func (e export) generateRows(random *rand.Rand) (header string, rows []exportRow, counts []float32) {
	header, counts = "timestamp,door,boardings,status", make([]float32, e.hourCount)
	if e.hasServiceDates {
		header = "service_date,time,door,boardings,status"
	}
	if e.minutes == 0 {
		header += ",trip_id"
	}
	totals := slices.Repeat([]int{5000}, e.doorCount)
	for hour := range e.hourCount {
		hourStart := e.start.Add(time.Duration(hour) * time.Hour)
		if e.isResetDaily && hourStart.Hour() == 5 {
			clear(totals)
		}
		seconds := slices.Sorted(slices.Values(random.Perm(secondsPerHour)[:2+random.IntN(5)]))
		if e.minutes > 0 {
			seconds = nil
			for second := 0; second < secondsPerHour; second += 60 * e.minutes {
				seconds = append(seconds, second)
			}
		}
		for _, second := range seconds {
			start := hourStart.Add(time.Duration(second) * time.Second)
			addRow := func(door int, name string, count int) {
				label := start
				if e.hasEndLabels {
					label = label.Add(time.Duration(e.minutes) * time.Minute)
				}
				if e.hasJitter && e.hasEndLabels {
					label = label.Add(time.Duration(random.IntN(260)) * time.Second)
				} else if e.hasJitter {
					label = label.Add(time.Duration(30*(door%4)+random.IntN(7)-3) * time.Second)
				}
				text := label.Format(time.DateTime)
				if e.hasOffsets {
					text = label.Format(time.RFC3339)
				} else if e.hasServiceDates {
					// The service date is that of the interval, also for a label on the other side of 04:00.
					date := start
					if start.Hour() < 4 {
						date = start.AddDate(0, 0, -1)
					}
					text = date.Format("2006-01-02,") + label.Format(time.TimeOnly)
				}
				if text += fmt.Sprintf(",%s,%d,ok", name, count); e.minutes == 0 {
					text += fmt.Sprint(",t", hour, "-", second)
				}
				rows = append(rows, exportRow{hour, door, text})
			}
			subtotal := 0
			for door := range e.doorCount {
				rate := (0.3 + 30*math.Sin(math.Pi*float64(hourStart.Hour())/hoursPerDay)) / float64(len(seconds))
				count := int(series.SamplePoisson(random, rate))
				counts[hour], subtotal, totals[door] = counts[hour]+float32(count), subtotal+count, totals[door]+count
				if e.isRunningTotal {
					addRow(door, fmt.Sprint("d", door), totals[door])
				} else if count > 0 || !e.omitsZeros {
					addRow(door, fmt.Sprint("d", door), count)
				}
			}
			if e.hasSubtotals && (subtotal > 0 || !e.omitsZeros) {
				addRow(e.doorCount, "All", subtotal)
			}
		}
	}
	if e.isSortedByDoor {
		slices.SortStableFunc(rows, func(a, b exportRow) int { return a.door - b.door })
	}
	if e.isReversed {
		slices.Reverse(rows)
	}
	return header, rows, counts
}

func joinRows(header string, rows []exportRow) string {
	var file strings.Builder
	file.WriteString(header + "\n")
	for _, row := range rows {
		file.WriteString(row.text + "\n")
	}
	return file.String()
}

// damageRows applies only damage that the declaration of e makes detectable, and returns the hours that it may affect.
func (e export) damageRows(random *rand.Rand, rows []exportRow, rate float64) (damaged []exportRow, mayBeGap map[int]bool) {
	mayBeGap = map[int]bool{}
	for index, row := range rows {
		if random.Float64() >= rate || index == 0 {
			damaged = append(damaged, row)
			continue
		}
		countEnd := strings.Index(row.text, ",ok")
		countStart := strings.LastIndex(row.text[:countEnd], ",") + 1
		replaceCount := func(text string) exportRow {
			return exportRow{row.hour, row.door, row.text[:countStart] + text + row.text[countEnd:]}
		}
		switch kind := random.IntN(7); {
		case kind == 0 && e.minutes > 0 && !e.omitsZeros: // The row is lost.
		case kind <= 1:
			damaged = append(damaged, replaceCount([]string{"NA", "", "-1", "ERR"}[random.IntN(4)]))
		case kind == 2:
			damaged = append(damaged, exportRow{text: row.text[:1+random.IntN(countEnd)]})
		case kind == 3:
			damaged = append(damaged, exportRow{text: "\x00\x00" + row.text})
		case kind == 4:
			damaged = append(damaged, row, row)
		case kind == 5:
			damaged = append(damaged, replaceCount("777"), row)
		default: // The next line continues a torn one.
			damaged = append(damaged, exportRow{text: row.text[:countEnd] + row.text}, row)
		}
		if row.door == e.doorCount && e.isSortedByDoor { // The nearest rows that count are at an end of the period.
			mayBeGap[0], mayBeGap[e.hourCount-1] = true, true
		}
		first, last := row.hour, row.hour
		for _, neighbor := range rows[max(0, index-3):min(len(rows), index+4)] {
			first, last = min(first, neighbor.hour), max(last, neighbor.hour)
		}
		for hour := first - 1; hour <= last+2; hour++ {
			mayBeGap[hour] = true
		}
	}
	return damaged, mayBeGap
}

// compareSeries fails for a wrong count, and returns the number of gaps outside mayBeGap.
func (e export) compareSeries(actual *series.Series, counts []float32, mayBeGap map[int]bool) (gapCount int, err error) {
	firstHour := int(actual.StartHour - e.start.Unix()/secondsPerHour)
	if len(actual.Counts) > 0 && (firstHour < 0 || firstHour+len(actual.Counts) > len(counts)) {
		return 0, fmt.Errorf("series has %d hours from hour %d, expected at most %d from 0", len(actual.Counts), firstHour, len(counts))
	}
	for hour, expected := range counts {
		if index := hour - firstHour; index < 0 || index >= len(actual.Counts) || series.IsGap(actual.Counts[index]) {
			if !mayBeGap[hour] {
				gapCount++
			}
		} else if actual.Counts[index] != expected {
			return 0, fmt.Errorf("hour %d (%v) has the count %v, expected %v", hour, actual.GetTime(index), actual.Counts[index], expected)
		}
	}
	return gapCount, nil
}

// countUnavoidableGaps returns the hours of an undamaged export whose count the file does not determine.
func (e export) countUnavoidableGaps() (gapCount int) {
	if e.isRunningTotal {
		gapCount++ // The first reading has no predecessor.
	}
	if !e.hasOffsets && e.start.Month() != time.January {
		gapCount += 4 // A jittered or irregular row beside a change of the clock has two possible hours.
	}
	return gapCount
}

const exportCount = 120

func checkExports(t *testing.T, check func(e export, random *rand.Rand) error) {
	t.Helper()
	for seed := range uint64(exportCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		e := drawExport(random)
		if err := check(e, random); err != nil {
			t.Errorf("seed %d, %+v: %v", seed, e, err)
		}
	}
}

func TestEachHourOfADeclaredExportIsExactOrAGap(t *testing.T) {
	checkExports(t, func(e export, random *rand.Rand) error {
		header, rows, counts := e.generateRows(random)
		// The highest rate damages a tenth of the hours, or a twentieth of the rows.
		for _, rate := range []float64{0, 2 / float64(len(rows)), min(0.05, 0.1*float64(e.hourCount)/float64(len(rows)))} {
			damaged, mayBeGap := e.damageRows(random, rows, rate)
			actual, report, err := Read(strings.NewReader(joinRows(header, damaged)), e.buildDeclaration())
			if err != nil {
				return err
			}
			if gapCount, err := e.compareSeries(actual, counts, mayBeGap); err != nil || gapCount > e.countUnavoidableGaps() {
				return fmt.Errorf("damage rate %v: %d undamaged hours are gaps (%s): %w", rate, gapCount, report, err)
			}
		}
		return nil
	})
}

func TestUndeclaredExportIsRefusedWithAKey(t *testing.T) {
	checkExports(t, func(e export, random *rand.Rand) error {
		header, rows, counts := e.generateRows(random)
		declared := e.buildDeclaration()
		// No file shows its label, and a running total of a few days may be a rising level.
		actual, _, err := Read(strings.NewReader(joinRows(header, rows)),
			Declaration{TimeZone: declared.TimeZone, IntervalLabel: declared.IntervalLabel, Aggregation: declared.Aggregation})
		if _, isMissingKey := errors.AsType[*MissingKeyError](err); isMissingKey {
			return nil
		} else if err == nil {
			_, err = e.compareSeries(actual, counts, nil)
		}
		return err
	})
}

func TestAppendedRowsChangeNoEarlierHour(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stop.csv")
	checkExports(t, func(e export, random *rand.Rand) error {
		e.isReversed, e.isSortedByDoor, e.hourCount = false, false, 60
		header, rows, counts := e.generateRows(random)
		file, follower := joinRows(header, rows), Follower{Path: path, Declaration: e.buildDeclaration()}
		previousGapCount := len(counts)
		for size := 0; size < len(file); {
			size = min(len(file), size+1+random.IntN(len(file)/4))
			testutil.RequireNoError(t, os.WriteFile(path, []byte(file[:size]), 0o600))
			content, err := follower.Read(e.start.AddDate(0, 0, 9), "")
			if err != nil && size > len(header) {
				return err
			} else if err != nil {
				continue
			}
			// The hour of the first row that is not completely written is open.
			if index := strings.Count(file[:size], "\n") - 1; index >= 0 && index < len(rows) {
				openIndex := int(e.start.Unix()/secondsPerHour-content.Series.StartHour) + rows[index].hour
				content.Series = content.Series.Slice(0, max(0, min(openIndex, len(content.Series.Counts))))
			}
			gapCount, err := e.compareSeries(content.Series, counts, nil)
			if err != nil || gapCount > previousGapCount+e.countUnavoidableGaps() || size == len(file) && gapCount > e.countUnavoidableGaps() {
				return fmt.Errorf("%d of %d bytes have %d gaps after %d (%s): %w", size, len(file), gapCount, previousGapCount, content.Report, err)
			}
			previousGapCount = gapCount
		}
		return nil
	})
}

// A proposal may guess wrong only where it says so.
func TestProposalIsExactOnceItsQuestionsAreAnswered(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stop.csv")
	checkExports(t, func(e export, random *rand.Rand) error {
		header, rows, counts := e.generateRows(random)
		testutil.RequireNoError(t, os.WriteFile(path, []byte(joinRows(header, rows)), 0o600))
		proposal, err := Propose(path, Declaration{TimeZone: "America/Chicago"})
		if err != nil {
			return err
		}
		section, declared := testutil.RequireValue(proposal.FormatSection()), e.buildDeclaration()
		for index, setting := range proposal.Declaration.ListSettings() {
			if value, isText := setting.Value.(*string); isText && proposal.Questions[setting.Key] != "" {
				*value = *declared.ListSettings()[index].Value.(*string)
			}
		}
		actual, _, err := ReadFile(path, proposal.Declaration)
		gapCount := 0
		if err == nil {
			gapCount, err = e.compareSeries(actual, counts, nil)
		}
		if err != nil || gapCount > e.hourCount/8 {
			return fmt.Errorf("%d gaps with\n%s%w", gapCount, section, err)
		}
		return nil
	})
}
