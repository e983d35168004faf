//go:build !race

package repair_test

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/shaping"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The flags repeat the measurements of journal/repair-planner.md.
var (
	rebuildRoundCount     = flag.Int("rebuild.rounds", 150, "number of closed rounds")
	rebuildBlobCount      = flag.Int("rebuild.blobs", 8, "number of blobs per round")
	rebuildParameterCount = flag.Int("rebuild.parameters", 1<<16, "number of parameters, and about the size of a blob")
	rebuildLinkMbits      = flag.Float64("rebuild.mbits", 50, "rate of the link of the rebuilt store")
	rebuildServesBlocks   = flag.Bool("rebuild.blocks", false, "whether the other stores serve the older blocks")
)

// Virtual time makes the rate a count of bytes. The link adds 40 ms to each round trip.
func TestRebuiltStoreRestoresHistoryNewestFirstAtItsLinkRateWithoutOlderBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sources protocol.DepotSet = 0b1110
		cluster := teststores.NewCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Schema.Tensors[0].Shape = []uint32{uint32(*rebuildParameterCount)}
			config.Parameters.MinUpdates, config.Parameters.ReplayWindow = 60, 2 // All rounds are void.
			config.Parameters.RoundPeriod, config.Parameters.RepairDelay = 3_600_000, 3_600_000
		}})
		var snapshotHeight atomic.Uint64
		for _, source := range cluster.ListNodes(sources) {
			source.WrapHandler = func(honest http.Handler) http.Handler { return withholdBlocks(&snapshotHeight, honest) }
		}
		cluster.StartDepots(sources | 1)
		cluster.WaitForModel(sources)
		cluster.StopDepots(1)
		for range ledgersync.MinSkippedBlockCount - 2*min(*rebuildRoundCount, ledgersync.MinSkippedBlockCount/2) {
			cluster.AppendNext()
		}
		var blobs []teststores.Blob
		for round := range *rebuildRoundCount + 1 {
			if round > 0 {
				cluster.AppendCutoff()
			}
			added := cluster.NewBlobs(*rebuildBlobCount, testchain.FirstQuorum)
			cluster.StoreBlobs(sources, added)
			cluster.CommitBlobs(added)
			blobs = append(blobs, added...)
		}
		for _, source := range cluster.ListNodes(sources) {
			waitForReadiness(t, cluster, source)
		}
		openHeight := cluster.Chain.GetSnapshot().State.Round.OpenHeight
		if !*rebuildServesBlocks {
			snapshotHeight.Store(openHeight)
		}
		cluster.SetFilter(testcommittee.AllDepots, func(item *httpapi.FeedItem) { // Only a snapshot advances the store.
			if item.Block != nil && item.Block.Block.Header.Height <= openHeight {
				item.Block.Certificate.Vote.View++
			}
		})
		slices.Reverse(blobs)
		checkRebuild(t, cluster, blobs)
	})
}

// withholdBlocks refuses the blocks below endHeight.
func withholdBlocks(endHeight *atomic.Uint64, honest http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var start uint64
		if _, err := fmt.Sscanf(request.URL.Path, "/v1/blocks/%d", &start); err == nil && start < endHeight.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		honest.ServeHTTP(writer, request)
	})
}

// checkRebuild takes the blobs of depot 0, newest first.
func checkRebuild(t *testing.T, cluster *teststores.Cluster, blobs []teststores.Blob) {
	link := shaping.NewLink(40 * time.Millisecond)
	link.SetRate(*rebuildLinkMbits)
	cluster.Stack = link.WrapStack(cluster.Stack)
	node := cluster.AddNode(0, cluster.Nodes[0].Store)
	node.Start()
	startTime, openRoundBlobs := time.Now(), blobs[:*rebuildBlobCount]
	countRestored := func() int { return int(node.GetMetric("fedledger_repair_restored_files_total", "blob")) }
	for slices.ContainsFunc(openRoundBlobs, func(blob teststores.Blob) bool { return !node.HasBlob(blob) }) {
		if time.Sleep(100 * time.Millisecond); time.Since(startTime) > time.Minute {
			t.Fatal("store lacks blobs of the open round after a minute")
		}
	}
	openRoundDuration, uncheckedCount := time.Since(startTime), uint64(math.MaxUint64)
	hasCheckedOrder := false
	for count := 0; count < len(blobs); count = countRestored() {
		if time.Sleep(100 * time.Millisecond); time.Since(startTime) > 10*time.Minute {
			t.Fatalf("store has restored %d of %d blobs after ten minutes", count, len(blobs))
		}
		// The rounds that await their summaries count too, so the count never rises.
		next := node.Daemon.GetStatus().UncheckedRoundCount
		if next > uncheckedCount {
			t.Errorf("number of unchecked rounds has risen from %d to %d", uncheckedCount, next)
		}
		if uncheckedCount = next; count > len(blobs)/2 && !hasCheckedOrder {
			hasCheckedOrder = true
			requireHeldBlobs(t, node, blobs[:len(blobs)/4])
			testutil.RequireEqual(t, "presence of the oldest blob", node.HasBlob(blobs[len(blobs)-1]), false)
		}
	}
	duration := time.Since(startTime)
	_, receivedBytes := link.GetByteCounts()
	defer time.Sleep(time.Second) // The link delivers what the stopped stores have sent.
	defer cluster.StopDepots(testcommittee.AllDepots)
	capacity := duration.Seconds() * *rebuildLinkMbits * shaping.PayloadBytesPerMegabit
	linkShare := float64(len(blobs)*len(blobs[0].Data)) / capacity
	t.Logf("open round after %.1f s, history after %.1f s; blobs used %.2f of the link, and all traffic %.2f",
		openRoundDuration.Seconds(), duration.Seconds(), linkShare, float64(receivedBytes)/capacity)
	if linkShare < 0.8 {
		t.Errorf("history used %.2f of the link, expected at least 0.8", linkShare)
	}
	oldest := blobs[len(blobs)-1]
	actual, err := node.Send(httpclient.Request{Path: httpapi.FormatBlobPath(oldest.Key.Round, oldest.Key.Unit)})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "hash of the oldest blob", protocol.HashBytes(actual), oldest.Key.Blob)
}
