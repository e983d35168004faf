package protocol

import "slices"

// Placement assigns the blobs of all rounds to the current depots. Every depot holds every model file.
type Placement struct {
	Committee Committee
	// ChangeRound is Governance.DepotChangeRound.
	ChangeRound uint64
}

// SelectHolders returns the depots that must hold the blob of unit in round, which attesters have certified. They are
// the attesters that are members and not in lostDepots. Other members follow in rendezvous order, one for each lost
// attester, and until the blob of an earlier committee has 2f + 1 holders. A new depot inherits the attestations of its
// slot. Adding a depot to lostDepots removes no other depot from the result.
func (p Placement) SelectHolders(round uint64, unit PublicKey, attesters, lostDepots DepotSet) DepotSet {
	members := p.Committee.GetMembers()
	holders, holderCount := attesters&members&^lostDepots, (attesters & members).Len()
	if round <= p.ChangeRound {
		holderCount = max(holderCount, p.Committee.GetWriteQuorum())
	}
	if holders.Len() == holderCount {
		return holders
	}
	var scores [MaxDepotCount]Hash
	candidates := slices.Collect((members &^ lostDepots &^ holders).All())
	for _, depotIndex := range candidates {
		scores[depotIndex] = HashValue([]any{round, unit, depotIndex})
	}
	slices.SortFunc(candidates, func(a, b int) int { return scores[a].Compare(scores[b]) })
	for _, depotIndex := range candidates[:min(len(candidates), holderCount-holders.Len())] {
		holders = holders.Add(depotIndex)
	}
	return holders
}
