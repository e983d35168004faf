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

// generateUnorderedRows returns half-hourly rows from start in a shuffled order, and the hourly sums.
func generateUnorderedRows(start time.Time, hourCount int) (lines []string, expected []float32) {
	expected = make([]float32, hourCount)
	for _, row := range rand.New(rand.NewPCG(1, 1)).Perm(2 * hourCount) {
		label, count := start.Add(time.Duration(row)*time.Hour/2), 1+row*row%11
		lines = append(lines, fmt.Sprintf("%s,%d,ok\n", label.Format(time.DateTime), count))
		expected[row/2] += float32(count)
	}
	return lines, expected
}

func TestTornLineAmongUnorderedRowsGivesAGapOrARefusal(t *testing.T) {
	start := time.Date(2026, 1, 13, 6, 0, 0, 0, time.UTC)
	lines, expected := generateUnorderedRows(start, 100)
	for _, declaration := range []Declaration{{Interval: "30m", MissingRow: missingRowZero}, {RowType: "trip"}} {
		for index := 1; index < len(lines); index += 7 {
			for length := 1; length <= len(time.DateTime)+1; length++ {
				torn := slices.Clone(lines)
				torn[index] = lines[index][:length] + "\n"
				if length < len(time.DateTime) {
					_, _, err := Read(strings.NewReader(orderTestHeader+strings.Join(torn, "")), declaration)
					if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("line %d: ", index+2)) {
						t.Fatalf("line %q gives the error %v, expected a refusal of line %d", torn[index], err, index+2)
					}
				} else if wrongHours, _ := readWrongHours(t, torn, declaration, start, expected); len(wrongHours) > 0 {
					t.Fatalf("line %q gives wrong counts in the hours %v, expected none", torn[index], wrongHours)
				}
			}
		}
	}
}

func TestLostCopiedOrMovedHourlyRowBesideARepeatedHourGivesNoWrongCount(t *testing.T) {
	const hourCount, firstRepeatedHour = 60, 28
	start := time.Date(2025, 10, 31, 21, 0, 0, 0, testutil.RequireValue(series.LoadLocation("America/Chicago")))
	damages := map[string]func(lines []string, index int) []string{
		"lost":   func(lines []string, index int) []string { return slices.Delete(lines, index, index+1) },
		"copied": func(lines []string, index int) []string { return slices.Insert(lines, index, lines[index]) },
		"copied before a pause": func(lines []string, index int) []string {
			return slices.Replace(lines, index+1, index+6, lines[index])
		},
		"moved to the top": func(lines []string, index int) []string {
			return slices.Concat(lines[index:index+1], lines[hourCount-1:], lines[:index], lines[index+1:hourCount-1])
		},
	}
	for style, formatLabel := range map[string]func(time.Time) string{
		"start": func(start time.Time) string { return start.Format(time.DateTime) },
		"end":   func(start time.Time) string { return start.Add(time.Hour).Format(time.DateTime) },
		"end before the change": func(start time.Time) string {
			return start.In(time.FixedZone(start.Zone())).Add(time.Hour).Format(time.DateTime)
		},
	} {
		declaration := Declaration{TimeZone: "America/Chicago", IntervalLabel: strings.Fields(style)[0]}
		var lines []string
		var expected []float32
		for hour := range hourCount {
			count := 1 + hour*7%11
			lines = append(lines, fmt.Sprintf("%s,%d,ok\n", formatLabel(start.Add(time.Duration(hour)*time.Hour)), count))
			expected = append(expected, float32(count))
		}
		for _, order := range []string{"ascending", "descending"} {
			wrongHours, gapCount := readWrongHours(t, lines, declaration, start, expected)
			testutil.RequireEqual(t, style+", "+order+": wrong hours and gaps without damage", len(wrongHours)+gapCount, 0)
			for name, applyDamage := range damages {
				for index := firstRepeatedHour - 3; index < firstRepeatedHour+7; index++ {
					damaged := applyDamage(slices.Clone(lines), index)
					if wrongHours, _ := readWrongHours(t, damaged, declaration, start, expected); len(wrongHours) > 0 {
						t.Errorf("%s, %s, row %d %s: wrong counts in the hours %v", style, order, index, name, wrongHours)
					}
				}
			}
			slices.Reverse(lines)
		}
	}
}

// The copy takes the first occurrence, whose row takes the second, whose row then equals the copy.
func TestCopiedEndLabelThatEqualsALaterRowDoesNotSwapTheRepeatedHours(t *testing.T) {
	start := time.Date(2025, 11, 1, 22, 0, 0, 0, testutil.RequireValue(series.LoadLocation("America/Chicago")))
	lines := []string{
		"2025-11-01 23:00,4,ok\n", "2025-11-02 00:00,2,ok\n", "2025-11-02 01:00,0,ok\n", "2025-11-02 01:00,0,ok\n",
		"2025-11-02 02:00,1,ok\n", "2025-11-02 02:00,0,ok\n", "2025-11-02 03:00,2,ok\n", "2025-11-02 04:00,1,ok\n",
	}
	declaration := Declaration{TimeZone: "America/Chicago", IntervalLabel: labelEnd}
	wrongHours, _ := readWrongHours(t, lines, declaration, start, []float32{4, 2, 0, 1, 0, 2, 1})
	testutil.RequireEqual(t, "wrong hours", wrongHours, []int(nil))
}

func TestFirstLineThatIsTornInsideItsCountGivesAGap(t *testing.T) {
	start := time.Date(2026, 1, 13, 6, 0, 0, 0, time.UTC)
	lines, expected := []string{"2026-01-13 06:00,3\n"}, []float32{35}
	for hour := 7; hour < 20; hour++ {
		lines = append(lines, fmt.Sprintf("2026-01-13 %02d:00,%d,ok\n", hour, hour%3))
		expected = append(expected, float32(hour%3))
	}
	wrongHours, gapCount := readWrongHours(t, lines, Declaration{}, start, expected)
	testutil.RequireEqual(t, "wrong hours", wrongHours, []int(nil))
	testutil.RequireEqual(t, "gaps", gapCount, 1)
}
