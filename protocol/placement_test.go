package protocol_test

import (
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestSelectHolders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawSet := func(sparsity int) protocol.DepotSet {
		set := ^protocol.DepotSet(0)
		for range sparsity {
			set &= protocol.DepotSet(random.Uint32())
		}
		return set
	}
	for index := range 20000 {
		members, attesters, lost := drawSet(1)|0b1111, drawSet(2), drawSet(3)
		placement := protocol.Placement{Committee: protocol.Committee(members), ChangeRound: 10}
		round, unit := 10+random.Uint64N(2), protocol.PublicKey(protocol.HashValue(index))
		holders := placement.SelectHolders(round, unit, attesters, lost)
		expectedCount := (attesters & members).Len()
		if round == 10 {
			expectedCount = max(expectedCount, 2*((members.Len()-1)/3)+1)
		}
		isMonotonic := placement.SelectHolders(round, unit, attesters, 0)&^lost&^holders == 0
		if holders.Len() != min(expectedCount, (members&^lost).Len()) || holders&^(members&^lost) != 0 ||
			attesters&members&^lost&^holders != 0 || !isMonotonic {
			t.Fatalf("round %d, members %b, attesters %b and lost depots %b have the holders %b",
				round, members, attesters, lost, holders)
		}
	}
}
