package proposalcmd

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

func TestVoidRoundOfAPausedTaskIsNoStall(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		commitCreatedProposal(t, f, "start the task", "add-task a --from-task default")
		commitCreatedProposal(t, f, `the task is "paused"`, "pause-task default")
		f.AppendRound(testhistory.Round{IsEmpty: true})
		f.AppendRounds(2)
		time.Sleep(time.Until(f.Chain.GetSnapshot().Header.Time.ToTime()))
		f.RunReader(t, cmdutil.ExitSuccess, "Healthy", "status")
	})
}
