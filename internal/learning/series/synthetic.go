package series

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// syntheticStartHour is Monday, 2026-01-05 00:00.
	syntheticStartHour = 490992
	syntheticHourCount = 3 * HoursPerWeek
	// outageProbability is the probability that a sensor outage starts in an hour.
	outageProbability = 0.002
	// normalApproximationRate is the Poisson rate from which a normal variate replaces it.
	normalApproximationRate = 20
)

// GenerateSeries returns three weeks of counts for one synthetic stop. Stops are skewed:
// their volume is log-normal, and each has its own peak hours, balance between morning
// and evening, weekend traffic and sensor outages. The same arguments give the same series.
func GenerateSeries(seed uint64, stopIndex int) *Series {
	random := rand.New(rand.NewPCG(seed, uint64(stopIndex)))
	weekdayRates, weekendRates := generateRates(random)
	series := &Series{StartHour: syntheticStartHour, Counts: make([]float32, syntheticHourCount)}
	var dayFactor float64
	var outageEnd int
	for index := range series.Counts {
		if index%HoursPerDay == 0 {
			dayFactor = math.Exp(0.15 * random.NormFloat64())
		}
		if random.Float64() < outageProbability {
			outageEnd = index + 1 + random.IntN(HoursPerDay)
		}
		rates := &weekdayRates
		if IsWeekend(series.StartHour + int64(index)) {
			rates = &weekendRates
		}
		series.Counts[index] = Gap
		if index >= outageEnd {
			series.Counts[index] = float32(SamplePoisson(random, dayFactor*rates[index%HoursPerDay]))
		}
	}
	return series
}

// GenerateRecentSeries returns the three weeks before now of a stop that repeats GenerateSeries
// forever, from their first midnight. Its hours are those of the clock of now's location.
func GenerateRecentSeries(seed uint64, stopIndex int, now time.Time) *Series {
	_, offsetSeconds := now.Zone()
	startHour := (now.Unix()+int64(offsetSeconds))/SecondsPerHour - syntheticHourCount
	counts, phase := GenerateSeries(seed, stopIndex).Counts, (startHour-syntheticStartHour%syntheticHourCount)%syntheticHourCount
	series := &Series{StartHour: startHour, Counts: slices.Concat(counts[phase:], counts[:phase])}
	return series.Slice(int(HoursPerDay-startHour%HoursPerDay)%HoursPerDay, syntheticHourCount)
}

func generateRates(random *rand.Rand) (weekdayRates, weekendRates [HoursPerDay]float64) {
	volume := math.Exp(2.5 + random.NormFloat64())
	morningHour, eveningHour := 6.5+2*random.Float64(), 16+3*random.Float64()
	morningShare, weekendFactor := random.Float64(), 0.2+random.Float64()
	for hour := range HoursPerDay {
		computePeak := func(center, width float64) float64 {
			distance := (float64(hour) - center) / width
			return math.Exp(-distance * distance / 2)
		}
		baseRate := 0.02 + computePeak(14, 4)
		peakRate := morningShare*computePeak(morningHour, 1.2) + (1-morningShare)*computePeak(eveningHour, 1.6)
		weekdayRates[hour] = volume * (baseRate + 4*peakRate)
		weekendRates[hour] = volume * baseRate * weekendFactor
	}
	return weekdayRates, weekendRates
}

// SamplePoisson returns a Poisson variate with the mean rate.
func SamplePoisson(random *rand.Rand, rate float64) float64 {
	if rate >= normalApproximationRate {
		return max(0, math.Round(rate+math.Sqrt(rate)*random.NormFloat64()))
	}
	// Inverse transform sampling. The probability underflows to zero in the far tail.
	count, probability := 0.0, math.Exp(-rate)
	for remainder := random.Float64() - probability; remainder > 0 && probability > 0; remainder -= probability {
		count++
		probability *= rate / count
	}
	return count
}
