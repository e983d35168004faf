package crowding

import (
	"math"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

const (
	// guardHistoryHours is the number of most recent examples that a guard uses.
	guardHistoryHours = 8 * series.HoursPerWeek
	// maxGuardDifference limits the effect of the shared model to a factor of 1.65 in 1 + count.
	maxGuardDifference = 0.5
	// standardErrorCount limits that effect further, to what the local model's uncertainty explains.
	standardErrorCount = 3
	// priorExampleCount is the number of imaginary examples on which the shared model is right.
	// They decide for a stop with little history.
	priorExampleCount = 4
	// usualLeverageFactor times the mean leverage is the customary threshold for an outlying input.
	usualLeverageFactor = 2
)

// Guard limits the harm of a poisoned shared model at one stop. It predicts with a local model,
// plus a share of the difference to the shared model's prediction:
//
//	log(1 + count) = local + sharedWeight * clamp(shared - local, -maxDifference, maxDifference)
//
// sharedWeight is the share, from 0 to 1, with the least squared error on the stop's history, so
// a model that is wrong there is ignored. maxDifference is three standard errors of a typical local
// prediction, at most maxGuardDifference. The history says nothing about the shared model on inputs
// that it lacks, such as the trigger of a backdoor, so the share also falls to zero as an input's
// leverage goes from usualLeverage to twice that. journal/prediction-guard.md compares the alternatives.
//
// A Guard is safe for concurrent use.
type Guard struct {
	shared                                     Predictor
	local                                      *localModel
	sharedWeight, maxDifference, usualLeverage float64
}

// NewGuard returns the guard of shared at the stop whose examples, oldest first, are history.
// Each has a target; history may be empty. If shared is nil, the guard predicts with its local
// model alone. Nothing of a guard leaves the unit, so history needs no privacy noise.
func NewGuard(shared Predictor, history []Example) *Guard {
	history = history[max(0, len(history)-guardHistoryHours):]
	g := &Guard{shared: shared, local: fitLocalModel(history)}
	if shared == nil {
		return g
	}
	differences, residuals := make([]float64, len(history)), make([]float64, len(history))
	// One imaginary example starts both sums, and decides for a stop without history.
	squaredResiduals, leverages := maxGuardDifference*maxGuardDifference, 1.0
	for index := range history {
		example := &history[index]
		local, leverage := g.local.predictLeftOut(example)
		local = clampLogCount(local)
		differences[index], residuals[index] = g.computeDifference(example, local), float64(example.Target)-local
		leverages += leverage
		squaredResiduals += residuals[index] * residuals[index]
	}
	meanLeverage := leverages / float64(len(history)+1)
	g.usualLeverage = usualLeverageFactor * meanLeverage
	g.maxDifference = min(maxGuardDifference, standardErrorCount*math.Sqrt(meanLeverage*squaredResiduals/float64(len(history)+1)))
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

// PredictCount returns the predicted passenger count in the hour of example. It is finite for
// every shared model.
func (g *Guard) PredictCount(example *Example) float64 {
	logCount := clampLogCount(g.local.predictLogCount(example))
	if g.sharedWeight > 0 {
		attenuation := min(max(2-g.local.computeLeverage(example)/g.usualLeverage, 0), 1)
		logCount += attenuation * g.sharedWeight * g.clampDifference(g.computeDifference(example, logCount))
	}
	return math.Expm1(logCount)
}

// computeDifference returns the shared model's prediction less localLogCount, or zero if it has none.
func (g *Guard) computeDifference(example *Example, localLogCount float64) float64 {
	count := g.shared.PredictCount(example)
	if math.IsNaN(count) {
		return 0
	}
	return clampLogCount(math.Log1p(count)) - localLogCount
}

func (g *Guard) clampDifference(difference float64) float64 {
	return min(max(difference, -g.maxDifference), g.maxDifference)
}

func clampLogCount(logCount float64) float64 { return min(max(logCount, 0), maxLogCount) }
