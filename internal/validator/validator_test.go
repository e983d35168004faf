package validator

import (
	"testing"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/internal/validator/engine"
	"github.com/ciderlane/fedledger/internal/vfs"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func isVoting(status Status) bool { return status.Mode == engine.ModeVoting }

func TestFiveValidatorsStartAndTwoJoinLater(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 32)
	cluster.startNodes(6, 0, 4, 3, 5)
	cluster.waitForOpenRound(0)
	cluster.commitUpdates(0, 8)
	cluster.startNodes(2, 1)
	cluster.waitForStatus(1, "votes", isVoting)
	cluster.waitForStatus(2, "votes", isVoting)
	cluster.stopNodes(0, 6)
	cluster.commitUpdates(1, 8)
}

func TestPowerLossOfAllValidatorsKeepsCommittedBlocks(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 32)
	cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
	cluster.waitForOpenRound(0)
	cluster.commitUpdates(0, 3)
	for _, node := range cluster.nodes {
		node.config.FS = vfs.Crash(node.config.FS.(*vfs.MemFS))
	}
	cluster.stopNodes(0, 1, 2, 3, 4, 5, 6)
	cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
	cluster.commitUpdates(3, 3)
}

func TestValidatorWithEmptyDiskAbstainsThenVotes(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 32)
	cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
	cluster.waitForOpenRound(0)
	cluster.commitUpdates(0, 3)
	cluster.stopNodes(2)
	cluster.nodes[2].config.FS = vfs.NewCrashableMem()
	cluster.startNodes(2)
	cluster.waitForStatus(2, "abstains", func(status Status) bool { return status.Mode == engine.ModeAbstaining })
	cluster.commitUpdates(0, 2)
	cluster.waitForStatus(2, "votes", isVoting)
	cluster.stopNodes(0, 1)
	cluster.commitUpdates(2, 3)
}
