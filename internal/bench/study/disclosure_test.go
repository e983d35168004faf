package study

import (
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestUpdateModelMatchesTheTrainerAndItsGradient(t *testing.T) {
	const step = 1e-7
	base, timeSeries := crowding.NewInitialModel(1), series.GenerateSeries(1, 1).Slice(0, 48)
	options := crowding.Options{LearningRate: 1e-6, StepCount: 10_000, HistoryHours: len(timeSeries.Counts)}
	examples, _ := crowding.SplitExamples(timeSeries)
	result, err := crowding.TrainModel(base, examples, options, 1)
	testutil.RequireNoError(t, err)
	expected, logCounts := subtractVectors(flattenModel(result.Model), flattenModel(base)), listLogCounts(timeSeries)
	model := newUpdateModel(base, options, timeSeries.StartHour, len(timeSeries.Counts))
	actual, passes := model.predictUpdate(logCounts)
	if difference := subtractVectors(actual, expected); !(computeInnerProduct(difference, difference) < 0.02*computeInnerProduct(expected, expected)) {
		t.Errorf("update is %v, expected about %v", actual[:8], expected[:8])
	}
	gradient := make([]float64, len(logCounts))
	model.addGradient(gradient, passes, expected)
	for index, slope := range gradient {
		logCounts[index] += step
		moved, _ := model.predictUpdate(logCounts)
		logCounts[index] -= step
		if numerical := computeInnerProduct(subtractVectors(moved, actual), expected) / step; !(math.Abs(slope-numerical) < 1e-3*math.Abs(numerical)+1e-11) {
			t.Errorf("derivative by hour %d is %v, expected %v", index, slope, numerical)
		}
	}
}

func TestInversionRecoversAShortHistoryWithoutNoise(t *testing.T) {
	settings := NewSettings()
	settings.Seeds, settings.StopCount, settings.SampleSize, settings.RoundCount = []uint{1}, 200, 20, 50
	report, err := MeasureDisclosure(t.Context(), settings, DisclosureSettings{TargetCount: 4, ShadowCount: 200, Exposures: []Exposure{{36, false, 8}}})
	testutil.RequireNoError(t, err)
	if result := report.Results[0][0]; result.Recovered < result.Guessed+5 || result.FromSeries != 100 || !strings.Contains(report.FormatMarkdown(), "| 36 | false | 8 |") {
		t.Errorf("result is %+v, expected more than 5 points above guessing", result)
	}
}
