package sensorfile

import (
	"math"
	"slices"
)

// counterReadings describes the readings of one running total in one hour.
type counterReadings struct {
	keyIndex                      int
	lastSecond                    int64
	lastTotal, minTotal, maxTotal float64
	// hasDecrease tells that a reading is below an earlier one of the hour.
	hasDecrease bool
}

func (s *stopRows) addCounterReading(hour int64, keyIndex int, second int64, total float64) {
	index := slices.IndexFunc(s.counters[hour], func(counter counterReadings) bool {
		return counter.keyIndex == keyIndex
	})
	if index < 0 {
		s.counters[hour] = append(s.counters[hour], counterReadings{keyIndex, second, total, total, total, false})
		return
	}
	c := &s.counters[hour][index]
	c.minTotal, c.maxTotal = min(c.minTotal, total), max(c.maxTotal, total)
	if second >= c.lastSecond {
		c.hasDecrease, c.lastSecond, c.lastTotal = c.hasDecrease || total < c.lastTotal, second, total
	}
	c.hasDecrease = c.hasDecrease || c.maxTotal > c.lastTotal
}

// counterState follows one running total through ascending hours.
type counterState struct {
	// hour is the latest one with a reading, and total its last reading. hasEnd tells that this ends the hour.
	hour   int64
	total  float64
	hasEnd bool
	// earlierTotal is the total before that hour.
	earlierTotal float64
	// lostTotal is the total before an undeclared decrease since which the total has not changed, or zero.
	lostTotal float64
}

// computeIncreases returns the sum of the increases of all keys for each of hours, which ascend. It is NaN
// if one is unknown.
func (s *stopRows) computeIncreases(hours []int64) map[int64]float64 {
	increases, states := make(map[int64]float64, len(hours)), make([]counterState, max(1, len(s.expectedKeys)))
	for _, hour := range hours {
		total := s.hours[hour]
		if len(s.counters[hour]) < len(states) {
			increases[hour] = math.NaN()
		}
		for _, readings := range s.counters[hour] {
			state := &states[readings.keyIndex]
			hasEnd := s.findFault(hour) == noCause &&
				(s.kind == tripRows && total.missingCount == 0 ||
					readings.lastSecond >= secondsPerHour-s.intervalSeconds && s.kind != tripRows)
			isDecrease, isReset := readings.minTotal < state.total, total.getLocalHour(hour)%hoursPerDay == s.resetHour
			increase, lostTotal := math.NaN(), 0.0
			switch {
			case state.hour == 0:
			case isReset && (isDecrease || state.total == 0):
				increase = readings.lastTotal
			case isDecrease || readings.hasDecrease:
				// A total that returns to its earlier level had a wrong reading in between.
				lostTotal = max(state.total, readings.maxTotal)
				if state.earlierTotal > 0 && readings.lastTotal >= state.earlierTotal {
					increases[state.hour], lostTotal = math.NaN(), 0
				}
			case isReset: // The reset was omitted, or the hour has more passengers than the day before.
			case state.lostTotal > 0 && readings.lastTotal == state.total: // The counter may be failing.
				lostTotal = state.lostTotal
			case state.lostTotal > 0 && readings.lastTotal >= state.lostTotal: // The decrease was a wrong reading.
			case state.hour == hour-1 && state.hasEnd:
				increase = readings.lastTotal - state.total
			}
			if !hasEnd || readings.hasDecrease {
				increase = math.NaN()
			}
			increases[hour] += increase
			*state = counterState{hour, readings.lastTotal, hasEnd, state.total, lostTotal}
		}
	}
	return increases
}
