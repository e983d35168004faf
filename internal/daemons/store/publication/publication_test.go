package publication_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const sumsMetric = "fedledger_publication_sums_total"

var allHolderSets = teststores.ListHolderSets(testcommittee.AllDepots, testcommittee.Quorum)

func startCluster(t *testing.T, options teststores.Options) *teststores.Cluster {
	cluster := teststores.NewCluster(t, options)
	cluster.StartDepots(testcommittee.AllDepots)
	cluster.WaitForModel(testcommittee.AllDepots)
	return cluster
}

func TestConsecutiveRoundsYieldTheReferenceModel(t *testing.T) {
	for _, storeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d stores per depot", storeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, teststores.Options{StoresPerDepot: storeCount})
				for range 3 {
					outOfBound := cluster.NewBlob(63, testchain.FirstQuorum, 60000)
					cluster.RunRound(append(cluster.NewBlobs(63, allHolderSets...), outOfBound))
					for _, node := range cluster.Nodes {
						var actual []byte
						testutil.WaitUntil(t, "the store serves the 8-bit copy", func() bool {
							var err error
							actual, err = node.Send(httpclient.Request{Path: httpapi.FormatModelPath(cluster.Model.Hashes.Quantized)})
							return err == nil
						})
						if !bytes.Equal(actual, cluster.Model.Quantized) {
							t.Fatalf("store %s served other bytes than the 8-bit copy", node.Store.Address)
						}
					}
				}
				cluster.WaitForModel(testcommittee.AllDepots)
			})
		})
	}
}

func TestRoundWithOnlyExcludedUpdatesKeepsTheModel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		expected := cluster.Model.Hashes
		cluster.RunRound([]teststores.Blob{cluster.NewBlob(0, testchain.FirstQuorum, 60000), cluster.NewBlob(1, testchain.FirstQuorum, 60000)})
		if actual := cluster.Chain.GetSnapshot().State.Round.BaseModel; actual != expected {
			t.Fatalf("model is %v, expected the base model %v", actual, expected)
		}
	})
}

func TestForeignSumIsDownloadedInsteadOfItsBlobs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		const outsiderIndex = 6
		cluster.Nodes[outsiderIndex].Stop()
		blobs := cluster.NewBlobs(40, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		cluster.WaitForCertificate()
		cluster.WaitForModel(testcommittee.AllDepots)
		// The running sums are now the only source.
		for _, node := range cluster.Nodes {
			testutil.RequireNoError(t, node.OpenBlobs().DeleteRound(1))
		}
		cluster.Nodes[outsiderIndex].Start()
		cluster.WaitForModel(testcommittee.AllDepots)
		if count := cluster.Nodes[outsiderIndex].GetMetric(sumsMetric, "downloaded"); count == 0 {
			t.Fatal("depot outside the holder set downloaded no sum")
		}
	})
}

func TestWriteQuorumThreeWithTwoDepotsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Parameters.WriteQuorum = 3 }})
		cluster.StopDepots(0b0000011)
		cluster.RunRound(cluster.NewBlobs(64, teststores.ListHolderSets(testcommittee.AllDepots, 3)...))
		cluster.WaitForModel(testcommittee.AllDepots)
	})
}

func TestTwoDepotsDiscardAndTwoAreDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		const discarding, down protocol.DepotSet = 0b0000011, 0b0001100
		blobs := cluster.NewBlobs(63, allHolderSets...)
		cluster.StopDepots(discarding | down) // A depot that discards need not help either.
		cluster.StoreBlobs(^discarding, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		cluster.WaitForCertificate()
	})
}

func TestCorruptAndMissingReplicasNeverEnterASum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		cluster.StopDepots(0b1111000) // The certificate then needs all three remaining depots.
		blobs := cluster.NewBlobs(12, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		path := fmt.Sprintf("%s/1/%s", teststores.BlobDirectory, blobs[0].Key.FormatName())
		testutil.RequireNoError(t, vfs.WriteFileAtomic(cluster.Nodes[0].FS, path, blobs[1].Data))
		testutil.RequireNoError(t, cluster.Nodes[1].OpenBlobs().DeleteBlob(blobs[2].Key))
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		cluster.WaitForCertificate()
		testutil.WaitUntil(t, "the corrupt replica is replaced", func() bool { return cluster.Nodes[0].HasBlob(blobs[0]) })
	})
}

func TestFailoverLeavesBlobsOnSeveralSiblings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{StoresPerDepot: 3})
		cluster.StopDepots(0b1111000) // No depot can then download a sum before all three have it.
		blobs := cluster.NewBlobs(48, testchain.FirstQuorum, 0b1100111)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs[8:])
		for index, blob := range blobs {
			for depotIndex := range testcommittee.WeakQuorum {
				// The first blobs are only on the second store, and the next are on two or three.
				if nodes := cluster.RankNodes(depotIndex, blob); index < 24 {
					nodes[1].PutBlob(blob)
					if index >= 16 {
						nodes[2].PutBlob(blob)
					}
				}
			}
		}
		cluster.CommitBlobs(blobs)
		cluster.ListNodes(0b10)[0].Stop()
		cluster.CloseRound()
		cluster.CommitEntries(cluster.WaitForCertificate())
		cluster.WaitForModel(testcommittee.AllDepots)
	})
}

func TestCrashBetweenCutoffAndCommitYieldsTheSameModel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		cluster.RunRound(cluster.NewBlobs(21, allHolderSets...))
		cluster.WaitForModel(testcommittee.AllDepots)
		blobs := cluster.NewBlobs(63, allHolderSets...)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		for _, node := range cluster.Nodes {
			node.Crash()
			for _, hash := range []protocol.Hash{cluster.Model.Hashes.Model, cluster.Model.Hashes.Optimizer} {
				testutil.RequireNoError(t, node.FS.RemoveAll(teststores.GetModelPath(hash)))
			}
		}
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		cluster.WaitForCertificate()
	})
}

func TestChangedAddressesLetAStuckRoundFinish(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		cluster.StopDepots(0b1111100)
		blobs := cluster.NewBlobs(12, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		cluster.WaitForModel(testcommittee.AllDepots) // Two depots attest, which is one too few.
		endpoints := teststores.NewEndpoints(2, 1)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: 2, Endpoints: endpoints}}))
		cluster.AddNode(2, endpoints.Stores[0]).Start()
		testutil.WaitUntil(t, "depot 0 receives the third attestation", func() bool {
			return cluster.Nodes[0].GetMetric("fedledger_mirror_pending_entries", "") == 1
		})
		cluster.WaitForCertificate()
	})
}

// slowModelDisk delays the appearance of each model file.
type slowModelDisk struct{ vfs.FS }

func (d slowModelDisk) Rename(oldPath, newPath string) error {
	if strings.HasPrefix(newPath, teststores.ModelDirectory) {
		time.Sleep(100 * time.Millisecond)
	}
	return d.FS.Rename(oldPath, newPath)
}

func TestAttestedModelSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		for _, node := range cluster.Nodes {
			node.WrapFS = func(fs vfs.FS) vfs.FS { return slowModelDisk{fs} }
		}
		cluster.StartDepots(testcommittee.AllDepots)
		cluster.WaitForModel(testcommittee.AllDepots)
		blobs := cluster.NewBlobs(21, allHolderSets...)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		for _, node := range cluster.ListNodes(cluster.WaitForCertificate().Model.Attestations.Signers) {
			node.Crash()
			if actual := node.CountModelFiles(cluster.Model.Hashes); actual != 3 {
				t.Errorf("depot %d attested the model and has %d durable files, expected 3", node.DepotIndex, actual)
			}
		}
	})
}

func TestRequestForAnUnfinishedModelIsRetryable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		cluster.StopDepots(0b1111110)
		cluster.CommitBlobs(cluster.NewBlobs(4, testchain.FirstQuorum)) // The blobs are stored nowhere.
		cluster.CloseRound()
		node := cluster.Nodes[0]
		testutil.WaitUntil(t, "the store sees the cutoff", func() bool { return node.Daemon.GetStatus().Round.Phase == protocol.PhaseAggregating })
		_, err := node.Send(httpclient.Request{Path: httpapi.FormatModelPath(cluster.Model.Hashes.Model)})
		testchain.RequireCode(t, err, protocol.CodeNotYetAvailable)
		_, err = node.Send(httpclient.Request{Path: "/v1/models/xyz"})
		testchain.RequireCode(t, err, protocol.CodeMalformed)
		_, err = node.Send(httpclient.Request{Path: httpapi.PathPeerPrefix + "models/" + cluster.Model.Hashes.Model.String()})
		testchain.RequireCode(t, err, protocol.CodeForbidden)
	})
}
