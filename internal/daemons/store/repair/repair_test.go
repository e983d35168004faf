package repair_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var allHolderSets = teststores.ListHolderSets(testcommittee.AllDepots, testcommittee.Quorum)

// shortenRepairDelay also makes scrubbing and probing frequent.
func shortenRepairDelay(config *protocol.Config) { config.Parameters.RepairDelay = 1000 }

func startCluster(t *testing.T, options teststores.Options) *teststores.Cluster {
	cluster := teststores.NewCluster(t, options)
	cluster.StartDepots(testcommittee.AllDepots)
	cluster.WaitForModel(testcommittee.AllDepots)
	return cluster
}

// runRounds returns the blobs and the models of roundCount rounds.
func runRounds(cluster *teststores.Cluster, roundCount int) (blobs []teststores.Blob, models []protocol.ModelHashes) {
	for range roundCount {
		blobs = append(blobs, cluster.RunRound(cluster.NewBlobs(21, allHolderSets...))...)
		models = append(models, cluster.Model.Hashes)
		cluster.WaitForModel(testcommittee.AllDepots)
	}
	return blobs, models
}

// waitForPlacement waits until, within each holder among depots, exactly the responsible store
// has each of blobs.
func waitForPlacement(t *testing.T, cluster *teststores.Cluster, depots protocol.DepotSet, blobs []teststores.Blob) {
	t.Helper()
	for _, blob := range blobs {
		for _, node := range cluster.ListNodes(depots & blob.Holders) {
			isResponsible := cluster.RankNodes(node.DepotIndex, blob)[0] == node
			testutil.WaitUntil(t, fmt.Sprintf("presence of a blob of round %d at %s is %t", blob.Key.Round, node.Store.Address, isResponsible),
				func() bool { return node.HasBlob(blob) == isResponsible })
		}
	}
}

func waitForModelFiles(t *testing.T, node *teststores.Node, expectedCount int, models ...protocol.ModelHashes) {
	t.Helper()
	for _, model := range models {
		testutil.WaitUntil(t, fmt.Sprintf("%s has %d files of model %s", node.Store.Address, expectedCount, model.Model),
			func() bool { return node.CountModelFiles(model) == expectedCount })
	}
}

func corruptFile(t *testing.T, node *teststores.Node, path string) {
	t.Helper()
	data, err := vfs.ReadFile(node.FS, path)
	testutil.RequireNoError(t, err)
	data[len(data)/2] ^= 1
	testutil.RequireNoError(t, vfs.WriteFileAtomic(node.FS, path, data))
}

func getBlobPath(blob teststores.Blob) string {
	return fmt.Sprintf("%s/%d/%s", teststores.BlobDirectory, blob.Key.Round, blob.Key.FormatName())
}

func TestOnlyUncommittedBlobsAreDeletedAfterTheCutoff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		cluster.Nodes[1].Crash()
		var committed, uncommitted []teststores.Blob
		for _, count := range []int{10, 1, 10} { // The second round is void.
			blobs := cluster.NewBlobs(count+2, testchain.FirstQuorum)
			blobs = append(blobs, cluster.NewBlob(0, testchain.FirstQuorum, 2)) // A second update of one unit.
			cluster.StoreBlobs(testcommittee.AllDepots, blobs)
			cluster.CommitBlobs(blobs[:count])
			if cluster.CloseRound(); count > 1 {
				cluster.CommitEntries(cluster.WaitForCertificate())
			}
			committed, uncommitted = append(committed, blobs[:count]...), append(uncommitted, blobs[count:]...)
		}
		open := cluster.NewBlobs(2, testchain.FirstQuorum)
		cluster.StoreBlobs(testcommittee.AllDepots, open)
		for _, node := range cluster.ListNodes(testchain.FirstQuorum) {
			if node.Daemon == nil {
				node.Start() // It sees the three cutoffs while it catches up.
			}
			testutil.WaitUntil(t, "the uncommitted blobs are deleted", func() bool { return !slices.ContainsFunc(uncommitted, node.HasBlob) })
			for _, blob := range slices.Concat(committed, open) {
				if !node.HasBlob(blob) {
					t.Errorf("depot %d deleted the blob of unit %s in round %d", node.DepotIndex, blob.Key.Unit, blob.Key.Round)
				}
			}
			if count := node.GetMetric("fedledger_repair_restored_files_total", "blob"); count != 0 {
				t.Errorf("depot %d fetched %v blobs that it had", node.DepotIndex, count)
			}
		}
	})
}

func TestWipedStoreRegainsItsBlobsAndModels(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		initialModel := cluster.Model.Hashes
		blobs, models := runRounds(cluster, 3)
		node := cluster.Nodes[2]
		node.Stop()
		node.FS = crashfs.New()
		node.Start()
		laterBlobs, _ := runRounds(cluster, 1)
		waitForPlacement(t, cluster, 0b100, append(blobs, laterBlobs...))
		waitForModelFiles(t, node, 3, append(models, initialModel)...)
		testutil.WaitUntil(t, "no blob is missing", func() bool { return node.Daemon.GetStatus().MissingBlobCount == 0 })
	})
}

func TestMissingBlobsAreReportedAndFetchedWhenAHolderReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs := cluster.RunRound(cluster.NewBlobs(30, testchain.FirstQuorum))
		cluster.StopDepots(testchain.FirstQuorum)
		node := cluster.Nodes[0]
		testutil.RequireNoError(t, node.FS.RemoveAll(teststores.BlobDirectory))
		node.Start()
		testutil.WaitUntil(t, "the status shows the missing blobs", func() bool {
			status := node.Daemon.GetStatus()
			return status.MissingBlobCount == 30 && status.IsCatchingUp && node.GetMetric("fedledger_repair_under_replicated_blobs", "") == 30
		})
		node.Stop()
		node.Start() // The retry survives a restart.
		cluster.Nodes[4].Start()
		waitForPlacement(t, cluster, 0b1, blobs)
	})
}

func TestScrubbingReplacesCorruptAndDeletedFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		blobs, models := runRounds(cluster, 3)
		node := cluster.Nodes[0]
		corruptFile(t, node, getBlobPath(blobs[0]))
		corruptFile(t, node, teststores.GetModelPath(models[0].Optimizer))
		corruptFile(t, node, teststores.GetModelPath(models[2].Quantized))
		testutil.RequireNoError(t, node.FS.RemoveAll(teststores.BlobDirectory+"/2"))
		waitForPlacement(t, cluster, 0b1, blobs)
		waitForModelFiles(t, node, 3, models...)
	})
}

// unreadableModels fails to open the model files whose paths it holds, until they are replaced.
type unreadableModels struct {
	vfs.FS
	paths *sync.Map
}

func (d unreadableModels) Open(path string, options ...pebblevfs.OpenOption) (vfs.File, error) {
	if _, isUnreadable := d.paths.Load(path); isUnreadable {
		return nil, syscall.EIO
	}
	return d.FS.Open(path, options...)
}

func (d unreadableModels) Rename(oldPath, newPath string) error {
	defer d.paths.Delete(newPath)
	return d.FS.Rename(oldPath, newPath)
}

func TestUnreadableModelFileIsKeptUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		_, models := runRounds(cluster, 2)
		cluster.StopDepots(testcommittee.AllDepots)
		node, path, unreadablePaths := cluster.Nodes[0], teststores.GetModelPath(models[0].Model), &sync.Map{}
		unreadablePaths.Store(path, true)
		node.WrapFS = func(fs vfs.FS) vfs.FS { return unreadableModels{fs, unreadablePaths} }
		node.Start()
		waitForScrubbing(t, node)
		if count := node.CountModelFiles(models[0]); count != 3 {
			t.Fatalf("store has %d files of the model after a read error, expected 3", count)
		}
		cluster.Nodes[1].Start()
		testutil.WaitUntil(t, "the unreadable file is replaced", func() bool {
			_, isUnreadable := unreadablePaths.Load(path)
			return !isUnreadable
		})
	})
}

func TestLackOfResourcesIsNotCorruption(t *testing.T) {
	t.Parallel()
	for _, resourceErr := range []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
			blobs, _ := runRounds(cluster, 2)
			node := cluster.Nodes[0]
			node.Stop()
			var isExhausted atomic.Bool
			var writeCount atomic.Int32
			node.WrapFS = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					isContent := strings.HasPrefix(operation.Path, teststores.ModelDirectory) || strings.HasPrefix(operation.Path, teststores.BlobDirectory+"/1/")
					if isContent && isExhausted.Load() && operation.Kind == errorfs.OpOpen {
						return resourceErr
					} else if isContent && isExhausted.Load() && operation.Kind == errorfs.OpCreate {
						writeCount.Add(1)
					}
					return nil
				}))
			}
			node.Start()
			waitForScrubbing(t, node)
			isExhausted.Store(true)
			_, err := node.Send(httpclient.Request{Path: httpapi.FormatBlobPath(blobs[0].Key.Round, blobs[0].Key.Unit)})
			testchain.RequireCode(t, err, protocol.CodeOverloaded)
			waitForScrubbing(t, node)
			testutil.RequireEqual(t, "corrupt blobs", node.GetMetric("fedledger_repair_corrupt_blobs_total", ""), 0)
			testutil.RequireEqual(t, "rewritten files", writeCount.Load(), 0)
		})
	}
}

func TestDamagedRecordOfAPackCostsOneDownload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		blobs, _ := runRounds(cluster, 1)
		node, directory := cluster.Nodes[0], teststores.BlobDirectory+"/1"
		testutil.RequireNoError(t, node.FS.RemoveAll(directory))
		waitForPlacement(t, cluster, 0b1, blobs) // The restored blobs are in packs.
		waitForScrubbing(t, node)
		restoredCount := node.GetMetric("fedledger_repair_restored_files_total", "blob")
		path := directory + "/" + slices.Min(testutil.RequireValue(node.FS.List(directory)))
		content := testutil.RequireValue(vfs.ReadFile(node.FS, path))
		content[len(blobs[0].Data)] ^= 1 // The first record ends after this byte.
		testutil.RequireNoError(t, vfs.WriteFileAtomic(node.FS, path, content))
		waitForPlacement(t, cluster, 0b1, blobs)
		waitForScrubbing(t, node)
		testutil.RequireEqual(t, "restored blobs", node.GetMetric("fedledger_repair_restored_files_total", "blob"), restoredCount+1)
	})
}

func TestDamageFoundWhileServingIsRepaired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, models := runRounds(cluster, 3)
		node := cluster.Nodes[0]
		corruptFile(t, node, getBlobPath(blobs[0]))
		corruptFile(t, node, teststores.GetModelPath(models[0].Model))
		testutil.RequireNoError(t, node.OpenBlobs().DeleteBlob(blobs[21].Key))
		for _, blob := range []teststores.Blob{blobs[0], blobs[21]} {
			testutil.WaitUntil(t, "the store serves and holds the blob", func() bool {
				actual, _ := node.Send(httpclient.Request{Path: httpapi.FormatBlobPath(blob.Key.Round, blob.Key.Unit)})
				return bytes.Equal(actual, blob.Data) && node.HasBlob(blob)
			})
		}
		testutil.WaitUntil(t, "the store serves the model", func() bool {
			actual, _ := node.Send(httpclient.Request{Path: httpapi.FormatModelPath(models[0].Model)})
			return protocol.HashBytes(actual) == models[0].Model
		})
		if count := node.GetMetric("fedledger_repair_scrubbing_passes_total", ""); count != 0 {
			t.Fatalf("the repair waited for %v scrubbing passes", count)
		}
	})
}

func TestReplicasOfLostHoldersAreRebuilt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		blobs, _ := runRounds(cluster, 2)
		// Depot 0 is unreachable. Depot 1 answers everything, but with wrong bytes for blobs.
		cluster.StopDepots(0b11)
		cluster.Nodes[1].WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.HasPrefix(request.URL.Path, peers.PathBlobPrefix) {
					_, _ = writer.Write(make([]byte, len(blobs[0].Data)))
				} else {
					honest.ServeHTTP(writer, request)
				}
			})
		}
		cluster.Nodes[1].Start()
		for _, blob := range blobs {
			testutil.WaitUntil(t, "the five honest depots hold the blob", func() bool {
				return !slices.ContainsFunc(cluster.Nodes[2:], func(node *teststores.Node) bool { return !node.HasBlob(blob) })
			})
		}
		cluster.Nodes[0].Start()
		testutil.WaitUntil(t, "only the Byzantine store counts as lost", func() bool {
			return cluster.Nodes[2].GetMetric("fedledger_repair_lost_stores", "") == 1
		})
	})
}

func TestRenamedStoreKeepsItsDowntime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Parameters.RepairDelay = 3000 }})
		blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		cluster.StopDepots(0b1)
		substitutes, storeIndex := cluster.ListNodes(testcommittee.AllDepots&^testchain.FirstQuorum), 0
		var renameTime time.Time
		testutil.WaitUntil(t, "a substitute holds each blob", func() bool {
			if time.Since(renameTime) > time.Second {
				storeIndex, renameTime = storeIndex+1, time.Now()
				cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{
					DepotIndex: 0, Endpoints: teststores.NewEndpoints(0, storeIndex),
				}}))
				cluster.CloseRound()
			}
			return !slices.ContainsFunc(blobs, func(blob teststores.Blob) bool { return !substitutes[0].HasBlob(blob) && !substitutes[1].HasBlob(blob) })
		})
	})
}

func TestBlobsMoveWhenSiblingsAreAddedAndRemoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, _ := runRounds(cluster, 2)
		setStores := func(storeIndexes ...int) {
			cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{
				DepotIndex: 3, Endpoints: teststores.NewEndpoints(3, storeIndexes...),
			}}))
		}
		setStores(0, 1, 2)
		for _, entry := range teststores.NewEndpoints(3, 1, 2).Stores {
			cluster.AddNode(3, entry).Start()
		}
		waitForPlacement(t, cluster, 0b1000, blobs)
		laterBlobs, _ := runRounds(cluster, 1)
		setStores(1, 2) // The removed store keeps running, and hands its blobs over.
		waitForPlacement(t, cluster, 0b1000, append(blobs, laterBlobs...))
	})
}
