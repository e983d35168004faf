package release

import (
	"math"
	"testing"
)

func TestLocalLossDoesNotCompound(t *testing.T) {
	for name, test := range map[string]struct {
		losses   []float64
		expected float64
	}{
		"small increases":          {[]float64{100, 102, 104, 106, 108}, 104},
		"a gain is no allowance":   {[]float64{100, 50, 60}, 50},
		"a gain restores the rest": {[]float64{100, 104, 101, 104.5}, 104.5},
		"diverged releases":        {[]float64{1, math.NaN(), math.Inf(1)}, 1},
		"diverged installed model": {[]float64{math.NaN(), math.Inf(1), math.Inf(1), 7}, 7},
		"zero loss":                {[]float64{1, 0, 0, 1}, 0},
	} {
		installedRatio, installedLoss := 0.0, test.losses[0]
		for _, loss := range test.losses[1:] {
			if ratio, isAccepted := CompareLocally(installedRatio, installedLoss, loss); isAccepted {
				installedRatio, installedLoss = ratio, loss
			}
		}
		if installedLoss != test.expected {
			t.Errorf("%s: installed model has loss %v, expected %v", name, installedLoss, test.expected)
		}
	}
}
