package query

import (
	"errors"
	"io"
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// openSnapshot returns a ledger that starts at the last block of source, which opens a round.
func openSnapshot(t *testing.T, source *testchain.Ledger, summaries ...protocol.Summary) *Ledger {
	syncPoint := testutil.RequireValue(openLedger(t, source).db.BuildSyncPoint())
	db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "ledger", source.Network, nil))
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	restored := testutil.RequireValue(chain.Restore(source.Network, &syncPoint.Block.Block.Header, func(hash protocol.Hash) ([]byte, error) {
		return source.Objects[hash], db.PutObject(chain.Object{Hash: hash, Data: source.Objects[hash]})
	}))
	batch := db.NewBatch()
	batch.AppendSyncPoint(syncPoint, restored.GetSnapshot(), summaries)
	testutil.RequireNoError(t, batch.Commit())
	return NewService(testutil.RequireValue(localledger.New(localledger.Options{Network: source.Network, DB: db, Key: source.StoreKeys[0]})), reportMap{}).getDefaultLedger()
}

func TestMissingHistoryIsNeverReportedAsAbsent(t *testing.T) {
	source := buildGovernedLedger()
	source.AppendRound(2)
	ledger, key := openSnapshot(t, source), source.UnitKeys[0].GetPublicKey()
	getError := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"events":       getError(ledger.ListEvents(newestPosition, "")),
		"round events": getError(ledger.ListRoundEvents(22)),
		"round":        getError(ledger.DescribeRound(3, FilterAll, 0)),
		"rounds":       getError(ledger.ListSummaries(newestPosition)),
		"block":        getError(ledger.DescribeBlock(3, 0)),
		"series":       getError(ledger.SampleSeries(math.MaxUint64)),
		"faults":       getError(ledger.ListFaultyUnits(1, 0)),
		"updates":      getError(ledger.DescribeUnit(key, math.MaxUint64)),
		"export":       ledger.WriteRounds(t.Context(), protocol.DefaultTask, io.Discard, math.MaxUint64),
	} {
		if !errors.Is(err, ledgerdb.ErrIncomplete) {
			t.Errorf("query of %s has error %v, expected %v", name, err, ledgerdb.ErrIncomplete)
		}
	}
	unit := testutil.RequireValue(ledger.ListUnitRounds(key, newestPosition))
	search := testutil.RequireValue(ledger.Search(testchain.DeriveModel(3).Model.String(), 0, math.MaxUint64))
	if unit.Health != nil || unit.Rounds != nil || !search.IsIncomplete || !ledger.GetOverview().IsIncomplete {
		t.Errorf("unit is %+v and search is %+v, expected both and the overview to be incomplete", unit, search)
	}
}
