package sensor

// longIntervalSeconds holds the intervals whose end labels may be maxLongEndDelaySeconds late. The longer
// ones are multiples of these.
var longIntervalSeconds = [...]int64{5 * 60, 6 * 60, 10 * 60, 12 * 60, 15 * 60}

// endLabelHistory describes the latest end labels of a file.
type endLabelHistory struct {
	// previousSeconds holds the latest label of each door or other category. Once there are more than
	// maxCategoryCount, as with record numbers, hasNoCategories is set and all rows count as one.
	previousSeconds map[uint64]int64
	hasNoCategories bool
	// misfitScores is low for each of longIntervalSeconds that the latest labels end.
	misfitScores [len(longIntervalSeconds)]int
	// shortDistanceScore is positive while the latest labels are under five minutes apart.
	shortDistanceScore int
}

// swapLabel records seconds, and returns the previous label of the rows with identity.
func (h *endLabelHistory) swapLabel(identity uint64, seconds int64) (previousSeconds int64, hasPrevious bool) {
	const maxCategoryCount = 64
	if h.previousSeconds == nil || len(h.previousSeconds) > maxCategoryCount {
		h.previousSeconds, h.hasNoCategories = map[uint64]int64{}, h.previousSeconds != nil
	}
	if h.hasNoCategories {
		identity = 0
	}
	previousSeconds, hasPrevious = h.previousSeconds[identity]
	h.previousSeconds[identity] = seconds
	return previousSeconds, hasPrevious
}

// addDistance reports whether two consecutive labels of one category end intervals of five minutes or more.
func (h *endLabelHistory) addDistance(firstSeconds, secondSeconds int64) (isLong bool) {
	const regularSeconds, jitterSeconds, maxShortDistanceScore, misfitPenalty = 5 * 60, 45, 8, 8
	for index, interval := range longIntervalSeconds {
		score, intervalCount := &h.misfitScores[index], max(secondSeconds/interval-firstSeconds/interval, firstSeconds/interval-secondSeconds/interval)
		switch {
		case intervalCount == 0 || secondSeconds%interval > maxLongEndDelaySeconds:
			*score = min(*score+misfitPenalty, 2*misfitPenalty)
		case intervalCount > 1 && interval < 2*maxLongEndDelaySeconds: // Most times are that soon after such an interval.
			*score = min(*score+2, 2*misfitPenalty)
		default:
			*score = max(*score-1, 0)
		}
		isLong = isLong || *score < misfitPenalty
	}
	distance := max(secondSeconds-firstSeconds, firstSeconds-secondSeconds)
	isRegular := distance >= regularSeconds-jitterSeconds && (distance+jitterSeconds)%regularSeconds <= 2*jitterSeconds
	switch {
	case isLong:
		h.shortDistanceScore = 0
	case distance < regularSeconds-jitterSeconds:
		h.shortDistanceScore = min(2*h.shortDistanceScore+1, maxShortDistanceScore)
	case isRegular || h.shortDistanceScore == 1:
		h.shortDistanceScore = max(h.shortDistanceScore-1, 0)
	}
	return isLong || isRegular
}

// chooseLabelDelay returns the seconds by which written is after a time inside its interval. The longer
// the intervals of a file are, the later its logger may write their ends.
func (r *rowReader) chooseLabelDelay(written *timestamp, identity uint64) int64 {
	if r.label.name != labelEnd || written.isRangeStart {
		return 0
	}
	delay, seconds := &r.conventions.endDelay, written.localSeconds
	if previous, hasPrevious := r.endLabels.swapLabel(identity, seconds); hasPrevious && max(seconds-previous, previous-seconds) > maxEndDelaySeconds {
		if r.endLabels.addDistance(previous, seconds) && r.table.ColumnNames[tripColumn] == "" {
			delay.votes[1]++
		} else {
			delay.votes[0]++
		}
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
