package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// removeThreeAttesters returns the blobs that depot 6 must hold afterwards, although it has attested none.
func removeThreeAttesters(t *testing.T, cluster *teststores.Cluster, blobs []teststores.Blob) []teststores.Blob {
	for depotIndex := range 3 {
		cluster.AppendDepotChange(cluster.SignDepotRemoval(cluster.Chain.GetSnapshot().Roster[depotIndex].Name))
		cluster.CloseRound()
	}
	placement := cluster.Chain.GetSnapshot().GetPlacement()
	assigned := slices.DeleteFunc(slices.Clone(blobs), func(blob teststores.Blob) bool {
		return !placement.SelectHolders(blob.Key.Round, blob.Key.Unit, blob.Holders, 0).Contains(6)
	})
	testutil.RequireEqual(t, "depot 6 has assigned blobs", len(assigned) > 0, true)
	return assigned
}

// An operator rebuilds the next depot once this one is ready, and all attesters of a blob may have been removed.
func TestRebuiltStoreIsReadyOnlyWithItsReplicasFromEarlierCommittees(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sources protocol.DepotSet = 0b1_1000
		cluster := startClusterWithLongRepairDelay(t)
		node := cluster.Nodes[6]
		assigned := removeThreeAttesters(t, cluster, cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum)))
		waitForHandover(t, node, assigned, cluster.Model.Hashes)
		waitForHandover(t, cluster.Nodes[5], nil, cluster.Model.Hashes)
		cluster.StopDepots(testchain.FirstQuorum)
		rebuildStore(node)
		for range 2 { // The second start reads the progress of the first.
			time.Sleep(20 * time.Second)
			testutil.RequireEqual(t, "readiness without a source", isReady(node), false)
			node.Stop()
			node.Start()
		}
		cluster.StartDepots(sources)
		waitForReadiness(t, cluster, node)
		testutil.RequireEqual(t, "missing replicas", len(slices.DeleteFunc(assigned, node.HasBlob)), 0)
	})
}
