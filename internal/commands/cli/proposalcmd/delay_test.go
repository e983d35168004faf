package proposalcmd

import (
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestDefaultDelayFollowsTheSlowerOfUnitAndDepotLinks(t *testing.T) {
	for name, test := range map[string]struct {
		parameterCount uint32
		baseSize       int64
		unitCount      int
		period         time.Duration
		expectedRounds uint32
	}{
		"default model":                 {2_000_000, 0, 20_000, 300 * time.Second, 0},
		"default model in short rounds": {2_000_000, 0, 20, 2 * time.Second, 0},
		"large copy":                    {21_000_000, 0, 20_000, 300 * time.Second, 1},
		"base at few units":             {10_000, 75_000_000, 100, 300 * time.Second, 2*600/300 + 1},
		"base at a large fleet":         {10_000, 75_000_000, 20_000, 300 * time.Second, 2*9600/300 + 1},
		"largest base":                  {10_000, protocol.MaxFrozenBaseSize, 1_000_000, time.Second, protocol.MaxDelayRounds},
	} {
		config := testchain.NewConfig(2000)
		config.Schema.Tensors[0].Shape = []uint32{test.parameterCount}
		testutil.RequireEqual(t, name,
			computeDefaultDelay(config, test.baseSize, test.unitCount, protocol.DefaultCommittee, test.period),
			test.expectedRounds)
	}
}

func TestDelayedTasksCompeteForUnitsInTheOrderOfTheirStart(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		const flags = " --from-task default --sample-size 50 --delay " // Two such tasks and "default" need 120 of 100 units.
		commitCreatedProposal(t, f, "after a delay", "add-task a"+flags+"1h")
		f.AppendRounds(1)
		f.RunReader(t, cmdutil.ExitFailure, "invalid after the delayed changes that are due before it",
			strings.Fields("proposal create add-task b"+flags+"2h --output b.json")...)
		commitCreatedProposal(t, f, "the ledger will drop the delayed change of task a", "add-task b"+flags+"30m")
		f.AppendRounds(1)
		commitCreatedProposal(t, f, "this supersedes the delayed change of task b", "pause-task b")
	})
}
