package cli

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

func TestVoidRoundOfAPausedTaskIsNoStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		f.commitCreatedProposal(t, "start the task", "add-task a --from-task default")
		f.commitCreatedProposal(t, `the task is "paused"`, "pause-task default")
		f.AppendRound(testhistory.Round{IsEmpty: true})
		f.AppendRounds(2)
		time.Sleep(time.Until(f.Chain.GetSnapshot().Header.Time.ToTime()))
		f.runReader(t, exitSuccess, "Healthy", "status")
	})
}
