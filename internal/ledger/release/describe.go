package release

import (
	"fmt"
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// ComputeMedianRatio returns the median of the reported ratios of the candidate's loss to the
// released model's loss, or NaN if there are none.
func ComputeMedianRatio(tally *protocol.Tally) float64 {
	for _, level := range protocol.ListScoreLevels() {
		if countScoresUpTo(tally, level) > CountScores(tally)/2 {
			return math.Exp(float64(level) / 1000)
		}
	}
	return math.NaN()
}

// IsAtScaleEnd reports whether a result of ComputeMedianRatio also stands for every ratio beyond it.
func IsAtScaleEnd(ratio float64) bool {
	levels, level := protocol.ListScoreLevels(), int(math.Round(1000*math.Log(ratio)))
	return level == levels[0] || level == levels[len(levels)-1]
}

// DescribeEvents returns one phrase for each decision, release and return in summary.
func DescribeEvents(summary *protocol.Summary) (phrases []string) {
	if decision := &summary.Decision; decision.Verdict == protocol.VerdictUngated {
		phrases = append(phrases, fmt.Sprintf("candidate %d is ungated (trainers cannot evaluate)", decision.CandidateRound))
	} else if decision.Verdict != "" {
		scores := fmt.Sprintf("%d of %d scores", CountScores(&decision.Tally), decision.Tally.SampledCount)
		if ratio := ComputeMedianRatio(&decision.Tally); !math.IsNaN(ratio) {
			scores += fmt.Sprintf(", median %.3fx", ratio)
			if IsAtScaleEnd(ratio) {
				scores += " or beyond"
			}
		}
		phrases = append(phrases, fmt.Sprintf("candidate %d is %s (%s)", decision.CandidateRound, decision.Verdict, scores))
	}
	if review := summary.Review; summary.Decision.Effect == protocol.EffectUnapproved || review != (protocol.Review{}) {
		phrases = append(phrases, fmt.Sprintf("evaluators: %d approve, %d reject, %d missing", review.Approvals.Len(),
			review.Rejections.Len(), review.Missing.Len()))
	}
	if summary.Decision.Effect == protocol.EffectReturned {
		phrases = append(phrases, fmt.Sprintf("training returns to round %d", summary.Decision.BaselineRound))
	}
	if summary.Released != (protocol.RoundModel{}) {
		phrases = append(phrases, fmt.Sprintf("releases round %d", summary.Released.Round))
	}
	return phrases
}
