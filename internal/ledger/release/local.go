package release

import "math"

// maxLocalLossRatio limits how much a series of releases may raise the held-out loss at one stop.
// The ledger cannot tell a harmed minority from false scores, but a stop trusts its own
// measurement. It is not part of the protocol. journal/adaptive-attacks.md compares other values.
const maxLocalLossRatio = 1.05

// CompareLocally reports whether a stop installs a release. installedRatio is the result for its
// installed model, or zero. The result, ratio, is at least 1: it is the release's loss over that
// of the stop's best earlier model, so small increases cannot compound. NaN counts as an infinite loss.
func CompareLocally(installedRatio, installedLoss, releasedLoss float64) (ratio float64, isAccepted bool) {
	if math.IsNaN(installedLoss) {
		return 1, true
	}
	ratio = max(1, installedRatio)
	if releasedLoss != installedLoss {
		ratio = max(1, ratio*releasedLoss/installedLoss)
	}
	return ratio, ratio <= maxLocalLossRatio
}
