package crowding

const (
	// minExampleCount is the number of examples below which a unit does not train. An update
	// or a loss from very few readings would reveal them.
	minExampleCount = 24
	// MaxStepCount limits step_count, and with it the training time, to about two seconds.
	MaxStepCount = 1 << 20
	// lossExampleCount limits the examples on which the reported loss is measured.
	lossExampleCount = 96
	// profileDayCount is the memory of the usual reading at an hour of the day: four weeks of
	// weekdays.
	profileDayCount = 20
	// maxResidual limits the error that one example contributes to a gradient.
	maxResidual = 2
	// maxLogCount limits a prediction to about a million passengers.
	maxLogCount = 14
)
