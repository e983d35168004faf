package crowding

import (
	"math"

	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

const (
	// guardHistoryHours is the number of most recent examples that a guard uses.
	guardHistoryHours = 8 * sensor.HoursPerWeek
	// maxGuardDifference limits the effect of the shared model to a factor of 1.65 in 1 + count.
	maxGuardDifference = 0.5
	// priorExampleCount is the number of imaginary examples on which the shared model is right.
	// They decide for a stop with little history.
	priorExampleCount = 4
)

// Guard limits the harm of a poisoned shared model at one stop. It predicts with a local model,
// plus a share of the difference to the shared model's prediction:
//
//	log(1 + count) = local + sharedWeight * clamp(shared - local, -maxDifference, maxDifference)
//
// sharedWeight is the share, from 0 to 1, with the least squared error on the stop's history, so
// a model that is wrong there is ignored. maxDifference is the local model's root mean squared
// error, at most maxGuardDifference. It covers inputs that the history lacks, such as the trigger
// of a backdoor. journal/prediction-guard.md compares the alternatives.
//
// A Guard is safe for concurrent use.
type Guard struct {
	shared                      *Network
	local                       *localModel
	sharedWeight, maxDifference float64
}

// NewGuard returns the guard of shared at the stop whose examples, oldest first, are history.
// Each has a target; history may be empty. If shared is nil, the guard predicts with its local
// model alone. Nothing of a guard leaves the unit, so history needs no privacy noise.
func NewGuard(shared *Network, history []Example) *Guard {
	history = history[max(0, len(history)-guardHistoryHours):]
	g := &Guard{shared: shared, local: fitLocalModel(history)}
	if shared == nil {
		return g
	}
	differences, residuals := make([]float64, len(history)), make([]float64, len(history))
	squaredResiduals := maxGuardDifference * maxGuardDifference
	for index := range history {
		example := &history[index]
		local := clampLogCount(g.local.predictLeftOut(example))
		differences[index], residuals[index] = g.computeDifference(example, local), float64(example.Target)-local
		squaredResiduals += residuals[index] * residuals[index]
	}
	g.maxDifference = min(maxGuardDifference, math.Sqrt(squaredResiduals/float64(len(history)+1)))
	variance := priorExampleCount * g.maxDifference * g.maxDifference
	covariance := variance
	for index, difference := range differences {
		difference = g.clampDifference(difference)
		covariance += difference * residuals[index]
		variance += difference * difference
	}
	g.sharedWeight = min(max(covariance/variance, 0), 1)
	return g
}

// GetSharedWeight returns the weight of the shared model, from 0 if the guard ignores it to 1.
func (g *Guard) GetSharedWeight() float64 { return g.sharedWeight }

// PredictCount returns the predicted passenger count in the hour of example. It is finite for
// every shared model.
func (g *Guard) PredictCount(example *Example) float64 {
	logCount := clampLogCount(g.local.predictLogCount(example))
	if g.sharedWeight > 0 {
		logCount += g.sharedWeight * g.clampDifference(g.computeDifference(example, logCount))
	}
	return math.Expm1(logCount)
}

// computeDifference returns the shared model's prediction less localLogCount, or zero if finite
// weights overflow to NaN.
func (g *Guard) computeDifference(example *Example, localLogCount float64) float64 {
	var activations [hiddenCount]float32
	logCount := float64(g.shared.runForward(example, &activations))
	if math.IsNaN(logCount) {
		return 0
	}
	return clampLogCount(logCount) - localLogCount
}

func (g *Guard) clampDifference(difference float64) float64 {
	return min(max(difference, -g.maxDifference), g.maxDifference)
}

func clampLogCount(logCount float64) float64 { return min(max(logCount, 0), maxLogCount) }
