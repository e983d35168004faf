package wholesystem_test

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
)

func TestUnitsFollowATenureAcrossAPowerLoss(t *testing.T) {
	t.Parallel()
	const text = `version = 2
seed = 1
rounds = { count = 8, period_seconds = 10, sample_size = 15, min_updates = 3, retention = 0, tenure = 8 }
model = { parameters = 5_000 }
fleet = { units = 40, copies = "kept" }

[[faults]]
action = "power_loss"
round = 4
offset_seconds = 3
duration_seconds = 1
depots = [0, 1, 2, 3, 4, 5, 6]
`
	// The scenario checks that the sampled simulated units save their updates, and runs the audit.
	result := requireNoViolation(t, []byte(text), wholesystem.Options{DaemonCount: 20, DaemonLinkMbits: 100})
	receiptCount, stayCount := 0, 0
	for _, daemon := range result.Daemons {
		testutil.RequireEqual(t, "invalid responses", daemon.InvalidResponseCount, 0)
		for _, round := range daemon.ReceiptRounds {
			if receiptCount++; slices.Contains(daemon.ReceiptRounds, round-1) {
				stayCount++
			}
		}
	}
	// About 40 updates are due. With independent samples, a quarter would follow one in the previous round.
	if receiptCount < 20 || 2*stayCount < receiptCount {
		t.Errorf("%d of %d receipts follow one in the previous round, expected half of at least 20",
			stayCount, receiptCount)
	}
}
