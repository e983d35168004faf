package ledgerdb_test

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var (
	syntheticBlockCount = flag.Uint64("block-count", 10_000, "length of the ledger of BenchmarkLongLedger")
	syntheticDirectory  = flag.String("ledger-directory", "", "directory that keeps the ledger of BenchmarkLongLedger between runs")
)

const (
	// minRoundCount exceeds replay_window, so that restart loads a full window at every length.
	minRoundCount     = 400
	maxBlocksPerRound = 1000
	missedRoundCount  = 150
)

// BenchmarkLongLedger shows how restart, sync and proofs depend on -block-count.
func BenchmarkLongLedger(b *testing.B) {
	directory := cmp.Or(*syntheticDirectory, b.TempDir())
	ledger := newSyntheticLedger(b, vfs.Default, directory, testchain.Options{})
	defer func() { testutil.RequireNoError(b, ledger.db.Close()) }()
	for ledger.db.GetSize() < *syntheticBlockCount {
		ledger.appendRound(max(1, int(min(*syntheticBlockCount/minRoundCount, maxBlocksPerRound))-2))
	}
	for ledger.db.GetPebbleDB().Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond) // A live ledger has no backlog from a bulk load.
	}
	tables := ledger.db.GetPebbleDB().Metrics().Total()
	b.Logf("%d blocks in %d tables of %d MB", ledger.db.GetSize(), tables.TablesCount, tables.TablesSize>>20)
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			testutil.RequireNoError(b, ledger.db.Close())
			b.StartTimer()
			ledger.db = testutil.RequireValue(ledgerdb.Open(vfs.Default, directory, ledger.Network, nil))
			testutil.RequireValue(ledger.db.LoadChain())
		}
	})
	summaries := testutil.RequireValue(ledger.db.ListSummaries(0, ledger.chain.GetSnapshot().State.SummaryCount))
	recentSummaries := summaries[len(summaries)-missedRoundCount:]
	b.Run("sync", func(b *testing.B) { ledger.measureSync(b, recentSummaries[0].OpenHeight+1) })
	b.Run("head", func(b *testing.B) {
		signed := ledger.signCheckpoint(ledger.db.GetSize())
		for b.Loop() {
			testutil.RequireValue(ledger.db.BuildHead(signed))
		}
	})
	b.Run("recent", func(b *testing.B) { ledger.measureProofs(b, recentSummaries) })
	b.Run("uniform", func(b *testing.B) { ledger.measureProofs(b, summaries) })
}

func (l *syntheticLedger) signCheckpoint(size uint64) *protocol.SignedCheckpoint {
	log := protocol.Checkpoint{Size: size, Root: testutil.RequireValue(checkpoint.ComputeRoot(size, l.db))}
	return &protocol.SignedCheckpoint{Checkpoint: log, Signatures: testchain.SignMessage(l.ValidatorKeys, testchain.FirstQuorum, log.BuildMessage(l.Network.ID))}
}

// measureProofs times proofs at random positions in the rounds of summaries.
func (l *syntheticLedger) measureProofs(b *testing.B, summaries []protocol.Summary) {
	signed, random := l.signCheckpoint(l.db.GetSize()), rand.New(l.random)
	b.Run("consistency", func(b *testing.B) {
		firstHeight, size := summaries[0].OpenHeight, signed.Checkpoint.Size
		for b.Loop() {
			testutil.RequireValue(checkpoint.ProveConsistency(firstHeight+random.Uint64N(size-firstHeight), size, l.db))
		}
	})
	b.Run("receipt", func(b *testing.B) {
		for b.Loop() {
			summary := &summaries[random.IntN(len(summaries))]
			testutil.RequireValue(l.db.BuildReceipt(ledgerdb.UpdateLocation{Round: summary.Round, Height: summary.OpenHeight + 1}, signed))
		}
	})
}

// measureSync times the sync of a client with a checkpoint of oldSize from the handlers of a store.
func (l *syntheticLedger) measureSync(b *testing.B, oldSize uint64) {
	batch := l.db.NewBatch()
	batch.PutCheckpoint(l.signCheckpoint(l.db.GetSize()))
	testutil.RequireNoError(b, batch.Commit())
	mux := http.NewServeMux()
	server.NewLedgerHandlers(testutil.RequireValue(localledger.New(localledger.Options{Network: l.Network, DB: l.db, Key: l.StoreKeys[0]})), nil, &server.Openings{}).RegisterRoutes(testfeed.UnpacedMux{ServeMux: mux})
	oldHead := protocol.Encode(testutil.RequireValue(l.db.BuildHead(l.signCheckpoint(oldSize))))
	var isServingOldHead atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == httpapi.PathHead && isServingOldHead.Swap(false) {
			_, _ = writer.Write(oldHead)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
	defer store.Close()
	for b.Loop() {
		b.StopTimer()
		isServingOldHead.Store(true)
		lightClient := testutil.RequireValue(client.Open(l.Network, client.Options{Mirrors: []string{store.URL}}))
		testutil.RequireValue(lightClient.Sync(b.Context()))
		b.StartTimer()
		if actual := testutil.RequireValue(lightClient.Sync(b.Context())).SummaryCount; actual != missedRoundCount {
			b.Fatalf("sync verified %d summaries, expected %d", actual, missedRoundCount)
		}
		lightClient.Close()
	}
}
