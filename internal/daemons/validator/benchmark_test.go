package validator

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// workload submits requestCount requests of requestLength entries, one per interval.
type workload struct {
	name                        string
	requestCount, requestLength int
	interval                    time.Duration
}

// BenchmarkSubmitToCommit reports the time from the scheduled submission of an entry to
// the arrival of its block on a feed. Seven daemons share this process and the disk of
// TMPDIR, with real TLS, signatures and fsync, and min_block_interval 0.
func BenchmarkSubmitToCommit(b *testing.B) {
	for _, nodeIndexes := range [][]int{{0, 1, 2, 3, 4, 5, 6}, {0, 1, 3, 4, 6}} {
		for _, load := range []workload{
			{"rate=100", 1000, 1, 10 * time.Millisecond},
			{"burst=1400", 1, 1400, 0},
			{"burst=14000", 1, 14000, 0},
		} {
			b.Run(fmt.Sprintf("live=%d/%s", len(nodeIndexes), load.name), func(b *testing.B) {
				var latencies []time.Duration
				for b.Loop() {
					latencies = append(latencies, measureLatencies(b, nodeIndexes, load)...)
				}
				slices.Sort(latencies)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}

// newLoopbackCluster returns a cluster on TCP sockets, each of whose nodes can start once.
func newLoopbackCluster(b *testing.B, unitCount int) *testCluster {
	var addresses []string
	listeners := map[string]net.Listener{}
	for range 2 * testcommittee.DepotCount {
		listener := testutil.RequireValue(transport.Stack{}.OpenListener(b.Context(), "127.0.0.1:0"))
		b.Cleanup(func() { _ = listener.Close() })
		addresses, listeners[listener.Addr().String()] = append(addresses, listener.Addr().String()), listener
	}
	stack := transport.Stack{Listen: func(_ context.Context, _, address string) (net.Listener, error) { return listeners[address], nil }}
	return newClusterOnStack(b, unitCount, protocol.LatestVersion, stack, func(index int) string { return addresses[index] })
}

func measureLatencies(b *testing.B, nodeIndexes []int, load workload) (latencies []time.Duration) {
	entryCount := load.requestCount * load.requestLength
	cluster := newLoopbackCluster(b, entryCount)
	for _, node := range cluster.nodes {
		node.config.FS, node.config.Directory = vfs.Default, b.TempDir()
		testutil.RequireNoError(b, Initialize(node.config.FS, node.config.Directory, node.config.Key.GetPublicKey()))
	}
	cluster.startNodes(nodeIndexes...)
	defer cluster.stopNodes(nodeIndexes...)
	cluster.waitForOpenRound(0)
	for _, nodeIndex := range nodeIndexes {
		cluster.waitForStatus(nodeIndex, "sees all peers", func(status Status) bool {
			return status.Height > 0 && status.LivePeerCount == len(nodeIndexes)-1
		})
		testutil.RequireNoError(b, cluster.postEntries(nodeIndex, nil)) // Opens the connection.
	}
	var bodies [][]byte
	submitOffsets := map[protocol.PublicKey]time.Duration{}
	for request := range slices.Chunk(cluster.ledger.CertifyUpdates(entryCount), load.requestLength) {
		for _, entry := range request {
			submitOffsets[entry.Update.Envelope.Envelope.Unit] = time.Duration(len(bodies)) * load.interval
		}
		bodies = append(bodies, encodeEntries(request...))
	}
	startTime := time.Now()
	var submitters sync.WaitGroup
	defer submitters.Wait()
	for _, nodeIndex := range nodeIndexes {
		submitters.Go(func() {
			for index, body := range bodies {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * load.interval)))
				if err := cluster.postEntries(nodeIndex, body); err != nil {
					b.Error(err)
				}
			}
		})
	}
	cluster.followFeed(0, func(result *chain.Result) {
		for _, update := range result.Updates {
			latencies = append(latencies, time.Since(startTime)-submitOffsets[update.Certificate.Envelope.Envelope.Unit])
		}
	}, func(*chain.Snapshot) bool { return len(latencies) == entryCount })
	return latencies
}
