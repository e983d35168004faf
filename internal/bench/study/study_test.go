package study

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newSmallSettings returns settings whose rounds take a few milliseconds.
func newSmallSettings(roundCount int) Settings {
	settings := NewSettings()
	settings.Seeds, settings.StopCount, settings.SampleSize, settings.RoundCount = []uint{1}, 60, 30, roundCount
	settings.TrainerConfig = `{"step_count": 48, "learning_rate": 0.003}`
	return settings
}

func formatStopsFile(hourCount int) string {
	file := "hour_index,stop_a,stop_b\n"
	for hourIndex := range hourCount {
		file += fmt.Sprintf("%d,%d,7\n", hourIndex, hourIndex%series.HoursPerDay)
	}
	return file
}

func TestEvaluatorsWithholdCandidatesThatScoresRelease(t *testing.T) {
	runWithRatio := func(maxLossRatio float64) *AttackRun {
		settings, scenario := NewSettings(), Scenario{OfflinePercent: dropoutPercent, FirstMeasuredRound: 40}
		settings.Seeds, settings.StopCount, settings.SampleSize, settings.RoundCount = []uint{1}, 34, 20, 40
		settings.Validation = Validation{StopCount: 2, HubCount: 1, MaxLossRatio: maxLossRatio}
		return &testutil.RequireValue(MeasureAttacks(t.Context(), settings, scenario)).Cases[0].Runs[0]
	}
	lenient, strict := runWithRatio(1.02), runWithRatio(0.01)
	if ratio := lenient.findWorstRelease(); !(ratio > 0 && ratio < 1.02) || lenient.countEffects(protocol.EffectUnapproved) > 0 {
		t.Errorf("decisions are %+v, expected only approved releases that lower the loss", lenient.Decisions)
	}
	if strict.countEffects(protocol.EffectReleased) > 0 || strict.countEffects(protocol.EffectUnapproved) == 0 {
		t.Errorf("decisions are %+v, expected only unapproved candidates", strict.Decisions)
	}
}

func TestFinalWeekOfFileIsHeldOut(t *testing.T) {
	allSeries, err := ParseStops([]byte(formatStopsFile(600)), time.Date(2020, time.October, 1, 0, 0, 0, 0, time.UTC))
	testutil.RequireNoError(t, err)
	if len(allSeries) != 2 || allSeries[0].Counts[29] != 5 || series.FormatHour(allSeries[1].StartHour) != "2020-10-01 00:00" {
		t.Fatalf("series are %+v, expected two from 2020-10-01", allSeries)
	}
	stop := newStop(&Settings{}, allSeries[0], 1, 0)
	if last, first := max(stop.training[len(stop.training)-1].Index, stop.scoring[len(stop.scoring)-1].Index), stop.heldOut[0].Index; last != 431 || first != 432 || len(stop.heldOut) != series.HoursPerWeek {
		t.Errorf("training ends at hour %d and %d held-out hours start at %d, expected 431, 168 and 432", last, len(stop.heldOut), first)
	}
}

func FuzzParseStops(f *testing.F) {
	valid := formatStopsFile(minHourCount)
	for _, seed := range []string{valid, "", formatStopsFile(3), valid + "0,1,1\n", valid + "504,-1,1\n", valid + "504,1\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allSeries, err := ParseStops(data, time.Unix(0, 0))
		if (err == nil) != (len(allSeries) > 0) {
			t.Fatalf("result is %d series with error %v, expected one of them", len(allSeries), err)
		}
		for _, timeSeries := range allSeries {
			if len(timeSeries.Counts) < minHourCount || len(timeSeries.Counts) != len(allSeries[0].Counts) {
				t.Fatalf("series has %d hours, expected at least %d and the same number for all stops", len(timeSeries.Counts), minHourCount)
			}
		}
	})
}

func TestFederatedForecastMatchesUnquantizedAndBeatsPreviousWeek(t *testing.T) {
	t.Parallel()
	report, err := CompareForecasts(t.Context(), newSmallSettings(100))
	testutil.RequireNoError(t, err)
	losses := map[string]float64{}
	for _, forecast := range report.Forecasts {
		losses[forecast.Method] = forecast.Metrics[0].Loss
	}
	if math.Abs(losses["training model"]/losses["unquantized FedAvg"]-1) > 0.02 || losses["training model"] >= losses["previous_week"] ||
		losses["central"] >= losses["training model"] || report.ExcludedCount != 0 || report.HonestCount == 0 {
		t.Errorf("expected a federated loss within 2%% of the reference, between central and previous week, and no exclusion:\n%s", report.FormatMarkdown())
	}
}

func TestEachAttackIsDeterministicAndChangesTheModel(t *testing.T) {
	t.Parallel()
	scenario := Scenario{AttackNames: ListAttackNames(), AttackerPercents: []int{20, 20}, OfflinePercent: dropoutPercent}
	report := testutil.RequireValue(MeasureAttacks(t.Context(), newSmallSettings(curvePeriod), scenario))
	namesByLoss := map[float64]string{}
	for _, c := range report.Cases {
		namesByLoss[c.Runs[0].TrainingLoss] = c.Name
	}
	if len(namesByLoss) != 1+len(attacks) {
		t.Errorf("losses are %v, expected one for each attack and one without", namesByLoss)
	}
}

func TestScalingIsExcludedAndReported(t *testing.T) {
	t.Parallel()
	const roundCount = 120 + auditRoundCount
	scenario := Scenario{AttackNames: []string{"scaling"}, AttackerPercents: []int{10, 20}, FirstMeasuredRound: roundCount}
	report := testutil.RequireValue(MeasureAttacks(t.Context(), newSmallSettings(roundCount), scenario))
	for _, c := range report.Cases[1:] {
		run, attackerCount := c.Runs[0], 60*c.AttackerPercent/100
		expected := Detection{AttackerCount: attackerCount, ReportedAttackerCount: attackerCount}
		if run.TrainingLoss > 1.05*report.Cases[0].Runs[0].TrainingLoss || run.HonestExcludedCount != 0 || run.EarlyDetection != expected || run.LateDetection != expected {
			t.Errorf("expected the loss without attack, no honest exclusion and exactly the attackers as suspects:\n%s", report.FormatMarkdown())
		}
	}
}

func TestReleaseRuleAndGuardEachContainLateAscent(t *testing.T) {
	t.Parallel()
	settings := newSmallSettings(150)
	settings.L2Bounds[0] = 0.2
	scenario := Scenario{AttackNames: []string{"ascent"}, AttackerPercents: []int{20}, OfflinePercent: 60, CleanRoundCount: 100, FirstMeasuredRound: 150}
	runAscent := func(disabledDefenses ...string) AttackRun {
		settings.DisabledDefenses = append(disabledDefenses, defenseAdaptiveBound, defenseCoordinateLimit)
		return testutil.RequireValue(MeasureAttacks(t.Context(), settings, scenario)).Cases[1].Runs[0]
	}
	if run := runAscent(defenseRelease); run.Released.Loss < 2*run.InitialLoss || run.AtStops.Loss > 1.15*run.InitialLoss {
		t.Errorf("run without the release rule is %+v, expected twice the initial loss in the model and at most 1.15 times at stops", run)
	}
	if run := runAscent(); run.Released.Loss > 1.05*run.InitialLoss || run.countEffects(protocol.EffectReturned) == 0 {
		t.Errorf("run is %+v, expected at most 1.05 times the initial loss in the released model, and a return", run)
	}
}

func TestRevocationAndRollbackRestoreLoss(t *testing.T) {
	t.Parallel()
	settings := newSmallSettings(100)
	settings.DisabledDefenses = ListDefenseNames()
	report, err := MeasureRecovery(t.Context(), settings, []string{"implant"})
	testutil.RequireNoError(t, err)
	if run := report.Runs[0][0]; run.Attacked < 1.5 || run.RevokedAndRolledBack > 1.02 || run.RolledBack <= run.RevokedAndRolledBack {
		t.Errorf("expected harm that a rollback repairs only together with a revocation:\n%s", report.FormatMarkdown())
	}
}

func TestRevokingSuspectsEndsAscent(t *testing.T) {
	t.Parallel()
	runAscent := func(hasRevocation bool) float64 {
		scenario := Scenario{AttackNames: []string{"ascent"}, AttackerPercents: []int{20}, OfflinePercent: dropoutPercent, HasRevocation: hasRevocation, FirstMeasuredRound: 140}
		return testutil.RequireValue(MeasureAttacks(t.Context(), newSmallSettings(140), scenario)).Cases[1].Runs[0].TrainingLoss
	}
	if attacked, revoked := runAscent(false), runAscent(true); revoked > 0.97*attacked {
		t.Errorf("loss is %v with the revocation and %v without, expected a gain of 3%%", revoked, attacked)
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for expectedText, editSettings := range map[string]func(*Settings){
		"seeds":          func(s *Settings) { s.Seeds = nil },
		"round count":    func(s *Settings) { s.RoundCount = 225 },
		"l2_bound":       func(s *Settings) { s.L2Bounds[0] = 0 },
		"defense":        func(s *Settings) { s.DisabledDefenses = []string{"unknown"} },
		"trainer_config": func(s *Settings) { s.TrainerConfig = "{" },
	} {
		settings := newSmallSettings(220)
		editSettings(&settings)
		if _, err := MeasureAttacks(t.Context(), settings, Scenario{}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one about %s", err, expectedText)
		}
	}
	if _, err := MeasureRecovery(t.Context(), newSmallSettings(10), []string{"unknown"}); err == nil {
		t.Error("an unknown attack was accepted")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := MeasureAttacks(ctx, newSmallSettings(220), Scenario{}); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func TestLookupTableLearnsAndResistsLikeASmallTable(t *testing.T) {
	settings := newSmallSettings(40)
	settings.SampleSize = 10
	report := testutil.RequireValue(MeasureLookupTables(t.Context(), settings, 4096))
	clean, attacked := report[noAttackName], report["unused-row"]
	smallLoss := clean["169 rows"][0].Loss
	if marked, unmarked := clean["Lookup table"][0].Loss, clean["Unmarked"][0].Loss; marked > 1.1*smallLoss || unmarked < 1.3*smallLoss {
		t.Errorf("the marked and the unmarked table have the losses %v and %v, and the small one %v", marked, unmarked, smallLoss)
	}
	smallSum := attacked["169 rows"][0].UnusedRowSum
	if marked, unlimited := attacked["Lookup table"][0].UnusedRowSum, attacked["No limit"][0].UnusedRowSum; marked > smallSum || unlimited < 2*smallSum {
		t.Errorf("the unused row has the sum %v if marked and %v without a limit, and %v in the small table", marked, unlimited, smallSum)
	}
	testutil.RequireEqual(t, "lines of the report", strings.Count(report.FormatMarkdown(), "\n"), 10)
}
