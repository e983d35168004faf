package sensorfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

const orderTestHeader = "timestamp,boardings,status\n"

// readWrongHours returns the hours from start whose count is not the expected one, and the number of gaps.
func readWrongHours(
	t *testing.T, lines []string, declaration Declaration, start time.Time, expected []float32,
) (wrongHours []int, gapCount int) {
	t.Helper()
	actual, _, err := Read(strings.NewReader(orderTestHeader+strings.Join(lines, "")), declaration)
	testutil.RequireNoError(t, err)
	for index, count := range actual.Counts {
		hour := int(actual.StartHour-start.Unix()/secondsPerHour) + index
		if !series.IsGap(count) && (hour < 0 || hour >= len(expected) || count != expected[hour]) {
			wrongHours = append(wrongHours, hour)
		}
	}
	return wrongHours, len(expected) - actual.CountReadings()
}

// Without an order in time, a row for 23:00 beside one for 00:00 of its date does not show that midnight ends a date.
func TestUnorderedEndLabelsKeepMidnightAtTheStartOfItsDate(t *testing.T) {
	start := time.Date(2026, 1, 13, 6, 0, 0, 0, time.UTC)
	var lines []string
	var expected []float32
	for hour := range 300 {
		label, count := start.Add(time.Duration(hour+1)*time.Hour), hour*hour%37
		lines = append(lines, fmt.Sprintf("%s,%d,ok\n", label.Format("01/02/2006 03:04 PM"), count))
		expected = append(expected, float32(count))
	}
	slices.Sort(lines) // As text, 12:00 AM follows 11:00 PM of the same date.
	for seed := range uint64(300) {
		declaration := Declaration{IntervalLabel: labelEnd}
		// In this order, the first rows decide for the end of the date before they show any disorder.
		if seed == 165 {
			_, _, err := Read(strings.NewReader(orderTestHeader+strings.Join(lines, "")), declaration)
			if err == nil || !strings.Contains(err.Error(), "not in order of time") {
				t.Errorf("order %d gives the error %v, expected a refusal of the order", seed, err)
			}
		} else if wrongHours, gapCount := readWrongHours(t, lines, declaration, start, expected); len(wrongHours)+gapCount > 0 {
			t.Errorf("order %d gives wrong counts in the hours %v and %d gaps, expected none", seed, wrongHours, gapCount)
		}
		rand.New(rand.NewPCG(seed, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	}
}

// A correction or an omitted zero changes the number of rows with one local time, by which the order separates the
// two occurrences of an hour.
func TestCorrectionOrOmittedZeroBesideARepeatedHourGivesNoWrongCount(t *testing.T) {
	const hourCount, rowsPerHour = 12, 2
	start := time.Date(2025, 11, 1, 21, 0, 0, 0, testutil.RequireValue(series.LoadLocation("America/Chicago")))
	for _, declaration := range []Declaration{
		{IntervalLabel: labelStart, RepeatedRow: repeatedRowLast}, {IntervalLabel: labelEnd, RepeatedRow: repeatedRowLast},
		{IntervalLabel: labelStart, RepeatedRow: repeatedRowSum}, {IntervalLabel: labelEnd, RepeatedRow: repeatedRowSum},
		{IntervalLabel: labelStart, MissingRow: missingRowZero}, {IntervalLabel: labelEnd, MissingRow: missingRowZero},
	} {
		declaration.TimeZone, declaration.Interval = "America/Chicago", "30m"
		for changedRow := range hourCount * rowsPerHour {
			var lines []string
			expected := make([]float32, hourCount)
			for row := range hourCount * rowsPerHour {
				label, count := start.Add(time.Duration(row)*time.Hour/rowsPerHour), 1+row*row%11
				if declaration.IntervalLabel == labelEnd {
					label = label.Add(time.Hour / rowsPerHour)
				}
				switch {
				case row != changedRow:
				case declaration.MissingRow == missingRowZero:
					continue
				case declaration.RepeatedRow == repeatedRowSum:
					expected[row/rowsPerHour] += 100
					fallthrough
				default:
					lines = append(lines, label.Format(time.DateTime)+",100,ok\n")
				}
				lines = append(lines, fmt.Sprintf("%s,%d,ok\n", label.Format(time.DateTime), count))
				expected[row/rowsPerHour] += float32(count)
			}
			for range 2 {
				if wrongHours, gapCount := readWrongHours(t, lines, declaration, start, expected); len(wrongHours) > 0 || gapCount > 3 {
					t.Errorf("label %q, repeated_row %q, row %d: wrong counts in the hours %v and %d gaps, expected at most 3 gaps",
						declaration.IntervalLabel, declaration.RepeatedRow, changedRow, wrongHours, gapCount)
				}
				if declaration.RepeatedRow == repeatedRowLast {
					break
				}
				slices.Reverse(lines)
			}
		}
	}
}

func TestCorrectionWithoutACountWithdrawsTheEarlierCount(t *testing.T) {
	start := time.Date(2026, 1, 13, 6, 0, 0, 0, time.UTC)
	for aggregation, expected := range map[string][]float32{aggregationSum: {10, 21, 30, 45}, aggregationIncrease: {0, 11, 9, 15}} {
		for _, text := range []string{"NA", "", "ERR"} {
			declaration := Declaration{RepeatedRow: repeatedRowLast, Aggregation: aggregation, IntervalLabel: labelStart}
			lines := []string{
				"2026-01-13 06:00,10,ok\n", "2026-01-13 07:00,25,ok\n", "2026-01-13 08:00,30,ok\n", "2026-01-13 09:00,45,ok\n",
				"2026-01-13 07:00," + text + ",ok\n",
			}
			wrongHours, _ := readWrongHours(t, lines, declaration, start, expected)
			testutil.RequireEqual(t, aggregation+": wrong hours after the count "+text, wrongHours, []int(nil))
			if aggregation == aggregationSum {
				wrongHours, gapCount := readWrongHours(t, append(lines, "2026-01-13 07:00,21,ok\n"), declaration, start, expected)
				testutil.RequireEqual(t, "wrong hours and gaps after a further correction", len(wrongHours)+gapCount, 0)
			}
		}
	}
}
