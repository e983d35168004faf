package wholesystem_test

import (
	"os"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
)

func TestUnitsPrefetchBesideThrottlingDepotsAndAFlood(t *testing.T) {
	t.Parallel()
	text := testutil.RequireValue(os.ReadFile("testdata/prefetch.toml"))
	rounds := requireNoViolation(t, text, wholesystem.Options{}).Rounds
	for _, round := range rounds {
		prefetch := round.Prefetch
		if prefetch.FinishedCount*100 < (prefetch.UnitCount-prefetch.SkippedCount)*95 || prefetch.Bytes == 0 {
			t.Errorf("round %d has %+v, expected 95%% finished", round.Round, prefetch)
		}
	}
	// The fleet starts from an opening, which reveals no seed, so only the last prefetch follows early check-ins.
	// The median of the ordinary ones is at 0.65 periods.
	const periodSeconds = 40
	if prefetch := rounds[len(rounds)-1].Prefetch; prefetch.Finish.P50 > -0.42*periodSeconds {
		t.Errorf("last round has %+v, expected half finished after 0.58 periods", prefetch)
	}
}

// A whole copy takes nearly a period. Its prefetch is unfinished at the opening, so the dithered
// segments that it has received are then the base of a patch.
func TestDaemonOnASlowLinkSavesItsUpdate(t *testing.T) {
	t.Parallel()
	text := testutil.RequireValue(os.ReadFile("testdata/slow-daemons.toml"))
	result := requireNoViolation(t, text, wholesystem.Options{DaemonCount: 10, DaemonLinkMbits: 0.5})
	t.Logf("unit daemons: %+v", result.Daemons)
	lastRound, expectedCount := result.Rounds[len(result.Rounds)-1].Round, 0
	for index, daemon := range result.Daemons {
		testutil.RequireEqual(t, "invalid responses", daemon.InvalidResponseCount, 0)
		for _, round := range daemon.LostCopyRounds {
			if round > lastRound {
				continue
			}
			if expectedCount++; !slices.Contains(daemon.ReceiptRounds, round) {
				t.Errorf("daemon %d has no receipt for round %d", index, round)
			}
		}
	}
	if expectedCount == 0 {
		t.Error("no daemon was sampled after the loss of its copy")
	}
}
