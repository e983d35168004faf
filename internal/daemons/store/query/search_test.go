package query

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestNamesMatchAsTypedAndSortNaturally(t *testing.T) {
	const name = "St. Mary's Café, Große Straße"
	for text, expected := range map[string]bool{
		"St Mary": true, "cafe": true, "CAFÉ st.mary’s": true, "marys": true, "strasse": true, ".": true, "?": false, "St John": false,
	} {
		testutil.RequireEqual(t, "match of "+text, newNamePattern(text).matchName(name, normalizeName(name)), expected)
	}
	expected := []string{"Éa", "eb", "Stop", "stop 0", "Stop 2", "stop-009", "Stop 10", "Stop 10a", "Stop A"}
	actual := slices.Clone(expected)
	slices.Reverse(actual)
	slices.SortFunc(actual, func(a, b string) int {
		return strings.Compare(buildSortKey(normalizeName(a)), buildSortKey(normalizeName(b)))
	})
	testutil.RequireEqual(t, "order", actual, expected)
}

func TestSearchFindsEveryKindOfRecord(t *testing.T) {
	source := newOpenRound()
	for range 3 {
		source.AppendRound(2)
	}
	for range maxScannedUpdates / minScanCost {
		source.AppendCutoff()
	}
	current := source.AppendNext(source.CertifyUpdates(1)...).Snapshot.State.Round.Number
	ledger, unit := openLedger(t, source), source.Network.Genesis.Units[0]
	formatBlob := func(round uint64) string { return protocol.HashValue([]any{round, unit.Key}).String() }
	model := testchain.DeriveModel(2)
	for text, expected := range map[string]SearchResult{
		"Round 3":                             {Round: new(uint64(3))},
		"block #1,003":                        {Height: new(uint64(1003))},
		"round 99999999999999999999":          {},
		"Depot 3":                             {Depots: []string{"depot-3"}},
		strings.ToUpper(model.Model.String()): {ModelRounds: []uint64{2}},
		model.Quantized.String()[:7]:          {ModelRounds: []uint64{2}},
		model.Model.String()[:16] + "000000":  {UnsearchedRound: 3},
		"0x00000000":                          {ModelHeights: []uint64{0}},
		formatBlob(current)[:11]:              {Updates: []UpdateMatch{{current, unit}}, UnsearchedRound: current - 1},
		formatBlob(2):                         {UnsearchedRound: 3},
	} {
		expected.Units = Page[EnrolledUnit]{Limit: pageLength, Items: []EnrolledUnit{}}
		testutil.RequireEqual(t, "result of "+text, testutil.RequireValue(ledger.Search(text, 0, math.MaxUint64)), &expected)
	}
	testutil.RequireEqual(t, "older updates", testutil.RequireValue(ledger.Search(formatBlob(2), 0, 3)).Updates, []UpdateMatch{{2, unit}})
}

func FuzzSearchText(f *testing.F) {
	source := newOpenRound()
	source.AppendRound(2)
	ledger := openLedger(f, source)
	for _, text := range []string{"round 1", "depot 7", "0xabcdef1", "\xff", "stop"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := ledger.Search(text, 0, math.MaxUint64); (err != nil) != (len(text) > protocol.MaxNameSize) {
			t.Fatalf("search for %q has error %v", text, err)
		}
	})
}

func TestSearchFindsBlocksManifestsAndProposals(t *testing.T) {
	source := newOpenRound()
	proposal := source.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}})
	source.AppendNext(proposal)
	source.AppendRound(2)
	source.Append(source.Chain.GetSnapshot().State.Round.Deadline.Add(35_000))
	source.AppendNext(source.CertifyUpdates(2)...)
	source.AppendCutoff()
	ledger := openLedger(t, source)
	results := map[protocol.Hash]SearchResult{protocol.HashValue(&proposal.Proposal.Proposal): {ProposalHeights: []uint64{2}}}
	for height, result := range source.Results {
		results[result.Snapshot.BlockHash] = SearchResult{Height: new(uint64(height))}
		if result.Manifest != nil {
			results[protocol.HashValue(result.Manifest)] = SearchResult{ManifestRounds: []uint64{result.Manifest.Round}}
		}
	}
	for hash, expected := range results {
		expected.Units = Page[EnrolledUnit]{Limit: pageLength, Items: []EnrolledUnit{}}
		testutil.RequireEqual(t, "result of "+hash.String(), testutil.RequireValue(ledger.Search(hash.String(), 0, math.MaxUint64)), &expected)
	}
}
