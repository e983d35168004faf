package protocol_test

import (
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
