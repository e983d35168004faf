package protocol

import (
	"cmp"
	"encoding/json"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
)

// Committee is the set of occupied slots of a Roster or a ValidatorSet. Every threshold derives from the
// committee of the block or statement that it applies to, and counts depots, never stores.
type Committee DepotSet

// DefaultCommittee occupies the first DefaultDepotCount slots.
const DefaultCommittee Committee = 1<<DefaultDepotCount - 1

// AnyCommittee stands for the unknown committee of a past round in Config.Validate.
const AnyCommittee Committee = 0

// NewCommittee returns the committee of a genesis with depotCount depots, which is 0 to MaxDepotCount.
func NewCommittee(depotCount int) Committee { return Committee(uint32(1)<<depotCount - 1) }

// CheckDepotCount fails unless a network of protocol version may have depotCount depots.
func CheckDepotCount(depotCount int, version uint64) error {
	if version < Version5 && depotCount != DefaultDepotCount {
		return Errorf(CodeInvalidValue, "number of depots is %d, expected %d in protocol version %d",
			depotCount, DefaultDepotCount, version)
	}
	return checkRange("number of depots", depotCount, MinDepotCount, MaxDepotCount)
}

// GetMembers returns the occupied slots.
func (c Committee) GetMembers() DepotSet { return DepotSet(c) }

// Len returns n, the number of members.
func (c Committee) Len() int { return DepotSet(c).Len() }

// All iterates over the depot indexes of the members in ascending order.
func (c Committee) All() iter.Seq[int] { return DepotSet(c).All() }

// Contains reports whether depotIndex, which may be any integer, is that of a member.
func (c Committee) Contains(depotIndex int) bool {
	return depotIndex >= 0 && DepotSet(c).Contains(depotIndex)
}

// GetMaxFaultyCount returns f, the number of Byzantine depots that c tolerates.
func (c Committee) GetMaxFaultyCount() int { return (c.Len() - 1) / 3 }

// GetQuorum returns n - f, the number of signatures on a consensus certificate, a checkpoint or a proposal.
// Two quorums share an honest depot. It is at least 1, so that an empty committee certifies nothing.
func (c Committee) GetQuorum() int { return max(1, c.Len()-c.GetMaxFaultyCount()) }

// GetWeakQuorum returns f + 1, the smallest number of depots that includes an honest one.
func (c Committee) GetWeakQuorum() int { return c.GetMaxFaultyCount() + 1 }

// GetWriteQuorum returns 2f + 1, the default and largest write_quorum. Of that many holders, one remains if
// f have lied and f are down. Unless n is 3f + 1, two such sets need not share an honest depot.
func (c Committee) GetWriteQuorum() int { return 2*c.GetMaxFaultyCount() + 1 }

// GetSwapWaitingRounds returns the number of rounds that open, from version 3, between a swap and the
// round in which its new unit is active. A delegate may know the seed that is revealed in the round of
// the swap, and each faulty depot can tell it one more, so it could otherwise choose a key that is sampled.
func (c Committee) GetSwapWaitingRounds() int { return 1 + c.GetMaxFaultyCount() }

// GetSuccessor returns the member at distance after depotIndex in cyclic order. depotIndex need not be a
// member, but c must have one.
func (c Committee) GetSuccessor(depotIndex int, distance uint64) int {
	members := slices.AppendSeq(make([]int, 0, MaxDepotCount), c.All())
	nextIndex, _ := slices.BinarySearch(members, depotIndex+1)
	return members[(nextIndex+len(members)-1+int(distance%uint64(len(members))))%len(members)]
}

// ListShuffled returns the depot indexes of the members in random order.
func (c Committee) ListShuffled() []int {
	return slices.DeleteFunc(rand.Perm(MaxDepotCount), func(depotIndex int) bool { return !c.Contains(depotIndex) })
}

// SelectGreatest returns the greatest value that the elements of count members reach. count is 1 to n.
func SelectGreatest[Value cmp.Ordered](committee Committee, values [MaxDepotCount]Value, count int) Value {
	sorted := make([]Value, 0, MaxDepotCount)
	for depotIndex := range committee.All() {
		sorted = append(sorted, values[depotIndex])
	}
	slices.Sort(sorted)
	return sorted[len(sorted)-count]
}

// SlotArray holds one element per depot slot, which is zero for a vacant slot. Its encodings omit the
// trailing zero elements after the first DefaultDepotCount, or for keys and depots after the first MinDepotCount.
type SlotArray[Element any] [MaxDepotCount]Element

func (a *SlotArray[Element]) listEncodedElements() []Element {
	length, minLength := len(a), DefaultDepotCount
	isZero := func(element any) bool { return reflect.ValueOf(element).Elem().IsZero() }
	switch any(&a[0]).(type) {
	case *Depot:
		minLength, isZero = MinDepotCount, func(element any) bool { return element.(*Depot).isZero() }
	case *PublicKey:
		minLength = MinDepotCount
	}
	for length > minLength && isZero(&a[length-1]) {
		length--
	}
	return a[:length]
}

// MarshalCBOR implements cbor.Marshaler.
func (a SlotArray[Element]) MarshalCBOR() ([]byte, error) {
	return encodingMode.Marshal(a.listEncodedElements())
}

// MarshalJSON implements json.Marshaler.
func (a SlotArray[Element]) MarshalJSON() ([]byte, error) {
	return json.Marshal(a.listEncodedElements())
}
