package crowding

import (
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
)

const (
	// heldOutPeriod is the distance between held-out hours. It is coprime to the hours of a
	// week, so they cover every hour of the day and of the week.
	heldOutPeriod = 5
	// heldOutHistoryHours limits an evaluation to recent hours.
	heldOutHistoryHours = 4 * series.HoursPerWeek
)

// ScoredLossOffset, the variance of the privacy noise, is added to both losses of a score. A nearly
// empty stop has almost no loss, so the smallest change would otherwise be a large ratio there.
const ScoredLossOffset = 2 * privacy.NoiseScale * privacy.NoiseScale

// SplitExamples returns the examples to train on, and the recent ones to evaluate on. The time
// of an hour decides whether it is held out, so no round ever trains on that target.
func SplitExamples(timeSeries *series.Series) (training, heldOut []Example) {
	examples := BuildExamples(timeSeries)
	training = examples[:0]
	for _, example := range examples {
		if (timeSeries.StartHour+int64(example.Index))%heldOutPeriod != 0 {
			training = append(training, example)
		} else if example.Index >= len(timeSeries.Counts)-heldOutHistoryHours {
			heldOut = append(heldOut, example)
		}
	}
	return training, heldOut
}

// EvaluateModel returns the loss of model on the held-out examples of SplitExamples.
func EvaluateModel(model *tensor.Model, heldOut []Example) (float64, error) {
	if len(heldOut) < minExampleCount {
		return 0, fmt.Errorf("%w: fewer than %d recent hours are held out", trainer.ErrNoData, minExampleCount)
	}
	network, err := NewNetwork(model)
	if err != nil {
		return 0, err
	}
	return network.ComputeLoss(heldOut), nil
}
