package repair_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func isReady(node *teststores.Node) bool {
	_, err := node.Send(httpclient.Request{Path: server.PathReadiness})
	return err == nil
}

// waitForReadiness returns at the first poll at which node has the last block and is ready.
func waitForReadiness(t *testing.T, cluster *teststores.Cluster, node *teststores.Node) {
	t.Helper()
	testutil.WaitUntil(t, node.Store.Address+" is ready", func() bool {
		return node.Daemon.GetStatus().Height == cluster.Chain.GetSnapshot().Header.Height && isReady(node)
	})
}

func requireHeldBlobs(t *testing.T, node *teststores.Node, blobs []teststores.Blob) {
	t.Helper()
	for _, blob := range blobs {
		if blob.Holders.Contains(node.DepotIndex) && !node.HasBlob(blob) {
			t.Fatalf("%s lacks the blob of unit %s in round %d", node.Store.Address, blob.Key.Unit, blob.Key.Round)
		}
	}
}

func rebuildStore(node *teststores.Node) {
	node.Stop()
	node.FS = crashfs.New()
	node.Start()
}

// delayContent makes each store delay its responses with blobs or model files while isDelayed is set.
func delayContent(cluster *teststores.Cluster, isDelayed *atomic.Bool) {
	for _, node := range cluster.Nodes {
		node.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isDelayed.Load() && (strings.Contains(request.URL.Path, "/blobs/") || strings.Contains(request.URL.Path, "/models/")) {
					time.Sleep(500 * time.Millisecond)
				}
				honest.ServeHTTP(writer, request)
			})
		}
	}
}

func TestRollingRebuildKeepsTheBlobsOfTheOpenRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs := cluster.NewBlobs(21, allHolderSets...)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		for _, node := range cluster.Nodes {
			rebuildStore(node)
			waitForReadiness(t, cluster, node)
			requireHeldBlobs(t, node, blobs)
		}
		cluster.CloseRound()
		cluster.CommitEntries(cluster.WaitForCertificate())
	})
}

func TestMissingBlobsOfTheOpenRoundAreCounted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, node := cluster.NewBlobs(30, testchain.FirstQuorum), cluster.Nodes[0]
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.StopDepots(testchain.FirstQuorum.Remove(0))
		rebuildStore(node)
		time.Sleep(time.Minute)
		status := node.Daemon.GetStatus()
		testutil.RequireEqual(t, "missing and lost blobs", []uint64{status.MissingBlobCount, status.LostBlobCount}, []uint64{30, 0})
		testutil.RequireEqual(t, "readiness", isReady(node), false)
		cluster.Nodes[4].Start()
		waitForReadiness(t, cluster, node)
		requireHeldBlobs(t, node, blobs)
	})
}

// releaseExpiredModel returns a released model whose round is no longer retained.
func releaseExpiredModel(cluster *teststores.Cluster) protocol.ModelHashes {
	runRounds(cluster, 1)
	released := protocol.RoundModel{Round: 1, Model: cluster.Model.Hashes, Config: cluster.Chain.GetSnapshot().State.Config}
	cluster.CommitEntries(cluster.SignProposal(protocol.Action{ForceRelease: &released}))
	runRounds(cluster, 4)
	return released.Model
}

func TestRollingRebuildKeepsTheReleasedAndCurrentModels(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}})
		var isDelayed atomic.Bool
		delayContent(cluster, &isDelayed)
		cluster.StartDepots(testcommittee.AllDepots)
		released := releaseExpiredModel(cluster)
		isDelayed.Store(true)
		for _, node := range cluster.Nodes {
			rebuildStore(node)
			waitForReadiness(t, cluster, node)
			testutil.RequireEqual(t, "files of the released model", node.CountModelFiles(released), 3)
			testutil.RequireEqual(t, "files of the current model", node.CountModelFiles(cluster.Model.Hashes), 3)
		}
	})
}

func TestReleasedModelThatNoStoreHasIsReportedAsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}})
		path, node := teststores.GetModelPath(releaseExpiredModel(cluster).Model), cluster.Nodes[0]
		content := testutil.RequireValue(vfs.ReadFile(node.FS, path))
		for _, holder := range cluster.Nodes {
			testutil.RequireNoError(t, holder.FS.Remove(path))
		}
		testutil.WaitUntil(t, "the file is reported as lost", func() bool { return node.Daemon.GetStatus().LostModelFileCount == 1 })
		testutil.RequireNoError(t, vfs.WriteFileAtomic(cluster.Nodes[6].FS, path, content))
		time.Sleep(2 * time.Minute)
		testutil.RequireValue(node.FS.Stat(path))
		testutil.RequireEqual(t, "lost files after the restore", node.GetMetric("fedledger_repair_lost_files", ""), 0)
	})
}

// This is the recovery of the RoundStuck runbook.
func TestAbandoningARoundWithLostBlobsResumesTraining(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lostCount = 40
		cluster := startCluster(t, teststores.Options{})
		blobs := cluster.NewBlobs(lostCount+10, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs[lostCount:])
		cluster.CommitBlobs(blobs)
		baseModel := cluster.Model
		cluster.CloseRound()
		cluster.Model = baseModel
		waitForLosses := func() {
			for _, node := range cluster.ListNodes(testchain.FirstQuorum) {
				testutil.WaitUntil(t, "the holder reports the lost blobs", func() bool { return node.Daemon.GetStatus().LostBlobCount == lostCount })
				waitForReadiness(t, cluster, node)
				testutil.RequireEqual(t, "missing blobs", node.Daemon.GetStatus().MissingBlobCount, lostCount)
			}
		}
		waitForLosses()
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}}))
		runRounds(cluster, 2)
		cluster.Nodes[0].Stop()
		cluster.Nodes[0].Start()
		waitForLosses()
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1}}))
		testutil.WaitUntil(t, "expired blobs are not lost", func() bool { return cluster.Nodes[0].Daemon.GetStatus().MissingBlobCount == 0 })
	})
}

func TestSavedProgressDoesNotProveRoundsComplete(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, _ := runRounds(cluster, 6)
		former, endpoints := cluster.Nodes[0], teststores.NewEndpoints(0, 0)
		waitForReadiness(t, cluster, former)
		former.Stop()
		endpoints.Stores[0].Address = "moved.invalid:7443"
		successor := cluster.AddNode(0, endpoints.Stores[0])
		successor.FS = former.FS // A copy of a running store can lack any round.
		testutil.RequireNoError(t, successor.FS.RemoveAll(teststores.BlobDirectory+"/2"))
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		cluster.CloseRound()
		successor.Start()
		waitForHandover(t, successor, slices.DeleteFunc(blobs, func(blob teststores.Blob) bool { return !blob.Holders.Contains(0) }), cluster.Model.Hashes)
	})
}

func TestMisnamedStoreCompletesNoHandover(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, endpoints := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum)), teststores.NewEndpoints(0, 1)
		successor := cluster.AddNode(0, protocol.Store{Name: "store1", Address: endpoints.Stores[0].Address})
		successor.Start()
		waitForReadiness(t, cluster, successor) // The operator waits for this before the proposal.
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		cluster.CloseRound()
		time.Sleep(10 * time.Second)
		status := successor.Daemon.GetStatus()
		testutil.RequireEqual(t, "completion of the handover", status.Handover.IsComplete, false)
		testutil.RequireEqual(t, "listed name", status.ListedStoreName, "store-1")
		testutil.RequireEqual(t, "readiness", isReady(successor), false)
		testutil.RequireEqual(t, "readiness of the removed store", isReady(cluster.Nodes[0]), true)
		successor.Stop()
		successor.Store = endpoints.Stores[0]
		successor.Start()
		waitForHandover(t, successor, blobs, cluster.Model.Hashes)
	})
}

func TestHealthyStoreStaysReadyWhileRoundsEndAndAStoreIsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		var isDelayed atomic.Bool
		delayContent(cluster, &isDelayed)
		cluster.StartDepots(testcommittee.AllDepots)
		node := cluster.Nodes[6]
		waitForReadiness(t, cluster, node)
		var blobs []teststores.Blob
		for range 12 {
			blobs = append(blobs, cluster.RunRound(cluster.NewBlobs(21, testchain.FirstQuorum))...)
			testutil.WaitUntil(t, "the store has the summary", func() bool {
				status := node.Daemon.GetStatus()
				testutil.RequireEqual(t, "catching up at the end of a round", status.IsCatchingUp, false)
				return status.Height == cluster.Chain.GetSnapshot().Header.Height
			})
			cluster.WaitForModel(testcommittee.AllDepots)
		}
		isDelayed.Store(true)
		cluster.StopDepots(0b11)
		testutil.WaitUntil(t, "the substitute has all blobs", func() bool {
			testutil.RequireEqual(t, "catching up beside a lost store", node.Daemon.GetStatus().IsCatchingUp, false)
			return !slices.ContainsFunc(blobs, func(blob teststores.Blob) bool { return !node.HasBlob(blob) })
		})
	})
}

func TestStoreStartsWithAnyDamagedByteOfItsProgress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		runRounds(cluster, 1)
		node, path := cluster.Nodes[0], teststores.BlobDirectory+"/repair-progress"
		for index := range 4 { // The checksum covers the later bytes.
			node.Stop()
			content := testutil.RequireValue(vfs.ReadFile(node.FS, path))
			content[index] ^= 2
			testutil.RequireNoError(t, vfs.WriteFileAtomic(node.FS, path, content))
			node.Start()
			waitForReadiness(t, cluster, node)
		}
	})
}

func TestRemovedModelDirectoryIsRestored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		_, models := runRounds(cluster, 3)
		testutil.RequireNoError(t, cluster.Nodes[0].FS.RemoveAll(teststores.ModelDirectory))
		waitForModelFiles(t, cluster.Nodes[0], 3, models...)
	})
}

func TestRoundsThatEarlierReleasesDeletedAreNeitherMissingNorLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Version: protocol.Version1, Retention: protocol.Retention{BlobRounds: 2, ModelRounds: 2}})
		_, models := runRounds(cluster, 2)
		for range 3 { // In the state of version 1, void rounds expire the aggregated ones.
			cluster.CloseRound()
		}
		for _, node := range cluster.Nodes {
			waitForReadiness(t, cluster, node)
		}
		cluster.StopDepots(testcommittee.AllDepots)
		for _, node := range cluster.Nodes {
			testutil.RequireNoError(t, node.OpenBlobs().DeleteRound(1))
			testutil.RequireNoError(t, node.FS.Remove(teststores.GetModelPath(models[0].Model)))
		}
		cluster.StartDepots(testcommittee.AllDepots)
		node := cluster.Nodes[0]
		rebuildStore(node)
		waitForReadiness(t, cluster, node)
		status := node.Daemon.GetStatus()
		testutil.RequireEqual(t, "missing blobs and lost model files", status.MissingBlobCount+status.LostModelFileCount, 0)
		if len(testutil.RequireValue(node.OpenBlobs().ListBlobs(2))) == 0 {
			t.Fatal("store did not fetch the round that other stores still have")
		}
	})
}

func TestVoidRoundTimeFollowsALaterTimeOffset(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const name, offset = "fedledger_mirror_void_round_timestamp_seconds", 86_400
		cluster := startCluster(t, teststores.Options{})
		node := cluster.Nodes[0]
		cluster.CloseRound()
		testutil.WaitUntil(t, "the store has the void round", func() bool { return node.GetMetric(name, "") > 0 })
		voidTime := node.GetMetric(name, "")
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: offset * 1000}}))
		testutil.WaitUntil(t, "the metric subtracts the offset", func() bool { return node.GetMetric(name, "") < voidTime-offset+1 })
	})
}

func TestVoidRoundTimeSurvivesARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const name = "fedledger_mirror_void_round_timestamp_seconds"
		cluster := startCluster(t, teststores.Options{})
		node := cluster.Nodes[0]
		cluster.CloseRound()
		runRounds(cluster, 1)
		voidTime := node.GetMetric(name, "")
		node.Stop()
		node.Start()
		if actual := node.GetMetric(name, ""); actual != voidTime || actual == 0 {
			t.Errorf("time of the void round is %v, expected %v", actual, voidTime)
		}
	})
}

func TestStoreReportsTheReadinessOfItsOwnValidator(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		for _, depots := range []protocol.DepotSet{0b101, 0} {
			cluster.UnreadyDepots.Store(uint32(depots))
			time.Sleep(2 * time.Second)
			for _, node := range cluster.Nodes {
				testutil.RequireEqual(t, "fault at "+node.Store.Address, node.Daemon.GetStatus().ValidatorFault != "", depots.Contains(node.DepotIndex))
			}
		}
	})
}

func TestStoreCountsUnreachableDepotsAsActiveOnlyWhileTheyRun(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		for _, node := range cluster.Nodes[1:] {
			node.WrapHandler = func(http.Handler) http.Handler { return http.NotFoundHandler() }
		}
		cluster.StartDepots(testcommittee.AllDepots)
		requireDepots := func(description string, active protocol.DepotSet) {
			t.Helper()
			status := cluster.Nodes[0].Daemon.GetStatus()
			testutil.RequireEqual(t, "live and active depots "+description, []protocol.DepotSet{status.LiveDepots, status.ActiveDepots}, []protocol.DepotSet{0b1, active})
		}
		time.Sleep(15 * time.Second)
		requireDepots("while the others send probes", testcommittee.AllDepots)
		cluster.StopDepots(testcommittee.AllDepots.Remove(0))
		time.Sleep(5 * time.Second)
		requireDepots("after they have stopped", 0b1)
		cluster.Append(testchain.StartTime.Add(20_000)) // The next update is of the present.
		cluster.CommitBlobs(cluster.NewBlobs(1, testchain.FirstQuorum))
		time.Sleep(time.Second)
		requireDepots("after an update with their attestations", testchain.FirstQuorum)
	})
}

func TestStoreWithTheNameOfItsSiblingIsNotReady(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{StoresPerDepot: 2})
		sibling, misnamed := cluster.Nodes[0], cluster.Nodes[1]
		misnamed.Store.Name = sibling.Store.Name
		cluster.StartDepots(testcommittee.AllDepots)
		time.Sleep(10 * time.Second)
		testutil.RequireEqual(t, "readiness of both stores", []bool{isReady(sibling), isReady(misnamed)}, []bool{true, false})
	})
}
