package study

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestStopsDeclineHarmfulRelease(t *testing.T) {
	settings := newSmallSettings(curvePeriod)
	s := testutil.RequireValue(runSimulation(t.Context(), &settings, buildPopulations(&settings, false)[0], func(s *simulation) (*simulation, error) { return s, nil }))
	initial := testutil.RequireValue(s.measureRelease()).installed.Loss
	testutil.RequireNoError(t, s.runUntil(t.Context(), 30))
	trained := testutil.RequireValue(s.measureRelease()).installed.Loss
	biased := testutil.RequireValue(s.product.getModel())
	biased.FindTensor("output.bias").Floats[0] += 3
	s.gate.released.files = testutil.RequireValue(aggregate.NewInitialFiles(&s.config.Schema, biased.Encode()))
	testutil.RequireNoError(t, s.installRelease())
	if quality := testutil.RequireValue(s.measureRelease()); trained > initial/2 || quality.installed.Loss != trained || quality.released.Loss < initial {
		t.Errorf("quality is %+v after losses of %v and %v, expected that stops install only the trained model", quality, initial, trained)
	}
}
