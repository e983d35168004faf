package store_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The link has no limit, as on loopback. 128 MiB/s take about half of a core.
func TestOneAddressCausesBoundedWorkOnAFastLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, maxWorkSize = 8, 140 << 20
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Schema.Tensors[0].Shape = []uint32{1 << 18} }})
		cluster.StartDepots(protocol.AllDepots)
		cluster.WaitForModel(protocol.AllDepots)
		oldUpdate, base := cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))[0].Key, cluster.Model.Hashes.Quantized
		cluster.RunRound(cluster.NewBlobs(4, testchain.FirstQuorum))
		cluster.WaitForModel(protocol.AllDepots)
		node, patchPath := cluster.Nodes[0], httpapi.FormatPatchPath(cluster.Model.Hashes.Quantized, base, 0)
		testutil.WaitUntil(t, "the store is in round 3", func() bool { return node.Daemon.GetStatus().Round.Number == 3 })
		patchSize := len(testutil.RequireValue(node.Send(transport.Request{Path: patchPath})))
		// repeatRequest returns early once the requests, of workSize bytes each, exceed maxWorkSize per second.
		repeatRequest := func(request transport.Request, workSize int, duration time.Duration) int {
			var totalSize atomic.Int64
			var readers sync.WaitGroup
			for endTime, index := time.Now().Add(duration), 0; index < connectionCount; index++ {
				readers.Go(func() {
					for time.Now().Before(endTime) && totalSize.Load() <= maxWorkSize*int64(duration/time.Second) {
						if _, err := node.Send(request); err != nil {
							t.Errorf("%s %s: %v", request.Method, request.Path, err)
							return
						}
						totalSize.Add(int64(workSize))
					}
				})
			}
			readers.Wait()
			return int(totalSize.Load())
		}
		head := transport.Request{Method: http.MethodHead, Path: patchPath}
		repeatRequest(head, patchSize, 8*time.Second) // The pacer finds the rate of the link.
		for _, test := range []struct {
			request  transport.Request
			workSize int
		}{
			{head, patchSize},
			{transport.Request{Path: patchPath}, patchSize},
			{transport.Request{Path: httpapi.FormatReceiptPath(oldUpdate.Round, oldUpdate.Unit)}, 256 << 10},
		} {
			if actual := repeatRequest(test.request, test.workSize, time.Second); actual < maxWorkSize/2 || actual > maxWorkSize {
				t.Errorf("%s %s caused work for %d bytes in one second, expected %d to %d", test.request.Method, test.request.Path, actual, maxWorkSize/2, maxWorkSize)
			}
		}
	})
}
