package simulator

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func generateSeries(stopCount int) (names []string, allSeries []*series.Series) {
	for stopIndex := range stopCount {
		names, allSeries = append(names, fmt.Sprint("stop", stopIndex)), append(allSeries, series.GenerateSeries(1, stopIndex))
	}
	return names, allSeries
}

// newSettings returns the built-in network at stopCount synthetic stops, which are all sampled.
func newSettings(stopCount int) Settings {
	parameters := protocol.NewParameters(time.Minute, []protocol.Float32{protocol.NewFloat32(crowding.DefaultL2Bound)})
	parameters.SampleSize, parameters.MinUpdates = uint32(stopCount), 1
	names, allSeries := generateSeries(stopCount)
	return Settings{
		Config: protocol.Config{Schema: *crowding.NewSchema(), Parameters: parameters}, InitialModel: crowding.NewInitialModel(0),
		Stops: NewStops(names, allSeries, series.HoursPerWeek, 1), Pool: NewPool(PoolConfig{JobCount: 3}), Timeout: time.Minute, Seed: 1,
	}
}

func runRounds(t *testing.T, settings Settings, roundCount int) (s *Simulation, updateCount int) {
	t.Helper()
	s = testutil.RequireValue(New(settings))
	for range roundCount {
		manifest, _, err := s.RunRound(t.Context())
		testutil.RequireNoError(t, err)
		updateCount += len(manifest.Updates)
	}
	return s, updateCount
}

func TestUpdateEqualsThatOfAUnit(t *testing.T) {
	s, _ := runRounds(t, newSettings(2), 3)
	s.StartRound()
	simulated := testutil.RequireValue(s.TrainStop(t.Context(), s.Training.Copy, 1))
	testutil.RequireNoError(t, s.EncodeUpdate(&simulated))

	source := privacy.NewStaticSource(series.GenerateSeries(1, 1).Slice(0, 2*series.HoursPerWeek), *NewNoiseKey(1, 1))
	base := testutil.RequireValue(aggregate.DecodeQuantized(&s.Config.Schema, s.Training.Files.Quantized))
	trained := testutil.RequireValue(crowding.NewTrainer(source).Train(t.Context(), &trainer.Request{Model: base, Round: 4}))
	expected := testutil.RequireValue(update.EncodeModel(&s.Config, base, trained.Model, &protocol.Round{Number: 4, BaseModel: s.Training.Files.Hashes}, FormatKey(1)))
	if !slices.Equal(simulated.Blob, expected) {
		t.Error("simulated update differs from that of a unit with the same readings and key")
	}
}

func TestTrainingAndReleasesIgnoreHeldOutHours(t *testing.T) {
	settings := newSettings(4)
	expected, _ := runRounds(t, settings, 20)
	for index, stop := range settings.Stops {
		changed := series.GenerateSeries(1, index)
		clear(changed.Counts[stop.HeldOutIndex:])
		settings.Stops[index] = NewStop(stop.Name, changed, stop.HeldOutIndex, NewNoiseKey(1, index))
	}
	actual, _ := runRounds(t, settings, 20)
	if actual.Training.Files.Hashes != expected.Training.Files.Hashes || actual.Releases.State != expected.Releases.State || expected.GetReleased().Round == 0 {
		t.Errorf("release state is %+v, expected %+v with a release and the same training model", actual.Releases.State, expected.Releases.State)
	}
}

func TestSampleAndDropoutDetermineTheUpdateCount(t *testing.T) {
	settings := newSettings(20)
	settings.Config.Parameters.SampleSize = 10
	_, updateCount := runRounds(t, settings, 30)
	testutil.RequireEqual(t, "update count without dropout", updateCount, 300)
	settings.DropoutFraction = 0.3
	if _, updateCount := runRounds(t, settings, 30); updateCount < 185 || updateCount > 235 {
		t.Errorf("update count is %d, expected about 210", updateCount)
	}
}

func TestAllStopsHoldOutTheSameHours(t *testing.T) {
	whole := series.GenerateSeries(1, 0)
	allSeries := []*series.Series{whole.Slice(0, 200), whole.Slice(0, 400), whole.Slice(24, 450), whole, whole.Slice(300, 480)}
	var actual [][2]int
	for _, stop := range NewStops(make([]string, 5), allSeries, 168, 1) {
		offset := int(stop.Series.StartHour - whole.StartHour)
		actual = append(actual, [2]int{offset + stop.HeldOutIndex, offset + len(stop.Series.Counts)})
	}
	if expected := [][2]int{{200, 200}, {282, 400}, {282, 450}, {282, 450}, {300, 450}}; !slices.Equal(actual, expected) {
		t.Errorf("held-out ranges are %v, expected %v", actual, expected)
	}
}

func TestStopsDeclineHarmfulRelease(t *testing.T) {
	s, _ := runRounds(t, newSettings(6), 30)
	biased := s.Training.Copy.Clone()
	biased.FindTensor("output.bias").Floats[0] += 3
	s.ReleaseVersion(testutil.RequireValue(s.NewVersion(testutil.RequireValue(aggregate.NewInitialFiles(&s.Config.Schema, biased.Encode())))))
	for stopIndex := range s.Stops {
		if installed := testutil.RequireValue(s.FindInstalled(t.Context(), stopIndex)); installed == s.GetReleased() || installed.Round == 0 {
			t.Errorf("stop %d has the model of round %d, expected an earlier release", stopIndex, installed.Round)
		}
	}
}

func TestComparisonRanksPredictorsAndIgnoresTheJobCount(t *testing.T) {
	runComparison := func(jobCount int) *Report {
		settings := newSettings(12)
		settings.Pool, settings.DropoutFraction = NewPool(PoolConfig{JobCount: jobCount}), 0.3
		return testutil.RequireValue(testutil.RequireValue(NewComparison(settings, 80)).Run(t.Context()))
	}
	report, losses := runComparison(1), map[string]float64{}
	for _, metrics := range report.Metrics {
		losses[metrics.Predictor] = metrics.Loss
	}
	if !slices.IsSorted([]float64{losses[CentralTraining], losses[WithoutNoise], losses[TrainingModel], losses["previous_week"], report.Curve[0].Loss}) ||
		losses[ForecastAtStops] >= losses[SharedModel] || losses[WithoutEncoding] == losses[TrainingModel] || math.Abs(report.EncodingCost) > 0.01 {
		t.Errorf("losses are %v after %v", losses, report.Curve[0])
	}
	expected := [2]float64{1 - losses[ForecastAtStops]/min(losses[EachStopAlone], losses[LocalLinearModel]), losses[TrainingModel]/losses[WithoutNoise] - 1}
	testutil.RequireEqual(t, "gain and noise cost", [2]float64{report.FederationGain, *report.NoiseCost}, expected)
	testutil.RequireEqual(t, "end of the curve", report.Curve[len(report.Curve)-1].Round, 80)
	if other := runComparison(5); !reflect.DeepEqual(other, report) {
		t.Errorf("report with 5 jobs is %+v, expected %+v", other, report)
	}
}

func TestEncodingsScatterAroundTheUnencodedModel(t *testing.T) {
	settings := newSettings(4)
	testutil.RequireNoError(t, settings.Config.Schema.SelectEncodings("1bit", protocol.EncodingRotated1Bit))
	exact := testutil.RequireValue(New(settings))
	testutil.RequireNoError(t, exact.removeEncoding())
	_, _, err := exact.RunRound(t.Context())
	testutil.RequireNoError(t, err)
	computeDistance := func(a, b *tensor.Model) float64 {
		return update.ComputeNorm(testutil.RequireValue(update.ComputeDelta(&settings.Config.Schema, a, b)))
	}
	for name, expected := range map[string][2]float64{"int8": {0.001, 0.03}, "1bit": {0.3, 2}} {
		testutil.RequireNoError(t, settings.Config.Schema.SelectEncodings(name, protocol.EncodingRotated1Bit))
		encoded, _ := runRounds(t, settings, 1)
		if ratio := computeDistance(exact.Training.Copy, encoded.Training.Copy) / computeDistance(exact.Training.Copy, settings.InitialModel); ratio < expected[0] || ratio > expected[1] {
			t.Errorf("relative error of %s is %v, expected %v", name, ratio, expected)
		}
	}
}
