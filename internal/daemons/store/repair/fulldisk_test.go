package repair_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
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
		cluster.StartDepots(protocol.AllDepots)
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
