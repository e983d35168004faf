package evaluation

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

func compareConstantModel(prediction float32, counts []float32) (*Result, error) {
	comparison := Comparison{ModelNames: []string{"model"}}
	for index := range counts {
		comparison.AddHour(&series.Series{Counts: counts}, index, prediction)
	}
	return comparison.ComputeResult()
}

func TestAllPredictorsAreScoredWhereAPreviousWeekExists(t *testing.T) {
	result, err := compareConstantModel(1, slices.Repeat([]float32{0, 4}, series.HoursPerWeek))
	if err != nil || result.HourCount != series.HoursPerWeek || result.UnscoredHourCount != series.HoursPerWeek {
		t.Fatalf("result is %+v with error %v, expected one scored and one unscored week", result, err)
	}
	actual := map[string][2]float64{}
	for _, metrics := range result.Metrics {
		actual[metrics.Predictor] = [2]float64{metrics.MeanAbsoluteError, metrics.RootMeanSquaredError}
	}
	if expected := (map[string][2]float64{"model": {2, math.Sqrt(5)}, "previous_hour": {4, 4}, "previous_week": {0, 0}}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("errors are %v, expected %v", actual, expected)
	}
}

func TestPredictorWithoutPredictionsIsOmittedOrRefused(t *testing.T) {
	result, err := compareConstantModel(1, []float32{0, 3})
	if err != nil || len(result.Metrics) != 2 || !slices.Equal(result.OmittedPredictors, []string{"previous_week"}) || math.Abs(result.Metrics[0].Loss-math.Ln2*math.Ln2) > 1e-9 {
		t.Errorf("result is %+v with error %v, expected a loss of log(2) squared and no previous_week", result, err)
	}
	if _, err := compareConstantModel(float32(math.NaN()), []float32{0, 3}); err == nil {
		t.Error("a model without predictions was scored")
	}
}
