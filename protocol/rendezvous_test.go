package protocol_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestDepotsWithEqualStoreNamesRankThemIndependently(t *testing.T) {
	var roster protocol.Roster
	roster[0].Endpoints.Stores = []protocol.Store{{Name: "store-0"}, {Name: "store-1"}}
	roster[1] = roster[0]
	const roundCount = 1000
	counts := map[[2]string]int{}
	for round := range uint64(roundCount) {
		counts[[2]string{roster.RankStores(0, round, protocol.PublicKey{})[0].Name, roster.RankStores(1, round, protocol.PublicKey{})[0].Name}]++
	}
	for names, count := range counts {
		if count > roundCount*3/10 {
			t.Errorf("stores %v are responsible in %d of %d rounds, expected about a quarter", names, count, roundCount)
		}
	}
}

// Stores of all releases must agree on the order, because it locates their blobs.
func TestStoresAreRankedByTheHashOfDepotRoundUnitAndName(t *testing.T) {
	var roster protocol.Roster
	for index := range protocol.MaxStoresPerDepot {
		roster[3].Endpoints.Stores = append(roster[3].Endpoints.Stores, protocol.Store{Name: strings.Repeat("s", 1+2*index)})
	}
	for round := uint64(1); round < 1<<40; round *= 7 {
		unit, expected := protocol.PublicKey{byte(round)}, slices.Clone(roster[3].Endpoints.Stores)
		slices.SortFunc(expected, func(a, b protocol.Store) int {
			return protocol.HashValue([]any{3, round, unit, a.Name}).Compare(protocol.HashValue([]any{3, round, unit, b.Name}))
		})
		if actual := roster.RankStores(3, round, unit); !slices.Equal(actual, expected) {
			t.Errorf("order in round %d is %v, expected %v", round, actual, expected)
		}
	}
}
