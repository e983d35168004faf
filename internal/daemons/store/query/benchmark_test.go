package query

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// buildLongLedger returns voidRoundCount rounds of one block, followed by full-size rounds in
// which the first unit reports. The last of them is open.
func buildLongLedger(voidRoundCount int) (source *testchain.Ledger, unitKey protocol.PublicKey) {
	const unitCount, sampleSize = 20_000, 2000
	source = testchain.NewLedger(testchain.NewFixture(testchain.Options{Config: testchain.NewConfig(sampleSize)}))
	source.AppendNext()
	for range voidRoundCount {
		source.AppendCutoff()
	}
	units := make([]protocol.Unit, unitCount)
	for index := range units {
		key := testchain.DeriveKey("enrolled", index)
		source.AddKeys(key)
		units[index] = protocol.Unit{Key: key.GetPublicKey(), Name: fmt.Sprintf("Market Street %d", index)}
	}
	slices.SortFunc(units, protocol.CompareUnits)
	for batch := range slices.Chunk(units, protocol.MaxUnitsPerProposal) {
		source.AppendNext(source.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: batch}}))
	}
	source.AppendCutoff()
	source.AppendCutoff() // The first sample after the enrollment was already announced.
	unitKey = source.ListSampledKeys()[0].GetPublicKey()
	for reportCount := 0; reportCount <= historyPageLength; {
		if source.Chain.GetSnapshot().State.Round.IsSampled(unitKey) {
			source.AppendRound(sampleSize * 7 / 10) // 30% of the sampled units do not report.
			reportCount++
		} else {
			source.AppendCutoff()
		}
	}
	source.AppendNext(source.CertifyUpdates(sampleSize)...)
	return source, unitKey
}

// BenchmarkQueries measures each query with its JSON encoding, without cached manifests.
func BenchmarkQueries(b *testing.B) {
	for _, roundCount := range []int{1000, 100_000} {
		b.Run(fmt.Sprint("rounds=", roundCount), func(b *testing.B) {
			source, unitKey := buildLongLedger(roundCount)
			service := openService(b, source, vfs.Default, b.TempDir())
			ledger := service.getDefaultLedger()
			current, height := ledger.snapshot.State.Round.Number, ledger.snapshot.Header.Height
			for _, query := range []struct {
				name    string
				execute func() (any, error)
			}{
				{"overview", func() (any, error) { return service.getDefaultLedger().GetOverview(), nil }},
				{"series", func() (any, error) { return ledger.SampleSeries(math.MaxUint64) }},
				{"rounds", func() (any, error) { return ledger.ListSummaries(Position{End: uint64(roundCount / 2)}) }},
				{"finished_round", func() (any, error) { return ledger.DescribeRound(current-1, FilterIncluded, 0) }},
				{"open_round", func() (any, error) { return ledger.DescribeRound(current, FilterIncluded, 0) }},
				{"block", func() (any, error) { return ledger.DescribeBlock(height, 0) }},
				{"unit", func() (any, error) { return ledger.DescribeUnit(unitKey, math.MaxUint64) }},
				{"search", func() (any, error) { return ledger.Search("Street 123", 0, current) }},
				{"search_cold", func() (any, error) { service.names = nameIndex{}; return ledger.Search("Street 123", 0, current) }},
				{"search_unknown_hash", func() (any, error) { return ledger.Search("0123456789abcdef", 0, current) }},
				{"unit_rounds", func() (any, error) { return ledger.ListUnitRounds(unitKey, newestPosition) }},
				{"events", func() (any, error) { return ledger.ListEvents(newestPosition, "") }},
				{"events_cold", func() (any, error) {
					service.histories.GetValue(protocol.DefaultTask).current = history{}
					return ledger.ListEvents(newestPosition, "")
				}},
				{"faults", func() (any, error) { service.faultLists.Purge(); return ledger.ListFaultyUnits(1, 0) }},
				{"faults_cold", func() (any, error) {
					*service.activities.GetValue(protocol.DefaultTask) = activityIndex{}
					return nil, ledger.advanceActivity()
				}},
				{"faults_csv", func() (any, error) {
					return nil, service.WriteFaultyUnits(b.Context(), protocol.DefaultTask, io.Discard, 1)
				}},
				{"rounds_csv", func() (any, error) {
					return nil, service.WriteRounds(b.Context(), protocol.DefaultTask, io.Discard, math.MaxUint64)
				}},
				// The alternative to sampling the series; see journal/explorer.md.
				{"all_summaries", func() (any, error) { return ledger.db.ListSummaries(0, ledger.snapshot.State.SummaryCount) }},
			} {
				b.Run(query.name, func(b *testing.B) {
					testutil.RequireValue(query.execute()) // The indexes are measured by the cold queries.
					for b.Loop() {
						ledger.manifests.Purge()
						ledger.phases.Purge()
						result, err := query.execute()
						testutil.RequireNoError(b, err)
						body, err := json.Marshal(result)
						testutil.RequireNoError(b, err)
						b.ReportMetric(float64(len(body)), "response-bytes")
					}
				})
			}
		})
	}
}
