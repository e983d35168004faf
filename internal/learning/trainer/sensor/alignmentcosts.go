package sensor

import (
	"github.com/ciderlane/fedledger/internal/learning/privacy"

	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

// Costs of an alignment, as negative logarithms of likelihoods. A noisy count at its own hour costs 1 on average.
const (
	// maxEntryCost limits the cost of a count that was corrected.
	maxEntryCost = 4
	// unexplainedCost applies where no shift fits, as after a change of the aggregation. missingRowCost
	// is higher, so that no shift wins by moving entries to gaps.
	unexplainedCost, missingRowCost = 1.4, 1.5
	// shiftChangeCost is the evidence that a change of the shift needs, and firstShiftCost that for a shift from the start.
	shiftChangeCost, firstShiftCost = 26, 10
	// clockChangeCost replaces shiftChangeCost for one hour where the stop's clock may have changed. It is below
	// minExclusionCost, so that the entries after that time need their own evidence, and above half of it.
	clockChangeCost = 5
	// minExclusionCost is the additional cost at which a state is ruled out.
	minExclusionCost = 9
	// coarseScale replaces privacy.NoiseScale for counts that have only most of their rows in common.
	coarseScale = 0.7
)

// clockChangeMarginSeconds covers the local times at which the zones with equal dates change their clocks.
const clockChangeMarginSeconds = 3 * secondsPerHour

// The states of an alignment are the shifts from -maxShiftHours to maxShiftHours, unexplainedState, whose shift is zero,
// and farState with its two neighbors, which are an hour before and after alignment.farShift.
const unexplainedState, farState = 2*maxShiftHours + 1, 2*maxShiftHours + 3

// impossibleCost is that of the far states of an alignment without a far shift.
const impossibleCost = 1000

func (a *alignment) getShiftSeconds(state int) int64 {
	switch {
	case state < unexplainedState:
		return int64(state-maxShiftHours) * secondsPerHour
	case state == unexplainedState || a.farShift.seconds == 0:
		return 0
	default:
		return a.farShift.seconds + int64(state-farState)*secondsPerHour
	}
}

type stateCosts [farState + 2]float32

func (c *stateCosts) findBestState() int { return slices.Index(c[:], slices.Min(c[:])) }

// addCosts adds to c, and makes the lowest sum zero.
func (c *stateCosts) addCosts(added *stateCosts) {
	for state := range c {
		c[state] += added[state]
	}
	minCost := slices.Min(c[:])
	for state := range c {
		c[state] -= minCost
	}
}

// applyTransitions converts the costs of an entry, of which the lowest is zero, to the prior costs of its neighbor.
// clockChangeDistance is in seconds.
func (a *alignment) applyTransitions(c *stateCosts, clockChangeDistance int64) {
	previous := *c
	for state := range c {
		c[state] = min(c[state], shiftChangeCost)
		// With a wrong zone, the local time of an entry or of its hour is wrong by the shift.
		if shift := a.getShiftSeconds(state); state < unexplainedState && clockChangeDistance <= max(shift, -shift)+clockChangeMarginSeconds {
			c[state] = min(c[state], slices.Min(previous[max(0, state-1):min(unexplainedState, state+2)])+clockChangeCost)
		}
	}
}

// computeExactCosts returns the result of smoothCosts for entries that have the same rows as their hours, and
// factor times their counts.
func (a *alignment) computeExactCosts(factor float64) []stateCosts {
	return a.smoothCosts(firstShiftCost, a.computeEntryCosts(factor, privacy.NoiseScale, unexplainedCost))
}

// computeCoarseCosts returns the result of smoothCosts for entries with another aggregation or another division of
// the rows. It rules out unexplainedState, and prefers the shift zero only if the entries suffice to refute it.
func (a *alignment) computeCoarseCosts() []stateCosts {
	factor, count := a.estimateFactor(a.entries)
	var shiftCost float32
	if count >= privacy.MinTrainingHours {
		shiftCost = firstShiftCost
	}
	return a.smoothCosts(shiftCost, a.computeEntryCosts(factor, coarseScale, shiftChangeCost))
}

// estimateFactor returns the ratio of the counts of entries to those of the hours at their times, as another
// aggregation causes it, and the number of those entries.
func (a *alignment) estimateFactor(entries []recordEntry) (factor float64, entryCount int) {
	entrySum, hourSum := 1.0, 1.0
	for index := range entries {
		if hour := a.findHour(&entries[index], unexplainedState); hour != nil && entries[index].count > -1 {
			entrySum, hourSum, entryCount = entrySum+float64(entries[index].count), hourSum+float64(a.series.Counts[hour.index]), entryCount+1
		}
	}
	return max(0, entrySum/hourSum), entryCount
}

func computeLogCost(entryLog, hourLog, scale float64) float64 {
	return min(maxEntryCost, math.Abs(entryLog-hourLog)/scale)
}

// computeEntryCosts returns the cost of each entry in each state, if the logarithm of its count has a Laplace
// distribution with scale around that of factor times the count of its hour.
func (a *alignment) computeEntryCosts(factor, scale float64, unexplainedStateCost float32) []stateCosts {
	costs, logCounts := make([]stateCosts, len(a.entries)), make([]float64, len(a.series.Counts))
	for index, count := range a.series.Counts {
		logCounts[index] = math.Log1p(factor * float64(count))
	}
	for index := range a.entries {
		entry := &a.entries[index]
		logCount := math.Log1p(float64(entry.count))
		for state := range costs[index] {
			if state > unexplainedState && a.farShift.seconds == 0 {
				costs[index][state] = impossibleCost
			} else if costs[index][state] = missingRowCost; entry.count > -1 {
				if hour := a.findHour(entry, state); hour != nil {
					costs[index][state] = float32(computeLogCost(logCount, logCounts[hour.index], scale))
				}
			}
		}
		costs[index][unexplainedState] = unexplainedStateCost
	}
	return costs
}

// smoothCosts returns, for each entry and state, by how much the best alignment with that state costs
// more than the best of all. A shift of the first entry costs shiftCost. The shift can change within a
// record, because the offsets of a zone do.
func (a *alignment) smoothCosts(shiftCost float32, entryCosts []stateCosts) []stateCosts {
	costs, distances := make([]stateCosts, len(entryCosts)), a.computeClockChangeDistances()
	var earlierCosts, laterCosts stateCosts
	for state := range earlierCosts {
		if a.getShiftSeconds(state) != 0 {
			earlierCosts[state] = shiftCost
		}
	}
	for index := range costs {
		earlierCosts.addCosts(&entryCosts[index])
		costs[index] = earlierCosts
		a.applyTransitions(&earlierCosts, distances[index+1])
	}
	for index := len(costs) - 1; index >= 0; index-- {
		costs[index].addCosts(&laterCosts)
		laterCosts.addCosts(&entryCosts[index])
		a.applyTransitions(&laterCosts, distances[index])
	}
	return costs
}

// getSeasonalZones returns a time zone for each set of dates on which clocks change.
var getSeasonalZones = sync.OnceValue(func() (locations []*time.Location) {
	for _, name := range []string{"America/New_York", "America/Santiago", "Europe/Berlin", "Africa/Cairo", "Africa/Casablanca", "Asia/Gaza", "Asia/Jerusalem", "Australia/Sydney", "Pacific/Auckland"} {
		if location, err := LoadLocation(name); err == nil { // The embedded database has all of them.
			locations = append(locations, location)
		}
	}
	return locations
})

// listClockChanges returns the local times from startSeconds to endSeconds at which some clock changes, in ascending order.
func listClockChanges(startSeconds, endSeconds int64) (localSeconds []int64) {
	for _, location := range getSeasonalZones() {
		for weekStart := startSeconds - startSeconds%secondsPerHour; weekStart < endSeconds; weekStart += HoursPerWeek * secondsPerHour {
			offset := getOffset(location, weekStart)
			hasChanged := func(hour int) bool { return getOffset(location, weekStart+int64(hour)*secondsPerHour) != offset }
			if hasChanged(HoursPerWeek) {
				localSeconds = append(localSeconds, weekStart+int64(sort.Search(HoursPerWeek, hasChanged))*secondsPerHour+int64(offset))
			}
		}
	}
	slices.Sort(localSeconds)
	return localSeconds
}

// computeClockChangeDistances returns for each entry the seconds from the interval since the entry before it to the
// nearest change of any clock. The result has one more element. The distance is infinite unless isShiftUnknown.
func (a *alignment) computeClockChangeDistances() []int64 {
	distances := slices.Repeat([]int64{math.MaxInt64}, len(a.entries)+1)
	if !a.isShiftUnknown {
		return distances
	}
	getLocalStart := func(index int) int64 {
		start := a.getEntryStart(&a.entries[index])
		if a.isInUTC {
			start += a.series.Zone.GetOffset(start / secondsPerHour)
		}
		return start
	}
	const marginSeconds = HoursPerWeek * secondsPerHour
	changes := listClockChanges(getLocalStart(0)-marginSeconds, getLocalStart(len(a.entries)-1)+marginSeconds)
	for index := 1; index < len(a.entries); index++ {
		startSeconds, endSeconds := getLocalStart(index-1), getLocalStart(index)
		next, _ := slices.BinarySearch(changes, startSeconds)
		for _, change := range changes[max(0, next-1):min(len(changes), next+1)] {
			distances[index] = min(distances[index], max(0, startSeconds-change, change-endSeconds))
		}
	}
	return distances
}
