package validator

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestValidatorThatNoPeerHearsIsNotReady(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		var isPortOpen atomic.Bool
		for _, node := range cluster.nodes {
			node.config.Stack.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == cluster.nodes[0].address && !isPortOpen.Load() {
					return nil, syscall.ECONNREFUSED
				}
				return cluster.stack.OpenConnection(ctx, network, address)
			}
		}
		checkReadiness := func(nodeIndex int) error {
			_, err := cluster.client.Fetch(t.Context(), cluster.getTarget(nodeIndex), httpclient.Request{Path: "/v1/readiness"}, 0)
			return err
		}
		isPortOpen.Store(true)
		cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
		cluster.waitForStatus(0, "is ready", func(status Status) bool { return status.IsReady })
		isPortOpen.Store(false)
		for nodeIndex := 1; nodeIndex < testcommittee.DepotCount; nodeIndex++ { // A restart ends the streams from node 0.
			cluster.stopNodes(nodeIndex)
			cluster.startNodes(nodeIndex)
			cluster.waitForStatus(nodeIndex, "votes", isVoting)
		}
		time.Sleep(3 * time.Second)
		if status := cluster.nodes[0].validator.GetStatus(); status.IsReady || status.LivePeerCount != 6 {
			t.Fatalf("status is %+v, expected six live peers and no readiness", status)
		}
		testchain.RequireCode(t, checkReadiness(0), protocol.CodeNotYetAvailable)
		testutil.RequireNoError(t, checkReadiness(1))
		isPortOpen.Store(true)
		testutil.WaitUntil(t, "node 0 is ready", func() bool { return checkReadiness(0) == nil })
	})
}

func TestOutdatedBootstrapAddressesDoNotPreventVoting(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		for _, node := range cluster.nodes[1:4] {
			peer := BootstrapPeer{Key: node.config.Key.GetPublicKey(), Address: "former-" + node.address}
			cluster.nodes[0].config.BootstrapPeers = append(cluster.nodes[0].config.BootstrapPeers, peer)
		}
		cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
		cluster.waitForStatus(0, "votes", isVoting)
	})
}

func TestValidatorWhoseDiskHangsIsNotReady(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		var isHanging atomic.Bool
		resumed := make(chan struct{})
		cluster.nodes[0].config.FS = errorfs.Wrap(cluster.nodes[0].config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isHanging.Load() && strings.HasSuffix(operation.Path, voteLogFileName) {
				<-resumed
			}
			return nil
		}))
		cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
		isReady := func(status Status) bool { return status.IsReady }
		cluster.waitForStatus(0, "is ready", isReady)
		isHanging.Store(true)
		time.Sleep(12 * time.Second)
		status := cluster.nodes[0].validator.GetStatus()
		close(resumed)
		testutil.RequireEqual(t, "readiness with a hanging disk", status.IsReady, false)
		cluster.waitForStatus(0, "is ready again", isReady)
	})
}

// Node 0 gets no block from its bootstrap peer, so only that peer's own answer can name the new store.
func TestValidatorWithAnOutdatedRosterFindsTheStoreOfABootstrapPeer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const storeAddress = "moved-store.invalid:7401"
		cluster := newTestCluster(t, 8)
		cluster.startNodes(1, 2, 3, 4, 5)
		cluster.waitForOpenRound(1)
		endpoints := protocol.Endpoints{ValidatorAddress: cluster.nodes[1].address, Stores: []protocol.Store{{Name: "moved", Address: storeAddress}}}
		cluster.commitEntry(1, cluster.ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: 1, Endpoints: endpoints}}))
		var hasRequestedHead atomic.Bool
		listener := testutil.RequireValue(cluster.stack.OpenListener(t.Context(), storeAddress))
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			return httpserver.Serve(ctx, cluster.stack, listener, httpserver.Options{
				Key: cluster.ledger.StoreKeys[1],
				Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					hasRequestedHead.CompareAndSwap(false, request.URL.Path == httpapi.PathHead)
				}),
			})
		})
		config := &cluster.nodes[0].config
		config.Interceptor = messageDiscarder{&voteCounter{}}
		config.BootstrapPeers = []BootstrapPeer{{Key: cluster.nodes[1].config.Key.GetPublicKey(), Address: cluster.nodes[1].address}}
		cluster.startNodes(0)
		testutil.WaitUntil(t, "node 0 asks the moved store for its head", hasRequestedHead.Load)
	})
}

// messageDiscarder is an Interceptor whose engine receives nothing.
type messageDiscarder struct{ Interceptor }

func (messageDiscarder) InterceptReceive(protocol.PublicKey, *engine.Message) *engine.Message {
	return nil
}
