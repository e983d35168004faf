package release

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

// repeatRatio returns count scores of a candidate with ratio times the released model's loss.
func repeatRatio(count int, ratio float64) []protocol.Score {
	return repeatScore(count, protocol.NewScore(ratio, 1))
}

func repeatScore(count int, score protocol.Score) []protocol.Score {
	return slices.Repeat([]protocol.Score{score}, count)
}

// computeGroupVerdict returns the verdict on groups of scores from 1,000 sampled units.
func computeGroupVerdict(groups ...[]protocol.Score) protocol.Verdict {
	var tally protocol.Tally
	AddScores(&tally, 1000, slices.Concat(groups...))
	return ComputeVerdict(&tally)
}

func TestScoreOfExactAndExtremeRatios(t *testing.T) {
	infinity := math.Inf(1)
	for _, test := range []struct {
		candidateLoss, releasedLoss float64
		expectedLevel               int
	}{
		{1, 1, 0}, {0, 0, 0}, {math.Exp(0.002), 1, 2}, {1000 * math.Exp(-0.05), 1000, -50}, {math.E, 1, 1000},
		{0, 1, -500}, {1, 0, 2000}, {1e9, 1, 2000}, {1, infinity, -500}, {1, math.NaN(), -500}, {math.NaN(), 1, 2000}, {infinity, infinity, 2000},
	} {
		score := protocol.NewScore(test.candidateLoss, test.releasedLoss)
		if level := protocol.ListScoreLevels()[score-protocol.FirstLevelScore]; level != test.expectedLevel {
			t.Errorf("losses %v and %v have level %d, expected %d", test.candidateLoss, test.releasedLoss, level, test.expectedLevel)
		}
	}
}

func TestScoresAreUnbiased(t *testing.T) {
	const scoreCount = 10_000
	for _, expected := range []float64{-300, -42, -0.9, 0.3, 11, 600} {
		var mean float64
		for loss := 1.0; loss <= scoreCount; loss++ {
			mean += float64(protocol.ListScoreLevels()[protocol.NewScore(loss*math.Exp(expected/1000), loss)-protocol.FirstLevelScore]) / scoreCount
		}
		if math.Abs(mean-expected) > 0.03+0.01*math.Abs(expected) {
			t.Errorf("mean level is %v, expected %v", mean, expected)
		}
	}
}

func TestVerdicts(t *testing.T) {
	falseGains, falseLosses, falseAbsences := repeatRatio(200, 0), repeatRatio(200, 100), repeatScore(200, protocol.ScoreAbsent)
	for name, test := range map[string]struct{ actual, expected protocol.Verdict }{
		"equal models":                         {computeGroupVerdict(repeatRatio(700, 1)), protocol.VerdictNoWorse},
		"small gain with noise":                {computeGroupVerdict(repeatRatio(550, 0.985), repeatRatio(150, 1.01)), protocol.VerdictNoWorse},
		"smallest loss with false gains":       {computeGroupVerdict(repeatRatio(560, math.Exp(0.002)), falseGains), protocol.VerdictNotBetter},
		"harm to a tenth with false gains":     {computeGroupVerdict(repeatRatio(504, 0.97), repeatRatio(56, 1.3), falseGains), protocol.VerdictNotBetter},
		"more false gains than expected":       {computeGroupVerdict(repeatRatio(350, 0.99), repeatRatio(180, 1.06), repeatRatio(230, 0)), protocol.VerdictNotBetter},
		"clear gain of a minority":             {computeGroupVerdict(repeatRatio(270, 0.9), repeatRatio(290, 3), falseGains), protocol.VerdictNotBetter},
		"poisoned model with false gains":      {computeGroupVerdict(repeatRatio(560, 1.06), falseGains), protocol.VerdictClearlyWorse},
		"clear gain with false losses":         {computeGroupVerdict(repeatRatio(400, 0.9), repeatRatio(100, 0.99), repeatRatio(60, 1.1), falseLosses), protocol.VerdictClearlyBetter},
		"equal models with false losses":       {computeGroupVerdict(repeatRatio(140, 1), falseLosses), protocol.VerdictNotBetter},
		"outage with false gains":              {computeGroupVerdict(repeatRatio(80, 0.9), falseGains), protocol.VerdictTooFewScores},
		"outage with false losses":             {computeGroupVerdict(repeatRatio(80, 1.1), falseLosses), protocol.VerdictTooFewScores},
		"outage with false absences":           {computeGroupVerdict(falseAbsences), protocol.VerdictTooFewScores},
		"scores at the quorum":                 {computeGroupVerdict(repeatRatio(333, 0.5)), protocol.VerdictTooFewScores},
		"scores above the quorum":              {computeGroupVerdict(repeatRatio(334, 0.5)), protocol.VerdictNoWorse},
		"no evaluation":                        {computeGroupVerdict(repeatScore(334, protocol.ScoreAbsent)), protocol.VerdictUngated},
		"no evaluation with false losses":      {computeGroupVerdict(repeatScore(560, protocol.ScoreAbsent), falseLosses), protocol.VerdictUngated},
		"abstentions with false absences":      {computeGroupVerdict(repeatScore(280, protocol.ScoreAbstained), repeatScore(280, protocol.ScoreAbsent), falseAbsences), protocol.VerdictTooFewScores},
		"half evaluates, with false absences":  {computeGroupVerdict(repeatRatio(280, 2), repeatScore(280, protocol.ScoreAbsent), falseAbsences), protocol.VerdictTooFewScores},
		"quorum evaluates, and most units not": {computeGroupVerdict(repeatRatio(340, 2), repeatScore(660, protocol.ScoreAbsent)), protocol.VerdictClearlyWorse},
	} {
		if test.actual != test.expected {
			t.Errorf("%s: verdict is %q, expected %q", name, test.actual, test.expected)
		}
	}
}

// Each verdict implies a statement about the honest units, whatever a fifth of the sample reports.
func TestVerdictHoldsForHonestUnits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	verdictCounts := map[protocol.Verdict]int{}
	for trial := range 5000 {
		center, deviation, harmedShare := 0.1*random.NormFloat64(), 0.1*random.Float64(), 0.2*random.Float64()
		var scores []protocol.Score
		var logRatioSum float64
		var noWorseCount, clearlyWorseCount int
		honestCount := random.IntN(801)
		for range honestCount {
			logRatio := center + deviation*random.NormFloat64()
			if random.Float64() < harmedShare {
				logRatio = random.Float64()
			}
			score := protocol.NewScore(math.Exp(logRatio), 1)
			if level := protocol.ListScoreLevels()[score-protocol.FirstLevelScore]; level <= 0 {
				noWorseCount++
			} else if logRatio > 0.05 {
				clearlyWorseCount++
			}
			scores, logRatioSum = append(scores, score), logRatioSum+logRatio
		}
		for falseScore := range protocol.LastLevelScore + 1 {
			verdict := computeGroupVerdict(scores, repeatScore(200-random.IntN(2)*random.IntN(201), falseScore))
			verdictCounts[verdict]++
			if verdict == protocol.VerdictUngated || verdict == protocol.VerdictNoWorse && logRatioSum > 0 ||
				verdict == protocol.VerdictClearlyBetter && 2*noWorseCount <= honestCount ||
				verdict == protocol.VerdictClearlyWorse && clearlyWorseCount < 134 ||
				verdict != protocol.VerdictTooFewScores && honestCount < 134 {
				t.Fatalf("trial %d with false score %d has verdict %q: %d honest units, %d no worse, %d clearly worse, sum %v",
					trial, falseScore, verdict, honestCount, noWorseCount, clearlyWorseCount, logRatioSum)
			}
		}
	}
	if len(verdictCounts) != 5 {
		t.Errorf("trials had the verdicts %v, expected five kinds", verdictCounts)
	}
}
