package ledgersync_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// commitHostileEndpoints lets the operator of depot 5 commit addresses that no URL parser accepts,
// and the operator of depot 6 those of depot 1. All dials stay on the in-memory network.
func commitHostileEndpoints(cluster *teststores.Cluster) {
	unparsable := protocol.Endpoints{ValidatorAddress: "[.]:1", Stores: []protocol.Store{{Name: "../%s\u202e", Address: "[:]:1"}}}
	for index, endpoints := range []protocol.Endpoints{unparsable, cluster.Chain.GetSnapshot().Roster[1].Endpoints} {
		cluster.CommitEntries(cluster.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(5 + index), Endpoints: endpoints}}))
	}
}

func TestDamagedLedgerIsRebuiltBesideHostileAddresses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		cluster.StartDepots(testchain.FirstQuorum)
		commitHostileEndpoints(cluster)
		cluster.RunRound(cluster.NewBlobs(30, testchain.FirstQuorum))
		for range 20 {
			cluster.CloseRound()
		}
		waitForHead(t, cluster, cluster.Nodes[:testcommittee.Quorum]...)
		cluster.StopDepots(testchain.FirstQuorum)
		cluster.StartDepots(testchain.FirstQuorum) // The start writes a table.
		node := cluster.Nodes[1]
		testchain.FlipTableBit(t, node.FS, ledgerDirectory, 3)
		testutil.WaitUntil(t, "the damaged database is set aside and rebuilt", func() bool {
			_, err := node.FS.Stat(ledgerDirectory + ".damaged-1")
			return err == nil && node.Daemon.GetStatus().MissingBlockCount == 0
		})
	})
}

func TestSnapshotIsLoadedBesideHostileAddressesAndSlowObjects(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) { config.Parameters.RoundPeriod = 3_600_000 }})
		var snapshotHeight atomic.Uint64
		for _, peer := range cluster.Nodes[1:3] {
			peer.WrapHandler = func(honest http.Handler) http.Handler {
				return withholdOldBlocks(&snapshotHeight, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if snapshotHeight.Load() > 0 && strings.HasSuffix(request.URL.Path, cluster.Blocks[snapshotHeight.Load()].Block.Header.State.String()) {
						writer = slowWriter{writer}
					}
					honest.ServeHTTP(writer, request)
				}))
			}
		}
		cluster.StartDepots(0b111)
		cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		commitHostileEndpoints(cluster)
		node := cluster.Nodes[0]
		waitForHead(t, cluster, node)
		node.Stop()
		for range ledgersync.MinSkippedBlockCount {
			cluster.AppendNext()
		}
		prepareSnapshot(t, cluster, &snapshotHeight)
		node.Start()
		testutil.WaitUntil(t, "the store has the snapshot", func() bool { return node.Daemon.GetStatus().MissingBlockCount > 0 })
	})
}

// slowWriter sends a body in three parts, which together exceed the timeout of a small request.
type slowWriter struct{ http.ResponseWriter }

func (w slowWriter) Write(data []byte) (int, error) {
	for partIndex := range 3 {
		time.Sleep(2 * time.Second)
		if _, err := w.ResponseWriter.Write(data[len(data)*partIndex/3 : len(data)*(partIndex+1)/3]); err != nil {
			return 0, err
		}
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
	return len(data), nil
}

func TestStoresFollowNoRedirectOfADepot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const markerPath = "/redirect-marker"
		cluster := teststores.NewCluster(t, teststores.Options{})
		var redirectCount, followedCount atomic.Int64
		cluster.Nodes[2].WrapHandler = func(http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch request.URL.Path {
				case markerPath:
					followedCount.Add(1)
					return
				case httpapi.PathHead:
					redirectCount.Add(1)
				}
				http.Redirect(writer, request, markerPath, http.StatusFound)
			})
		}
		cluster.StartDepots(0b111)
		time.Sleep(time.Minute)
		if redirectCount.Load() == 0 || followedCount.Load() > 0 {
			t.Errorf("depot 2 redirected %d requests for its head, and %d redirects were followed, expected some and none", redirectCount.Load(), followedCount.Load())
		}
	})
}
