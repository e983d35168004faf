package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const testUnitCount = pageLength + 5

// openService stores the blocks of source on fs and returns their service.
func openService(t testing.TB, source *testchain.Ledger, fs vfs.FS, directory string) *Service {
	const blocksPerBatch = 1000
	db, err := ledgerdb.Open(fs, directory, source.Network, nil)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testchain.RequireCode(t, db.Close(), "") })
	for results := range slices.Chunk(source.Results[1:], blocksPerBatch) {
		batch := db.NewBatch()
		for _, result := range results {
			batch.AppendBlock(result, &source.Blocks[result.Block.Header.Height].Certificate)
		}
		testutil.RequireNoError(t, batch.Commit())
	}
	follower, err := localledger.New(localledger.Options{Network: source.Network, DB: db, Key: source.StoreKeys[0], Now: time.Now})
	testutil.RequireNoError(t, err)
	return NewService(follower, reportMap{})
}

func openLedger(t testing.TB, source *testchain.Ledger) *Ledger {
	return openService(t, source, crashfs.New(), "ledger").getDefaultLedger()
}

// newOpenRound returns a ledger in which round 1 is open and all units are sampled.
func newOpenRound() *testchain.Ledger {
	source := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: testUnitCount}))
	source.AppendNext()
	return source
}

func TestRoundListsUnitsByFilterInEveryPhase(t *testing.T) {
	source := newOpenRound()
	units := source.Network.Genesis.Units
	outOfBound := source.CertifyUpdate(source.UnitKeys[3], protocol.Hash{1}, []uint64{math.MaxUint64}, testchain.FirstQuorum)
	for _, step := range []struct {
		phase   string
		advance func()
	}{
		{"open", func() { source.AppendNext(append(source.CertifyUpdates(3), outOfBound)...) }},
		{"aggregating", func() { source.AppendCutoff() }},
		{"finished", func() { source.AppendNext(source.CertifyModel(testchain.DeriveModel(1))) }},
	} {
		step.advance()
		ledger := openLedger(t, source)
		for filter, expected := range map[Filter][]protocol.Unit{
			FilterAll: units, FilterIncluded: units[:3], FilterExcluded: units[3:4], FilterMissing: units[4:],
		} {
			var actual []protocol.Unit
			for _, offset := range []uint64{0, pageLength, math.MaxUint64} {
				details, err := ledger.DescribeRound(1, filter, offset)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "presence of the summary", details.Summary != nil, step.phase == "finished")
				testutil.RequireEqual(t, "total", details.Manifest.Units.Total, len(expected))
				testutil.RequireEqual(t, "assessment", details.Manifest.Bounds[0].Assessment, protocol.BoundTooLoose)
				for _, item := range details.Manifest.Units.Items {
					testutil.RequireEqual(t, "presence of the exclusion", item.Exclusion != nil, item.Unit == units[3])
					actual = append(actual, item.Unit)
				}
			}
			testutil.RequireEqual(t, fmt.Sprintf("list of %s units in phase %s", filter, step.phase), actual, expected)
		}
	}
}

func TestSkippedRoundHasNoManifest(t *testing.T) {
	source := newOpenRound()
	source.Append(source.Chain.GetSnapshot().State.Round.Deadline.Add(35_000))
	details, err := openLedger(t, source).DescribeRound(3, FilterAll, 0)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "round 3", details, &RoundDetails{Summary: &source.Results[2].Summaries[1]})
}

func TestHistoriesAreCompleteAcrossPages(t *testing.T) {
	const roundCount = pageLength + 2
	source := newOpenRound()
	for range roundCount {
		source.AppendRound(2)
	}
	source.AppendNext(source.CertifyUpdates(1)...)
	ledger, key := openLedger(t, source), source.UnitKeys[0].GetPublicKey()

	expectedRound := uint64(roundCount + 1)
	for hasOlderUpdates := true; hasOlderUpdates; {
		details, err := ledger.DescribeUnit(key, expectedRound+1)
		testutil.RequireNoError(t, err)
		for _, update := range details.Updates {
			testutil.RequireEqual(t, "blob", update.Update.Blob, protocol.HashValue([]any{expectedRound, key}))
			testutil.RequireEqual(t, "presence of the summary", update.Summary != nil, expectedRound <= roundCount)
			expectedRound--
		}
		hasOlderUpdates = details.HasOlderUpdates
	}
	testutil.RequireEqual(t, "number of unlisted updates", expectedRound, uint64(0))

	expectedRound = roundCount
	for _, offset := range []uint64{0, pageLength, math.MaxUint64} {
		page, err := ledger.ListSummaries(Position{Offset: offset, End: math.MaxUint64})
		testutil.RequireNoError(t, err)
		for _, summary := range page.Items {
			testutil.RequireEqual(t, "round", summary.Round, expectedRound)
			expectedRound--
		}
	}
	testutil.RequireEqual(t, "number of unlisted rounds", expectedRound, uint64(0))

	series, err := ledger.SampleSeries(2)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "rounds of the series", []uint64{series.Points[0].Round, series.Points[1].Round}, []uint64{roundCount - 1, roundCount})
}

func TestSeriesIsBoundedAndCoversItsRange(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		start := rapid.Uint64Range(0, protocol.MaxLogSize).Draw(t, "start")
		length := rapid.Uint64Range(1, protocol.MaxLogSize).Draw(t, "length")
		stride, indexes := selectSeriesIndexes(start, start+length)
		if count := uint64(len(indexes)); count > maxSeriesLength || count < min(length, maxSeriesLength/2-1) {
			t.Fatalf("series has %d indexes, expected half of %d to all", count, maxSeriesLength)
		}
		for position, index := range indexes {
			if index < start || index/stride != start/stride+uint64(position) {
				t.Fatalf("index %d at position %d is outside its bucket of stride %d", index, position, stride)
			}
		}
		if last := indexes[len(indexes)-1]; last != start+length-1 {
			t.Fatalf("last index is %d, expected %d", last, start+length-1)
		}
	})
}

func TestSearchAndBlocksFollowGovernance(t *testing.T) {
	source := newOpenRound()
	revoked := source.Network.Genesis.Units[1]
	pending := protocol.Unit{Key: testchain.DeriveKey("pending", 0).GetPublicKey(), Name: "Östra Torget"}
	source.AppendNext(source.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{revoked.Key}}}))
	source.AppendNext(source.SignDepotReplacement(0, "replacement"))
	source.AppendRound(2)
	source.AppendNext(source.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{pending}}}))
	ledger := openLedger(t, source)

	for text, expected := range map[string]EnrolledUnit{
		" öSTRA ":                {pending, EnrollmentPending},
		pending.Key.String()[:7]: {pending, EnrollmentPending},
		"stop-1":                 {revoked, EnrollmentRevoked}, // It precedes stop-10 to stop-19.
	} {
		result, err := ledger.Search(text, 0, math.MaxUint64)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "first match of "+text, result.Units.Items[0], expected)
	}
	for text, expected := range map[string][2]bool{"0": {false, true}, "2": {true, true}, "7": {false, true}, "8": {false, false}} {
		result, err := ledger.Search(text, 0, math.MaxUint64)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "presence of round and block "+text, [2]bool{result.Round != nil, result.Height != nil}, expected)
	}
	for height, result := range source.Results {
		details, err := ledger.DescribeBlock(uint64(height), 0)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "hash", details.Hash, result.Snapshot.BlockHash)
		testutil.RequireEqual(t, "number of entries", len(details.Entries.Items), len(result.Block.Entries))
		testutil.RequireEqual(t, "replacement of the signer", details.DepotNames[0] == "replacement", height == 7)
	}
}

func TestInvalidQueriesHaveTypedErrors(t *testing.T) {
	ledger := openLedger(t, newOpenRound())
	requireCode := func(expected protocol.ErrorCode) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			testchain.RequireCode(t, err, expected)
		}
	}
	requireCode(protocol.CodeNotFound)(ledger.DescribeRound(0, FilterAll, 0))
	requireCode(protocol.CodeNotYetAvailable)(ledger.DescribeRound(2, FilterAll, 0))
	requireCode(protocol.CodeInvalidValue)(ledger.DescribeRound(1, "other", 0))
	requireCode(protocol.CodeNotYetAvailable)(ledger.DescribeBlock(math.MaxUint64, 0))
	requireCode(protocol.CodeNotFound)(ledger.DescribeUnit(protocol.PublicKey{}, 1))
	requireCode(protocol.CodeInvalidValue)(ledger.Search(strings.Repeat("a", protocol.MaxNameSize+1), 0, 0))
}

func TestQueryDoesNotStartWhileAnotherRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := openService(t, newOpenRound(), crashfs.New(), "ledger")
		_, err := Execute(t.Context(), service, protocol.DefaultTask, func(*Ledger) (any, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			return Execute(ctx, service, protocol.DefaultTask, func(*Ledger) (any, error) { return service.getDefaultLedger().GetOverview(), nil })
		})
		testchain.RequireCode(t, err, protocol.CodeOverloaded)
	})
}

func TestReadersShareOneHealthRequestPerStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newOpenRound()
		var requestCount atomic.Int32
		collector := NewHealthCollector(openLedger(t, source).ledger, func(_ context.Context, store peers.Peer) ([]byte, error) {
			requestCount.Add(1)
			switch store.DepotIndex {
			case 1:
				return nil, errors.New("connection refused")
			case 2:
				return []byte("<html>"), nil
			default:
				return fmt.Appendf(nil, `{"network_id":%q,"block_time_ms":%d,"validator_reachable":true}`, source.Network.ID, testchain.StartTime), nil
			}
		}, testchain.StartTime.ToTime)
		collector.GetReport()
		time.Sleep(healthLifetime)
		depots := collector.GetReport().Depots
		for depotIndex, expected := range []diagnosis.Health{diagnosis.HealthOK, diagnosis.HealthUnreachable, diagnosis.HealthInvalid} {
			testutil.RequireEqual(t, "health", depots[depotIndex].Stores[0].Health, expected)
		}
		testutil.RequireEqual(t, "number of requests", int(requestCount.Load()), testcommittee.DepotCount)
	})
}

func (s *Service) getDefaultLedger() *Ledger {
	return testutil.RequireValue(s.GetLedger(protocol.DefaultTask))
}
