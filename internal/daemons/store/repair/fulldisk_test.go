package repair_test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRestartedFullStoresAttestTheModelsThatTheyHave(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const fullDepots protocol.DepotSet = 0b111
		cluster := startCluster(t, teststores.Options{})
		blobs, _ := runRounds(cluster, 3)
		cluster.StopDepots(fullDepots)
		laterBlobs, _ := runRounds(cluster, 2)
		for _, node := range cluster.ListNodes(fullDepots) {
			node.WrapFS = func(fs vfs.FS) vfs.FS { return nearlyFullDisk{fs} }
			node.Start()
			testutil.WaitUntil(t, "the store has the last block", func() bool { return node.Daemon.GetStatus().Round.Number == 6 })
			node.Stop()
			node.Start()
		}
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		for _, node := range cluster.Nodes {
			waitForBlobsFrom(t, node, append(blobs, laterBlobs...), 4) // Only four depots have the model of round 4.
		}
	})
}

func TestFullStoreDownloadsNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		var downloadCount atomic.Int32
		for _, node := range cluster.Nodes {
			node.WrapHandler = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Method == http.MethodGet && (strings.Contains(request.URL.Path, "/blobs/") || strings.Contains(request.URL.Path, "/models/")) {
						downloadCount.Add(1)
					}
					honest.ServeHTTP(writer, request)
				})
			}
		}
		cluster.StartDepots(testcommittee.AllDepots)
		runRounds(cluster, 1)
		node := cluster.Nodes[0]
		node.Stop()
		runRounds(cluster, 2)
		time.Sleep(5 * time.Second)
		downloadCount.Store(0)
		node.WrapFS = func(fs vfs.FS) vfs.FS { return nearlyFullDisk{fs} }
		node.Start()
		time.Sleep(30 * time.Second) // The first probe follows after a minute.
		testutil.RequireEqual(t, "round of the full store", node.Daemon.GetStatus().Round.Number, 4)
		testutil.RequireEqual(t, "downloads", downloadCount.Load(), 0)
	})
}

// diskWithoutLedgerSpace is below the floor of the ledger, whatever is deleted.
type diskWithoutLedgerSpace struct{ vfs.FS }

func (d diskWithoutLedgerSpace) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 20 << 20}, nil
}

func restartWithoutLedgerSpace(t *testing.T, cluster *teststores.Cluster, node *teststores.Node) {
	t.Helper()
	waitForReadiness(t, cluster, node)
	node.Stop()
	node.WrapFS = func(fs vfs.FS) vfs.FS { return diskWithoutLedgerSpace{fs} }
	node.Start()
}

func TestStoreWithoutSpaceForTheLedgerDeletesExpiredModelFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		runRounds(cluster, 1)
		target, node := cluster.Model, cluster.Nodes[0]
		_, models := runRounds(cluster, 4)
		restartWithoutLedgerSpace(t, cluster, node)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
			Round: 1, Model: target.Hashes, Schema: protocol.HashValue(&cluster.Chain.GetSnapshot().Config.Schema),
		}}))
		cluster.CloseRound()
		cluster.Model = target
		cluster.RunRound(cluster.NewBlobs(12, teststores.ListHolderSets(testcommittee.AllDepots.Remove(0), testcommittee.Quorum)...))
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		waitForModelFiles(t, node, 0, models[:3]...)
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "files of the base model of the retained round", node.CountModelFiles(target.Hashes), 3)
		testutil.RequireEqual(t, "files of the last stored model", node.CountModelFiles(models[3]), 3)
	})
}

func TestStoreWithoutSpaceForTheLedgerHandsBlobsToAnAddedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, _ := runRounds(cluster, 2)
		restartWithoutLedgerSpace(t, cluster, cluster.Nodes[0])
		endpoints := teststores.NewEndpoints(0, 0, 1)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}))
		cluster.AddNode(0, endpoints.Stores[1]).Start()
		waitForPlacement(t, cluster, 0b1, blobs)
		testutil.RequireEqual(t, "reported depot", cluster.Nodes[0].Daemon.GetStatus().Unstored.Depots[0], &httpapi.UnstoredDepot{Sequence: 1, Endpoints: endpoints})
	})
}

func TestStoreWithoutSpaceForTheLedgerReportsAReplacedDepot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		restartWithoutLedgerSpace(t, cluster, cluster.Nodes[0])
		depot := cluster.Chain.GetSnapshot().Roster[6]
		depot.Endpoints.ValidatorAddress = "moved.invalid:1"
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: 6, Depot: depot}}))
		for _, isPending := range []bool{true, false} {
			time.Sleep(5 * time.Second)
			testutil.RequireEqual(t, "reported depot", cluster.Nodes[0].Daemon.GetStatus().Unstored.Depots[6],
				&httpapi.UnstoredDepot{Endpoints: cluster.Chain.GetSnapshot().Roster[6].Endpoints, HasPendingReplacement: isPending})
			cluster.CloseRound()
		}
	})
}

func TestStoreWithoutSpaceForTheLedgerCompletesNoLaterHandover(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{StoresPerDepot: 3})
		setStores := func(storeIndexes ...int) {
			cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: teststores.NewEndpoints(0, storeIndexes...)}}))
			cluster.CloseRound()
		}
		node := cluster.Nodes[0]
		setStores(0, 1)
		waitForHandover(t, node, nil, cluster.Model.Hashes)
		runRounds(cluster, 1)
		restartWithoutLedgerSpace(t, cluster, node)
		setStores(0)
		time.Sleep(5 * time.Second)
		expected := &httpapi.Handover{Roster: cluster.Chain.GetSnapshot().State.Roster}
		testutil.RequireEqual(t, "handover", node.Daemon.GetStatus().Handover, expected)
	})
}

func submitProposal(node *teststores.Node, entry protocol.Entry) error {
	_, err := node.Send(httpclient.Request{Method: http.MethodPost, Path: httpapi.PathProposals, Body: bytes.NewReader(protocol.Encode(entry.Proposal))})
	return err
}

func TestStoreWithoutSpaceForTheLedgerAcceptsASecondProposal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		node := cluster.Nodes[0]
		restartWithoutLedgerSpace(t, cluster, node)
		first := cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 100}})
		cluster.CommitEntries(first)
		time.Sleep(2 * time.Second)
		testchain.RequireCode(t, submitProposal(node, first), protocol.CodeProposalReplayed)
		testutil.RequireNoError(t, submitProposal(node, cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1}})))
		testutil.RequireEqual(t, "reported ledger", node.Daemon.GetStatus().Unstored, &httpapi.UnstoredLedger{Round: 1, Sequence: 1, RoundPeriod: 10_000})
	})
}

const ballastPath = "data/ballast"

// diskFilledToTheBallast creates no file and has no free byte while the ballast exists.
type diskFilledToTheBallast struct{ vfs.FS }

func hasBallast(fs vfs.FS) bool {
	_, err := fs.Stat(ballastPath)
	return err == nil
}

func (d diskFilledToTheBallast) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	if hasBallast(d.FS) {
		return pebblevfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return pebblevfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 64 << 20}, nil
}

func (d diskFilledToTheBallast) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	if hasBallast(d.FS) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, category)
}

func TestStoreStartsWithoutAFreeByteAndMakesSpaceForARetentionProposal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		node := cluster.Nodes[0]
		node.WrapFS = func(fs vfs.FS) vfs.FS { return spaciousDisk{fs} }
		cluster.StartDepots(testcommittee.AllDepots)
		blobs, _ := runRounds(cluster, 3)
		node.Stop()
		node.WrapFS = func(fs vfs.FS) vfs.FS { return diskFilledToTheBallast{fs} }
		node.Start()
		testutil.RequireNoError(t, submitProposal(node, cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{
			DepotIndex: 1, Endpoints: teststores.NewEndpoints(1, 1),
		}})))
		testutil.RequireEqual(t, "ballast after a restart and a proposal of another depot", hasBallast(node.FS), true)
		retention := cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 100}})
		testutil.RequireNoError(t, submitProposal(node, retention))
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "ballast after the retention proposal", hasBallast(node.FS), false)
		cluster.CommitEntries(retention)
		testutil.WaitUntil(t, "the ballast is back after a proposal that freed nothing", func() bool { return hasBallast(node.FS) })
		retention = cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1}})
		testutil.RequireNoError(t, submitProposal(node, retention))
		testutil.RequireEqual(t, "ballast after the second proposal", hasBallast(node.FS), false)
		cluster.CommitEntries(retention)
		waitForBlobsFrom(t, node, blobs, 3)
	})
}

// undeletableRound fails to delete the directory of round 2.
type undeletableRound struct{ vfs.FS }

func (d undeletableRound) RemoveAll(path string) error {
	if path == teststores.BlobDirectory+"/2" {
		return syscall.EROFS
	}
	return d.FS.RemoveAll(path)
}

func TestUndeletableRoundDoesNotStopExpiry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}})
		node := cluster.Nodes[0]
		node.WrapFS = func(fs vfs.FS) vfs.FS { return undeletableRound{fs} }
		cluster.StartDepots(testcommittee.AllDepots)
		blobs, models := runRounds(cluster, 5)
		waitForBlobsFrom(t, node, slices.DeleteFunc(blobs, func(blob teststores.Blob) bool { return blob.Key.Round == 2 }), 5)
		waitForModelFiles(t, node, 0, models[:3]...)
	})
}

func TestFullStoreRelaysACorruptReplicaAndCountsItAsMissing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, node := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum)), cluster.Nodes[0]
		waitForReadiness(t, cluster, node)
		node.Stop()
		node.WrapFS = func(fs vfs.FS) vfs.FS { return fullDisk{fs} }
		node.Start()
		for start, header := range []http.Header{nil, {"Range": {"bytes=1-"}}} {
			corruptFile(t, node, getBlobPath(blobs[start]))
			actual, err := node.Send(httpclient.Request{Path: httpapi.FormatBlobPath(1, blobs[start].Key.Unit), Header: header})
			if err != nil || !bytes.Equal(actual, blobs[start].Data[start:]) {
				t.Errorf("response from byte %d differs from the blob, with error %v", start, err)
			}
		}
		testutil.WaitUntil(t, "both replicas count as missing", func() bool { return node.Daemon.GetStatus().MissingBlobCount == 2 })
	})
}

// spaciousDisk has a terabyte free.
type spaciousDisk struct{ vfs.FS }

func (d spaciousDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{TotalBytes: 1 << 41, AvailBytes: 1 << 40}, nil
}

func TestLedgerGrowthLimitsTheDaysLeftUnderARetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}})
		node := cluster.Nodes[0]
		node.WrapFS = func(fs vfs.FS) vfs.FS { return spaciousDisk{fs} }
		cluster.StartDepots(testcommittee.AllDepots)
		runRounds(cluster, 3)
		waitForReadiness(t, cluster, node)
		var encodedSize int
		for _, block := range cluster.Blocks[1:] {
			encodedSize += len(protocol.Encode(block))
		}
		elapsed := protocol.Milliseconds(cluster.Chain.GetSnapshot().Header.Time - testchain.StartTime).ToDuration()
		maxDays := (1 << 40) / float64(2*encodedSize) * elapsed.Hours() / 24 // Each of two databases holds at least the blocks.
		if days := node.GetMetric("fedledger_repair_disk_days_left", ""); days > maxDays || days < maxDays/3 {
			t.Fatalf("days left are %v, expected %v to %v", days, maxDays/3, maxDays)
		}
	})
}

func TestRebuiltStoreFetchesExactlyTheBlobsThatItsFullSiblingLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{StoresPerDepot: 2})
		full, sibling := cluster.Nodes[0], cluster.Nodes[1]
		var isProbeSlow atomic.Bool
		full.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isProbeSlow.Load() && request.URL.Path == peers.PathProbe {
					time.Sleep(2 * time.Second)
				}
				honest.ServeHTTP(writer, request)
			})
		}
		cluster.StartDepots(testcommittee.AllDepots)
		earlierBlobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		full.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 1 << 40})
		time.Sleep(2 * time.Second)
		commitBlobs := func() []teststores.Blob {
			blobs := cluster.NewBlobs(12, testchain.FirstQuorum)
			cluster.StoreBlobs(testcommittee.AllDepots.Remove(0), blobs)
			for _, blob := range blobs {
				sibling.PutBlob(blob)
			}
			cluster.CommitBlobs(blobs)
			return blobs
		}
		laterBlobs := commitBlobs()
		cluster.CloseRound()
		cluster.CommitEntries(cluster.WaitForCertificate())
		laterBlobs = append(laterBlobs, commitBlobs()...) // Those of the open round.
		isProbeSlow.Store(true)                           // The first checks do not know yet that the store is full.
		rebuildStore(sibling)
		waitForReadiness(t, cluster, sibling)
		requireHeldBlobs(t, sibling, laterBlobs)
		if testutil.PollUntil(100*time.Millisecond, func() bool { return !isReady(sibling) }) {
			t.Errorf("store becomes unready with status %+v", sibling.Daemon.GetStatus())
		}

		full.Stop()
		rebuildStore(sibling)
		time.Sleep(5 * time.Second)
		testutil.RequireEqual(t, "readiness while the sibling is down", isReady(sibling), false)
		isProbeSlow.Store(false)
		full.Start()
		time.Sleep(2 * time.Second) // Scrubbing has not begun.
		waitForReadiness(t, cluster, sibling)
		requireHeldBlobs(t, sibling, laterBlobs)
		for _, blob := range earlierBlobs {
			testutil.RequireEqual(t, "an earlier blob is at exactly one store", full.HasBlob(blob) != sibling.HasBlob(blob), true)
		}
	})
}
