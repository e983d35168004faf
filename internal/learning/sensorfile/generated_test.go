package sensorfile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

var testStartTime = time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC)

func getTestTime(hour int) time.Time { return testStartTime.Add(time.Duration(hour) * time.Hour) }

// declareInterval leaves an interval of an hour undeclared.
func declareInterval(minutes int) Declaration {
	if minutes == 60 {
		return Declaration{}
	}
	return Declaration{Interval: fmt.Sprint(minutes, "m")}
}

// generatedFile is a file whose counts are known.
type generatedFile struct {
	random    *rand.Rand
	hourCount int
	// damageRate is the probability of the damage that the generator tests.
	damageRate float64
	// meanCount is the mean of drawCount at noon.
	meanCount   float64
	declaration Declaration
	lines       []string
	// counts holds the count of each hour from testStartTime.
	counts map[int]int
	// mayBeGap holds the hours that damage may affect.
	mayBeGap map[int]bool
}

func newGeneratedFile(hourCount int, seed uint64, damageRate, meanCount float64) *generatedFile {
	random := rand.New(rand.NewPCG(uint64(hourCount), seed))
	return &generatedFile{random: random, hourCount: hourCount, damageRate: damageRate, meanCount: meanCount, counts: map[int]int{}, mayBeGap: map[int]bool{}}
}

func (f *generatedFile) drawCount(hour int) int {
	return int(f.meanCount * (0.1 + math.Sin(math.Pi*float64(hour%hoursPerDay)/hoursPerDay)) * 2 * f.random.Float64())
}

func (f *generatedFile) drawDamage() bool { return f.random.Float64() < f.damageRate }

func formatTestTime(hour, minute int) string {
	return testStartTime.Add(time.Duration(60*hour+minute) * time.Minute).Format("2006-01-02 15:04")
}

func (f *generatedFile) addLine(hour, minute int, fields ...any) {
	line := formatTestTime(hour, minute)
	for _, field := range fields {
		line += fmt.Sprint(",", field)
	}
	f.lines = append(f.lines, line)
}

// checkGeneratedFiles reads files of many lengths, damage rates and volumes. No count may be wrong, and
// beside the hours in mayBeGap at most maxGapFraction may be missing.
func checkGeneratedFiles(t *testing.T, damageRates []float64, maxGapFraction float64, generate func(*generatedFile)) {
	t.Helper()
	for _, hourCount := range []int{50, 170, 190, 504, 1700} {
		for rateIndex, damageRate := range damageRates {
			for _, meanCount := range []float64{8, 200} {
				file := newGeneratedFile(hourCount, uint64(rateIndex), damageRate, meanCount)
				generate(file)
				if err := file.compareCounts(maxGapFraction); err != nil {
					t.Errorf("%d hours, damage rate %v, mean count %v: %v", hourCount, damageRate, meanCount, err)
				}
			}
		}
	}
}

func (f *generatedFile) compareCounts(maxGapFraction float64) error {
	timeSeries, report, err := Read(strings.NewReader(strings.Join(f.lines, "\n")), f.declaration)
	if err != nil {
		return err
	}
	isRead, gapCount := map[int]bool{}, 0
	for index, count := range timeSeries.Counts {
		hour := int(timeSeries.GetLocalHour(index) - testStartTime.Unix()/secondsPerHour)
		if expected, hasCount := f.counts[hour]; !series.IsGap(count) && (!hasCount || count != float32(expected)) {
			return fmt.Errorf("hour %d has the count %v, expected %d (%s)", hour, count, expected, report)
		}
		isRead[hour] = !series.IsGap(count)
	}
	for hour := range f.counts {
		if !isRead[hour] && !f.mayBeGap[hour] {
			gapCount++
		}
	}
	if float64(gapCount) > maxGapFraction*float64(len(f.counts)) {
		return fmt.Errorf("%d of %d undamaged hours are gaps (%s)", gapCount, len(f.counts), report)
	}
	return nil
}
