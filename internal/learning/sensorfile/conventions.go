package sensorfile

// interpretation is one of the two ways to read a field.
type interpretation uint8

const (
	undecided interpretation = iota
	firstInterpretation
	secondInterpretation
)

// convention is the spelling that a column follows, such as day/month or month/day. The first row that has only
// one valid interpretation decides it for good. Later rows can refuse the file, but never change the choice.
type convention struct {
	// choice is the interpretation in force. Until isDecided, it is a presumption or undecided.
	choice                interpretation
	isDecided, isDeclared bool
	// isStale tells that rows above the deciding one were read with another choice.
	isStale bool
	// isKept tells that an earlier pass made the choice.
	isKept bool
	// votes counts the rows that fit only the first and only the second interpretation.
	votes [2]int
	// ambiguousCount counts the rows whose value depends on the choice, from ambiguousLine.
	ambiguousCount, ambiguousLine int
}

// The indexes of conventions. Each comment names the first and then the second interpretation.
const (
	// dateOrder is day first or month first.
	dateOrder = iota
	// yearOrder is year last or year first, for a year of two digits.
	yearOrder
	// decimalSeparator is a point or a comma.
	decimalSeparator
	// timeKind is local times or instants, which can mix only if the time zone is known.
	timeKind
	// rangeOrOffset is the meaning of 07:00-08:00.
	rangeOrOffset
	// unixTimeOrDate is the meaning of a number that may be YYYYMMDDhh, which is not accepted.
	unixTimeOrDate
	// timeOfDayColumn tells whether the timestamp column or the time column beside it has the time of day.
	timeOfDayColumn
	// midnightDate tells whether an end label of 00:00 is at the start or at the end of its date.
	midnightDate
	// hourSide tells whether hourly timestamps are shortly after or shortly before the full hour.
	hourSide
	// bareDate tells whether a row without a time of day is that of 00:00 or the total of its day.
	bareDate
	// totalLabel tells whether all rows have a label such as "Total", or only the subtotals.
	totalLabel
	conventionCount
)

type conventions [conventionCount]convention

// parsedValue is the value of a field under one interpretation.
type parsedValue[T comparable] struct {
	value   T
	isValid bool
}

func newConventions(declaration *Declaration) (c conventions) {
	for _, index := range []int{yearOrder, rangeOrOffset, midnightDate, bareDate, totalLabel} {
		c[index].choice = firstInterpretation
	}
	c[timeOfDayColumn].choice = secondInterpretation
	declare := func(index int, isSecond bool) {
		if c[index] = (convention{choice: firstInterpretation, isDecided: true, isDeclared: true}); isSecond {
			c[index].choice = secondInterpretation
		}
	}
	if declaration.DateOrder != "" {
		declare(dateOrder, declaration.DateOrder == orderMonthFirst)
		declare(yearOrder, declaration.DateOrder == orderYearFirst)
	}
	if declaration.DecimalSeparator != "" {
		declare(decimalSeparator, declaration.DecimalSeparator == ",")
	}
	return c
}

// addVote records a row that fits only choice.
func (c *convention) addVote(choice interpretation) {
	c.votes[choice-firstInterpretation]++
	c.presume(choice)
	c.isDecided = true
}

// presume sets the choice unless that is decided.
func (c *convention) presume(choice interpretation) {
	if !c.isDecided && c.choice != choice {
		c.choice, c.isStale = choice, c.isStale || c.ambiguousCount > 0
	}
}

// useChoice returns the choice for a line whose value depends on it.
func (c *convention) useChoice(line int) interpretation {
	if c.ambiguousCount++; c.ambiguousCount == 1 {
		c.ambiguousLine = line
	}
	return c.choice
}

// selectParsedValue records the vote of a line, and returns its value under the choice in force.
func selectParsedValue[T comparable](c *convention, line int, alternatives [2]parsedValue[T]) parsedValue[T] {
	switch first, second := alternatives[0], alternatives[1]; {
	case first == second:
		return first
	case first.isValid && second.isValid:
		c.useChoice(line)
	case first.isValid:
		c.addVote(firstInterpretation)
	case second.isValid:
		c.addVote(secondInterpretation)
	}
	if c.choice == undecided {
		return parsedValue[T]{}
	}
	return alternatives[c.choice-firstInterpretation]
}

// isUnreliable reports whether many of rowCount rows wait for a choice, or most votes contradict the one in force.
func (c *convention) isUnreliable(rowCount int) bool {
	if c.choice == undecided {
		return float64(c.ambiguousCount) > maxAmbiguousFraction*float64(rowCount)
	}
	chosen := c.choice - firstInterpretation
	return !c.isDeclared && c.ambiguousCount > 0 && c.votes[1-chosen] > c.votes[chosen]
}

// isStale reports whether the file must be read again from its start.
func (c *conventions) isStale() bool {
	for index := range c {
		if c[index].isStale {
			return true
		}
	}
	return false
}

// keepChoices adopts the choices that have ended an earlier pass. The others are made again, because their
// evidence may have been misread.
func (c *conventions) keepChoices(earlier *conventions) {
	for index, previous := range earlier {
		if previous.isStale || previous.isKept {
			c[index] = convention{choice: previous.choice, isDecided: previous.isDecided, isKept: true}
		}
	}
}
