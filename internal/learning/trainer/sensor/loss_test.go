package sensor

import (
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestPerturbedLossHidesTheTrendOfAUnitButNotOfTheFleet(t *testing.T) {
	var logRatios []float64
	for unitIndex := range fullLossNoiseSampleSize {
		key := NoiseKey(protocol.HashValue(unitIndex))
		first := key.PerturbLoss(1, &protocol.Round{Number: 1, SampledCount: fullLossNoiseSampleSize})
		second := key.PerturbLoss(0.5, &protocol.Round{Number: 2, SampledCount: fullLossNoiseSampleSize})
		logRatios = append(logRatios, math.Log(float64(second/first)))
	}
	slices.Sort(logRatios)
	if median, upper := logRatios[len(logRatios)/2], logRatios[len(logRatios)*2/3]; math.Abs(median+math.Ln2) > 0.25 || upper < 0 {
		t.Errorf("the median log ratio is %v and its upper tercile %v, expected about -0.69 and above 0", median, upper)
	}
}
