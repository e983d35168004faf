package localledger_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The feeds that depot 0 starts with deliver one block with its checkpoint in two seconds.
func TestSlowFeedsDoNotStarveAnEmptyStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		for range 200 {
			cluster.CommitEntries()
		}
		serveSlowly := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			height, _ := httpserver.ParseQueryUint(request, httpapi.QueryFromHeight, 1)
			for ; height < uint64(len(cluster.Blocks)); height++ {
				item := httpapi.FeedItem{Block: cluster.Blocks[height], Checkpoint: cluster.SignCheckpoint(height + 1)}
				_, _ = writer.Write(protocol.AppendFrame(nil, protocol.Encode(&item)))
				if http.NewResponseController(writer).Flush() != nil || notify.WaitForDuration(request.Context(), 2*time.Second) != nil {
					return
				}
			}
		})
		cluster.StopValidators(0b111)
		for _, depotIndex := range []int{1, 2} {
			cluster.StartServer(teststores.NewEndpoints(depotIndex).ValidatorAddress, httpserver.Options{Handler: serveSlowly, Key: cluster.ValidatorKeys[depotIndex]})
		}
		cluster.StartDepots(0b1111001)
		testutil.WaitUntil(t, "depot 0 has all blocks", func() bool { return cluster.Nodes[0].Daemon.GetStatus().CheckpointSize == uint64(len(cluster.Blocks)) })
	})
}
