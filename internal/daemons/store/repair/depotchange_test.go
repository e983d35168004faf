package repair_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// removeThreeAttesters returns the blobs that depot 6 must hold afterwards, although it has attested none.
func removeThreeAttesters(t *testing.T, cluster *teststores.Cluster, blobs []teststores.Blob) []teststores.Blob {
	for depotIndex := range 3 {
		removeDepot(cluster, depotIndex)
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

func isHandedOver(node *teststores.Node) bool {
	handover := node.Daemon.GetStatus().Handover
	return handover != nil && handover.IsComplete
}

// removeDepot commits the removal of a depot, which takes effect when the round ends.
func removeDepot(cluster *teststores.Cluster, depotIndex int) {
	cluster.AppendDepotChange(cluster.SignDepotRemoval(cluster.Chain.GetSnapshot().Roster[depotIndex].Name))
	cluster.CloseRound()
}

func TestReleaseAwaitsTheLastCopyAtARemovedDepotWhoseSlotIsReused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		removed, blobs := cluster.Nodes[0], cluster.NewBlobs(1, testchain.FirstQuorum)
		cluster.StoreBlobs(0b1, blobs)
		cluster.CommitBlobs(blobs)
		removed.Stop()
		removeDepot(cluster, 0)
		removedKey, depot := cluster.StoreKeys[0], cluster.DeriveDepot("newcomer")
		depot.Endpoints, cluster.StoreKeys[0] = teststores.NewEndpoints(0, 1), testchain.DeriveKey("newcomer", 2)
		cluster.AppendDepotChange(cluster.SignProposal(protocol.Action{AddDepot: &depot}))
		cluster.CloseRound()
		cluster.AddNode(0, depot.Endpoints.Stores[0]).Start()
		node := cluster.Nodes[1]
		waitForOneLostBlob(t, node)
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "completion while the removed depot is down", isHandedOver(node), false)
		cluster.StoreKeys[0] = removedKey
		removed.Start()
		time.Sleep(time.Minute)
		waitForHandover(t, node, blobs, cluster.Model.Hashes)
	})
}

func TestReleaseAwaitsTheRepairOfSilentDamage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"blob", "model"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startClusterWithLongRepairDelay(t)
				node, initialModel := cluster.Nodes[1], cluster.Model.Hashes
				blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
				runRounds(cluster, 1)
				path, hash := getBlobPath(blobs[0]), blobs[0].Key.Blob
				if kind == "model" {
					path, hash = teststores.GetModelPath(initialModel.Model), initialModel.Model
				}
				corruptFile(t, node, path)
				removeDepot(cluster, 0)
				waitForHandover(t, node, blobs, initialModel)
				data := make([]byte, len(blobs[0].Data))
				if kind == "model" {
					data = testutil.RequireValue(vfs.ReadFile(node.FS, path))
				} else {
					node.Stop()
					testutil.RequireNoError(t, node.OpenBlobs().ReadBlob(blobs[0].Key, data))
				}
				testutil.RequireEqual(t, "hash of the file after the handover", protocol.HashBytes(data), hash)
			})
		})
	}
}

// The comparison of round 1 omits the result of that round while it is the current model.
func TestReleaseAwaitsAMissingModelAfterItsReplacement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		node, refusedFile := cluster.Nodes[1], &atomic.Pointer[protocol.Hash]{}
		runRounds(cluster, 1)
		model := cluster.Model.Hashes
		refusedFile.Store(&model.Optimizer)
		node.Stop()
		testutil.RequireNoError(t, node.FS.Remove(teststores.GetModelPath(model.Optimizer)))
		node.WrapFS = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if hash := refusedFile.Load(); hash != nil && strings.Contains(operation.Path, hash.String()) {
					return syscall.ENOENT
				}
				return nil
			}))
		}
		node.Start()
		removeDepot(cluster, 6)
		time.Sleep(2 * time.Second)
		cluster.RunRound(cluster.NewBlobs(12, 0b111))
		waitForModelFiles(t, node, 3, cluster.Model.Hashes)
		time.Sleep(2 * time.Second)
		testutil.RequireEqual(t, "completion without the model", isHandedOver(node), false)
		refusedFile.Store(nil)
		waitForHandover(t, node, nil, model)
	})
}
