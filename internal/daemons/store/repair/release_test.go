package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReleasedModelOutlivesRetentionAndIsRepaired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 2}, ChangeConfig: shortenRepairDelay})
		initialModel, node := cluster.Model.Hashes, cluster.Nodes[0]
		runRounds(cluster, 1)
		released := protocol.RoundModel{Round: 1, Model: cluster.Model.Hashes, Config: cluster.Chain.GetSnapshot().State.Config}
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{ForceRelease: &released}))
		_, models := runRounds(cluster, 4)
		waitForModelFiles(t, node, 0, initialModel, models[0], models[1])

		corruptPath := teststores.GetModelPath(released.Model.Optimizer)
		corruptFile(t, node, corruptPath)
		testutil.RequireNoError(t, node.FS.Remove(teststores.GetModelPath(released.Model.Model)))
		testutil.WaitUntil(t, "the corrupt file is replaced", func() bool {
			data, _ := vfs.ReadFile(node.FS, corruptPath) // The file is missing during its repair.
			return protocol.HashBytes(data) == released.Model.Optimizer
		})
		waitForModelFiles(t, node, 3, released.Model)
		testutil.RequireNoError(t, node.FS.Remove(teststores.GetModelPath(released.Model.Quantized)))
		waitForModelFiles(t, node, 3, released.Model)
		testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.FormatModelPath(released.Model.Quantized)}))
	})
}

func TestFormerReleasedModelIsDeletedAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}})
		former, node := releaseExpiredModel(cluster), cluster.Nodes[0]
		state := cluster.Chain.GetSnapshot().State
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{ForceRelease: &protocol.RoundModel{Round: 5, Model: cluster.Model.Hashes, Config: state.Config}}))
		waitForReadiness(t, cluster, node)
		runRounds(cluster, 1)
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "files of the former released model", node.CountModelFiles(former), 0)
	})
}
