package study

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
)

// newSmallSettings returns settings whose rounds take a few milliseconds.
func newSmallSettings(roundCount int) Settings {
	settings := NewSettings()
	settings.Seeds, settings.StopCount, settings.SampleSize, settings.RoundCount = []uint{1}, 60, 30, roundCount
	settings.TrainerConfig = `{"step_count": 48, "learning_rate": 0.003, "augmentation_rate": 0}`
	return settings
}

func formatStopsFile(hourCount int) string {
	file := "hour_index,stop_a,stop_b\n"
	for hourIndex := range hourCount {
		file += fmt.Sprintf("%d,%d,7\n", hourIndex, hourIndex%sensor.HoursPerDay)
	}
	return file
}

func TestFinalWeekOfFileIsHeldOut(t *testing.T) {
	allSeries, err := ParseStops([]byte(formatStopsFile(600)), time.Date(2020, time.October, 1, 0, 0, 0, 0, time.UTC))
	testutil.RequireNoError(t, err)
	if len(allSeries) != 2 || allSeries[0].Counts[29] != 5 || sensor.FormatHour(allSeries[1].StartHour) != "2020-10-01 00:00" {
		t.Fatalf("series are %+v, expected two from 2020-10-01", allSeries)
	}
	stop := newPopulation(allSeries).stops[0]
	if last, first := stop.training[len(stop.training)-1].Index, stop.heldOut[0].Index; last != 431 || first != 432 || len(stop.heldOut) != sensor.HoursPerWeek {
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
		for _, series := range allSeries {
			if len(series.Counts) < minHourCount || len(series.Counts) != len(allSeries[0].Counts) {
				t.Fatalf("series has %d hours, expected at least %d and the same number for all stops", len(series.Counts), minHourCount)
			}
		}
	})
}

func TestFederatedForecastMatchesUnquantizedAndBeatsPreviousWeek(t *testing.T) {
	t.Parallel()
	var allSeries []*sensor.Series
	for stopIndex := range 30 {
		allSeries = append(allSeries, sensor.GenerateSeries(1, stopIndex))
	}
	report, err := CompareForecasts(t.Context(), newSmallSettings(100), allSeries)
	testutil.RequireNoError(t, err)
	losses := map[string]float64{}
	for _, forecast := range report.Forecasts {
		losses[forecast.Method] = forecast.Metrics[0].Loss
	}
	if math.Abs(losses["federated"]/losses[referenceName]-1) > 0.02 || losses["federated"] >= losses["previous_week"] ||
		losses["central"] >= losses["federated"] || report.ExcludedCount != 0 || report.HonestCount == 0 {
		t.Errorf("expected a federated loss within 2%% of the reference, between central and previous week, and no exclusion:\n%s", report.FormatMarkdown())
	}
}

func TestEachAttackIsDeterministicAndChangesTheModel(t *testing.T) {
	t.Parallel()
	settings := newSmallSettings(curvePeriod)
	population := generatePopulation(1, settings.StopCount)
	runAttack := func(name string, attackerPercent int) float64 {
		s, _, err := newSimulation(&settings, population, 1)
		testutil.RequireNoError(t, err)
		s.startAttack(name, attackerPercent)
		testutil.RequireNoError(t, s.runUntil(t.Context(), curvePeriod))
		return s.getLastLoss()
	}
	namesByLoss := map[float64]string{runAttack(noAttackName, 0): noAttackName}
	for _, name := range ListAttackNames() {
		loss := runAttack(name, 20)
		if repeatedLoss := runAttack(name, 20); repeatedLoss != loss || namesByLoss[loss] != "" {
			t.Errorf("%s gives the losses %v and %v, expected one that is not in %v", name, loss, repeatedLoss, namesByLoss)
		}
		namesByLoss[loss] = name
	}
}

func TestScalingIsExcludedAndReported(t *testing.T) {
	t.Parallel()
	report, err := MeasureAttacks(t.Context(), newSmallSettings(earlyRound+auditRoundCount), []string{"scaling"})
	testutil.RequireNoError(t, err)
	for _, c := range report.Cases[2:] {
		run := c.Runs[0]
		if ratio := run.Ratios[len(run.Ratios)-1]; ratio > 1.05 || run.HonestExcludedCount != 0 ||
			run.LateDetection.ReportedAttackerCount != 60*c.AttackerPercent/100 || run.LateDetection.ReportedHonestCount != 0 {
			t.Errorf("%s: expected the reference's loss, no honest exclusion and exactly the attackers as suspects:\n%s", c.formatName(), report.FormatMarkdown())
		}
	}
	if svg := report.FormatSVG(); xml.Unmarshal([]byte(svg), &struct{}{}) != nil || strings.Count(svg, "<polyline") != len(attackerPercents) {
		t.Errorf("plot is not an XML file with a curve per share of attackers:\n%s", svg)
	}
}

func TestRevocationAndRollbackRestoreLoss(t *testing.T) {
	t.Parallel()
	report, err := MeasureRecovery(t.Context(), newSmallSettings(100), []string{"implant"})
	testutil.RequireNoError(t, err)
	if run := report.Runs[0][0]; run.Attacked < 1.5 || run.RevokedAndRolledBack > 1.02 || run.RolledBack <= run.RevokedAndRolledBack {
		t.Errorf("expected harm that a rollback repairs only together with a revocation:\n%s", report.FormatMarkdown())
	}
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for expectedText, editSettings := range map[string]func(*Settings){
		"seeds":          func(s *Settings) { s.Seeds = nil },
		"round count":    func(s *Settings) { s.RoundCount = 225 },
		"l2_bound":       func(s *Settings) { s.L2Bound = 0 },
		"trainer_config": func(s *Settings) { s.TrainerConfig = "{" },
	} {
		settings := newSmallSettings(220)
		editSettings(&settings)
		if _, err := MeasureAttacks(t.Context(), settings, nil); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one about %s", err, expectedText)
		}
	}
	if _, err := MeasureRecovery(t.Context(), newSmallSettings(10), []string{"unknown"}); err == nil {
		t.Error("an unknown attack was accepted")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := MeasureAttacks(ctx, newSmallSettings(220), nil); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}
