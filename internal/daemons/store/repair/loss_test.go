package repair_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// requireNoLoss polls node for a minute.
func requireNoLoss(t *testing.T, node *teststores.Node) {
	t.Helper()
	if testutil.PollUntil(100*time.Millisecond, func() bool { return node.GetMetric("fedledger_repair_lost_files", "") > 0 }) {
		t.Errorf("store reports %v lost files, although they have expired", node.GetMetric("fedledger_repair_lost_files", ""))
	}
}

func TestExpiryThatTheLedgerOfAStoreLacksIsNoLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		node := cluster.Nodes[0]
		var isLagging atomic.Bool
		for _, peer := range cluster.Nodes[1:] {
			peer.WrapHandler = func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if isLagging.Load() && strings.HasPrefix(request.URL.Path, "/v1/blocks/") {
						writer.WriteHeader(http.StatusServiceUnavailable)
					} else {
						honest.ServeHTTP(writer, request)
					}
				})
			}
		}
		cluster.StartDepots(testcommittee.AllDepots)
		blobs, _ := runRounds(cluster, 3)
		waitForReadiness(t, cluster, node)
		node.Stop()
		height := cluster.Chain.GetSnapshot().Header.Height
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		for _, peer := range cluster.Nodes[1:] {
			for _, blob := range blobs[:21] {
				testutil.WaitUntil(t, "round 1 is deleted", func() bool { return !peer.HasBlob(blob) })
			}
		}
		isLagging.Store(true)
		cluster.SetFilter(testcommittee.AllDepots, func(item *httpapi.FeedItem) { *item = httpapi.FeedItem{} })
		testutil.RequireNoError(t, node.FS.RemoveAll(teststores.BlobDirectory+"/1"))
		node.Start()
		requireNoLoss(t, node)
		testutil.RequireEqual(t, "height", node.Daemon.GetStatus().Height, height)
	})
}
