package localledger

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestVersion1StoreCountsOnlyAggregatedRoundsAcrossRestarts(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version1, Retention: protocol.Retention{BlobRounds: 2, ModelRounds: 3}}))
	db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "/ledger", ledger.Network, slog.New(slog.DiscardHandler)))
	defer db.Close()
	var voidBlobsFrom uint64
	requireRetained := func(blobsFrom, modelsFrom uint64) {
		t.Helper()
		restarted := testutil.RequireValue(New(Options{Network: ledger.Network, DB: db, Key: ledger.StoreKeys[0]}))
		for _, block := range ledger.Blocks[db.GetSize():] {
			testutil.RequireNoError(t, restarted.applyBlocks([]delivery{{FeedItem: httpapi.FeedItem{Block: block}, source: &source{}}}))
		}
		testutil.RequireEqual(t, "retained rounds", restarted.GetRetention()[protocol.DefaultTask], RetainedRounds{BlobsFrom: blobsFrom, ModelsFrom: modelsFrom, VoidBlobsFrom: voidBlobsFrom})
	}
	ledger.AppendNext()
	for range 4 {
		ledger.AppendRound(3)
	}
	requireRetained(3, 2)
	state := ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline + 1_000_000).Snapshot.State
	testutil.RequireEqual(t, "round and first retained round of the state", []uint64{state.Round.Number, state.BlobsRetainedFrom}, []uint64{106, 104})
	requireRetained(3, 2)
	requireRetained(3, 2)
	ledger.AppendRound(3)
	requireRetained(4, 3)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 100}}))
	requireRetained(106, 3)
	for voidBlobsFrom = 107; voidBlobsFrom < 110; voidBlobsFrom++ {
		ledger.AppendNext(ledger.CertifyUpdates(1)...)
		ledger.AppendCutoff()
		requireRetained(106, 3)
	}
}

func TestStoreKeepsAVoidRoundThroughRoundsWithoutUpdatesInEveryVersion(t *testing.T) {
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version, Retention: protocol.Retention{BlobRounds: 2}}))
		db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "/ledger", ledger.Network, slog.New(slog.DiscardHandler)))
		t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
		appendVoidRound := func(updateCount int, isExpiryExpected bool) {
			t.Helper()
			ledger.AppendNext(ledger.CertifyUpdates(updateCount)...)
			ledger.AppendCutoff()
			restarted := testutil.RequireValue(New(Options{Network: ledger.Network, DB: db, Key: ledger.StoreKeys[0]}))
			for _, block := range ledger.Blocks[db.GetSize():] {
				testutil.RequireNoError(t, restarted.applyBlocks([]delivery{{FeedItem: httpapi.FeedItem{Block: block}, source: &source{}}}))
			}
			testutil.RequireEqual(t, fmt.Sprint("expiry of round 1 with genesis version ", version), restarted.HasExpiredBlobs(protocol.DefaultTask, 1), isExpiryExpected)
		}
		ledger.AppendNext()
		appendVoidRound(1, false)
		for index := range 10 {
			if index > 4 && ledger.Chain.GetSnapshot().State.Version < protocol.LatestVersion {
				ledger.AppendUpgrade()
			}
			appendVoidRound(0, false)
		}
		appendVoidRound(1, false)
		appendVoidRound(1, true)
	}
}

// The database has its older blocks again before any new block commits, as in a stalled network.
func TestRebuiltVersion1StoreRetainsTheSameRoundsAsItsPeers(t *testing.T) {
	t.Run("unchanged retention", func(t *testing.T) { checkRebuiltStore(t, protocol.Retention{BlobRounds: 2, ModelRounds: 3}) })
	t.Run("longer retention", func(t *testing.T) {
		checkRebuiltStore(t, protocol.Retention{BlobRounds: 500, ModelRounds: protocol.RetainForever})
	})
}

func checkRebuiltStore(t *testing.T, lastRetention protocol.Retention) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version1, Retention: protocol.Retention{BlobRounds: 2, ModelRounds: 3}}))
	ledger.AppendNext()
	for range 4 {
		ledger.AppendRound(3)
	}
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SetRetention: &lastRetention}))
	opening := ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline + 1_000_000)
	db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "/ledger", ledger.Network, nil))
	defer db.Close()
	height := opening.Snapshot.Header.Height
	frontier := testutil.RequireValue(checkpoint.ProveInclusion(height, height+1, &ledger.Log))
	batch := db.NewBatch()
	batch.AppendSyncPoint(&ledgerdb.SyncPoint{Block: ledger.Blocks[height], Frontier: frontier}, opening.Snapshot, opening.Summaries)
	for index, result := range ledger.Results[1:] {
		batch.FillGap(ledger.Results[index].Snapshot, result, &ledger.Blocks[index+1].Certificate)
	}
	testutil.RequireNoError(t, batch.Commit())
	testutil.RequireEqual(t, "gap", db.GetGap(), nil)

	restarted := testutil.RequireValue(New(Options{Network: ledger.Network, DB: db, Key: ledger.StoreKeys[0]}))
	testutil.RequireEqual(t, "retained rounds after the start", restarted.GetRetention()[protocol.DefaultTask], RetainedRounds{})
	ledger.AppendNext()
	testutil.RequireNoError(t, restarted.applyBlocks([]delivery{{FeedItem: httpapi.FeedItem{Block: ledger.Blocks[height+1]}, source: &source{}}}))
	testutil.RequireEqual(t, "retained rounds", restarted.GetRetention()[protocol.DefaultTask], RetainedRounds{BlobsFrom: 3, ModelsFrom: 2})
}
