package proposalcmd

import (
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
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

func TestVerdictJudgesEachTaskByItsOwnUpdates(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		requireVerdict := func(expected string) {
			t.Helper()
			time.Sleep(time.Until(f.Chain.GetSnapshot().Header.Time.ToTime()))
			for _, task := range []string{"default", "a"} {
				f.RunReader(t, cmdutil.ExitSuccess, expected, "status", "--task", task)
			}
		}
		commitCreatedProposal(t, f, "start the task", "add-task a --from-task default --sample-size 10 --min-updates 8")
		f.AppendRounds(2)
		f.AppendRound(testhistory.Round{UpdateCount: 5})
		requireVerdict("Degraded: round 5 of task a was void with 5 saved updates, and 8 are needed")
		f.AppendNext(f.CertifyUpdates(20)...)
		requireVerdict("Degraded: round 5 of task a was void")
		f.AppendNext(f.SelectTask("a").CertifyUpdates(8)...)
		requireVerdict("Healthy")
	})
}

func TestVerdictNamesAnOverdueTaskThatIsRemoved(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		commitCreatedProposal(t, f, "start the task", "add-task a --from-task default")
		f.AppendRounds(2)
		commitCreatedProposal(t, f, `the task is "removed"`, "remove-task a")
		f.AppendRound(testhistory.Round{DelayedTasks: []protocol.TaskName{"a"}})
		time.Sleep(time.Until(f.Chain.GetSnapshot().Header.Time.ToTime()))
		f.RunReader(t, cmdutil.ExitSuccess, "Degraded: round 5 of task a has no model", "status")
	})
}

func TestListAndAuditSayThatARollbackWasReplacedWhileItsTaskWasOverdue(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		commitCreatedProposal(t, f, "start the task", "add-task a --from-task default")
		f.AppendRounds(3)
		f.AppendOverdueRollbacks("a")
		for _, arguments := range [][]string{{"proposal", "list"}, {"audit", "--task", "a"}} {
			output := f.RunReader(t, cmdutil.ExitSuccess, "roll back", arguments...).Stdout
			testutil.RequireEqual(t, "replaced rollbacks in "+arguments[0], strings.Count(output, "training never used"), 1)
		}
	})
}
