package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Distribution is a distribution of non-negative numbers. The zero value is the constant 0.
//
//	constant     Min
//	uniform      Min to Max
//	exponential  Min plus an exponential variable with mean Mean
//	lognormal    median Mean and shape Sigma, at least Min
//
// A positive Max limits every kind.
type Distribution struct {
	Kind  string  `toml:"kind" json:"kind"`
	Min   float64 `toml:"min" json:"min"`
	Max   float64 `toml:"max" json:"max"`
	Mean  float64 `toml:"mean" json:"mean"`
	Sigma float64 `toml:"sigma" json:"sigma"`
}

func (d Distribution) validate(name string) error {
	switch {
	case !(min(d.Min, d.Max, d.Mean, d.Sigma) >= 0 && max(d.Min, d.Max, d.Mean, d.Sigma) <= maxDrawnValue):
		return fmt.Errorf("%s has a parameter outside 0 to %d", name, maxDrawnValue)
	case (d.Max > 0 || d.Kind == "uniform") && d.Max < d.Min:
		return fmt.Errorf("%s has max %v below min %v", name, d.Max, d.Min)
	case d == Distribution{}, d.Kind == "constant", d.Kind == "uniform", d.Kind == "exponential", d.Kind == "lognormal":
		return nil
	default:
		return fmt.Errorf("%s has kind %q, expected constant, uniform, exponential or lognormal", name, d.Kind)
	}
}

func (d Distribution) drawValue(random *rand.Rand) float64 {
	value := d.Min
	switch d.Kind {
	case "uniform":
		value += (d.Max - d.Min) * random.Float64()
	case "exponential":
		value += d.Mean * random.ExpFloat64()
	case "lognormal":
		value = max(d.Min, d.Mean*math.Exp(d.Sigma*random.NormFloat64()))
	}
	if d.Max > 0 {
		value = min(value, d.Max)
	}
	return min(value, maxDrawnValue)
}

func (d Distribution) drawDuration(random *rand.Rand) time.Duration {
	return time.Duration(d.drawValue(random) * float64(time.Second))
}

// drawIndex returns index i with probability weights[i]/total, and otherwise len(weights).
func drawIndex(random *rand.Rand, weights []float64, total float64) int {
	position := total * random.Float64()
	for index, weight := range weights {
		if position -= weight; position < 0 {
			return index
		}
	}
	return len(weights)
}

// newRandom returns the generator of one purpose for one unit and round.
func newRandom(purpose string, seed uint64, unitIndex int, round uint64) *rand.Rand {
	return rand.New(rand.NewChaCha8(protocol.HashValue([]any{purpose, seed, unitIndex, round})))
}
