package unit

import "time"

// uploadEstimator predicts how long the next submission takes. An outage looks like a slow link,
// so it takes the shorter of the last two measurements. The zero value has none.
type uploadEstimator struct {
	Durations [2]time.Duration `json:"durations_ns"`
	// SufficientTime is the Request.TimeLeft of the last successful training.
	SufficientTime time.Duration `json:"sufficient_time_ns"`
	// FailureCount counts the trainings since, which may have failed because the measurements left them too little.
	FailureCount int `json:"failure_count,omitzero"`
	// UsesAllTime tells that the last successful training took most of its time, so that more would delay the upload.
	UsesAllTime bool `json:"uses_all_time,omitzero"`
}

func (e *uploadEstimator) recordTraining(timeLeft time.Duration, isSuccessful bool) {
	if e.FailureCount++; isSuccessful {
		e.SufficientTime, e.FailureCount = timeLeft, 0
	}
}

func (e *uploadEstimator) recordDuration(duration time.Duration) {
	e.Durations = [...]time.Duration{e.Durations[1], duration}
}

// recordLateUpload takes the duration of an upload that missed the deadline. It needs more than it had.
func (e *uploadEstimator) recordLateUpload(duration time.Duration) {
	e.recordDuration(max(1, 2*duration, min(e.Durations[0], e.Durations[1])))
	if e.UsesAllTime {
		e.SufficientTime = 0
	}
}

// getDuration returns fallback in place of a missing measurement.
func (e *uploadEstimator) getDuration(fallback time.Duration) time.Duration {
	switch {
	case e.Durations[1] == 0:
		return fallback
	case e.Durations[0] == 0:
		return min(fallback, e.Durations[1])
	default:
		return min(e.Durations[0], e.Durations[1])
	}
}

// getTrainingTime divides availableTime, which the training and the upload share. The trainer is told
// to return within timeLeft, but is killed only gracePeriod later. No earlier round can shorten the
// sum of both, so a past fault never keeps a trainer from finishing.
func (e *uploadEstimator) getTrainingTime(availableTime, estimateFromDownload time.Duration) (timeLeft, gracePeriod time.Duration) {
	estimateFromDownload = min(estimateFromDownload, availableTime/2)
	uploadDuration := e.getDuration(estimateFromDownload)
	timeLeft = max(availableTime-uploadDuration, availableTime/minTrainingDivisor)
	// Only an upload would correct the measurements, so a failing trainer gets what sufficed, and then all that is left.
	// It may have failed for another reason, so one that would use all of that gets it only now and then.
	const failuresPerTrial = 8
	if e.FailureCount > 1 && (!e.UsesAllTime || e.FailureCount%failuresPerTrial == 0) {
		timeLeft = max(timeLeft, availableTime-estimateFromDownload)
	} else if e.FailureCount > 0 {
		timeLeft = max(timeLeft, min(e.SufficientTime, availableTime-estimateFromDownload))
	}
	return timeLeft, max(0, availableTime-estimateFromDownload-timeLeft)
}

// estimateUploadDuration assumes a symmetric link. A small download shows its latency, not its rate.
func estimateUploadDuration(uploadSize, downloadSize int, downloadDuration time.Duration) time.Duration {
	const minMeasuredSize = 64 << 10
	return time.Duration(float64(downloadDuration) * float64(max(uploadSize, minMeasuredSize)) / float64(max(downloadSize, minMeasuredSize)))
}
