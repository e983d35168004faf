package release

import (
	"math"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// DefaultMaxLossRatio is the default tolerance of an evaluator. It is not part of the protocol.
// journal/evaluators.md compares other values.
const DefaultMaxLossRatio = 1.02

// IsApproved reports whether review has f + 1 approvals, and so that of an honest evaluator.
func IsApproved(review protocol.Review, committee protocol.Committee) bool {
	return review.Approvals.Len() >= committee.GetWeakQuorum()
}

// JudgeCandidate returns the verdict of one evaluator. bestLoss is that of its best earlier release, not
// of the last one, so the tolerance cannot compound. No loss that is infinite or NaN is approved.
func JudgeCandidate(candidateLoss, bestLoss, maxLossRatio float64) (isApproved bool) {
	return !math.IsInf(candidateLoss, 1) && candidateLoss <= bestLoss*maxLossRatio
}

// DescribeReview names the depots of each nonempty set of review.
func DescribeReview(review protocol.Review, roster *protocol.Roster) string {
	var phrases []string
	labels := []string{"approved by ", "rejected by ", "no verdict from "}
	for index, depots := range []protocol.DepotSet{review.Approvals, review.Rejections, review.Missing} {
		var names []string
		for depotIndex := range depots.All() {
			names = append(names, roster[depotIndex].Name)
		}
		if len(names) > 0 {
			phrases = append(phrases, labels[index]+strings.Join(names, ", "))
		}
	}
	return strings.Join(phrases, "; ")
}
