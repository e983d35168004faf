package history

import (
	"math/bits"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

const (
	actionAddDepot           = 20
	actionRemoveDepot        = 21
	actionSupportDepotChange = 22
)

// depotChange is an addition or a removal that has committed and is not in force.
type depotChange struct {
	index int
	// joining is nil for a removal.
	joining    *depot
	sequence   uint64
	supporters uint16
}

// listMembers returns the occupied slots of depots.
func listMembers(depots roster) (members uint16) {
	for index, depot := range depots {
		if depot.Name != "" {
			members |= 1 << index
		}
	}
	return members
}

// listKeyHolders returns the slots of keys that are occupied.
func listKeyHolders(keys []publicKey) (holders uint16) {
	for index, key := range keys {
		if key != (publicKey{}) {
			holders |= 1 << index
		}
	}
	return holders
}

func countToleratedFaults(members uint16) int { return (bits.OnesCount16(members) - 1) / 3 }

func computeQuorum(members uint16) int {
	return bits.OnesCount16(members) - countToleratedFaults(members)
}

// getMembers returns the validators of the block after the one at height, or after the last.
func (c *checker) getMembers(height uint64) uint16 {
	hash := c.chain[min(height, uint64(len(c.chain)-1))].Header.Validators
	if validators := decodeCachedBody(c, c.validatorSets, hash); validators != nil {
		return listKeyHolders(validators.Keys)
	}
	return 0
}

// applyDepotAction records an AddDepot or RemoveDepot with body. One that commits while a change is pending cancels it.
func (a *authorities) applyDepotAction(action int, body cbor.RawMessage, sequence uint64) {
	switch name := getElement[string](body, 0); {
	case a.depotChange != nil:
		a.depotChange = nil
	case action == actionAddDepot:
		a.depotChange = &depotChange{index: slices.Index(a.nextNames[:], ""), joining: new(depot), sequence: sequence}
		_ = cbor.Unmarshal(body, a.depotChange.joining) // The zero depot can give no support.
	default:
		a.depotChange = &depotChange{index: slices.Index(a.nextNames[:], name), sequence: sequence}
	}
}

// checkCommittee checks that current changes the members only as the pending change and its supporters permit.
func (c *checker) checkCommittee(before *state, current *chainBlock, depots roster) {
	next := decodeCachedBody(c, c.rosters, current.state.Roster)
	if next == nil {
		return
	}
	change, members, height := c.authorities.depotChange, listMembers(*next), current.Header.Height
	if members != c.getMembers(height) {
		c.reportf(RuleQuorum, "the validators after block %d do not occupy the slots of its roster", height)
	}
	for index := range min(len(depots), len(*next)) {
		key := depots[index].ValidatorKey
		if change != nil && key != (publicKey{}) && key != (*next)[index].ValidatorKey {
			change.supporters &^= 1 << index
		}
	}
	if members == listMembers(depots) {
		if change != nil && current.state.Round.Number != before.Round.Number {
			change.supporters = 0
		}
		return
	}
	c.authorities.depotChange = nil
	config := c.decodeConfig(current.state.Config)
	switch {
	case change == nil || change.index < 0 || members^listMembers(depots) != 1<<change.index ||
		current.state.Round.Number == before.Round.Number || bits.OnesCount16(members) < minDepotCount:
		c.reportf(RuleAuthority, "block %d changes the depots to %v, which no proposal permits there", height,
			listDepots(members))
	case bits.OnesCount16(change.supporters&members) < computeQuorum(members) ||
		change.joining != nil && (change.supporters>>change.index&1 == 0 ||
			hashValue((*next)[change.index]) != hashValue(change.joining)):
		c.reportf(RuleAuthority, "block %d changes depot %d without the support of the new committee", height,
			change.index)
	case config != nil && int(config.Parameters.WriteQuorum) != 2*countToleratedFaults(members)+1:
		c.reportf(RuleAvailability, "block %d changes the depots, but does not set write_quorum to 2f + 1", height)
	}
}
