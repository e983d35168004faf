package publication_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newSlicedOptions selects blobs of which 57 are as large as a sum.
func newSlicedOptions(storeCount int, parameterCount uint32) teststores.Options {
	return teststores.Options{StoresPerDepot: storeCount, UnitCount: 128, ChangeConfig: func(config *protocol.Config) {
		config.Schema.Groups[0].Encoding, config.Schema.Tensors[0].Shape = protocol.EncodingSliced8, []uint32{parameterCount}
	}}
}

func TestOnlyHolderSetsLargerThanTheirSumHaveOne(t *testing.T) {
	for _, storeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d stores per depot", storeCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, newSlicedOptions(storeCount, 4096))
				interceptRequests(cluster, func(request *http.Request) {
					_, holders, isSum := strings.Cut(request.URL.Path, "sums/")
					holders, _, _ = strings.Cut(holders, "-")
					if isSum && holders != "00" && holders != fmt.Sprintf("%02x", byte(testchain.FirstQuorum)) {
						t.Errorf("a store requested %s, the sum of a small holder set", request.URL.Path)
					}
				})
				startAtDeadline(cluster)
				blobs := cluster.NewBlobs(57, testchain.FirstQuorum)
				for unitIndex := len(blobs); unitIndex < 128; unitIndex++ {
					blobs = append(blobs, cluster.NewBlob(unitIndex, allHolderSets[1+unitIndex%20], 1))
				}
				commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[:120])
				cluster.RunRound(blobs[120:])
				cluster.WaitForModel(testcommittee.AllDepots)
			})
		})
	}
}

func TestHostileDepotsCannotChangeOrStopAModelOfSmallSets(t *testing.T) {
	for name, behavior := range hostileBehaviors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := teststores.NewCluster(t, newSlicedOptions(1, 4096))
				installBehavior(cluster, behavior)
				cluster.StartDepots(testcommittee.AllDepots)
				cluster.RunRound(cluster.NewBlobs(128, listWorstHolderSets()...))
				cluster.WaitForModel(^hostileDepots)
			})
		})
	}
}

// slowDraftDisk takes tileDuration for each write to a draft, while isSlow.
type slowDraftDisk struct {
	vfs.FS
	isSlow                   atomic.Bool
	createdCount, writeCount atomic.Int32
}

const tileDuration = 10 * time.Millisecond

type slowDraft struct {
	vfs.File
	disk *slowDraftDisk
}

func (d *slowDraftDisk) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	if err != nil || !d.isSlow.Load() || !strings.Contains(path, "/drafts/") {
		return file, err
	}
	d.createdCount.Add(1)
	return slowDraft{file, d}, nil
}

func (d slowDraft) WriteAt(data []byte, offset int64) (int, error) {
	d.disk.writeCount.Add(1)
	time.Sleep(tileDuration)
	return d.File.WriteAt(data, offset)
}

// startSlowSpeculation returns once the first store is writing a speculative model of tileCount tiles.
func startSlowSpeculation(t *testing.T, tileCount int) (*teststores.Cluster, *slowDraftDisk, []teststores.Blob) {
	cluster, disk := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
		spec := config.Schema.Tensors[0]
		for config.Schema.Tensors = nil; len(config.Schema.Tensors) < tileCount; {
			spec.Name, spec.Shape = fmt.Sprintf("tensor%03d", len(config.Schema.Tensors)), []uint32{16}
			config.Schema.Tensors = append(config.Schema.Tensors, spec)
		}
	}}), &slowDraftDisk{}
	cluster.Nodes[0].WrapFS = func(inner vfs.FS) vfs.FS {
		disk.FS = inner
		return disk
	}
	startAtDeadline(cluster)
	disk.isSlow.Store(true)
	blobs := cluster.NewBlobs(12, testchain.FirstQuorum)
	cluster.StoreBlobs(testcommittee.AllDepots, blobs)
	cluster.CommitBlobs(blobs[:11])
	for disk.writeCount.Load() < 10 {
		time.Sleep(time.Millisecond)
	}
	return cluster, disk, blobs[11:]
}

func TestFurtherUpdateCancelsASpeculationBetweenTiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tileCount = 400
		cluster, disk, lateBlobs := startSlowSpeculation(t, tileCount)
		cluster.CommitBlobs(lateBlobs)
		time.Sleep(90 * tileDuration) // The next speculation waits for a second.
		if count := disk.writeCount.Load(); count > tileCount {
			t.Errorf("the outdated speculation made %d of %d writes", count, 3*tileCount)
		}
		testutil.RequireEqual(t, "remaining drafts", len(testutil.RequireValue(disk.List(teststores.ModelDirectory+"/drafts"))), 0)
		disk.isSlow.Store(false)
		cluster.CloseRound()
		cluster.WaitForCertificate()
		cluster.WaitForModel(testcommittee.AllDepots)
	})
}

func TestCutoffContinuesASpeculationWithTheSameUpdates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, disk, _ := startSlowSpeculation(t, 100)
		cluster.CloseRound()
		cluster.WaitForCertificate()
		cluster.WaitForModel(testcommittee.AllDepots)
		testutil.RequireEqual(t, "created drafts", disk.createdCount.Load(), 3)
	})
}

func TestCrashBetweenTilesYieldsTheSameModel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, disk, _ := startSlowSpeculation(t, 100)
		base, node := cluster.Model.Hashes, cluster.Nodes[0]
		cluster.CloseRound()
		node.Crash()
		testutil.RequireEqual(t, "files of the base model", node.CountModelFiles(base), 3)
		testutil.RequireEqual(t, "files of the interrupted model", node.CountModelFiles(cluster.Model.Hashes), 0)
		cluster.StopDepots(0b1111000) // The certificate then needs the crashed store.
		disk.isSlow.Store(false)
		node.Start()
		cluster.WaitForModel(testcommittee.AllDepots)
		cluster.WaitForCertificate()
	})
}

// meteredDisk has capacityBytes for the drafts of models. Its other files take no space.
type meteredDisk struct {
	vfs.FS
	capacityBytes uint64
}

func (d meteredDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	usage := pebblevfs.DiskUsage{AvailBytes: d.capacityBytes, TotalBytes: d.capacityBytes}
	names, _ := d.List(teststores.ModelDirectory + "/drafts") // The first draft creates the directory.
	for _, name := range names {
		if info, err := d.Stat(teststores.ModelDirectory + "/drafts/" + name); err == nil {
			usage.AvailBytes -= uint64(info.Size())
		}
	}
	return usage, nil
}

func TestSpeculativeModelTakesNoSpaceFromLaterUpdates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		schema := &cluster.Chain.GetSnapshot().Config.Schema
		requiredBytes := blobfiles.DefaultReserveBytes + uint64(schema.GetBlobSize()) + aggregate.GetVersionSize(&protocol.Config{Schema: *schema})
		sufficient, insufficient := cluster.Nodes[0], cluster.Nodes[6]
		sufficient.WrapFS = func(inner vfs.FS) vfs.FS { return meteredDisk{inner, requiredBytes} }
		insufficient.WrapFS = func(inner vfs.FS) vfs.FS { return meteredDisk{inner, requiredBytes - 1} }
		checkStatus := func(phase string) {
			t.Helper()
			testutil.RequireEqual(t, phase+": sufficient disk is full", sufficient.Daemon.GetStatus().IsDiskFull, false)
			testutil.RequireEqual(t, phase+": insufficient disk is full", insufficient.Daemon.GetStatus().IsDiskFull, true)
		}
		startAtDeadline(cluster)
		checkStatus("before the speculation")
		blobs := cluster.NewBlobs(13, testchain.FirstQuorum)
		commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[:11])
		checkStatus("first speculation")
		commitAndSpeculate(t, cluster, testcommittee.AllDepots, blobs[11:12])
		checkStatus("second speculation")
		cluster.RunRound(blobs[12:])
		cluster.WaitForModel(testcommittee.AllDepots)
		checkStatus("next round")
	})
}
