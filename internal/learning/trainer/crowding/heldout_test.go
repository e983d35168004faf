package crowding

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyLocalEvaluationUsesExactCounts(t *testing.T) {
	exact, key, model := series.GenerateSeries(1, 0), privacy.NoiseKey{1}, NewInitialModel(1)
	evaluator := NewTrainer(privacy.NewStaticSource(exact, key)).(trainer.Evaluator)
	for isLocal, timeSeries := range map[bool]*series.Series{true: exact, false: privacy.RoundNoisyCounts(key.AddNoise(exact))} {
		_, heldOut := SplitExamples(timeSeries)
		actual := testutil.RequireValue(evaluator.Evaluate(t.Context(), &trainer.Request{Model: model, IsLocal: isLocal}))
		if expected := testutil.RequireValue(EvaluateModel(model, heldOut)) + map[bool]float64{false: ScoredLossOffset}[isLocal]; actual != expected {
			t.Errorf("loss with IsLocal %t is %v, expected %v", isLocal, actual, expected)
		}
	}
}
