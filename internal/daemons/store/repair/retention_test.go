package repair_test

import (
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// waitForBlobsFrom waits until node has no blob before firstRound, and checks that it has all later ones.
func waitForBlobsFrom(t *testing.T, node *teststores.Node, blobs []teststores.Blob, firstRound uint64) {
	t.Helper()
	testutil.WaitUntil(t, "the expired blobs are deleted", func() bool {
		return !slices.ContainsFunc(blobs, func(blob teststores.Blob) bool { return blob.Key.Round < firstRound && node.HasBlob(blob) })
	})
	for _, blob := range blobs {
		if blob.Key.Round >= firstRound && blob.Holders.Contains(node.DepotIndex) && !node.HasBlob(blob) {
			t.Fatalf("depot %d deleted a blob of round %d, expected retention from round %d", node.DepotIndex, blob.Key.Round, firstRound)
		}
	}
}

// waitForScrubbing leaves the store the time of two passes to delete what it must not.
func waitForScrubbing(t *testing.T, node *teststores.Node) {
	t.Helper()
	const name = "fedledger_repair_scrubbing_passes_total"
	passCount := node.GetMetric(name, "")
	testutil.WaitUntil(t, "the store has scrubbed twice", func() bool { return node.GetMetric(name, "") >= passCount+2 })
}

func TestRetentionAfterFiveRounds(t *testing.T) {
	for name, test := range map[string]struct {
		retention                       protocol.Retention
		firstBlobRound, firstModelRound int
	}{
		"models outlive blobs":                 {protocol.Retention{BlobRounds: 1, ModelRounds: 3}, 5, 3},
		"base models of retained blobs remain": {protocol.Retention{BlobRounds: 3, ModelRounds: 1}, 3, 2},
		"models forever":                       {protocol.Retention{BlobRounds: 2}, 4, 0},
		"blobs forever keep all base models":   {protocol.Retention{ModelRounds: 1}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, teststores.Options{Retention: test.retention, ChangeConfig: shortenRepairDelay})
				initialModel := cluster.Model.Hashes
				blobs, models := runRounds(cluster, 5)
				models = slices.Insert(models, 0, initialModel) // The index is now the round.
				for _, node := range cluster.Nodes[:2] {
					waitForModelFiles(t, node, 0, models[1:max(1, test.firstModelRound)]...)
					waitForScrubbing(t, node)
					waitForBlobsFrom(t, node, blobs, uint64(test.firstBlobRound))
					for round, model := range models {
						expected := protocol.CodeExpired
						if round >= test.firstModelRound || round == 0 { // The initial model is still the released one.
							expected = ""
						}
						_, err := node.Send(httpclient.Request{Path: httpapi.FormatModelPath(model.Optimizer)})
						testchain.RequireCode(t, err, expected)
					}
				}
			})
		})
	}
}

func TestBlobsOutliveRetentionUntilFiveDepotsHaveTheModel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1}, ChangeConfig: shortenRepairDelay})
		initialModel, node := cluster.Model.Hashes, cluster.Nodes[0]
		cluster.StopDepots(0b1110000)
		blobs, models := runRounds(cluster, 3)
		waitForScrubbing(t, node)
		waitForBlobsFrom(t, node, blobs, 1)
		if node.CountModelFiles(initialModel) != 3 || node.CountModelFiles(models[0]) != 3 {
			t.Fatal("store deleted the base model of a round whose blobs it must keep")
		}
		cluster.StartDepots(0b0010000)
		waitForBlobsFrom(t, node, blobs, 3)
		waitForModelFiles(t, node, 0, models[0])
	})
}

func TestCurrentModelAndRollbackTargetNeverExpire(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		runRounds(cluster, 1)
		target, node := cluster.Model, cluster.Nodes[0]
		_, models := runRounds(cluster, 3)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
			Round: 1, Model: target.Hashes, Schema: protocol.HashValue(&cluster.Chain.GetSnapshot().Config.Schema),
		}}))
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		waitForModelFiles(t, node, 0, models[0])
		for range 4 { // Void rounds keep the restored model beyond its retention.
			cluster.CloseRound()
		}
		waitForScrubbing(t, node)
		waitForModelFiles(t, node, 3, target.Hashes, models[2])
		cluster.Model = target
		cluster.RunRound(cluster.NewBlobs(21, allHolderSets...))
		waitForModelFiles(t, node, 0, models...)
	})
}

// fullDisk has space only for the ledger.
type fullDisk struct{ vfs.FS }

func (d fullDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: blobfiles.DefaultReserveBytes / 4}, nil
}

func (d fullDisk) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(path, teststores.BlobDirectory) || strings.HasPrefix(path, teststores.ModelDirectory) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(path, category)
}

func TestRetentionProposalFreesFullDisks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, models := runRounds(cluster, 3)
		cluster.StopDepots(testcommittee.AllDepots)
		for _, node := range cluster.Nodes {
			node.WrapFS = func(fs vfs.FS) vfs.FS { return fullDisk{fs} }
		}
		cluster.StartDepots(testcommittee.AllDepots)
		for _, node := range cluster.Nodes {
			if days := node.Daemon.GetStatus().DiskDaysLeft; days == nil || *days != 0 {
				t.Fatalf("days of disk left are %v, expected 0", days)
			}
			waitForBlobsFrom(t, node, blobs, 1)
		}
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		for _, node := range cluster.Nodes {
			waitForBlobsFrom(t, node, blobs, 3)
			waitForModelFiles(t, node, 0, models[0])
		}
	})
}

// exhaustedDisk has no space, not even for the ledger, while the blobs of round 1 exist.
type exhaustedDisk struct{ vfs.FS }

func (d exhaustedDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	if _, err := d.Stat(teststores.BlobDirectory + "/1"); err == nil {
		return pebblevfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return pebblevfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestRetentionProposalFreesADiskWithoutSpaceForTheLedger(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		blobs, _ := runRounds(cluster, 3)
		node, otherDepots := cluster.Nodes[0], testcommittee.AllDepots.Remove(0)
		node.Stop()
		node.WrapFS = func(fs vfs.FS) vfs.FS { return exhaustedDisk{fs} }
		node.Start()
		storedHeight := node.Daemon.GetStatus().Height
		for range 2 {
			cluster.RunRound(cluster.NewBlobs(12, teststores.ListHolderSets(otherDepots, testcommittee.Quorum)...))
			cluster.WaitForModel(otherDepots)
		}
		testutil.RequireEqual(t, "height on the exhausted disk", node.Daemon.GetStatus().Height, storedHeight)
		waitForBlobsFrom(t, node, blobs, 1)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 3, ModelRounds: 3}}))
		waitForBlobsFrom(t, node, blobs, 3)
		cluster.WaitForModel(testcommittee.AllDepots)
	})
}

// nearlyFullDisk has half of the default reserve left.
type nearlyFullDisk struct{ vfs.FS }

func (d nearlyFullDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: blobfiles.DefaultReserveBytes / 2}, nil
}

func TestModelFilesLeaveHalfOfTheReserveToTheLedger(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		node, otherDepots := cluster.Nodes[0], testcommittee.AllDepots.Remove(0)
		node.Stop()
		node.WrapFS = func(fs vfs.FS) vfs.FS { return nearlyFullDisk{fs} }
		node.Start()
		cluster.RunRound(cluster.NewBlobs(12, teststores.ListHolderSets(otherDepots, testcommittee.Quorum)...))
		cluster.WaitForModel(otherDepots)
		waitForScrubbing(t, node)
		if count := node.CountModelFiles(cluster.Model.Hashes); count != 0 {
			t.Fatalf("store wrote %d model files into the space of the ledger, expected 0", count)
		}
	})
}

// agedFiles reports the age of the paths that it lists.
type agedFiles struct {
	vfs.FS
	ages map[string]time.Duration
}

type agedFileInfo struct {
	pebblevfs.FileInfo
	age time.Duration
}

func (i agedFileInfo) ModTime() time.Time { return i.FileInfo.ModTime().Add(-i.age) }

func (d agedFiles) Stat(path string) (pebblevfs.FileInfo, error) {
	info, err := d.FS.Stat(path)
	if err != nil {
		return nil, err
	}
	return agedFileInfo{info, d.ages[path]}, nil
}

// The feeds of hostile validators and of one that syncs itself are idle, although the ledger is old.
func TestModelFilesNewerThanTheLedgerAreNotDeletedAsUnreferenced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		cluster := startCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		node := cluster.Nodes[0]
		node.Stop()
		newerPath, olderPath := teststores.GetModelPath(protocol.Hash{1}), teststores.GetModelPath(protocol.Hash{2})
		ages := map[string]time.Duration{newerPath: 8 * day, olderPath: 38 * day}
		for path := range ages {
			testutil.RequireNoError(t, vfs.WriteFileAtomic(node.FS, path, nil))
		}
		node.ClockOffset, node.WrapFS = 30*day, func(fs vfs.FS) vfs.FS { return agedFiles{fs, ages} }
		node.Start()
		testutil.WaitUntil(t, "the file from before the last block is deleted", func() bool {
			_, err := node.FS.Stat(olderPath)
			return err != nil
		})
		waitForScrubbing(t, node)
		_, err := node.FS.Stat(newerPath)
		testutil.RequireNoError(t, err)
	})
}

func TestModelFileThatExpiresDuringItsDownloadIsDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: shortenRepairDelay})
		var shouldDelay, wasDelayed atomic.Bool
		released := make(chan struct{})
		for _, peer := range cluster.Nodes[1:] {
			peer.WrapHandler = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if !shouldDelay.Load() || !strings.Contains(request.URL.Path, "/models/") {
						honest.ServeHTTP(writer, request)
						return
					}
					response := httptest.NewRecorder()
					honest.ServeHTTP(response, request)
					wasDelayed.Store(true)
					_ = notify.WaitForChannel(request.Context(), released)
					maps.Copy(writer.Header(), response.Header())
					writer.WriteHeader(response.Code)
					_, _ = response.Body.WriteTo(writer)
				})
			}
		}
		cluster.StartDepots(testcommittee.AllDepots)
		_, models := runRounds(cluster, 3)
		node := cluster.Nodes[0]
		restoredCount := node.GetMetric("fedledger_repair_restored_files_total", "")
		shouldDelay.Store(true)
		testutil.RequireNoError(t, node.FS.Remove(teststores.GetModelPath(models[0].Model)))
		testutil.WaitUntil(t, "the store downloads the file", wasDelayed.Load)
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		waitForModelFiles(t, node, 0, models[0])
		close(released)
		testutil.WaitUntil(t, "the download has ended", func() bool { return node.GetMetric("fedledger_repair_restored_files_total", "") > restoredCount })
		testutil.RequireEqual(t, "number of files of the expired model", node.CountModelFiles(models[0]), 0)
	})
}

func TestIgnoredClockStepDeletesNoUnreferencedModelFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const step = 8 * 24 * time.Hour
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.RoundPeriod, config.Parameters.RepairDelay = 3_600_000, 24_000
		}})
		node, content := cluster.Nodes[0], []byte("staged model")
		path := teststores.GetModelPath(protocol.HashBytes(content))
		testutil.RequireNoError(t, errors.Join(vfs.MakeDirectory(node.FS, teststores.ModelDirectory), vfs.WriteFileAtomic(node.FS, path, content)))
		time.Sleep(step) // The file is now as old as the step will make it look.
		node.ClockOffset = -step
		node.Start()
		for elapsed := protocol.Milliseconds(1000); elapsed <= 10_000; elapsed += 1000 {
			time.Sleep(time.Second)
			node.ClockStep.Store(int64(step))
			cluster.Append(testchain.StartTime.Add(elapsed))
			cluster.Publish()
		}
		testutil.RequireEqual(t, "ignored step", node.Daemon.GetStatus().IgnoredClockStep.ToDuration(), step)
		testutil.RequireEqual(t, "a scrubbing pass has ended", node.GetMetric("fedledger_repair_scrubbing_passes_total", "") > 0, true)
		testutil.RequireValue(node.FS.Stat(path))
	})
}

func TestSilentStoresOfOneDepotDoNotHoldARepairBeyondItsExpiry(t *testing.T) {
	t.Parallel()
	for name, isModelAbsent := range map[string]bool{"blobs": false, "model file": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, teststores.Options{})
				_, models := runRounds(cluster, 4)
				endpoints, node := teststores.NewEndpoints(6, 0, 1, 2, 3, 4), cluster.Nodes[0]
				for _, entry := range endpoints.Stores[1:] {
					listener := cluster.OpenListener(entry.Address) // It accepts no connection.
					defer func() { _ = listener.Close() }()
				}
				cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: 6, Endpoints: endpoints}}))
				for _, other := range cluster.Nodes[1:] { // They have applied the expiry first.
					if isModelAbsent {
						testutil.RequireNoError(t, other.FS.Remove(teststores.GetModelPath(models[0].Model)))
					} else {
						testutil.RequireNoError(t, other.OpenBlobs().DeleteRound(1))
					}
				}
				rebuildStore(node)
				time.Sleep(3 * time.Second)
				cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
				blobs := cluster.NewBlobs(1, testchain.FirstQuorum) // The round is void.
				cluster.StoreBlobs(testcommittee.AllDepots.Remove(0), blobs)
				cluster.CommitBlobs(blobs)
				cluster.CloseRound()
				time.Sleep(5 * time.Second)
				requireHeldBlobs(t, node, blobs)
			})
		})
	}
}
