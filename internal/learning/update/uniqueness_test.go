package update

import (
	"math"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestRepeatedDeltaNeverRepeatsItsBlob(t *testing.T) {
	const length, roundCount = 4 * protocol.ChunkLength, 300
	for name, testCase := range map[string]struct {
		stride int
		// value and maxMeanError are in steps.
		value, maxMeanError float64
	}{
		"one weight":                   {length, 100, 0},
		"one weight per chunk":         {protocol.ChunkLength, 127, 0.6},
		"one clipped weight per chunk": {protocol.ChunkLength, 1e6, 100},
		"dense whole steps":            {1, 3, 0.3},
	} {
		config, delta := newConfig(length), make([]float32, length)
		config.Parameters.L2Bounds[0] = protocol.NewFloat32(protocol.StepsPerBound)
		for index := 0; index < length; index += testCase.stride {
			delta[index] = float32(testCase.value)
		}
		blobs, totals := map[string]bool{}, make([]float64, length)
		for round := range uint64(roundCount) {
			blob, steps := encodeDelta(t, config, delta, round)
			if squaredNorm := computeReferenceNorms(&config.Schema, blob)[0]; blobs[string(blob)] || squaredNorm > protocol.MaxSquaredNorm {
				t.Fatalf("%s: round %d repeats a blob, or its squared norm %d exceeds the bound", name, round, squaredNorm)
			}
			blobs[string(blob)] = true
			for index, step := range steps {
				totals[index] += float64(step)
			}
		}
		scale := min(1, ClipFraction*protocol.StepsPerBound/ComputeNorm(delta))
		for index, total := range totals {
			if actual, expected := total/roundCount, scale*float64(delta[index]); math.Abs(actual-expected) > testCase.maxMeanError {
				t.Fatalf("%s: element %d has a mean of %v steps, expected %v", name, index, actual, expected)
			}
		}
	}
}
