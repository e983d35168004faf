package protocol_test

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestCommitteeThresholds(t *testing.T) {
	// Each value is f, n - f, f + 1 and 2f + 1.
	for size, expected := range map[int][4]int{
		0: {0, 1, 1, 1}, 4: {1, 3, 2, 3}, 5: {1, 4, 2, 3}, 6: {1, 5, 2, 3}, 7: {2, 5, 3, 5}, 16: {5, 11, 6, 11},
	} {
		c := protocol.Committee(1<<size - 1)
		if actual := [4]int{c.GetMaxFaultyCount(), c.GetQuorum(), c.GetWeakQuorum(), c.GetWriteQuorum()}; actual != expected {
			t.Errorf("thresholds of %d depots are %v, expected %v", size, actual, expected)
		}
	}
}

func TestCommitteeSkipsVacantSlots(t *testing.T) {
	committee, members := protocol.Committee(1<<1|1<<4|1<<9|1<<15), []int{1, 4, 9, 15}
	if actual := slices.Sorted(slices.Values(committee.ListShuffled())); !slices.Equal(actual, members) {
		t.Errorf("members are %v, expected %v", actual, members)
	}
	// Each case is depotIndex, distance and the successor.
	for _, test := range [][3]int{{1, 0, 1}, {1, 1, 4}, {15, 1, 1}, {9, 7, 4}, {5, 1, 9}, {-1, 1, 1}, {0, 2, 4}} {
		if actual := committee.GetSuccessor(test[0], uint64(test[1])); actual != test[2] {
			t.Errorf("GetSuccessor(%d, %d) is %d, expected %d", test[0], test[1], actual, test[2])
		}
	}
	values := [protocol.MaxDepotCount]int{0: 99, 1: -5, 4: -7, 9: 3, 15: -6}
	if actual := protocol.SelectGreatest(committee, values, 2); actual != -5 {
		t.Errorf("second greatest value is %d, expected -5", actual)
	}
}

func TestVacantSlotHasNoKey(t *testing.T) {
	keys := &protocol.DepotKeys{0: {1}, 12: {2}}
	if _, isFound := keys.FindDepot(protocol.PublicKey{}); isFound || len(keys.ListKeys()) != 2 {
		t.Errorf("the zero key belongs to a depot: %v", keys.ListKeys())
	}
	err := protocol.MultiSignature{}.Add(7, protocol.Signature{}).Verify(keys, nil, 1)
	if protocol.GetErrorCode(err) != protocol.CodeMalformed {
		t.Errorf("a signature for a vacant slot gives %v, expected %s", err, protocol.CodeMalformed)
	}
}

func TestSlotArrayEncoding(t *testing.T) {
	for length := range protocol.MaxDepotCount + 2 {
		elements := slices.Repeat([]uint64{1}, length)
		decoded, err := protocol.Decode[protocol.SlotArray[uint64]](protocol.Encode(elements))
		isValid := length >= protocol.DefaultDepotCount && length <= protocol.MaxDepotCount
		if (err == nil) != isValid || isValid && !slices.Equal(decoded[:length], elements) {
			t.Errorf("%d elements decode to %v, %v", length, decoded, err)
		}
	}
	if _, err := protocol.Decode[protocol.SlotArray[uint64]](protocol.Encode(make([]uint64, 8))); err == nil {
		t.Error("a trailing vacant slot is accepted, so the encoding is not canonical")
	}
}
