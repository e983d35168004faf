package crowding

import "math/rand/v2"

// maxLagPerturbation is a factor of 55 in 1 + count.
const maxLagPerturbation = 4

// perturbLags adds uniform noise to each lag of example with probability 1/2, and keeps the
// target. Honest updates correct the model only on inputs that they contain, so without such
// examples an unusual sequence of readings can trigger a backdoor.
func perturbLags(example *Example, random *rand.Rand) {
	for featureIndex := range lags {
		if random.IntN(2) == 0 {
			example.Features[featureIndex] += maxLagPerturbation * (2*random.Float32() - 1)
		}
	}
}
