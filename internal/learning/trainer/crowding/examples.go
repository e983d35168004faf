package crowding

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

// FeatureCount is the number of inputs of the network.
const FeatureCount = 16

// lags holds the distances, in hours, of the earlier readings that are features.
var lags = [...]int{1, 2, 3, 24, 168}

// profileOffsets holds the distances from the predicted hour to the hours of the day whose
// usual readings are features.
var profileOffsets = [...]int64{-1, 0, 1}

// Indexes of the features that follow the lags and the profile.
const (
	baselineFeature = len(lags) + len(profileOffsets) + iota
	weeklyMeanFeature
	hasLastWeekFeature
	weekendFeature
	// firstClockFeature starts the sine and cosine of the hour, with periods of 24 and 12.
	firstClockFeature
)

var clockFeatures = computeClockFeatures()

func computeClockFeatures() (features [series.HoursPerDay][FeatureCount - firstClockFeature]float32) {
	for hour := range features {
		angle := 2 * math.Pi * float64(hour) / series.HoursPerDay
		features[hour] = [...]float32{float32(math.Sin(angle)), float32(math.Cos(angle)), float32(math.Sin(2 * angle)), float32(math.Cos(2 * angle))}
	}
	return features
}

// Example is one hour of a stop. All values are on the scale log(1 + count), and only Target
// depends on the hour's own reading.
type Example struct {
	// Index is the index of the hour in the series.
	Index int
	// Baseline is the mean of the previous 24 hours. The network predicts the difference
	// from it, and the lags and the profile are relative to it; a missing one is zero.
	Baseline float32
	Features [FeatureCount]float32
	// Target is NaN if the hour has no reading.
	Target float32
}

// movingMean is the mean of the readings in a sliding window.
type movingMean struct {
	total float64
	count int
}

// advance moves the window of length hours so that it ends at index.
func (m *movingMean) advance(logCounts []float32, index, length int) {
	if !series.IsGap(logCounts[index]) {
		m.total += float64(logCounts[index])
		m.count++
	}
	if index >= length && !series.IsGap(logCounts[index-length]) {
		m.total -= float64(logCounts[index-length])
		m.count--
	}
}

func (m *movingMean) getMean() float32 { return float32(m.total / float64(m.count)) }

// profile holds the usual reading at each hour of a weekday and of a weekend day. It is the mean
// of the first profileDayCount readings, and then an exponential moving average.
type profile [2][series.HoursPerDay]profileEntry

type profileEntry struct{ mean, count float32 }

func (p *profile) getEntry(hour int64) *profileEntry {
	if series.IsWeekend(hour) {
		return &p[1][hour%series.HoursPerDay]
	}
	return &p[0][hour%series.HoursPerDay]
}

func (p *profile) addReading(hour int64, logCount float32) {
	if entry := p.getEntry(hour); !series.IsGap(logCount) {
		entry.count = min(entry.count+1, profileDayCount)
		entry.mean += (logCount - entry.mean) / entry.count
	}
}

// BuildInputs returns an example for each hour that has a reading in the 24 hours before
// it, up to the hour after the end of series.
func BuildInputs(timeSeries *series.Series) []Example {
	logCounts := make([]float32, len(timeSeries.Counts)+1)
	for index, count := range timeSeries.Counts {
		logCounts[index] = float32(math.Log(1 + float64(count)))
	}
	logCounts[len(timeSeries.Counts)] = float32(math.NaN())
	examples := make([]Example, 0, len(timeSeries.Counts))
	var day, week movingMean
	var usual profile
	for index := 1; index < len(logCounts); index++ {
		day.advance(logCounts, index-1, series.HoursPerDay)
		week.advance(logCounts, index-1, series.HoursPerWeek)
		usual.addReading(timeSeries.GetLocalHour(index-1), logCounts[index-1])
		if day.count > 0 {
			examples = append(examples, buildExample(timeSeries, logCounts, index, day.getMean(), week.getMean(), &usual))
		}
	}
	return examples
}

func buildExample(timeSeries *series.Series, logCounts []float32, index int, dailyMean, weeklyMean float32, usual *profile) Example {
	example, hour := Example{Index: index, Baseline: dailyMean, Target: logCounts[index]}, timeSeries.GetLocalHour(index)
	for featureIndex, lag := range lags {
		if lagIndex := timeSeries.GetLagIndex(index, lag); lagIndex >= 0 && !series.IsGap(logCounts[lagIndex]) {
			example.Features[featureIndex] = logCounts[lagIndex] - dailyMean
			if lag == series.HoursPerWeek {
				example.Features[hasLastWeekFeature] = 1
			}
		}
	}
	for offsetIndex, offset := range profileOffsets {
		if entry := usual.getEntry(hour + offset); entry.count > 0 {
			example.Features[len(lags)+offsetIndex] = entry.mean - dailyMean
		}
	}
	example.Features[baselineFeature] = dailyMean / 2
	example.Features[weeklyMeanFeature] = weeklyMean - dailyMean
	if series.IsWeekend(hour) {
		example.Features[weekendFeature] = 1
	}
	copy(example.Features[firstClockFeature:], clockFeatures[hour%series.HoursPerDay][:])
	return example
}

// BuildExamples returns the examples of BuildInputs that have a target.
func BuildExamples(timeSeries *series.Series) []Example {
	return slices.DeleteFunc(BuildInputs(timeSeries), func(example Example) bool { return series.IsGap(example.Target) })
}
