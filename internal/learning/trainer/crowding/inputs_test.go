package crowding

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestStaticTrainerEqualsThatOfAUnit(t *testing.T) {
	timeSeries := series.GenerateSeries(1, 0)
	timeSeries.Counts = slices.Repeat(timeSeries.Counts, 6)
	source := privacy.NewStaticSource(timeSeries, privacy.NoiseKey{1})
	static := NewStaticTrainer(source)
	for _, config := range []string{"", `{"history_hours": 100}`, `{"history_hours": 2000}`} {
		request := &trainer.Request{Model: NewInitialModel(1), Round: 3, Config: config}
		if !reflect.DeepEqual(testutil.RequireValue(static.Train(t.Context(), request)), testutil.RequireValue(NewTrainer(source).Train(t.Context(), request))) {
			t.Errorf("results with trainer_config %q differ", config)
		}
	}
}
