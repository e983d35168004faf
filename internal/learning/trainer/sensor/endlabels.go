package sensor

import (
	"hash/maphash"
	"math/bits"

	"github.com/ciderlane/fedledger/internal/platform/csvtable"
)

// longIntervalMinutes holds the intervals whose end labels may be maxLongEndDelaySeconds late.
var longIntervalMinutes = [...]int64{5, 6, 10, 12, 15, 20, 30, 60}

// categoryLabels describes the end labels of one door, route or other category.
type categoryLabels struct {
	latestSeconds int64
	// usedIntervals has, for each of longIntervalMinutes, a bit for each such interval of an hour that has had a label.
	usedIntervals [len(longIntervalMinutes)]uint
	// usedMinutes has a bit for each minute of an hour that has had a label.
	usedMinutes uint64
}

// endLabelHistory describes the latest end labels of a file.
type endLabelHistory struct {
	// columnValues holds the hashes of the values of each other column, up to one more than maxCategoryCount.
	columnValues map[int]map[uint64]bool
	// Once there are too many categories, hasNoCategories is set and all rows count as one.
	categories      map[uint64]*categoryLabels
	hasNoCategories bool
	// misfitScores is low for each of longIntervalMinutes that the latest labels end.
	misfitScores [len(longIntervalMinutes)]int
	// hasNoTrips tells that the options rule out a timetable.
	hasNoTrips bool
	// latestSeconds is the latest label of any category.
	latestSeconds int64
	// Of labelCount labels, irregularCount are at a second that no label of a shorter interval than five minutes has.
	labelCount, irregularCount int
	// misfitCounts holds those that end no interval of each of longIntervalMinutes.
	misfitCounts [len(longIntervalMinutes)]int
	// shortDistanceScore is positive while the latest labels are under five minutes apart.
	shortDistanceScore int
}

// hasRecordNumbers reports whether the other column at index has more values than categories would.
func (h *endLabelHistory) hasRecordNumbers(index int) bool {
	return len(h.columnValues[index]) > maxCategoryCount
}

// hashCategory returns the hash of the stop and the other fields of row, without columns such as record numbers.
func (r *rowReader) hashCategory(row *csvtable.Row) uint64 {
	history, identity := &r.endLabels, maphash.String(r.hashSeed, row.Fields[stopColumn])
	if history.columnValues == nil {
		history.columnValues = map[int]map[uint64]bool{}
	}
	for index, field := range row.ListOtherFields() {
		values := history.columnValues[index]
		if history.hasRecordNumbers(index) {
			continue
		} else if values == nil {
			values = map[uint64]bool{}
			history.columnValues[index] = values
		}
		hash := r.extendHash(uint64(index), field)
		if values[hash] = true; len(values) > maxCategoryCount {
			history.categories, history.hasNoCategories = nil, false
		} else {
			identity += hash
		}
	}
	return identity
}

// getCategory returns the labels of the rows with identity.
func (h *endLabelHistory) getCategory(identity uint64) *categoryLabels {
	if h.categories == nil || len(h.categories) > maxCategoryCount {
		h.categories, h.hasNoCategories = map[uint64]*categoryLabels{}, h.categories != nil
	}
	if h.hasNoCategories {
		identity = 0
	}
	if h.categories[identity] == nil {
		h.categories[identity] = &categoryLabels{}
	}
	return h.categories[identity]
}

// fitLongIntervals takes the next label of category. mayBeLong tells that the latest labels of all
// categories end one of longIntervalMinutes, and isLong also that category has had one in each part of the hour, unlike a route.
func (h *endLabelHistory) fitLongIntervals(category *categoryLabels, seconds int64) (mayBeLong, isLong bool) {
	const misfitPenalty, omissionPenalty, minLabelsPerMisfit = 8, 2, 100
	category.usedMinutes |= 1 << (seconds % secondsPerHour / 60)
	hasLongDelays := h.recordSecond(seconds, category.latestSeconds) && h.hasNoTrips
	// A label may also be slightly early.
	seconds, previousSeconds := seconds+maxJitterSeconds, category.latestSeconds+maxJitterSeconds
	for index, minutes := range longIntervalMinutes {
		score, interval := &h.misfitScores[index], 60*minutes
		intervalCount, delayChange := seconds/interval-previousSeconds/interval, seconds%interval-previousSeconds%interval
		isDelayConstant := max(delayChange, -delayChange) <= maxEndJitterSeconds
		switch {
		case intervalCount == 0 || seconds%interval > maxLongEndDelaySeconds+maxJitterSeconds:
			*score = min(*score+misfitPenalty, 2*misfitPenalty)
			h.misfitCounts[index]++
		// Most times are that soon after a short interval, so they must omit none, keep their delay or show a long one.
		case interval < 2*maxLongEndDelaySeconds && max(intervalCount, -intervalCount) > 1 && !isDelayConstant &&
			(!hasLongDelays || minLabelsPerMisfit*h.misfitCounts[index] > h.labelCount):
			*score = min(*score+omissionPenalty, 2*misfitPenalty)
		default:
			*score = max(*score-1, 0)
		}
		if category.usedIntervals[index] |= 1 << (seconds % secondsPerHour / interval); *score < misfitPenalty {
			// Uneven times that recur in each hour are a timetable, and no varying delay.
			isTimetable := !h.hasNoTrips && !isDelayConstant && int64(bits.OnesCount64(category.usedMinutes)) <= 60/minutes
			mayBeLong, isLong = true, isLong || category.usedIntervals[index] == 1<<(60/minutes)-1 && !isTimetable
		}
	}
	return mayBeLong, isLong
}

// recordSecond takes two consecutive labels of a category, and reports whether the delays so far vary by more than
// maxEndDelaySeconds. Intervals of seconds, and those of minutes with another phase, do not count as such delays.
func (h *endLabelHistory) recordSecond(seconds, previousSeconds int64) bool {
	const minIrregularCount, maxLabelsPerIrregular = 2, 20
	second, change := seconds%60, (seconds%60-previousSeconds%60+60)%60
	if h.labelCount++; second > maxEndDelaySeconds+maxJitterSeconds && second < 60-maxJitterSeconds && second%5 != 0 && min(change, 60-change) > 2*maxJitterSeconds {
		h.irregularCount++
	}
	return h.irregularCount >= minIrregularCount && maxLabelsPerIrregular*h.irregularCount >= h.labelCount
}

// addLabel reports whether the label at seconds ends an interval of five minutes or more. It is no
// evidence if it repeats the previous one.
func (h *endLabelHistory) addLabel(identity uint64, seconds int64) (isLong, isEvidence bool) {
	const regularSeconds, maxShortDistanceScore = 5 * 60, 8
	category, mayBeLong := h.getCategory(identity), h.shortDistanceScore == 0
	if previous := category.latestSeconds; previous != 0 && max(seconds-previous, previous-seconds) > maxEndDelaySeconds {
		mayBeLong, isLong = h.fitLongIntervals(category, seconds)
	}
	category.latestSeconds = seconds
	distance := max(seconds-h.latestSeconds, h.latestSeconds-seconds)
	if h.latestSeconds = seconds; distance <= maxEndDelaySeconds {
		return false, false
	}
	isShort := distance < regularSeconds-maxEndJitterSeconds
	isRegular := !isShort && (distance+maxEndJitterSeconds)%regularSeconds <= 2*maxEndJitterSeconds
	switch {
	case mayBeLong:
		h.shortDistanceScore = 0
	case isShort:
		h.shortDistanceScore = min(2*h.shortDistanceScore+1, maxShortDistanceScore)
	case isRegular || h.shortDistanceScore == 1:
		h.shortDistanceScore = max(h.shortDistanceScore-1, 0)
	}
	return isLong || isRegular, true
}

// chooseLabelDelay returns the seconds by which written is after a time inside its interval. The longer
// the intervals of a file are, the later its logger may write their ends.
func (r *rowReader) chooseLabelDelay(written *timestamp, row *csvtable.Row) int64 {
	if r.label.name != labelEnd || written.isRangeStart {
		return 0
	}
	delay, seconds := &r.conventions.endDelay, written.localSeconds
	if isLong, isEvidence := r.endLabels.addLabel(r.hashCategory(row), seconds); isLong && !r.hasTrips() {
		delay.votes[1]++
	} else if isEvidence {
		delay.votes[0]++
	}
	if second := seconds % secondsPerHour; second >= maxEndDelaySeconds && second < maxLongEndDelaySeconds {
		delay.ambiguousCount++
	}
	// The interval can change within a file, so recent short distances overrule the vote.
	if delay.choice == secondInterpretation && r.endLabels.shortDistanceScore == 0 {
		return maxLongEndDelaySeconds
	}
	return maxEndDelaySeconds
}
