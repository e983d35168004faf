package repair_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// waitForHandover waits until node reports a complete handover, and checks that this is true.
func waitForHandover(t *testing.T, node *teststores.Node, blobs []teststores.Blob, model protocol.ModelHashes) {
	t.Helper()
	testutil.WaitUntil(t, "the handover is complete", func() bool {
		handover := node.Daemon.GetStatus().Handover
		return handover != nil && handover.IsComplete
	})
	for _, blob := range blobs {
		testutil.RequireEqual(t, "presence of a blob after the handover", node.HasBlob(blob), true)
	}
	testutil.RequireEqual(t, "number of model files after the handover", node.CountModelFiles(model), 3)
}

func TestRoundFinishesAfterAllItsHoldersAreRemoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		initialModel, blobs := cluster.Model.Hashes, cluster.NewBlobs(12, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		var successors []*teststores.Node
		for depotIndex := range testchain.FirstQuorum.All() {
			endpoints := teststores.NewEndpoints(depotIndex, 1)
			cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(depotIndex), Endpoints: endpoints}}))
			successors = append(successors, cluster.AddNode(depotIndex, endpoints.Stores[0]))
		}
		cluster.StartDepots(testcommittee.AllDepots)
		for _, node := range successors {
			testutil.WaitUntil(t, "the store reports a handover", func() bool { return node.Daemon.GetStatus().Handover != nil })
			testutil.RequireEqual(t, "completion in the round of the removal", node.Daemon.GetStatus().Handover.IsComplete, false)
		}
		cluster.CommitBlobs(blobs) // The removed stores attested them earlier.
		cluster.CloseRound()
		cluster.CommitEntries(cluster.WaitForCertificate())
		for _, node := range successors {
			waitForHandover(t, node, blobs, initialModel)
		}
	})
}

func TestReplacedDepotHandsOverItsLastCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		model := cluster.Model.Hashes
		runRounds(cluster, 1)
		cluster.StopDepots(testcommittee.AllDepots)
		former, others := cluster.Nodes[0], testcommittee.AllDepots.Remove(0)
		for _, node := range cluster.ListNodes(others) {
			testutil.RequireNoError(t, node.OpenBlobs().DeleteRound(1))
			testutil.RequireNoError(t, node.FS.RemoveAll(teststores.GetModelPath(model.Model)))
		}
		depot, formerKey, newKey := cluster.Chain.GetSnapshot().Roster[0], cluster.StoreKeys[0], testchain.DeriveKey("successor", 0)
		depot.StoreKey, depot.Endpoints = newKey.GetPublicKey(), teststores.NewEndpoints(0, 1)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{Depot: depot}}))
		cluster.CloseRound()
		cluster.StoreKeys[0] = formerKey
		former.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasPrefix(request.URL.Path, peers.PathBlobPrefix) {
					time.Sleep(time.Second) // The successor has the current model before it has the blobs.
				}
				honest.ServeHTTP(writer, request)
			})
		}
		former.Start()
		cluster.StoreKeys[0] = newKey
		successor := cluster.AddNode(0, depot.Endpoints.Stores[0])
		cluster.Nodes[6].Start()
		testutil.WaitUntil(t, "another depot relays a blob of the replaced one", func() bool {
			isCurrent := cluster.Nodes[6].Daemon.GetStatus().Height == cluster.Chain.GetSnapshot().Header.Height
			actual, _ := cluster.Nodes[6].Send(httpclient.Request{Path: httpapi.FormatBlobPath(1, blobs[0].Key.Unit)})
			return isCurrent && bytes.Equal(actual, blobs[0].Data)
		})
		successor.Start()
		waitForHandover(t, successor, blobs, model)
	})
}

func TestHandoverIncludesTheReleasedModelOfAnExpiredRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}, ChangeConfig: func(config *protocol.Config) {
			config.Parameters.RepairDelay = 16_000 // The released model is fetched 2 s after the start.
		}})
		runRounds(cluster, 1)
		released := protocol.RoundModel{Round: 1, Model: cluster.Model.Hashes, Config: cluster.Chain.GetSnapshot().State.Config}
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{ForceRelease: &released}))
		runRounds(cluster, 3)
		endpoints := teststores.NewEndpoints(0, 1)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		cluster.CloseRound()
		successor := cluster.AddNode(0, endpoints.Stores[0])
		successor.Start()
		waitForHandover(t, successor, nil, released.Model)
	})
}

// The store that was removed last denies the blob while the one before it is down.
func TestHandoverAwaitsABlobThatIsOnlyOnTheStoreOfAnEarlierRemoval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		first, blobs := cluster.Nodes[0], cluster.NewBlobs(1, testchain.FirstQuorum)
		cluster.StoreBlobs(0b1, blobs)
		cluster.CommitBlobs(blobs)
		first.Stop()
		cluster.CloseRound()
		var successor *teststores.Node
		for _, storeIndex := range []int{1, 2} {
			endpoints := teststores.NewEndpoints(0, storeIndex)
			cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
			successor = cluster.AddNode(0, endpoints.Stores[0])
			successor.Start()
		}
		cluster.CloseRound()
		testutil.WaitUntil(t, "the blob is lost", func() bool { return successor.Daemon.GetStatus().LostBlobCount == 1 })
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "completion while the first store is down", successor.Daemon.GetStatus().Handover.IsComplete, false)
		first.Start()
		waitForHandover(t, successor, blobs, cluster.Model.Hashes)
	})
}

func startClusterWithLongRepairDelay(t *testing.T) *teststores.Cluster {
	return startCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
		config.Parameters.RepairDelay = protocol.NewMilliseconds(time.Hour)
	}})
}

// moveStore commits the move of the store of depot 0 under its name, after beforeProposal has seen the running successor.
func moveStore(cluster *teststores.Cluster, storeIndex int, beforeProposal func(successor *teststores.Node)) *teststores.Node {
	endpoints := teststores.NewEndpoints(0, storeIndex)
	endpoints.Stores[0].Name = cluster.Nodes[0].Store.Name
	successor := cluster.AddNode(0, endpoints.Stores[0])
	successor.Start()
	beforeProposal(successor)
	cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
	cluster.CloseRound()
	return successor
}

func waitForOneLostBlob(t *testing.T, node *teststores.Node) {
	t.Helper()
	testutil.WaitUntil(t, "the blob is lost", func() bool { return node.Daemon.GetStatus().LostBlobCount == 1 })
}

// Until the proposal, the successor takes the listed store of its name for itself, and does not ask it.
func TestLossThatIsFoundBeforeAMoveAwaitsTheFormerStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		former, blobs := cluster.Nodes[0], cluster.NewBlobs(1, testchain.FirstQuorum)
		cluster.StoreBlobs(0b1, blobs)
		cluster.CommitBlobs(blobs)
		former.Stop()
		cluster.CloseRound()
		successor := moveStore(cluster, 1, func(successor *teststores.Node) { waitForOneLostBlob(t, successor) })
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "completion while the former store is down", successor.Daemon.GetStatus().Handover.IsComplete, false)
		former.Start()
		waitForHandover(t, successor, blobs, cluster.Model.Hashes)
	})
}

func TestHandoverDoesNotAwaitADiscardedStoreForALaterBlob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLongRepairDelay(t)
		waitForHandover(t, moveStore(cluster, 1, func(*teststores.Node) {}), nil, cluster.Model.Hashes)
		cluster.Nodes[0].Stop()
		cluster.CommitBlobs(cluster.NewBlobs(1, testchain.FirstQuorum))
		cluster.CloseRound()
		successor := moveStore(cluster, 2, func(*teststores.Node) {})
		waitForOneLostBlob(t, successor)
		waitForHandover(t, successor, nil, cluster.Model.Hashes)
	})
}

// The third roster has the hash of the first, under which the confirmation was true.
func TestDelayedConfirmationDeletesNoBlobAfterARemovalIsReverted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newSiblingCluster(t, 0b1, 2, time.Hour)
		blob := c.NewBlobs(1, testchain.FirstQuorum)[0]
		owner, sibling := c.RankNodes(0, blob)[0], c.RankNodes(0, blob)[1]
		var hasConfirmed atomic.Bool
		release := make(chan struct{})
		owner.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if !strings.Contains(request.URL.Path, "/handovers/") || hasConfirmed.Load() {
					honest.ServeHTTP(writer, request)
					return
				}
				response := httptest.NewRecorder()
				if honest.ServeHTTP(response, request); response.Code == http.StatusOK && !hasConfirmed.Swap(true) {
					<-release
				}
				writer.WriteHeader(response.Code)
			})
		}
		sibling.PutBlob(blob)
		c.CommitBlobs([]teststores.Blob{blob})
		c.CloseRound()
		c.startStores()
		testutil.WaitUntil(t, "the owner has confirmed", hasConfirmed.Load)
		startTime, original := time.Now(), c.Chain.GetSnapshot().Roster[0].Endpoints
		reduced := original
		reduced.Stores = []protocol.Store{sibling.Store}
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: reduced}}))
		testutil.WaitUntil(t, "the removed store has handed the blob over", func() bool { return !owner.HasBlob(blob) })
		c.isFull[owner].Store(true)
		c.CommitEntries(c.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: original}}))
		sibling.WaitForLedger()
		close(release)
		testutil.RequireEqual(t, "confirmation precedes its timeout", time.Since(startTime) < 2*time.Second, true)
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "blobs on no disk of the depot", c.countAbsentBlobs(0, []teststores.Blob{blob}), 0)
	})
}
