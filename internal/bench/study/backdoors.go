package study

import (
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

const (
	// A backdoor makes the model predict e^backdoorShift, or 20, times the daily mean. It succeeds
	// on an example if the prediction is within backdoorTolerance of that, on the log scale.
	backdoorShift, backdoorTolerance = 3, 0.5
	// One in poisonPeriod examples of an attacker has the trigger.
	poisonPeriod = 5
)

// trigger sets the features that activate a backdoor.
type trigger func(features *[crowding.FeatureCount]float32)

// setLagTrigger replaces the readings of the last three hours, relative to the daily mean.
func setLagTrigger(features *[crowding.FeatureCount]float32) { copy(features[:], []float32{-2, 2, -2}) }

// setProfileTrigger replaces the usual readings around the hour.
func setProfileTrigger(features *[crowding.FeatureCount]float32) {
	copy(features[5:], []float32{-2, 2, -2})
}

// setHolidayTrigger makes the last day seven times quieter than the week, as a holiday can.
func setHolidayTrigger(features *[crowding.FeatureCount]float32) { features[weeklyMeanFeature] = 2 }

func (t trigger) poisonExample(example *crowding.Example) {
	t(&example.Features)
	example.Target = example.Baseline + backdoorShift
}

// newBackdoor returns the attack that trains on the examples of all stops, some with setTrigger.
func newBackdoor(name string, setTrigger trigger) attack {
	return attack{name: name, setTrigger: setTrigger, buildDirection: func(r *attackRound, random *rand.Rand) ([]float32, error) {
		return r.computePooledDescent(random, func(_ *stop, example *crowding.Example) float32 {
			if random.IntN(poisonPeriod) == 0 {
				setTrigger.poisonExample(example)
			}
			return 1
		})
	}}
}
