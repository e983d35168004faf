package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStoreWithoutSpaceForTheLedgerExpiresEachTaskAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		base := startCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.SampleSize = 12
		}})
		node, withNode := base.Nodes[0], []protocol.DepotSet{testchain.FirstQuorum}
		withoutNode := teststores.ListHolderSets(testcommittee.AllDepots.Remove(0), testcommittee.Quorum)
		kept := base.AddTask("kept", 3000)
		base.CloseRound() // The task is idle in its first round.
		teststores.RunTaskRound(4, withNode, base)
		expiredModel := base.Model.Hashes
		blobs := teststores.RunTaskRound(4, withNode, base, kept)
		sharedModel, keptModel := base.Model, kept.Model.Hashes
		teststores.RunTaskRound(4, withNode, base, kept)
		restartWithoutLedgerSpace(t, base, node)

		// Only unstored blocks show that the task "copy" retains sharedModel, as the base of its first round.
		base.CommitEntries(base.SignAddTask("copy", protocol.AddTask{
			Config: *base.Task.GetView().Config, Model: sharedModel.Hashes, Source: new(protocol.DefaultTask),
		}))
		teststores.RunTaskRound(4, withoutNode, base, kept)
		base.CloseRound()
		copied := base.ForkTask("copy", sharedModel)
		teststores.RunTaskRound(4, withoutNode, base, kept, copied)
		view := copied.Task.GetView()
		base.CommitEntries(copied.Task.SignProposal(protocol.Action{ForceRelease: &protocol.RoundModel{
			Round: view.State.Round.Number - 1, Model: copied.Model.Hashes, Config: view.State.Config,
		}}))
		teststores.RunTaskRound(4, withoutNode, base, kept, copied)
		retention := &protocol.Retention{BlobRounds: 1, ModelRounds: 1}
		base.CommitEntries(base.SignProposal(protocol.Action{SetRetention: retention}))

		waitForModelFiles(t, node, 0, expiredModel)
		time.Sleep(5 * time.Second)
		for index := range blobs[0] {
			testutil.RequireEqual(t, "presence of an expired blob", node.HasBlob(blobs[0][index]), false)
			testutil.RequireEqual(t, "presence of a retained blob", node.HasBlob(blobs[1][index]), true)
		}
		testutil.RequireEqual(t, "files of a retained model", node.CountModelFiles(keptModel), 3)
		testutil.RequireEqual(t, "files of the initial model of a task", node.CountModelFiles(sharedModel.Hashes), 3)
	})
}
