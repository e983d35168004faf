package ledgersync_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const ledgerDirectory = "data/ledger"

func waitForHead(t *testing.T, cluster *teststores.Cluster, nodes ...*teststores.Node) {
	t.Helper()
	for _, node := range nodes {
		testutil.WaitUntil(t, node.Store.Address+" is current", func() bool { return node.Daemon.GetStatus().CheckpointSize == uint64(len(cluster.Blocks)) })
	}
}

// listHistoryPaths returns requests about round 1, which holds blob.
func listHistoryPaths(cluster *teststores.Cluster, blob teststores.Blob) []string {
	size := uint64(len(cluster.Blocks))
	return []string{
		httpapi.FormatBlocksPath(1, 5), httpapi.FormatRoundPath(1), httpapi.FormatSummariesPath(0, 1), httpapi.FormatHeaderProofPath(2, size),
		httpapi.FormatConsistencyPath(3, size), httpapi.FormatReceiptPath(1, blob.Key.Unit), httpapi.FormatBlobPath(1, blob.Key.Unit),
		httpapi.FormatObjectPath(cluster.Blocks[1].Block.Header.State), "/tile/entries/000.p/5",
	}
}

func requireEqualResponses(t *testing.T, node, reference *teststores.Node, paths []string) {
	t.Helper()
	for _, path := range paths {
		actual, err := node.Send(httpclient.Request{Path: path})
		if err != nil || !bytes.Equal(actual, testutil.RequireValue(reference.Send(httpclient.Request{Path: path}))) {
			t.Errorf("response to %s differs from that of an intact store; error: %v", path, err)
		}
	}
}

// corruptResponses flips the last bit of every object, summary and block.
func corruptResponses(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !regexp.MustCompile(`^/v1/(objects|summaries|blocks|headers)/`).MatchString(request.URL.Path) {
			honest.ServeHTTP(writer, request)
			return
		}
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		if body := recorder.Body.Bytes(); len(body) > 0 {
			body[len(body)-1] ^= 1
			_, _ = writer.Write(body)
		}
	})
}

// The network runs version 1, whose state counts the void rounds and says that round 1 has expired.
func TestStoreWithoutALedgerStartsFromASnapshotAndDeletesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{
			Version: protocol.Version1, Retention: protocol.Retention{BlobRounds: 3, ModelRounds: 3},
			ChangeConfig: func(config *protocol.Config) {
				config.Parameters.ReplayWindow, config.Parameters.RepairDelay, config.Parameters.RoundPeriod = 2, 1000, 3_600_000
			},
		})
		var isHistoryServed atomic.Bool
		var snapshotHeight atomic.Uint64
		node, reference := cluster.Nodes[0], cluster.Nodes[1]
		reference.WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				var start uint64
				if _, err := fmt.Sscanf(request.URL.Path, "/v1/blocks/%d", &start); err == nil && start < snapshotHeight.Load() && !isHistoryServed.Load() {
					writer.WriteHeader(http.StatusServiceUnavailable)
				} else {
					honest.ServeHTTP(writer, request)
				}
			})
		}
		cluster.Nodes[2].WrapHandler = func(honest http.Handler) http.Handler { return reference.WrapHandler(corruptResponses(honest)) }
		cluster.StartDepots(0b111)
		blobs := cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		firstModel := cluster.Model.Hashes
		cluster.WaitForModel(0b111)
		node.Stop()
		for range ledgersync.MinSkippedBlockCount {
			cluster.AppendNext()
		}
		cluster.CommitEntries(cluster.SignDepotReplacement(6, "replacement"))
		for range 5 {
			cluster.CloseRound()
		}
		replayed := cluster.NewBlob(0, testchain.FirstQuorum, 1)
		cluster.CommitBlobs([]teststores.Blob{replayed})
		prepareSnapshot(t, cluster, &snapshotHeight)

		testutil.RequireNoError(t, node.FS.RemoveAll(ledgerDirectory))
		node.Start()
		// The next manifest has the right hash only with the replay window.
		cluster.CommitEntries(cluster.CertifyUpdate(cluster.UnitKeys[1], replayed.Key.Blob, replayed.Entry.Update.SquaredNorms, testchain.FirstQuorum))
		testutil.WaitUntil(t, "the store has the snapshot", func() bool { return node.Daemon.GetStatus().MissingBlockCount > 0 })
		testutil.RequireEqual(t, "number of exclusions", len(cluster.AppendCutoff().Manifest.Exclusions), 1)
		cluster.Publish()
		waitForHead(t, cluster, node, reference)
		node.Crash()
		node.Start()
		waitForHead(t, cluster, node)
		if status := node.Daemon.GetStatus(); !status.IsCatchingUp || status.MissingBlockCount != snapshotHeight.Load() {
			t.Fatalf("status is %+v, expected %d missing blocks", status, snapshotHeight.Load())
		}
		requireEqualResponses(t, node, reference, []string{httpapi.PathHead + "?known_size=3", httpapi.FormatTransitionPath(1)})
		for _, path := range listHistoryPaths(cluster, blobs[0]) {
			if _, err := node.Send(httpclient.Request{Path: path}); protocol.GetErrorCode(err) != protocol.CodeNotYetAvailable || !strings.Contains(err.Error(), "older ledger data") {
				t.Errorf("error of %s is %v, expected that older data is not yet available", path, err)
			}
		}

		isHistoryServed.Store(true)
		testutil.WaitUntil(t, "the store has all blocks", func() bool { return node.Daemon.GetStatus().MissingBlockCount == 0 })
		testutil.WaitUntil(t, "a scrubbing pass has ended", func() bool { return node.GetMetric("fedledger_repair_scrubbing_passes_total", "") > 1 })
		requireEqualResponses(t, node, reference, listHistoryPaths(cluster, blobs[0]))
		for _, blob := range blobs {
			testutil.RequireEqual(t, "presence of a retained blob", node.HasBlob(blob), true)
		}
		testutil.RequireEqual(t, "number of model files", node.CountModelFiles(firstModel), 3)
		testutil.RequireEqual(t, "number of files fetched again", node.GetMetric("fedledger_repair_restored_files_total", ""), 0)
	})
}

func TestScrubbingFindsAFlippedBitAndTheStoreRebuildsItself(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		cluster.StartDepots(testcommittee.AllDepots)
		blobs := cluster.RunRound(cluster.NewBlobs(30, testchain.FirstQuorum))
		for range 20 {
			cluster.CloseRound()
		}
		waitForHead(t, cluster, cluster.Nodes...)
		cluster.StopDepots(testcommittee.AllDepots)
		cluster.StartDepots(testcommittee.AllDepots) // The start writes a table.
		for index, node := range cluster.Nodes[1:] {
			testchain.FlipTableBit(t, node.FS, ledgerDirectory, int64(3+18*index))
		}
		for _, node := range cluster.Nodes[1:] {
			testutil.WaitUntil(t, "the damaged database is set aside and rebuilt", func() bool {
				_, err := node.FS.Stat(ledgerDirectory + ".damaged-1")
				_, readErr := node.Send(httpclient.Request{Path: httpapi.FormatBlocksPath(1, 2)})
				return err == nil && readErr == nil && node.Daemon.GetStatus().MissingBlockCount == 0
			})
			testutil.RequireEqual(t, "damaged databases in the status", node.Daemon.GetStatus().DamagedDatabaseCount, 1)
			testutil.RequireEqual(t, "damaged databases in the metrics", node.GetMetric("fedledger_ledger_damaged_databases", ""), 1)
		}
		cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		waitForHead(t, cluster, cluster.Nodes...)
		for _, node := range cluster.Nodes[1:] {
			requireEqualResponses(t, node, cluster.Nodes[0], listHistoryPaths(cluster, blobs[0]))
		}
	})
}

// prepareSnapshot closes the round, sets snapshotHeight, and invalidates the blocks of all feeds up to it.
func prepareSnapshot(t *testing.T, cluster *teststores.Cluster, snapshotHeight *atomic.Uint64) {
	t.Helper()
	cluster.CloseRound()
	waitForHead(t, cluster, cluster.Nodes[1:3]...)
	snapshotHeight.Store(cluster.Chain.GetSnapshot().Header.Height)
	cluster.SetFilter(testcommittee.AllDepots, func(item *httpapi.FeedItem) {
		if item.Block != nil && item.Block.Block.Header.Height <= snapshotHeight.Load() {
			item.Block.Certificate.Vote.View++
		}
	})
}

// withholdOldBlocks refuses the blocks below snapshotHeight, so that only a sync point advances a store.
func withholdOldBlocks(snapshotHeight *atomic.Uint64, honest http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var start uint64
		if _, err := fmt.Sscanf(request.URL.Path, "/v1/blocks/%d", &start); err == nil && start < snapshotHeight.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			honest.ServeHTTP(writer, request)
		}
	})
}

func TestStoreRegainsTheBlocksOfItsDamagedCopyWithoutAnyOtherDaemon(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		node := cluster.Nodes[0]
		node.Start()
		for range 2 * httpapi.MaxBlocksPerRequest {
			cluster.AppendNext()
		}
		cluster.Publish()
		waitForHead(t, cluster, node)
		node.Stop()
		cluster.StopValidators(testcommittee.AllDepots)
		for _, name := range testutil.RequireValue(node.FS.List(ledgerDirectory)) {
			if strings.HasPrefix(name, "MANIFEST") {
				testutil.RequireNoError(t, node.FS.Remove(ledgerDirectory+"/"+name))
			}
		}
		node.Start()
		testutil.RequireEqual(t, "number of damaged databases", node.Daemon.GetStatus().DamagedDatabaseCount, 1)
		lastHeight := cluster.Chain.GetSnapshot().Header.Height
		testutil.WaitUntil(t, "the store has all blocks", func() bool { return node.Daemon.GetStatus().Height == lastHeight })
		body := testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.FormatCommitsPath(lastHeight)}))
		testutil.RequireEqual(t, "last block", body, protocol.AppendFrame(nil, protocol.Encode(cluster.Blocks[lastHeight])))
	})
}

func TestExpiredModelIsNoLossWhileOlderBlocksAreMissing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{
			Retention:    protocol.Retention{BlobRounds: 1, ModelRounds: 2},
			ChangeConfig: func(config *protocol.Config) { config.Parameters.RoundPeriod = 3_600_000 },
		})
		var snapshotHeight atomic.Uint64
		for _, peer := range cluster.Nodes[1:] {
			peer.WrapHandler = func(honest http.Handler) http.Handler { return withholdOldBlocks(&snapshotHeight, honest) }
		}
		cluster.StartDepots(testcommittee.AllDepots)
		for range 5 {
			cluster.RunRound(cluster.NewBlobs(12, testchain.FirstQuorum))
		}
		node := cluster.Nodes[0]
		cluster.WaitForModel(testcommittee.AllDepots)
		node.Stop()
		for range ledgersync.MinSkippedBlockCount {
			cluster.AppendNext()
		}
		prepareSnapshot(t, cluster, &snapshotHeight)
		waitForHead(t, cluster, cluster.Nodes[1:]...)
		testutil.RequireNoError(t, node.FS.RemoveAll(ledgerDirectory))
		node.Start()
		testutil.WaitUntil(t, "the store has the snapshot", func() bool { return node.Daemon.GetStatus().MissingBlockCount > 0 })
		if testutil.PollUntil(time.Second, func() bool { return node.Daemon.GetStatus().LostModelFileCount > 0 }) {
			t.Errorf("store reports %d lost model files, although they have expired", node.Daemon.GetStatus().LostModelFileCount)
		}
	})
}
