//go:build external

package e2e

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// finishWholeRound returns the summary of the first round that opens from now.
func (u *upgradeTest) finishWholeRound() *protocol.Summary {
	u.finishRound()
	return testutil.RequireValue(u.client.GetSummary(u.ctx, u.finishRound()))
}

// Units of both releases train throughout, while the depots change in three steps.
func TestExternalRollingUpgradeFromThirdRelease(t *testing.T) {
	usePythonAuditor(t)
	u := createReleasedNetwork(t, protocol.Version3)
	u.runOldRelease()
	u.runOldCommand("proposal create parameters --replay-window 100 --output old-proposal.json")
	u.restartSimulator(earlySimulator, executable, "0/2")
	u.restartUnit(earlyUnit, executable)
	u.waitForLog(earlyUnit, `msg="update saved"`)
	for _, depotIndexes := range [][]int{{0, 1}, {2, 3}, {4, 5, 6}} {
		u.replaceDepots(depotIndexes...)
		u.runCommand("status --wait 2m")
		checkAggregation(t, u.finishWholeRound())
		u.waitForLog(lateUnit, `msg="update saved"`)
		u.waitForLog(earlyUnit, `msg="update saved"`)
	}
	u.runOldCommand("status")
	u.runOldCommand("audit")
	u.runCommand("proposal show old-proposal.json")
	u.checkOldFiles()
	u.requireBothAudits(1, u.finishRound())
	if lines := u.searchLogs(`level=ERROR.*role=(store|validator)|misbehaved|panic|damage`); len(lines) > 0 {
		t.Errorf("honest daemons with intact disks logged %q", lines)
	}
}

func TestOpenBugRoundsAggregateDuringAnUpgradeFromSecondRelease(t *testing.T) {
	u := createReleasedNetwork(t, protocol.Version2)
	u.runOldRelease()
	u.replaceDepots(0, 1, 2)
	knownissue.ExpectFailure(t, "rounds are void while three or four depots run release 0.2", func() error {
		if summary := u.finishWholeRound(); summary.Outcome != protocol.OutcomeAggregated {
			return fmt.Errorf("round %d is void with %d updates", summary.Round, summary.CommittedCount)
		}
		return nil
	})
}
