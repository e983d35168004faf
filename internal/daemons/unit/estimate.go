package unit

import "time"

// uploadEstimator predicts how long the next submission takes. An outage looks like a slow link,
// so it takes the shorter of the last two measurements. The zero value has none.
type uploadEstimator struct{ durations [2]time.Duration }

func (e *uploadEstimator) recordDuration(duration time.Duration) {
	e.durations = [...]time.Duration{e.durations[1], duration}
}

// getDuration returns fallback in place of a missing measurement.
func (e *uploadEstimator) getDuration(fallback time.Duration) time.Duration {
	switch {
	case e.durations[1] == 0:
		return fallback
	case e.durations[0] == 0:
		return min(fallback, e.durations[1])
	default:
		return min(e.durations[0], e.durations[1])
	}
}

// getTrainingTime divides availableTime, which the training and the upload share. The trainer is told
// to return within timeLeft, but is killed only gracePeriod later. No earlier round can shorten the
// sum of both, so a past fault never keeps a trainer from finishing.
func (e *uploadEstimator) getTrainingTime(availableTime, estimateFromDownload time.Duration) (timeLeft, gracePeriod time.Duration) {
	estimateFromDownload = min(estimateFromDownload, availableTime/2)
	uploadDuration := e.getDuration(estimateFromDownload)
	timeLeft = max(availableTime-uploadDuration, availableTime/minTrainingDivisor)
	return timeLeft, max(0, availableTime-estimateFromDownload-timeLeft)
}

// estimateUploadDuration assumes a symmetric link. A small download shows its latency, not its rate.
func estimateUploadDuration(uploadSize, downloadSize int, downloadDuration time.Duration) time.Duration {
	const minMeasuredSize = 64 << 10
	return time.Duration(float64(downloadDuration) * float64(max(uploadSize, minMeasuredSize)) / float64(max(downloadSize, minMeasuredSize)))
}
