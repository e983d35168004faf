package sensor

import "slices"

// convention decides which of two interpretations a column follows, such as day/month or month/day. The
// rows that have only one valid interpretation vote, so a damaged row cannot overturn the others.
type convention struct {
	// choice is the interpretation in force. If it is undecided, each row takes its only valid interpretation.
	choice interpretation
	// fallback wins a tie.
	fallback interpretation
	votes    [2]int
	// ambiguousCount counts the rows with two different valid interpretations, from ambiguousLine.
	ambiguousCount, ambiguousLine int
}

type interpretation int

const (
	undecided interpretation = iota
	firstInterpretation
	secondInterpretation
)

// candidate is the value of a field under one interpretation.
type candidate[T comparable] struct {
	value   T
	isValid bool
}

// selectCandidate records the vote of a row, and returns its value under the choice in force.
func selectCandidate[T comparable](c *convention, line int, candidates [2]candidate[T]) candidate[T] {
	var onlyValid candidate[T]
	switch first, second := candidates[0], candidates[1]; {
	case first == second:
		return first
	case first.isValid && second.isValid:
		c.ambiguousCount++
		if c.ambiguousCount == 1 {
			c.ambiguousLine = line
		}
	case first.isValid:
		c.votes[0], onlyValid = c.votes[0]+1, first
	case second.isValid:
		c.votes[1], onlyValid = c.votes[1]+1, second
	}
	if c.choice == undecided {
		return onlyValid
	}
	return candidates[c.choice-firstInterpretation]
}

func (c *convention) getWinner() interpretation {
	switch {
	case c.votes[0] > c.votes[1]:
		return firstInterpretation
	case c.votes[1] > c.votes[0]:
		return secondInterpretation
	default:
		return c.fallback
	}
}

// isOutvoted reports whether some row would have another value under the winner.
func (c *convention) isOutvoted() bool {
	isAnyRowAffected := c.choice != undecided || c.ambiguousCount > 0 || min(c.votes[0], c.votes[1]) > 0
	return c.getWinner() != c.choice && isAnyRowAffected
}

func (c *convention) isAmbiguous(rowCount int) bool {
	return c.choice == undecided && float64(c.ambiguousCount) > maxAmbiguousFraction*float64(rowCount)
}

// conventions holds what only a whole file decides.
type conventions struct {
	// dateOrder is day first or month first.
	dateOrder convention
	// decimalSeparator is a point or a comma.
	decimalSeparator convention
	// timeKind is local times or instants, which can mix only if the time zone is known.
	timeKind convention
	// rangeOrOffset is the meaning of 07:00-08:00.
	rangeOrOffset convention
	// yearOrder is year last or year first, for a year of two digits.
	yearOrder convention
	// rounding keeps or rounds a time that is just before a minute.
	rounding convention
	// endDelay is maxEndDelaySeconds or maxLongEndDelaySeconds.
	endDelay convention
	// unixTimeOrDate is the meaning of a number that may be YYYYMMDDhh, which is not accepted.
	unixTimeOrDate convention
	// midnight tells whether an end label of 00:00 is at the start or at the end of its date.
	midnight convention
	// wrapping tells whether the first hours of a service date are those of that date or of the next, and
	// lateWrapping the same for each hour from minServiceStartHour.
	wrapping     convention
	lateWrapping [lateHourCount]convention
	// bareDate tells whether a row without a time of day is that of 00:00 or the total of its day.
	bareDate convention
	// timeOfDay tells whether the timestamp column or the time column beside it has the time of day.
	timeOfDay convention
	// serialSeconds tells whether fractions of a day are rounded to the minute or to the second.
	serialSeconds convention
	// summaryLabels tells whether rows with one, two or more labels such as All are readings or subtotals.
	summaryLabels [maxSummaryLabelCount]convention
}

func newConventions() conventions {
	presumed := convention{choice: firstInterpretation, fallback: firstInterpretation}
	// A few hours may add up by chance.
	summary := convention{choice: firstInterpretation, fallback: firstInterpretation, votes: [2]int{3, 0}}
	return conventions{
		timeKind: convention{fallback: firstInterpretation}, rangeOrOffset: convention{fallback: firstInterpretation},
		yearOrder: presumed, rounding: presumed, endDelay: presumed, midnight: presumed, wrapping: presumed, bareDate: presumed,
		timeOfDay: presumed, serialSeconds: presumed, lateWrapping: [...]convention{presumed, presumed}, summaryLabels: [...]convention{summary, summary, summary},
	}
}

func (c *conventions) isOutvoted() bool {
	return c.dateOrder.isOutvoted() || c.decimalSeparator.isOutvoted() || c.timeKind.isOutvoted() ||
		c.rangeOrOffset.isOutvoted() || c.yearOrder.isOutvoted() || c.rounding.ambiguousCount > 0 && c.rounding.isOutvoted() ||
		c.endDelay.ambiguousCount > 0 && c.endDelay.isOutvoted() || c.unixTimeOrDate.isOutvoted() || c.midnight.ambiguousCount > 0 && c.midnight.isOutvoted() ||
		c.wrapping.isOutvoted() || c.bareDate.isOutvoted() || c.timeOfDay.isOutvoted() || c.serialSeconds.isOutvoted() ||
		slices.ContainsFunc(slices.Concat(c.lateWrapping[:], c.summaryLabels[:]), func(other convention) bool { return other.isOutvoted() })
}

// needsAnotherPass reports whether a file is read again after passCount passes. timeOfDay and serialSeconds
// change the rows' labels and times, so the other conventions then get a further vote.
func (c *conventions) needsAnotherPass(passCount int) bool {
	return c.isOutvoted() && (passCount == 1 || passCount == 2 && (c.timeOfDay.choice == secondInterpretation || c.serialSeconds.choice == secondInterpretation))
}

func (c *conventions) listAll() []*convention {
	return []*convention{
		&c.dateOrder, &c.decimalSeparator, &c.timeKind, &c.rangeOrOffset, &c.yearOrder, &c.rounding, &c.endDelay, &c.unixTimeOrDate, &c.midnight, &c.wrapping, &c.bareDate,
		&c.timeOfDay, &c.serialSeconds, &c.lateWrapping[0], &c.lateWrapping[1], &c.summaryLabels[0], &c.summaryLabels[1], &c.summaryLabels[2],
	}
}

// adoptWinners sets the choices with which to read a file again.
func (c *conventions) adoptWinners(previous *conventions) {
	for index, current := range c.listAll() {
		current.choice = previous.listAll()[index].getWinner()
	}
}

// addVotes adds the votes of other rows of the same file.
func (c *conventions) addVotes(other *conventions) {
	for index, total := range c.listAll() {
		added := other.listAll()[index]
		total.votes = [2]int{total.votes[0] + added.votes[0], total.votes[1] + added.votes[1]}
		total.ambiguousCount += added.ambiguousCount
		if added.fallback == undecided {
			total.fallback = undecided
		}
	}
}
